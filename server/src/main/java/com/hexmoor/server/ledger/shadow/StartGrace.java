package com.hexmoor.server.ledger.shadow;

import com.hexmoor.server.ledger.lifecycle.ReplicaHost;

/**
 * Withholds the shadow of a copy that has just started, while its siblings may be starting too. The relays cannot tell a sibling
 * that has yet to connect or load from a lost one, so the copy asks the siblings itself. See journal/needless-shadows.md.
 */
final class StartGrace {
    /** How long after its own recovery a copy waits for a sibling that it has never seen serving. */
    private static final long GRACE_NANOS = 30_000_000_000L;

    private static final long POLL_INTERVAL_NANOS = 200_000_000;

    /** The silence is counted in polls, so that this node's own pause is none. */
    private static final int MAX_UNANSWERED_POLL_COUNT = 2;

    private long endNanos = Long.MAX_VALUE;
    private long nextPollNanos;
    private long servingReplyCount;
    private int unansweredPollCount;

    /** Polls the siblings of host, and returns whether the relays' verdict isLastCopy stands. */
    boolean confirmLastCopy(ReplicaHost host, boolean isLastCopy, long nowNanos) {
        if (nowNanos >= endNanos) {
            return isLastCopy;
        }
        if (host.findReplica().filter(replica -> !replica.isRecovering()).isEmpty()) {
            return false;
        }
        endNanos = Math.min(endNanos, nowNanos + GRACE_NANOS);
        if (host.getServingSiblingReplyCount() != servingReplyCount) {
            servingReplyCount = host.getServingSiblingReplyCount();
            unansweredPollCount = 0;
        }
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            unansweredPollCount++;
            host.requestSiblingStatuses();
        }
        return isLastCopy && servingReplyCount > 0 && unansweredPollCount > MAX_UNANSWERED_POLL_COUNT;
    }
}
