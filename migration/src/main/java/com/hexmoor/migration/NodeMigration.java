package com.hexmoor.migration;

import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.process.disk.DataDirectory;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Migrates a node's data directory from format version 1, 2 or 3. Methods throw {@link MigrationException}. */
public final class NodeMigration {
    private NodeMigration() {}

    /** Completes a pending migration before the node starts, with one thread for each core. */
    public static void migrateAtStart(NodeRuntime runtime) {
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            migrateNode(MigrationContext.of(runtime), executor);
        }
    }

    /** Does nothing unless the directory has {@link DataDirectory#MIGRATION_MARKER}. Each replica is one task of executor. */
    public static void migrateNode(MigrationContext context, Executor executor) {
        Disk disk = context.disk();
        if (!disk.exists(DataDirectory.MIGRATION_MARKER)) {
            return;
        }
        context.logger().log(Level.INFO, "migration_started");
        LogMigration.migrateLog(disk, context.cluster().clusterId());
        runForEachLedger(context, executor, code -> new ReplicaMigration(context, code).migrateReplica());
        disk.delete(DataDirectory.MIGRATION_MARKER);
        disk.syncDirectory("");
        context.logger().log(Level.INFO, "migration_completed");
    }

    /**
     * Does the work of {@link #migrateNode} through each replica's newest checkpoint, while the earlier release may be running.
     *
     * @return by ledger code, the position through which the replica is migrated
     */
    public static SortedMap<String, Long> prepareNode(MigrationContext context, Executor executor) {
        var positions = new ConcurrentSkipListMap<String, Long>();
        runForEachLedger(
                context,
                executor,
                code -> positions.put(
                        code,
                        new ReplicaMigration(context, code).prepareReplica().position()));
        return positions;
    }

    private static void runForEachLedger(MigrationContext context, Executor executor, Consumer<String> task) {
        CompletableFuture<?>[] results = context.disk().listDirectories("ledgers").stream()
                .filter(code -> ReplicaDirectory.hasFiles(context.disk(), code))
                .map(code -> CompletableFuture.runAsync(() -> task.accept(code), executor))
                .toArray(CompletableFuture<?>[]::new);
        try {
            CompletableFuture.allOf(results).join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof Error error) {
                throw error;
            }
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
