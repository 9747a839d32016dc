package com.hexmoor.server.bootstrap;

import com.hexmoor.server.runtime.NodeStatus;

/** Finds from a starting node's status whether the cluster has traffic. Time is counted in samples, which omits the node's pauses. */
final class LogActivity {
    static final int POLL_MILLIS = 50;

    /** Twice the longest interval between a relay's reports. */
    private static final int FIRST_ADVANCE_MILLIS = 200;

    /** Outlasts an election. */
    private static final int NEXT_ADVANCE_MILLIS = 2000;

    private static final int MAX_UNKNOWN_MILLIS = 5000;

    /** After a restart of every node, the log also stands still until the slowest ledger has recovered. */
    private static final int RECOVERY_MILLIS = 30_000;

    enum State {
        UNKNOWN,
        /** The node has not become ready in the time that a start takes. */
        UNREADY,
        ADVANCING,
        IDLE
    }

    private boolean hasAdvanced;
    private long remainingMillis = MAX_UNKNOWN_MILLIS;

    /** Negative until the node has been ready. */
    private long position = -1;

    private long firstPosition;

    /** Returns whether the log is idle for lack of clients. A new cluster's log ends at ledgerCount at most. */
    boolean isUnused(int ledgerCount) {
        return position >= 0 && remainingMillis <= (firstPosition <= ledgerCount ? 0 : -RECOVERY_MILLIS);
    }

    /** Takes the node's status every {@link #POLL_MILLIS}. */
    State addSample(NodeStatus status) {
        remainingMillis -= POLL_MILLIS;
        if (position >= 0 && status.position() > position) {
            hasAdvanced = true;
            position = status.position();
            remainingMillis = NEXT_ADVANCE_MILLIS;
        } else if (position < 0 && status.ready()) {
            position = status.position();
            firstPosition = position;
            remainingMillis = FIRST_ADVANCE_MILLIS;
        }
        if (remainingMillis <= 0) {
            return position < 0 ? State.UNREADY : State.IDLE;
        }
        return hasAdvanced ? State.ADVANCING : State.UNKNOWN;
    }
}
