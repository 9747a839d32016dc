package com.hexmoor.server.ledger.input;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.EvictedOperations;
import java.lang.System.Logger.Level;

/** Evicts a replica's undecided operations once they have stopped its input and none is decided any more. */
final class Evictor {
    /** Outlasts the rounds that fetch what a relay has lost, and ends before gateways take the ledger for unavailable. */
    private static final long BLOCKED_TIMEOUT_NANOS = 1_000_000_000;

    /** Applies while operations are evicted already, so that the stall is known, and to a graph that is cheap to evict. */
    private static final long MIN_TIMEOUT_NANOS = 200_000_000;

    /** A graph waits for outcomes for about as long as its eviction and reloading would take. */
    private static final long TIMEOUT_NANOS_PER_OPERATION = 20_000;

    /** An account's record, in a file whose slots are at least a quarter in use. */
    private static final long DISK_BYTES_PER_ACCOUNT = 1024;

    private final NodeRuntime runtime;
    private final int ledger;
    private final LedgerEngine engine;
    private final HeapBudget.Share memory;
    private final String directory;
    private final int maxBatchOperationCount;
    private final long restoredPosition;
    private int blockedCount;
    private long evictionNanos;

    /** Deletes what an earlier process has left in directory. */
    Evictor(NodeRuntime runtime, int ledger, LedgerEngine engine, HeapBudget.Share memory, String directory) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.engine = engine;
        this.memory = memory;
        this.directory = directory;
        maxBatchOperationCount =
                Math.ceilDiv(runtime.getCluster().settings().get(SettingKeys.MAX_UNDECIDED_OPERATIONS), 2);
        restoredPosition = runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION);
        if (!engine.hasEvicted()) {
            EvictedOperations.deleteFiles(runtime.getDisk(), directory);
        }
    }

    /** Returns a deadline. isAboveCap says that the undecided operations allow no further input. */
    long doWork(long nowNanos, boolean isAboveCap, boolean diskFull) {
        // A restore delivers the outcomes through its position only once.
        int count = isAboveCap && !diskFull && engine.getDecidedPosition() >= restoredPosition
                ? engine.getEvictableCount()
                : 0;
        if (count != blockedCount) {
            blockedCount = count;
            evictionNanos = nowNanos
                    + Math.clamp(
                            engine.hasEvicted() ? 0 : count * TIMEOUT_NANOS_PER_OPERATION,
                            MIN_TIMEOUT_NANOS,
                            BLOCKED_TIMEOUT_NANOS);
        }
        if (count > 0 && nowNanos >= evictionNanos) {
            evictionNanos = nowNanos + BLOCKED_TIMEOUT_NANOS;
            if (hasDiskSpace()
                    && engine.tryEvictUndecided(
                            directory,
                            new EvictedOperations.BatchLimits(memory.getMaxWindowBytes(), maxBatchOperationCount))) {
                runtime.log(
                        Level.WARNING,
                        "operations_evicted",
                        "ledger",
                        runtime.getCluster().ledgers().get(ledger),
                        "operation_count",
                        count);
                // The next input must not find the same count, and be evicted with the old timeout.
                blockedCount = 0;
                return nowNanos;
            }
        }
        long deadline = count > 0 ? evictionNanos : Long.MAX_VALUE;
        return engine.hasEvicted() ? Math.min(deadline, engine.advanceEvicted(nowNanos, !diskFull)) : deadline;
    }

    /** A write to a full disk would stop the node, and again in its replay. */
    private boolean hasDiskSpace() {
        return runtime.getDisk().getFreeBytes()
                > engine.estimateUndecidedBytes()
                        + engine.estimateEvictedGrowthBytes()
                        + DISK_BYTES_PER_ACCOUNT * engine.getUndecidedAccountCount();
    }
}
