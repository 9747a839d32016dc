package com.hexmoor.client;

import com.hexmoor.protocol.frame.FrameType;

/**
 * Paces the retries of a connection's refused operations, which are resent together and in order. A round sends {@link
 * FrameType#RESUME}, and resends once the gateway's answer shows that no refusal is still on its way.
 */
final class RetryRounds {
    private enum State {
        IDLE,
        SCHEDULED,
        AWAITING_GATEWAY
    }

    private final Backoff backoff = new Backoff();
    private State state = State.IDLE;
    private long dueNanos;

    boolean isIdle() {
        return state == State.IDLE;
    }

    /** Returns whether no operation may be sent, because it would overtake the refused ones. */
    boolean isAwaitingGateway() {
        return state == State.AWAITING_GATEWAY;
    }

    void scheduleRound(long nowNanos) {
        if (state == State.IDLE) {
            state = State.SCHEDULED;
            dueNanos = nowNanos + backoff.takeDelayNanos();
        }
    }

    /** Returns true if a scheduled round starts, for which the caller must send RESUME. */
    boolean startRound(long nowNanos, boolean ignoresBackoff) {
        boolean starts = state == State.SCHEDULED && (ignoresBackoff || nowNanos - dueNanos >= 0);
        state = starts ? State.AWAITING_GATEWAY : state;
        return starts;
    }

    /** Notes that the gateway has no fences, after RESUMED or on a new connection. */
    void finishRound() {
        state = State.IDLE;
    }

    void resetBackoff() {
        backoff.resetDelay();
    }
}
