package com.hexmoor.migration;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.NodeRuntime;
import org.jspecify.annotations.Nullable;

/**
 * The node whose data directory is migrated.
 *
 * @param memoryBytes the heap by which the id indexes size themselves
 * @param seed must differ between runs, because it determines the names of new files
 */
public record MigrationContext(
        ClusterConfig cluster,
        NodeConfig self,
        Disk disk,
        @Nullable Archive archive,
        long memoryBytes,
        long seed,
        EventLogger logger) {
    /** Thread-safe; see {@link NodeRuntime#log}. */
    public interface EventLogger {
        void log(System.Logger.Level level, String event, Object... fields);
    }

    public static MigrationContext of(NodeRuntime runtime) {
        return new MigrationContext(
                runtime.getCluster(),
                runtime.getSelf(),
                runtime.getDisk(),
                runtime.getArchive(),
                runtime.getMemoryBytes(),
                runtime.getRandom().nextLong(),
                runtime::log);
    }
}
