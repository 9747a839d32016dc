package com.hexmoor.server.gateway;

import com.hexmoor.server.gateway.sequencing.SequencerClient;

/**
 * Finds that this gateway or its network is slow, so that load balancers can leave it. It times the first answer to each
 * check of the token table. Every sequencer answers, so one slow sequencer makes no gateway slow.
 */
final class SlownessDetector {
    static final String PROBLEM = "no sequencer has answered within 50 ms in the last second";

    private static final long MAX_ROUND_TRIP_NANOS = 50_000_000;
    private static final long PERIOD_NANOS = 1_000_000_000;

    private final SequencerClient sequencer;
    private long lastFastNanos;

    SlownessDetector(SequencerClient sequencer, long nowNanos) {
        this.sequencer = sequencer;
        lastFastNanos = nowNanos;
    }

    /** Must be called after each burst of messages. */
    void doWork(long nowNanos) {
        if (nowNanos - sequencer.getTokenCheckAnsweredNanos() <= MAX_ROUND_TRIP_NANOS) {
            lastFastNanos = nowNanos;
        }
    }

    boolean isSlow(long nowNanos) {
        return nowNanos - lastFastNanos > PERIOD_NANOS;
    }
}
