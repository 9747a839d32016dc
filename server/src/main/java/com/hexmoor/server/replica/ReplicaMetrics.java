package com.hexmoor.server.replica;

import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.DoubleSupplier;

/** The metrics of one hosted ledger. They follow its host from one open replica to the next. */
record ReplicaMetrics(NodeRuntime runtime, String code, ReplicaHost host) {
    void registerMetrics() {
        register("snapshots_total", "Snapshots copied and installed.", host::getSnapshotCount);
        register(
                "executed_position",
                "The last position executed.",
                () -> host.getReplica().getExecutedPosition());
        register(
                "decided_position",
                "The position through which all is decided.",
                () -> host.getReplica().getDecidedPosition());
        register(
                "durable_position",
                "The position through which the history is durable.",
                () -> host.getReplica().getDurablePosition());
        register(
                "decided_total",
                "Operations decided.",
                () -> host.getReplica().engine.getDecidedCount());
        register(
                "waiting_transfers",
                "Executed operations that are undecided.",
                () -> host.getReplica().engine.getUndecidedCount());
        register(
                "deferred_reads_total",
                "Queue entries published in chains.",
                () -> host.getReplica().engine.getPublishedEntryCount());
        register(
                "repair_rounds_total",
                "Rounds of direct requests for outcomes.",
                () -> host.getReplica().repair.getRoundCount());
        register(
                "checkpoints_total",
                "Checkpoints completed.",
                () -> host.getReplica().checkpointer.getCompletedCount());
        register("rebuilds_total", "Rebuilds after a failed integrity check.", () -> host.getRebuildCount());
        register(
                "id_filter_bytes",
                "The heap that the id filter uses; it grows up to a budget.",
                () -> host.getReplica().idIndex.getStatistics().filterBytes());
        register(
                "id_run_reads_total",
                "Disk reads of the id index, for old duplicates and for the filter's false positives.",
                () -> host.getReplica().idIndex.getStatistics().runReadCount());
        register(
                "inbox_bytes",
                "Received input that is not yet executed.",
                () -> host.getReplica().inbox.getByteCount());
    }

    private void register(String name, String help, DoubleSupplier value) {
        runtime.registerMetric("hexmoor_replica_" + name, help, value, "ledger", code);
    }
}
