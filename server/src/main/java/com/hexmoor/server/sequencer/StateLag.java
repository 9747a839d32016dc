package com.hexmoor.server.sequencer;

import java.util.ArrayDeque;

/** Measures for how long the archived state has lacked a committed position. For the node thread. */
final class StateLag {
    private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;
    private static final int MAX_SAMPLE_COUNT = 256;

    private record Sample(long position, long timeNanos) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    void recordPositions(long committedPosition, long archivedPosition, long nowNanos) {
        while (!samples.isEmpty() && samples.getFirst().position <= archivedPosition) {
            samples.removeFirst();
        }
        if (committedPosition > archivedPosition
                && samples.size() < MAX_SAMPLE_COUNT
                && (samples.isEmpty() || nowNanos - samples.getLast().timeNanos >= SAMPLE_INTERVAL_NANOS)) {
            samples.add(new Sample(committedPosition, nowNanos));
        }
    }

    long getLagSeconds(long nowNanos) {
        return samples.isEmpty() ? 0 : (nowNanos - samples.getFirst().timeNanos) / 1_000_000_000;
    }
}
