package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.StorageQueue;
import java.util.List;

/** Paces the rebuilds of the filter's pages. */
final class IdFilterRebuilder {
    private final StorageQueue queue;
    private final IdFilter filter;
    private final IdTiers tiers;
    private final IdBuffers buffers;
    private final IdRunJobs jobs;
    private boolean isRunning;
    private long nextStartNanos;

    IdFilterRebuilder(StorageQueue queue, IdFilter filter, IdTiers tiers, IdBuffers buffers, IdRunJobs jobs) {
        this.queue = queue;
        this.filter = filter;
        this.tiers = tiers;
        this.buffers = buffers;
        this.jobs = jobs;
    }

    boolean isRunning() {
        return isRunning;
    }

    /** Starts a rebuild if one is due for hotCount keys, and returns when to call again. */
    long doWork(long nowNanos, long hotCount) {
        if (isRunning || !(filter.isOversized() || filter.needsRebuild(hotCount, tiers.getRemovedCount()))) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextStartNanos && !filter.isFarBehind(hotCount)) {
            return nextStartNanos;
        }
        isRunning = true;
        // Small pages are quick to rebuild, and soon outgrown.
        nextStartNanos = nowNanos + Math.min(IdRunJobs.STEP_INTERVAL_NANOS, hotCount);
        IdFilter.Rebuild rebuild = filter.new Rebuild(hotCount, tiers.getRemovedCount());
        List<IdRun> runs = tiers.getFilteredRuns();
        queue.execute(() -> rebuild.addRuns(runs, jobs.scratch.entries()), () -> {
            rebuild.finish(buffers.listBuffers());
            isRunning = false;
        });
        return Long.MAX_VALUE;
    }
}
