package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.QueryRequests;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.rpc.ReplicaCall;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.rpc.ReplicaClient.Route;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.CancelQuery;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets one query answered by two computations that agree. A replica that is computing an answer reports progress, which keeps a
 * long query from running on every replica at once.
 *
 * <p>A query that names a node asks for that copy's own state, so its answer is not compared.
 */
final class QueryCall extends ReplicaCall {
    /** A replica also reports progress while its disk hangs, so the first two delay a third at most this long. */
    private static final long MAX_PROGRESS_DELAY_NANOS = 4_000_000_000L;

    /** How long a single answer waits for a further computation to become live, such as a last copy's shadow. */
    private static final long NEW_COMPUTATION_TIMEOUT_NANOS = 2_000_000_000;

    /** What all calls of a gateway share. */
    record Context(NodeRuntime runtime, ReplicaClient client, ReplicaRefusals refusals) {}

    private final Context context;
    private final Query query;
    private final Supplier<List<Route>> routes;
    private final QueryCaller caller;
    private final Consumer<Reply> onResult;
    private final AnswerComparison answers;
    private final long progressDelayNanos;

    private long lastAnswerNanos;
    private long slowestAnswerDurationNanos;
    private boolean isAtLaterPosition;
    private Reply.@Nullable Failure refusal;

    /** The call passes its answer or failure to onResult exactly once. */
    QueryCall(
            Context context,
            int ledger,
            Query query,
            Supplier<List<Route>> routes,
            QueryCaller caller,
            Consumer<Reply> onResult) {
        super(context.client, ledger);
        this.context = context;
        this.query = query;
        this.routes = routes;
        this.caller = caller;
        this.onResult = onResult;
        answers = new AnswerComparison(ledger, query);
        long timeoutNanos = caller.deadlineNanos() - context.runtime.getNanoTime();
        progressDelayNanos = Math.clamp(timeoutNanos / 2, SILENCE_TIMEOUT_NANOS, MAX_PROGRESS_DELAY_NANOS);
    }

    @Override
    protected List<Route> listRoutes() {
        return routes.get();
    }

    @Override
    protected int countMissingAnswers() {
        return query.namesNode() ? 1 : Math.max(1, Quorum.REQUIRED_COUNT - answers.quorum.getVoteCount());
    }

    @Override
    protected ByteWriter encodeRequest(Attempt attempt, long nowNanos) {
        long timeoutMillis = Math.max(0, caller.deadlineNanos() - nowNanos) / 1_000_000 + 1;
        return SchemaMessages.encodeMessage(
                ledger,
                attempt.getRequestId(),
                QueryRequests.startRequest(query)
                        .setTimeoutMillis(timeoutMillis)
                        .setPrincipal(caller.principal())
                        .build());
    }

    @Override
    protected ByteWriter encodeCancellation(long requestId) {
        return SchemaMessages.encodeMessage(ledger, requestId, CancelQuery.getDefaultInstance());
    }

    /** Once a replica has answered, another may take twice as long. */
    @Override
    protected long getHedgeDelayNanos(Attempt attempt) {
        return answers.quorum.getVoteCount() == 0
                ? progressDelayNanos
                : Math.min(
                        progressDelayNanos,
                        slowestAnswerDurationNanos + Math.max(slowestAnswerDurationNanos, SILENCE_TIMEOUT_NANOS));
    }

    /** A replica that waits for the query's position acknowledges the query once. */
    @Override
    protected boolean isSilenceUnexpected(Attempt attempt) {
        return !attempt.hasReply();
    }

    @Override
    protected void onReply(Attempt attempt, ByteReader in, long nowNanos) {
        if (!in.hasRemaining()) {
            return;
        }
        Reply reply = query instanceof Query.Accounts ? Reply.Encoded.wrapUnlessFailure(in) : Reply.decode(in);
        endAttempt(attempt);
        if (reply instanceof Reply.Failure failure && failure.code().isRetryable()) {
            refusal = failure;
        } else if (query.namesNode()) {
            completeCall(reply);
        } else {
            addAnswer(attempt, reply, nowNanos);
        }
    }

    @Override
    protected void onPoll(long nowNanos) {
        if (nowNanos >= caller.deadlineNanos() || caller.isCancelled().getAsBoolean()) {
            failCall(
                    ErrorCode.TIMEOUT,
                    "no two replicas of ledger=%s agreed for position=%d before the timeout"
                            .formatted(getLedgerCode(), query.position()));
        }
    }

    @Override
    protected void onRoutesExhausted(long nowNanos) {
        if (mayStillSucceed(nowNanos)) {
            return;
        }
        if (answers.quorum.getVoteCount() >= Quorum.REQUIRED_COUNT) {
            failCall(
                    ErrorCode.LEDGER_UNAVAILABLE,
                    "the reachable replicas of ledger=" + getLedgerCode() + " give different answers");
        } else if (refusal != null) {
            completeCall(context.refusals.toClientFailure(ledger, refusal));
        } else if (answers.quorum.getVoteCount() == 0) {
            failCall(
                    ErrorCode.LEDGER_UNAVAILABLE,
                    "no requested replica of ledger=" + getLedgerCode() + " is reachable");
        } else if (nowNanos - lastAnswerNanos >= NEW_COMPUTATION_TIMEOUT_NANOS) {
            failCall(
                    ErrorCode.LEDGER_UNAVAILABLE,
                    "no second replica of ledger=" + getLedgerCode() + " confirms the answer");
        }
    }

    /**
     * A replica can be paused, and a relay can lose a message without closing the link. After a refusal, which the caller can retry, the call
     * therefore waits only for attempts that could complete a quorum, and only briefly for one that was never acknowledged.
     */
    private boolean mayStillSucceed(long nowNanos) {
        if (refusal == null) {
            return !getPendingAttempts().isEmpty();
        }
        long awaitedPeerCount = getPendingAttempts().stream()
                .filter(attempt -> attempt.hasReply() || nowNanos - attempt.getStartNanos() < MAX_PROGRESS_DELAY_NANOS)
                .mapToInt(attempt -> attempt.getRoute().peer())
                .distinct()
                .count();
        return awaitedPeerCount >= countMissingAnswers();
    }

    private void addAnswer(Attempt attempt, Reply answer, long nowNanos) {
        Route route = attempt.getRoute();
        // A replica that has answered is responsive, and has the snapshot for the next page in its cache.
        if (!route.isForwarded() && client.listComputations(ledger).contains(route.peer())) {
            client.preferRoute(ledger, route);
        }
        lastAnswerNanos = nowNanos;
        slowestAnswerDurationNanos = Math.max(slowestAnswerDurationNanos, nowNanos - attempt.getStartNanos());
        Reply agreedAnswer = answers.quorum.addVote(route.peer(), answer);
        if (agreedAnswer != null) {
            completeCall(agreedAnswer);
            return;
        }
        Query laterQuery = isAtLaterPosition ? null : answers.findLaterQuery();
        Query nextQuery = laterQuery != null ? laterQuery : answers.findShorterQuery();
        if (nextQuery != null) {
            endCall();
            var nextCall = new QueryCall(context, ledger, nextQuery, routes, caller, onResult);
            nextCall.isAtLaterPosition = isAtLaterPosition || laterQuery != null;
            client.startCall(nextCall);
        }
    }

    private void failCall(ErrorCode code, String message) {
        completeCall(new Reply.Failure(code, message));
    }

    private void completeCall(Reply reply) {
        endCall();
        onResult.accept(reply);
    }

    private String getLedgerCode() {
        return context.runtime.getCluster().ledgers().get(ledger);
    }
}
