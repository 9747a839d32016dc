package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.runtime.NodeRuntime;

/** Detects an outage of the archive before an operation needs it. */
final class IdArchiveMonitor {
    private static final long INTERVAL_NANOS = 2_000_000_000;
    private static final long TIMEOUT_NANOS = 2_000_000_000;

    private final IdArchive archive;
    private final StorageQueue queue;
    private long nextStartNanos;
    private long timeoutNanos = Long.MAX_VALUE;
    private boolean hasFailed;
    private volatile boolean isReachable;

    IdArchiveMonitor(NodeRuntime runtime, IdArchive archive) {
        this.archive = archive;
        queue = new StorageQueue(runtime, "id-probe");
    }

    /** Starts a request if one is due, and returns whether the last one failed or timed out. */
    boolean pollOutage(long nowNanos) {
        if (timeoutNanos == Long.MAX_VALUE && nowNanos >= nextStartNanos) {
            nextStartNanos = nowNanos + INTERVAL_NANOS;
            timeoutNanos = nowNanos + TIMEOUT_NANOS;
            queue.execute(() -> isReachable = archive.isReachable(), () -> {
                hasFailed = !isReachable || timeoutNanos == 0;
                timeoutNanos = Long.MAX_VALUE;
            });
        } else if (nowNanos >= timeoutNanos) {
            timeoutNanos = 0;
            hasFailed = true;
        }
        return hasFailed;
    }

    void close() {
        queue.close();
    }
}
