package com.hexmoor.cli.bench;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Reads the nodes' metrics before and after the measured part of a run. */
final class RunProfiler {
    /** The metrics are read this long before the warm-up ends, so that reading them is not measured. */
    private static final long LEAD_NANOS = 2_000_000_000L;

    private final Supplier<MetricSample> metrics;
    private CompletableFuture<MetricSample> startMetrics;
    private long startNanos;

    /** Reads the metrics once, because the first request loads the nodes' HTTP code, which must not delay the load. */
    RunProfiler(Supplier<MetricSample> metrics) {
        this.metrics = metrics;
        startMetrics = CompletableFuture.completedFuture(metrics.get());
    }

    void scheduleStart(long loadStartNanos, long warmUpNanos) {
        startNanos = loadStartNanos + Math.max(0, warmUpNanos - LEAD_NANOS);
        if (startNanos != loadStartNanos) {
            startMetrics = CompletableFuture.supplyAsync(
                    metrics, CompletableFuture.delayedExecutor(startNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
        }
    }

    /** Call when the load has ended. */
    ClusterProfile finishProfile() {
        double durationSeconds = (System.nanoTime() - startNanos) / 1e9;
        MetricSample earlier = startMetrics.join();
        return ClusterProfile.computeFrom(metrics.get().subtractEarlier(earlier), durationSeconds);
    }
}
