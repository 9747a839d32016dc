package com.hexmoor.server.ledger.query;

import com.hexmoor.server.runtime.NodeRuntime;

/**
 * The time at which a scan of the history returns its progress, however slow the disk or the archive is. It is early enough for the answer to reach
 * the caller, and for other principals to get their turn. A scan must first make some progress. Any thread may use it.
 */
final class ScanDeadline {
    private static final long MAX_SCAN_NANOS = 500_000_000;

    /** A read of events waits for a quarter of its timeout or more, and the last request to the archive ends after the deadline. */
    private static final int TIMEOUT_DIVISOR = 8;

    private final NodeRuntime runtime;
    private final PendingQuery pending;
    private final long deadlineNanos;

    /** The scan starts now. */
    ScanDeadline(NodeRuntime runtime, PendingQuery pending) {
        this.runtime = runtime;
        this.pending = pending;
        long nowNanos = runtime.getNanoTime();
        deadlineNanos = nowNanos + Math.min(MAX_SCAN_NANOS, (pending.deadlineNanos - nowNanos) / TIMEOUT_DIVISOR);
    }

    /** The end of the query also ends its scan. */
    boolean isReached() {
        return pending.isFinished() || runtime.getNanoTime() >= deadlineNanos;
    }
}
