package com.hexmoor.server.gateway.admission;

import java.util.ArrayDeque;

/** When a gateway first saw each recent commit position. */
public final class CommitSamples {
    private static final long SAMPLE_INTERVAL_NANOS = 5_000_000;
    private static final int MAX_SAMPLES = 1024;

    private record Sample(long position, long nanos) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    void recordPosition(long committedPosition, long nowNanos) {
        Sample last = samples.peekLast();
        if (last == null || (committedPosition > last.position && nowNanos - last.nanos >= SAMPLE_INTERVAL_NANOS)) {
            samples.add(new Sample(committedPosition, nowNanos));
            if (samples.size() > MAX_SAMPLES) {
                samples.removeFirst();
            }
        }
    }

    /** Returns for how long a position above position has been known to be committed. */
    long measureLagNanos(long position, long nowNanos) {
        long firstMissingNanos = nowNanos;
        for (Sample sample : samples.reversed()) {
            if (sample.position <= position) {
                break;
            }
            firstMissingNanos = sample.nanos;
        }
        return nowNanos - firstMissingNanos;
    }

    /** Extrapolates the commit position to leadNanos from now, at the rate of the last periodNanos. */
    public long predictPosition(long leadNanos, long periodNanos, long nowNanos) {
        Sample last = samples.peekLast();
        if (last == null) {
            return 0;
        }
        Sample first = last;
        for (Sample sample : samples.reversed()) {
            first = sample;
            if (nowNanos - sample.nanos >= periodNanos) {
                break;
            }
        }
        double positionsPerNano = (double) (last.position - first.position) / periodNanos;
        return last.position + (long) (positionsPerNano * (nowNanos - last.nanos + leadNanos));
    }
}
