package com.hexmoor.server.gateway;

import com.hexmoor.protocol.frame.FrameLimits;

/** What the operations of one SUBMIT frame share. */
record Submission(ClientConnection connection, long firstOperationNumber, int timeoutMillis, long deadlineNanos) {
    /** Returns the deadline of a frame that arrived at nowNanos. */
    static long computeDeadline(long nowNanos, int timeoutMillis) {
        return nowNanos + Math.min(timeoutMillis, FrameLimits.MAX_TIMEOUT_MILLIS) * GatewaySettings.NANOS_PER_MILLI;
    }
}
