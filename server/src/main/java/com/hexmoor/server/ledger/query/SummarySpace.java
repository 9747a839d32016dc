package com.hexmoor.server.ledger.query;

import com.hexmoor.server.files.DiskReserve;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.NodeRuntime;

/** Keeps a replica's local summaries, which are only a cache, from taking the disk space that its operations need. */
final class SummarySpace {
    private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;

    private final Disk disk;
    private final long reserveBytes;
    private volatile boolean mayHaveSummaries = true;
    private long nextCheckNanos;

    SummarySpace(NodeRuntime runtime) {
        disk = runtime.getDisk();
        reserveBytes = DiskReserve.getBytes(runtime);
    }

    /** Any thread may call it. */
    boolean hasSpace(long segmentBytes) {
        return (disk.getFreeBytes() - segmentBytes) / 3 >= reserveBytes;
    }

    /** Must follow the creation of a summary's file, on any thread. */
    void recordCreation() {
        mayHaveSummaries = true;
    }

    /** Deletes the summaries once less than twice the reserve is free. */
    void doWork(long nowNanos, History history, BackgroundQueue queue) {
        if (nowNanos < nextCheckNanos) {
            return;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        if (mayHaveSummaries && disk.getFreeBytes() / 2 < reserveBytes) {
            mayHaveSummaries = false;
            history.scanThrough(
                    0,
                    queue,
                    scanner -> {
                        scanner.deleteSummaries();
                        return true;
                    },
                    _ -> {},
                    _ -> {});
        }
    }
}
