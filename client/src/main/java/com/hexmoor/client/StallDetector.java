package com.hexmoor.client;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import java.util.concurrent.TimeUnit;

/**
 * Detects a gateway that answers pings but completes no call of some kind. Each kind needs other nodes, so a success says
 * nothing about the other kinds.
 */
final class StallDetector {
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

    final Progress operations = new Progress();
    private final Progress balanceReads = new Progress();
    private final Progress queries = new Progress();
    private final Progress sequencerRequests = new Progress();

    /** The results of one kind of call on the current connection. */
    static final class Progress {
        private long waitStartNanos;
        private long failureStartNanos;
        private long lastFailureNanos;
        private boolean isFailing;

        /** Notes a call that was added while none of its kind was pending. */
        void startWait(long nowNanos) {
            waitStartNanos = nowNanos;
        }

        void recordSuccess(long nowNanos) {
            waitStartNanos = nowNanos;
            isFailing = false;
        }

        void recordFailure(long nowNanos) {
            failureStartNanos = isFailing ? failureStartNanos : waitStartNanos;
            lastFailureNanos = nowNanos;
            isFailing = true;
        }

        private boolean isStalled(long nowNanos, boolean isWaiting) {
            return (isWaiting && nowNanos - waitStartNanos >= STALL_NANOS)
                    || (isFailing && lastFailureNanos - failureStartNanos >= STALL_NANOS);
        }
    }

    /** Returns whether replicas answer request from their files, which can take any time. */
    static boolean isQuery(Request request) {
        return request instanceof Request.LookupTransfer
                || request instanceof Request.ReadStatement
                || request instanceof Request.ListAccounts
                || request instanceof Request.ReadTotals
                || request instanceof Request.FindPosition
                || request instanceof Request.ReadHold
                || request instanceof Request.ListHolds
                || request instanceof Request.ResolveHolds
                || request instanceof Request.ReadEvents
                || request instanceof Request.ReadLog;
    }

    /** Returns whether reply is an empty page of events from a gateway that cannot read further, or cannot tell where the log ends. */
    static boolean isStalledPage(Request request, Reply reply) {
        return request instanceof Request.ReadEvents read
                && reply instanceof Reply.Events events
                && events.page().getRecordCount() == 0
                && !events.isCaughtUp()
                && (!events.unavailableLedgers().isEmpty()
                        || events.nextCursor().equals(read.cursor()));
    }

    Progress getProgress(Request request) {
        if (request instanceof Request.ReadBalances) {
            return balanceReads;
        }
        return isQuery(request) ? queries : sequencerRequests;
    }

    void onConnected(long nowNanos) {
        operations.recordSuccess(nowNanos);
        balanceReads.recordSuccess(nowNanos);
        queries.recordSuccess(nowNanos);
        sequencerRequests.recordSuccess(nowNanos);
    }

    boolean isStalled(long nowNanos, PendingCalls calls) {
        return operations.isStalled(nowNanos, calls.hasBatches())
                || balanceReads.isStalled(nowNanos, calls.hasBalanceReads())
                || queries.isStalled(nowNanos, false)
                || sequencerRequests.isStalled(nowNanos, false);
    }
}
