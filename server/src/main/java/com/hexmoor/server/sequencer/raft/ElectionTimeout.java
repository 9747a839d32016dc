package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * The election timeout. It is short, so that a paused leader is replaced quickly. Each new term lengthens it by half
 * and time with a leader shortens it again, so that an overloaded machine does not keep deposing live leaders.
 */
final class ElectionTimeout {
    private static final long MAX_TIMEOUT_NANOS = 2_000_000_000;
    private static final int HEARTBEATS_PER_TIMEOUT = 5;

    /** The timeout shrinks by 1 ms in each 20 ms. */
    private static final int DECAY_DIVISOR = 20;

    private final NodeRuntime runtime;
    private final long baseNanos;
    private long peakNanos;
    private long decayStartNanos;

    ElectionTimeout(NodeRuntime runtime) {
        this.runtime = runtime;
        baseNanos = runtime.getCluster().settings().get(SettingKeys.ELECTION_TIMEOUT_MILLIS) * 1_000_000;
    }

    long getNanos() {
        return Math.max(baseNanos, peakNanos - Math.max(0, runtime.getNanoTime() - decayStartNanos) / DECAY_DIVISOR);
    }

    long getHeartbeatIntervalNanos() {
        return baseNanos / HEARTBEATS_PER_TIMEOUT;
    }

    /** Returns a random time between 1 and 1.33 timeouts from now. */
    long drawDeadline() {
        long nanos = getNanos();
        return runtime.getNanoTime() + nanos + runtime.getRandom().nextLong(nanos / 3);
    }

    void lengthen() {
        peakNanos = Math.min(MAX_TIMEOUT_NANOS, getNanos() * 3 / 2);
        decayStartNanos = Long.MAX_VALUE;
    }

    /** Reports that the term has a leader. A decay during slow elections would undo each lengthening. */
    void startDecay() {
        decayStartNanos = Math.min(decayStartNanos, runtime.getNanoTime());
    }
}
