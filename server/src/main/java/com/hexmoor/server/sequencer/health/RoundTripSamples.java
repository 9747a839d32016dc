package com.hexmoor.server.sequencer.health;

import java.util.Arrays;
import java.util.stream.LongStream;

/** The latest round trips to one node. Each statistic is 0 before the first sample. */
final class RoundTripSamples {
    /** Longer samples count as this long, so that one pause does not dominate the mean. */
    private static final long MAX_SAMPLE_NANOS = 500_000_000;

    private static final int MEDIAN_SAMPLE_COUNT = 5;

    /** The newest is last. */
    private final long[] samples;

    private int sampleCount;

    RoundTripSamples(int capacity) {
        samples = new long[capacity];
    }

    void addSample(long roundTripNanos) {
        System.arraycopy(samples, 1, samples, 0, samples.length - 1);
        samples[samples.length - 1] = Math.clamp(roundTripNanos, 1, MAX_SAMPLE_NANOS);
        sampleCount = Math.min(sampleCount + 1, samples.length);
    }

    boolean isFull() {
        return sampleCount == samples.length;
    }

    /** Returns the median of the last five samples, which follows a constant delay quickly. */
    long computeRecentMedian() {
        long[] recent = Arrays.copyOfRange(samples, samples.length - MEDIAN_SAMPLE_COUNT, samples.length);
        Arrays.sort(recent);
        return recent[MEDIAN_SAMPLE_COUNT / 2];
    }

    /** Returns the mean, which also shows a delay that only some messages have, such as a retransmission. */
    long computeMean() {
        return (long) streamSamples().average().orElse(0);
    }

    long findMinimum() {
        return streamSamples().min().orElse(0);
    }

    long countAbove(long limitNanos) {
        return streamSamples().filter(sample -> sample > limitNanos).count();
    }

    private LongStream streamSamples() {
        return Arrays.stream(samples, samples.length - sampleCount, samples.length);
    }
}
