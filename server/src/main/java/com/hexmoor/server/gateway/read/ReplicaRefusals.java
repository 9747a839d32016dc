package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.runtime.NodeRuntime;

/** Keeps the text of a replica's refusal from clients, because it can name files and exceptions. The gateway logs it instead. */
final class ReplicaRefusals {
    private static final long MIN_LOG_INTERVAL_NANOS = 10_000_000_000L;
    private static final String UNREADABLE_CAUSE = "cannot read the requested data now";

    private final NodeRuntime runtime;
    private long nextLogNanos;

    ReplicaRefusals(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    /** Returns whether failure is a replica's refusal of the requested data, so that a query for other data can still succeed. */
    static boolean isUnreadable(Reply.Failure failure) {
        return failure.message().endsWith(UNREADABLE_CAUSE);
    }

    /** Returns the failure that a client gets for refusal, a retryable failure of a replica of ledger. */
    Reply.Failure toClientFailure(int ledger, Reply.Failure refusal) {
        String ledgerCode = runtime.getCluster().ledgers().get(ledger);
        if (refusal.code() == ErrorCode.LEDGER_UNAVAILABLE && runtime.getNanoTime() >= nextLogNanos) {
            nextLogNanos = runtime.getNanoTime() + MIN_LOG_INTERVAL_NANOS;
            runtime.log(System.Logger.Level.INFO, "query_refused", "ledger", ledgerCode, "cause", refusal.message());
        }
        String cause = switch (refusal.code()) {
            case OVERLOADED -> "have too many unanswered queries";
            case TIMEOUT -> "did not answer before the timeout";
            default -> UNREADABLE_CAUSE;
        };
        return new Reply.Failure(refusal.code(), "replicas of ledger=" + ledgerCode + " " + cause);
    }
}
