package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.cluster.LedgerPlacement;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.AccountRanges;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.StatementCursor;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.rpc.ReplicaClient.Route;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's side of queries. The caller authorizes each request, checks its ledger index, and resolves its position;
 * the position fields of the requests are not read. Each method calls onReply exactly once, possibly before it returns.
 * Account pages come as {@link Reply.Encoded}, and {@link Reply.Records} without principal names.
 * Limits outside the allowed range are clamped.
 */
public final class QueryService {
    /** Log pages may be larger than other pages, because each costs a round trip to every ledger. */
    private static final int MAX_LOG_PAGE_RECORDS = 100_000;

    private static final int MAX_PENDING_LOG_RECORDS = 16 * MAX_LOG_PAGE_RECORDS;
    private static final int MAX_PENDING_CALLS = 16_384;
    private static final long MAX_QUEUED_BYTES = 1 << 20;

    private final NodeRuntime runtime;
    private final Supplier<@Nullable ClusterHealth> health;
    private final ReplicaClient replicas;
    private final QueryCall.Context callContext;
    private final BackgroundQueue mergeQueue;
    private final LogPartBudget logPartBudget;

    private final FairBudget<Long> logRecordBudget = new FairBudget<>(MAX_PENDING_LOG_RECORDS);
    private final FairBudget<Long> callBudget = new FairBudget<>(MAX_PENDING_CALLS);

    /** health supplies the gateway's current view, which only selects and orders the nodes to ask. */
    public QueryService(NodeRuntime runtime, Supplier<@Nullable ClusterHealth> health, ReplicaClient.Relays relays) {
        this.health = health;
        this.runtime = runtime;
        replicas = new ReplicaClient(runtime, new PeerLinks(runtime), relays, MAX_QUEUED_BYTES);
        callContext = new QueryCall.Context(runtime, replicas, new ReplicaRefusals(runtime));
        logPartBudget = new LogPartBudget(runtime.getMemoryBytes());
        mergeQueue = runtime.createBackgroundQueue("query-merge");
    }

    /** Answers as of minPosition or later, with the id as claimed by principal. */
    public void lookupTransfer(
            long minPosition,
            Request.LookupTransfer request,
            long principal,
            QueryCaller caller,
            Consumer<Reply> onReply) {
        var query = new Query.Lookup(minPosition, principal, request.idHigh(), request.idLow());
        send(request.ledger(), "", query, caller, onReply);
    }

    /** Returns the position that the cursor of request names, or 0 if it is invalid. A client can forge it. */
    public static long getCursorPosition(Request.ReadStatement request) {
        StatementCursor cursor = StatementCursor.parseText(request.cursor(), request.ledger(), request.account());
        return cursor == null ? 0 : cursor.position();
    }

    /** Answers as of minPosition or later. {@link #getCursorPosition} must be committed too. */
    public void readStatement(
            long minPosition, Request.ReadStatement request, QueryCaller caller, Consumer<Reply> onReply) {
        StatementCursor cursor = StatementCursor.parseText(request.cursor(), request.ledger(), request.account());
        if (cursor == null) {
            onReply.accept(new Reply.Failure(
                    ErrorCode.INVALID_REQUEST, "cursor was not returned for account=" + request.account()));
            return;
        }
        var query = new Query.Statement(
                Math.max(minPosition, cursor.position()),
                request.account(),
                request.fromTimeMillis(),
                request.toTimeMillis(),
                cursor,
                Math.clamp(request.limit(), 1, FrameLimits.MAX_ITEMS));
        send(request.ledger(), "", query, caller, onReply);
    }

    /** Answers at exactly position, with only the accounts in scope; an empty scope allows all. */
    public void listAccounts(
            long position,
            Request.ListAccounts request,
            List<ScopeRange> scope,
            QueryCaller caller,
            Consumer<Reply> onReply) {
        var query = new Query.Accounts(
                position,
                AccountRanges.fromScope(scope, request.ledger()).toScope(request.ledger(), request.firstAccount()),
                Math.clamp(request.limit(), 1, FrameLimits.MAX_ITEMS),
                !request.nodeId().isEmpty());
        send(request.ledger(), request.nodeId(), query, caller, onReply);
    }

    /** Answers at exactly position. With a node id, ALL_LEDGERS means the ledgers that the node hosts. */
    public void readTotals(long position, Request.ReadTotals request, QueryCaller caller, Consumer<Reply> onReply) {
        List<Integer> ledgers = request.ledger() != Request.ALL_LEDGERS
                ? List.of(request.ledger())
                : runtime.getCluster().nodes().stream()
                        .filter(node -> node.id().equals(request.nodeId())
                                && !node.ledgers().isEmpty())
                        .map(node -> node.ledgers().stream().sorted().toList())
                        .findFirst()
                        .orElseGet(this::listLedgers);
        var query = new Query.Totals(position, !request.nodeId().isEmpty());
        sendToAll(ledgers, request.nodeId(), query, caller, onReply, replies -> {
            List<Reply.LedgerTotal> totals = replies.stream()
                    .flatMap(reply -> ((Reply.Totals) reply).ledgers().stream())
                    .toList();
            onReply.accept(new Reply.Totals(position, totals));
        });
    }

    /** Answers with the last position through endPosition whose time is at most the request's. */
    public void findPosition(
            long endPosition, Request.FindPosition request, QueryCaller caller, Consumer<Reply> onReply) {
        new CutoffSearch(
                        endPosition,
                        request.timeMillis(),
                        (ledgers, query, onFailure, onAnswers) ->
                                sendToAll(ledgers, "", query, caller, onFailure, onAnswers),
                        (query, onAnswer) -> sendToSequencers(query, caller, onAnswer),
                        onReply)
                .startSearch(listLedgers(), health.get());
    }

    /** Answers with a page of the published order, which is known to be committed through endPosition. */
    public void readLog(long endPosition, Request.ReadLog request, QueryCaller caller, Consumer<Reply> onReply) {
        long fromPosition = Math.max(1, request.fromPosition());
        if (fromPosition > endPosition) {
            onReply.accept(new Reply.Records(endPosition, List.of(), new RecordPage.Builder().buildPage()));
            return;
        }
        long recordCount =
                Math.min(Math.clamp(request.limit(), 1, MAX_LOG_PAGE_RECORDS), endPosition - fromPosition + 1);
        if (!logRecordBudget.tryAcquire(caller.principal(), recordCount)) {
            onReply.accept(new Reply.Failure(
                    ErrorCode.OVERLOADED,
                    "the principal has its share of the log records that the gateway reads at once"));
            return;
        }

        LogPartBudget.Reservation reservation = logPartBudget.reserveParts(
                caller.principal(), runtime.getCluster().ledgers().size(), recordCount);
        Consumer<Reply> onFinished = reply -> {
            logPartBudget.releaseParts(reservation);
            logRecordBudget.release(caller.principal(), recordCount);
            onReply.accept(reply);
        };
        var query = new Query.Log(fromPosition + recordCount - 1, fromPosition, reservation.maxPartBytes());
        sendToAll(
                listLedgers(),
                "",
                query,
                caller,
                onFinished,
                replies ->
                        mergeQueue.compute(() -> LogPages.mergePages(replies, fromPosition, endPosition), onFinished));
    }

    /** Answers query from two computations of ledger. */
    public void sendQuery(int ledger, Query query, QueryCaller caller, Consumer<Reply> onReply) {
        send(ledger, "", query, caller, onReply);
    }

    /** Answers query, which names a node, from the replica on nodeId. */
    public void sendToNode(int ledger, String nodeId, Query query, QueryCaller caller, Consumer<Reply> onReply) {
        send(ledger, nodeId, query, caller, onReply);
    }

    /** Answers with {@link Reply.Records} that are complete through their position. */
    public void readEvents(int ledger, Query.Events query, QueryCaller caller, Consumer<Reply> onReply) {
        if (query.isFeed()) {
            // A gateway has one for each ledger, so it needs no share.
            sendToReplicas(ledger, "", query, caller, onReply);
        } else {
            send(ledger, "", query, caller, onReply);
        }
    }

    /** Handles a QUERY_REPLY message after its type byte. */
    public void onReply(ByteReader message) {
        replicas.onReply(message);
    }

    /** Handles closed links, hedging and deadlines, and returns when to call again. */
    public long doWork(long nowNanos) {
        return replicas.doWork(nowNanos);
    }

    private List<Integer> listLedgers() {
        return LedgerPlacement.listLedgers(runtime.getCluster().ledgers().size());
    }

    private void sendToSequencers(Query.LogPositionAt query, QueryCaller caller, Consumer<Reply> onReply) {
        List<Route> routes = runtime.getCluster().findNodes(Role.SEQUENCER).stream()
                .map(node -> new Route(node.index(), false))
                .toList();
        replicas.startCall(
                new QueryCall(callContext, query.lostLedgers().nextSetBit(0), query, () -> routes, caller, onReply));
    }

    /** An empty nodeId allows any replica. */
    private void sendToReplicas(int ledger, String nodeId, Query query, QueryCaller caller, Consumer<Reply> onReply) {
        Supplier<List<Route>> routes =
                nodeId.isEmpty() ? () -> replicas.rankAllRoutes(ledger) : () -> findNamedRoutes(ledger, nodeId);
        if (!nodeId.isEmpty() && routes.get().isEmpty()) {
            onReply.accept(new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "node=" + nodeId + " hosts no replica of ledger="
                            + runtime.getCluster().ledgers().get(ledger)));
            return;
        }
        replicas.startCall(new QueryCall(callContext, ledger, query, routes, caller, onReply));
    }

    private List<Route> findNamedRoutes(int ledger, String nodeId) {
        return replicas.listReplicas(ledger).stream()
                .filter(peer -> runtime.getCluster().getPeer(peer).id().equals(nodeId))
                .map(peer -> new Route(peer, false))
                .toList();
    }

    private void send(int ledger, String nodeId, Query query, QueryCaller caller, Consumer<Reply> onReply) {
        sendToAll(List.of(ledger), nodeId, query, caller, onReply, replies -> onReply.accept(replies.getFirst()));
    }

    /** Calls onFailure with the first failure, or else onAnswers with the answers in the order of ledgers. */
    private void sendToAll(
            List<Integer> ledgers,
            String nodeId,
            Query query,
            QueryCaller caller,
            Consumer<Reply> onFailure,
            Consumer<List<Reply>> onAnswers) {
        if (!callBudget.tryAcquire(caller.principal(), ledgers.size())) {
            onFailure.accept(new Reply.Failure(
                    ErrorCode.OVERLOADED, "the principal has its share of the gateway's queries to replicas"));
            return;
        }
        var answers = new Reply[ledgers.size()];
        var progress = new Object() {
            int answerCount;
            boolean hasFailed;
        };
        // The first failure cancels the other ledgers' queries.
        var partCaller = new QueryCaller(
                caller.principal(),
                caller.deadlineNanos(),
                () -> progress.hasFailed || caller.isCancelled().getAsBoolean());
        for (int index = 0; index < answers.length && !progress.hasFailed; index++) {
            int answerIndex = index;
            sendToReplicas(ledgers.get(index), nodeId, query, partCaller, reply -> {
                if (progress.hasFailed) {
                    return;
                }
                answers[answerIndex] = reply;
                if (reply instanceof Reply.Failure) {
                    progress.hasFailed = true;
                    callBudget.release(caller.principal(), answers.length);
                    onFailure.accept(reply);
                } else if (++progress.answerCount == answers.length) {
                    callBudget.release(caller.principal(), answers.length);
                    onAnswers.accept(Arrays.asList(answers));
                }
            });
        }
    }
}
