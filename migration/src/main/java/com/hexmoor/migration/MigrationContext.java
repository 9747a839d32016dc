package com.hexmoor.migration;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.lifecycle.InlineRuntime;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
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
        InlineRuntime.EventLogger logger) {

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

    /** Returns a runtime for the replica of ledger on replicaDisk, whose replay starts after position. */
    InlineRuntime createRuntime(int ledger, Disk replicaDisk, long position) {
        NodeConfig host = self.ledgers().contains(ledger) ? self : self.withLedgers(List.of(ledger));
        return new InlineRuntime(cluster, host, replicaDisk, memoryBytes, seed + position, logger);
    }
}
