package com.hexmoor.server.runtime;

import java.math.BigDecimal;
import java.util.Arrays;

/** A Prometheus histogram of durations. Node thread only. */
public final class Histogram {
    private static final long[] BOUNDS_MICROS = {
        100,
        200,
        500,
        1000,
        2000,
        3000,
        5000,
        7000,
        10_000,
        15_000,
        20_000,
        30_000,
        50_000,
        100_000,
        200_000,
        500_000,
        1_000_000,
        2_000_000,
        5_000_000,
        10_000_000
    };

    /** Not cumulative; the last bucket has no bound. */
    private final long[] counts = new long[BOUNDS_MICROS.length + 1];

    private double sumNanos;

    /** Exports the histogram, replacing one with the same name and labels; labels alternate names and values. */
    public Histogram(NodeRuntime runtime, String name, String help, String... labels) {
        for (int index = 0; index < counts.length; index++) {
            int bucketCount = index + 1;
            String[] bucketLabels = Arrays.copyOf(labels, labels.length + 2);
            bucketLabels[labels.length] = "le";
            bucketLabels[labels.length + 1] = index == BOUNDS_MICROS.length
                    ? "+Inf"
                    : BigDecimal.valueOf(BOUNDS_MICROS[index], 6)
                            .stripTrailingZeros()
                            .toPlainString();
            runtime.registerMetric(name + "_bucket", help, () -> sumCounts(bucketCount), bucketLabels);
        }
        runtime.registerMetric(name + "_count", help, () -> sumCounts(counts.length), labels);
        runtime.registerMetric(name + "_sum", help, () -> sumNanos / 1e9, labels);
    }

    /** Creates the histogram of one stage of an operation's path. A node creates each stage once. */
    public static Histogram forStage(NodeRuntime runtime, String stage) {
        return new Histogram(
                runtime, "hexmoor_stage_seconds", "Time that operations spend in each stage", "stage", stage);
    }

    /** Records sampleCount samples of durationNanos each, as for the operations of one batch. */
    public void recordDuration(long durationNanos, long sampleCount) {
        int index = 0;
        while (index < BOUNDS_MICROS.length && durationNanos > BOUNDS_MICROS[index] * 1000) {
            index++;
        }
        counts[index] += sampleCount;
        sumNanos += (double) durationNanos * sampleCount;
    }

    private long sumCounts(int bucketCount) {
        return Arrays.stream(counts, 0, bucketCount).sum();
    }
}
