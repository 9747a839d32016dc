package com.hexmoor.server.runtime;

import java.util.ArrayDeque;

/** Measures an upper bound on how long the archive has lacked a position. For the node thread. */
public final class StateLag {
    private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;
    private static final int MAX_SAMPLE_COUNT = 256;

    /** The positions after the previous sample and through position appeared at or after timeNanos. */
    private record Sample(long position, long timeNanos) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    public void recordPositions(long committedPosition, long archivedPosition, long nowNanos) {
        while (!samples.isEmpty() && samples.getFirst().position <= archivedPosition) {
            samples.removeFirst();
        }
        Sample last = samples.peekLast();
        if (committedPosition > (last == null ? archivedPosition : last.position)) {
            boolean extendsLast = last != null
                    && (samples.size() == MAX_SAMPLE_COUNT || nowNanos - last.timeNanos < SAMPLE_INTERVAL_NANOS);
            samples.add(new Sample(committedPosition, extendsLast ? samples.removeLast().timeNanos : nowNanos));
        }
    }

    public long getLagSeconds(long nowNanos) {
        return samples.isEmpty() ? 0 : (nowNanos - samples.getFirst().timeNanos) / 1_000_000_000;
    }
}
