package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * The election timeout. It is short, so that a paused leader is replaced quickly. Each new term lengthens it by half
 * and time with a leader shortens it again, so that an overloaded machine does not keep deposing live leaders.
 * Between distant regions it is at least two round trips, so that a vote can arrive in time.
 */
final class ElectionTimeout {
    private static final long MAX_TIMEOUT_NANOS = 2_000_000_000;
    private static final int HEARTBEATS_PER_TIMEOUT = 5;

    /** The timeout shrinks by 1 ms in each 20 ms. */
    private static final int DECAY_DIVISOR = 20;

    /** A peer's round trip is the shortest of this many, so that a pause does not count as distance. */
    private static final int ROUND_TRIP_SAMPLE_COUNT = 8;

    private static final int MIN_SAMPLE_COUNT = 3;

    private final NodeRuntime runtime;
    private final Map<Integer, ArrayDeque<Long>> roundTripsByPeer = new HashMap<>();
    private final long baseNanos;
    private long maxRoundTripNanos;
    private long peakNanos;
    private long decayStartNanos;

    ElectionTimeout(NodeRuntime runtime) {
        this.runtime = runtime;
        baseNanos = runtime.getCluster().settings().get(SettingKeys.ELECTION_TIMEOUT_MILLIS) * 1_000_000;
    }

    long getNanos() {
        long decayedNanos = peakNanos - Math.max(0, runtime.getNanoTime() - decayStartNanos) / DECAY_DIVISOR;
        return Math.max(Math.max(baseNanos, 2 * maxRoundTripNanos), decayedNanos);
    }

    void addRoundTrip(int peer, long roundTripNanos) {
        ArrayDeque<Long> samples = roundTripsByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>());
        samples.add(roundTripNanos);
        if (samples.size() > ROUND_TRIP_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        long farthestNanos = 0;
        for (ArrayDeque<Long> peerSamples : roundTripsByPeer.values()) {
            if (peerSamples.size() >= MIN_SAMPLE_COUNT) {
                farthestNanos = Math.max(farthestNanos, Collections.min(peerSamples));
            }
        }
        maxRoundTripNanos = Math.min(MAX_TIMEOUT_NANOS / 2, farthestNanos);
    }

    /** Returns for how long after its own request a candidate can get one from a peer that had not yet seen it. */
    long getRequestCrossingNanos() {
        return Math.max(getNanos() / 4, maxRoundTripNanos * 5 / 4);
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
