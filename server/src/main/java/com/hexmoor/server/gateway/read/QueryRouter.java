package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gets one query answered by some replica of its ledger. It adds the next replica after a refusal, a closed link or
 * silence. A replica that is computing an answer says so, which keeps a long query from being run on every replica
 * at once.
 *
 * <p>A query to replicas needs two agreeing answers while the relays hear from another replica that may still give one. The
 * wait for it ends if it is silent, as while it catches up, and after half of the remaining timeout.
 */
final class QueryRouter {
    private static final long HEDGE_DELAY_NANOS = 100_000_000;
    /** A replica also reports progress while its disk hangs, so that delays the second replica only this long. */
    private static final long MAX_PROGRESS_DELAY_NANOS = 2_000_000_000;

    private static final long CHECK_INTERVAL_NANOS = 10_000_000;
    private static final long MAX_QUEUED_BYTES = 1 << 20;

    private static final class Call {
        final int ledger;
        final Query query;
        final QueryCaller caller;
        final Consumer<Reply> onReply;
        final ArrayDeque<NodeConfig> untriedNodes;
        final boolean hasAlternatives;
        final List<Link> pendingLinks = new ArrayList<>(1);
        final AnswerComparison answers;
        long startNanos;
        long answerNanos;
        long hedgeNanos;
        long progressDelayNanos;
        long maxHedgeNanos;
        boolean isRepeated;
        Reply.@Nullable Failure refusal;

        Call(int ledger, Query query, QueryCaller caller, Consumer<Reply> onReply, List<NodeConfig> nodes) {
            this.ledger = ledger;
            this.query = query;
            this.caller = caller;
            this.onReply = onReply;
            this.untriedNodes = new ArrayDeque<>(nodes);
            this.hasAlternatives = nodes.size() > 1;
            this.answers = new AnswerComparison(ledger, query);
        }

        boolean isCompared() {
            return hasAlternatives && !(query instanceof Query.LogPositionAt);
        }
    }

    private final NodeRuntime runtime;
    private final Supplier<@Nullable ClusterHealth> health;
    private final PeerLinks links;

    /** Has the links to the sequencers. */
    private final PeerLinks sharedLinks;

    /** By ledger, the node that answered last: it is responsive and holds the cached snapshot. */
    private final Int2IntHashMap preferredNodes = new Int2IntHashMap(-1);

    /** By ledger, the last other node that answered, which is the second to ask. */
    private final Int2IntHashMap previousNodes = new Int2IntHashMap(-1);

    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final ByteWriter message = new ByteWriter();
    private long lastRequestId;
    private long nextCheckNanos;

    QueryRouter(NodeRuntime runtime, Supplier<@Nullable ClusterHealth> health, PeerLinks sharedLinks) {
        this.sharedLinks = sharedLinks;
        this.runtime = runtime;
        this.health = health;
        links = new PeerLinks(runtime);
    }

    /** Calls onReply once, possibly before returning. An empty nodeId allows any replica. */
    void send(int ledger, String nodeId, Query query, QueryCaller caller, Consumer<Reply> onReply) {
        List<NodeConfig> nodes = rankReplicas(ledger).stream()
                .filter(node -> nodeId.isEmpty() || node.id().equals(nodeId))
                .toList();
        if (nodes.isEmpty()) {
            onReply.accept(new Reply.Failure(
                    ErrorCode.INVALID_REQUEST, "node=" + nodeId + " hosts no replica of ledger=" + getCode(ledger)));
            return;
        }
        startCall(new Call(ledger, query, caller, onReply, nodes));
    }

    /** Like {@link #send}, with the sequencers in place of replicas. */
    void sendToSequencer(Query.LogPositionAt query, QueryCaller caller, Consumer<Reply> onReply) {
        List<NodeConfig> nodes = runtime.getCluster().findNodes(Role.SEQUENCER);
        startCall(new Call(query.lostLedgers().nextSetBit(0), query, caller, onReply, nodes));
    }

    private void startCall(Call call) {
        call.startNanos = runtime.getNanoTime();
        long timeoutNanos = call.caller.deadlineNanos() - call.startNanos;
        call.progressDelayNanos = Math.clamp(timeoutNanos / 4, HEDGE_DELAY_NANOS, MAX_PROGRESS_DELAY_NANOS);
        calls.put(++lastRequestId, call);
        long requestId = lastRequestId;
        tryNextReplica(requestId, call);
        if (call.isCompared() && hasUntriedLiveNode(call)) {
            tryNextReplica(requestId, call);
        }
    }

    void onReply(Link link, ByteReader in) {
        long requestId = in.readVarint();
        Call call = calls.get(requestId);
        if (call == null) {
            return;
        }
        if (!in.hasRemaining()) {
            call.hedgeNanos = Math.min(call.maxHedgeNanos, runtime.getNanoTime() + HEDGE_DELAY_NANOS);
            return;
        }
        Reply reply = call.query instanceof Query.Accounts ? Reply.Encoded.wrapUnlessFailure(in) : Reply.decode(in);
        call.pendingLinks.remove(link);
        if (reply instanceof Reply.Failure failure && failure.code().isRetryable()) {
            call.refusal = failure;
            tryNextReplica(requestId, call);
            return;
        }
        if (call.hasAlternatives
                && runtime.getCluster().nodes().get(link.getPeer()).role() == Role.LEDGER
                && preferredNodes.get(call.ledger) != link.getPeer()) {
            previousNodes.put(call.ledger, preferredNodes.getOrDefault(call.ledger, link.getPeer()));
            preferredNodes.put(call.ledger, link.getPeer());
        }
        Reply confirmed = call.isCompared() ? call.answers.addAnswer(reply) : reply;
        if (confirmed != null) {
            complete(requestId, call, confirmed);
        } else {
            onUnconfirmedAnswer(requestId, call);
        }
    }

    private void onUnconfirmedAnswer(long requestId, Call call) {
        Query laterQuery = call.isRepeated ? null : call.answers.findLaterQuery();
        Query nextQuery = laterQuery != null ? laterQuery : call.answers.findShorterQuery();
        if (nextQuery != null) {
            cancelCall(requestId, call);
            var repeated = new Call(call.ledger, nextQuery, call.caller, call.onReply, rankReplicas(call.ledger));
            repeated.isRepeated = call.isRepeated || laterQuery != null;
            startCall(repeated);
            return;
        }
        call.answerNanos = runtime.getNanoTime();
        // A replica that reports progress delays the next one at most until it has taken twice as long as this one.
        if (hasUntriedLiveNode(call)) {
            long delayNanos = Math.max(HEDGE_DELAY_NANOS, call.answerNanos - call.startNanos);
            call.maxHedgeNanos = Math.min(call.maxHedgeNanos, call.answerNanos + delayNanos);
        }
        if (!tryCompleteWithOnlyAnswer(requestId, call) && call.pendingLinks.isEmpty()) {
            tryNextReplica(requestId, call);
        }
    }

    long doWork(long nowNanos) {
        if (!calls.isEmpty() && nowNanos >= nextCheckNanos) {
            nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
            new LinkedHashMap<>(calls).forEach((requestId, call) -> checkCall(requestId, call, nowNanos));
        }
        return calls.isEmpty() ? Long.MAX_VALUE : nextCheckNanos;
    }

    private void checkCall(long requestId, Call call, long nowNanos) {
        if (nowNanos >= call.caller.deadlineNanos() || call.caller.isCancelled().getAsBoolean()) {
            String text = "no replica of ledger=%s answered for position=%d before the timeout"
                    .formatted(getCode(call.ledger), call.query.position());
            complete(requestId, call, new Reply.Failure(ErrorCode.TIMEOUT, text));
        } else if (!tryCompleteWithOnlyAnswer(requestId, call)
                && (call.pendingLinks.removeIf(link -> !link.isOpen()) || nowNanos >= call.hedgeNanos)) {
            tryNextReplica(requestId, call);
        }
    }

    private boolean tryCompleteWithOnlyAnswer(long requestId, Call call) {
        Reply answer = call.answers.getOnlyAnswer();
        if (answer == null || awaitsSecondAnswer(call, runtime.getNanoTime())) {
            return false;
        }
        complete(requestId, call, answer);
        return true;
    }

    private boolean awaitsSecondAnswer(Call call, long nowNanos) {
        long waitNanos = nowNanos - call.answerNanos;
        boolean areAllSilent = call.untriedNodes.isEmpty() && nowNanos >= call.hedgeNanos;
        if ((areAllSilent && waitNanos >= FeedProtocol.SECOND_ANSWER_TIMEOUT_NANOS)
                || waitNanos >= call.caller.deadlineNanos() - nowNanos) {
            return false;
        }
        return hasUntriedLiveNode(call)
                || call.pendingLinks.stream().map(Link::getPeer).anyMatch(getLiveNodes(call.ledger)::contains);
    }

    private boolean hasUntriedLiveNode(Call call) {
        return call.untriedNodes.stream().map(NodeConfig::index).anyMatch(getLiveNodes(call.ledger)::contains);
    }

    private void tryNextReplica(long requestId, Call call) {
        long nowNanos = runtime.getNanoTime();
        call.hedgeNanos = nowNanos + HEDGE_DELAY_NANOS;
        // The delay quadruples with each replica that already has the query.
        call.maxHedgeNanos = nowNanos + (call.progressDelayNanos << (2 * call.pendingLinks.size()));
        while (!call.untriedNodes.isEmpty()) {
            NodeConfig node = call.untriedNodes.remove();
            boolean isSequencer = node.role() == Role.SEQUENCER;
            Link link = (isSequencer ? sharedLinks : links).getLink(node.index());
            if (link.isOpen() && link.getQueuedBytes() <= MAX_QUEUED_BYTES) {
                message.clear().writeByte(MessageType.QUERY).writeVarint(call.ledger);
                message.writeVarint(requestId)
                        .writeVarint(Math.max(0, call.caller.deadlineNanos() - nowNanos) / 1_000_000 + 1);
                call.query.encode(message.writeVarint(call.caller.principal()));
                link.send(message);
                call.pendingLinks.add(link);
                return;
            }
        }
        if (call.pendingLinks.isEmpty() && call.answers.hasDifferentAnswers()) {
            String text = "the reachable replicas of ledger=" + getCode(call.ledger) + " give different answers";
            complete(requestId, call, new Reply.Failure(ErrorCode.LEDGER_UNAVAILABLE, text));
        } else if (call.pendingLinks.isEmpty() && !tryCompleteWithOnlyAnswer(requestId, call)) {
            String text = "no requested replica of ledger=" + getCode(call.ledger) + " is reachable";
            complete(
                    requestId,
                    call,
                    call.refusal != null ? call.refusal : new Reply.Failure(ErrorCode.LEDGER_UNAVAILABLE, text));
        }
    }

    private void complete(long requestId, Call call, Reply reply) {
        cancelCall(requestId, call);
        call.onReply.accept(reply);
    }

    private void cancelCall(long requestId, Call call) {
        calls.remove(requestId);
        message.clear().writeByte(MessageType.QUERY).writeVarint(call.ledger).writeVarint(requestId);
        call.pendingLinks.forEach(link -> link.send(message));
    }

    private List<Integer> getLiveNodes(int ledger) {
        ClusterHealth view = health.get();
        return view == null || ledger >= view.ledgers().size()
                ? List.of()
                : view.ledgers().get(ledger).liveNodes();
    }

    private List<NodeConfig> rankReplicas(int ledger) {
        List<Integer> liveNodes = getLiveNodes(ledger);
        int zone = runtime.getSelf().zone();
        return runtime.getCluster().findReplicas(ledger).stream()
                .sorted(Comparator.comparing((NodeConfig node) -> !liveNodes.contains(node.index()))
                        .thenComparing(node -> node.index() != preferredNodes.get(ledger))
                        .thenComparing(node -> node.index() != previousNodes.get(ledger))
                        .thenComparing(node -> node.role() == Role.STANDBY)
                        .thenComparingInt(node -> Math.floorMod(node.zone() - zone, ClusterConfig.ZONE_COUNT)))
                .toList();
    }

    private String getCode(int ledger) {
        return runtime.getCluster().ledgers().get(ledger);
    }
}
