package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.runtime.NodeRuntime;

/** Limits the history blocks that all replicas of a node read to repair other copies' outcomes. */
public final class LookupBudget {
    /** 10,000 blocks a second. */
    static final long NANOS_PER_BLOCK = 100_000;

    /** Unused budget accumulates for this long. */
    static final long BURST_NANOS = 200_000_000;

    private long spentUntilNanos = Long.MIN_VALUE;
    private long totalBlockCount;

    public LookupBudget(NodeRuntime runtime) {
        runtime.registerMetric(
                "hexmoor_repair_blocks_total",
                "History blocks read to answer other copies' requests for outcomes.",
                () -> totalBlockCount);
    }

    /** Charges blockCount, and returns when that reader may continue. Readers thus continue in the order of their charges. */
    long chargeBlocks(int blockCount, long nowNanos) {
        totalBlockCount += blockCount;
        spentUntilNanos = Math.max(spentUntilNanos, nowNanos - BURST_NANOS) + blockCount * NANOS_PER_BLOCK;
        return spentUntilNanos;
    }
}
