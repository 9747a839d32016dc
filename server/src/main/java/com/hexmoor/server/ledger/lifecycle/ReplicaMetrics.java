package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.server.ledger.ids.IdIndex.Statistics;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** The metrics of one hosted ledger. They follow its host from one open replica to the next. */
record ReplicaMetrics(NodeRuntime runtime, String code, ReplicaHost host) {
    void registerMetrics() {
        register("snapshots_total", "Snapshots copied and installed.", host::getSnapshotCount);
        register("executed_position", "The last position executed.", replica -> replica.getExecutedPosition());
        register(
                "decided_position",
                "The position through which all is decided.",
                replica -> replica.getDecidedPosition());
        register(
                "durable_position",
                "The position through which the history is durable.",
                replica -> replica.getDurablePosition());
        register("decided_total", "Operations decided.", replica -> replica.engine.getDecidedCount());
        register(
                "waiting_transfers",
                "Executed operations that are undecided.",
                replica -> replica.engine.getUndecidedCount());
        register(
                "deferred_reads_total",
                "Queue entries published in chains.",
                replica -> replica.engine.getPublishedEntryCount());
        register(
                "repair_rounds_total",
                "Rounds of direct requests for outcomes.",
                replica -> replica.repair.getRoundCount());
        register("checkpoints_total", "Checkpoints completed.", replica -> replica.checkpointer.getCompletedCount());
        register(
                "certification_wait_seconds",
                "How long the next checkpoint has waited for a sibling's equal state hash.",
                replica -> replica.certifier.getWaitNanos() / 1e9);
        register("rebuilds_total", "Rebuilds after a failed integrity check.", () -> host.getRebuildCount());
        registerIdMetrics();
        register("inbox_bytes", "Received input that is not yet executed.", replica -> replica.inbox.getByteCount());
    }

    private void registerIdMetrics() {
        registerId(
                "filter_bytes", "The heap that the id filter uses; it grows up to a budget.", Statistics::filterBytes);
        registerId("hot_entries", "Ids that the filter covers.", Statistics::hotCount);
        registerId("cold_entries", "Unordered ids on local disk that have outgrown the filter.", Statistics::coldCount);
        registerId("intervals", "Intervals that cover the sealed ordered ids.", Statistics::intervalCount);
        registerId("unarchived_files", "Sealed id files that the archive lacks.", Statistics::unarchivedFileCount);
        registerId("cold_checks_total", "Operations whose id check ran in the background.", Statistics::checkCount);
        registerId("run_reads_total", "Reads of id files by cold checks and lookups.", Statistics::readCount);
        registerId(
                "damaged_objects_total",
                "Reads that found an archived id file missing or damaged.",
                Statistics::damagedCount);
        register(
                "id_check_delay_seconds",
                "How long the oldest unfinished cold check has waited.",
                replica -> replica.idIndex.getCheckDelayNanos(runtime.getNanoTime()) / 1e9);
    }

    private void registerId(String name, String help, ToLongFunction<Statistics> value) {
        register("id_" + name, help, replica -> (double) value.applyAsLong(replica.idIndex.getStatistics()));
    }

    /** The value is 0 while the replica loads. */
    private void register(String name, String help, ToDoubleFunction<Replica> value) {
        register(
                name, help, () -> host.findReplica().stream().mapToDouble(value).sum());
    }

    private void register(String name, String help, DoubleSupplier value) {
        runtime.registerMetric("hexmoor_replica_" + name, help, value, "ledger", code);
    }
}
