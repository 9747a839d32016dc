package com.hexmoor.server.bootstrap;

import com.hexmoor.server.runtime.NodeStatus;

/**
 * Decides how long a starting gateway may keep its client port closed. While the log advances, other gateways serve the
 * clients; otherwise they may depend on this one.
 */
final class ClientHold {
    static final int POLL_MILLIS = 50;

    /** Twice the longest interval between a relay's reports. */
    private static final int FIRST_ADVANCE_MILLIS = 200;

    /** Outlasts an election, and this process's own pauses on a machine whose nodes all start. */
    private static final int NEXT_ADVANCE_MILLIS = 2000;

    /** After this time, clients should learn why the gateway is not ready. */
    private static final int MAX_UNREADY_MILLIS = 5000;

    private static final int MAX_HOLD_MILLIS = 30_000;

    enum State {
        UNKNOWN,
        OTHERS_SERVE,
        ENDED
    }

    private State state = State.UNKNOWN;
    private int elapsedMillis;
    private int deadlineMillis = MAX_UNREADY_MILLIS;

    /** Negative until the gateway has heard from the cluster. */
    private long position = -1;

    /** Takes the gateway's status every {@link #POLL_MILLIS}, until it returns ENDED. */
    State addSample(NodeStatus status) {
        if (position >= 0 && status.position() > position) {
            state = State.OTHERS_SERVE;
            position = status.position();
            deadlineMillis = Math.min(elapsedMillis + NEXT_ADVANCE_MILLIS, MAX_HOLD_MILLIS);
        } else if (position < 0 && status.ready()) {
            position = status.position();
            deadlineMillis = elapsedMillis + FIRST_ADVANCE_MILLIS;
        }
        elapsedMillis += POLL_MILLIS;
        return elapsedMillis > deadlineMillis ? State.ENDED : state;
    }
}
