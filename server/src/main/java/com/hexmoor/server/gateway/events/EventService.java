package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Texts;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.common.TokenLease;
import com.hexmoor.server.gateway.read.PendingCall;
import com.hexmoor.server.gateway.read.QueryService;
import com.hexmoor.server.gateway.read.ReadPositions;
import com.hexmoor.server.gateway.sequencing.HistoryChecks;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.rpc.FairQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Admits reads of events, keeps the subscriptions of their tokens, and gives the principals turns on the node thread. */
public final class EventService {
    static final Reply.Failure OVERLOADED =
            new Reply.Failure(ErrorCode.OVERLOADED, "the principal has its share of gateway_event_reader_bytes");

    private static final long MIN_HEAP_BYTES = 64 << 20;
    private static final long SWEEP_INTERVAL_NANOS = 1_000_000_000;
    private static final long EXPIRY_INTERVAL_NANOS = 10_000_000_000L;

    /** How long a subscription, and so its feeds, outlasts its last read. */
    private static final long SUBSCRIPTION_IDLE_NANOS = 30_000_000_000L;

    /** One call of doWork ends after this much work, counted in records, so that transfers wait about a millisecond for it. */
    private static final int MAX_WORK_PER_CALL = 2048;

    private static final int WORK_PER_TURN = 32;

    /** No principal has this number. */
    private static final long ROUND_MARKER_OWNER = -1;

    private final EventContext context;
    private final ReadPositions positions;
    private final EventFeeds feeds;
    private final long maxReaderBytes;
    private final EventPageWriter.Scratch scratch = new EventPageWriter.Scratch();
    private final Map<String, Subscription> subscriptionsByTokenHash = new LinkedHashMap<>();
    private long nextSweepNanos;
    private long nextExpiryNanos;
    private long lastWorkNanos;

    /** How long the last round of turns took; 0 if no read waits for one. */
    private long roundNanos;

    private FairQueue.@Nullable Entry<Long, EventTurn> roundMarker;

    public EventService(
            NodeRuntime runtime,
            SequencerClient sequencer,
            ReadPositions positions,
            TokenLease lease,
            QueryService queries,
            Timers timers) {
        this.positions = positions;
        Settings settings = runtime.getCluster().settings();
        long heapBytes = Math.max(MIN_HEAP_BYTES, runtime.getMemoryBytes());
        maxReaderBytes = settings.getLong(SettingKeys.GATEWAY_EVENT_READER_BYTES, heapBytes / 8);
        context = new EventContext(
                runtime,
                sequencer,
                lease,
                queries,
                timers,
                runtime.createBackgroundQueue("event-chunks"),
                new FairBudget<>(maxReaderBytes),
                new FairQueue<>(Long.MAX_VALUE),
                new PagePacer(),
                new EventMetrics(runtime));
        feeds = new EventFeeds(context, settings.getLong(SettingKeys.GATEWAY_EVENT_RING_BYTES, heapBytes / 16));
        runtime.registerMetric(
                "hexmoor_gateway_event_subscriptions",
                "Tokens that have recently read events",
                subscriptionsByTokenHash::size);
        runtime.registerMetric(
                "hexmoor_gateway_event_ring_bytes",
                "Recent operations kept for readers of events",
                feeds::getRingBytes);
        runtime.registerMetric(
                "hexmoor_gateway_event_reader_bytes",
                "Memory of subscriptions and unanswered reads of events",
                this::getReaderBytes);
    }

    /** Answers call, whose request has been validated and authorized. */
    public void readEvents(PendingCall call, Request.ReadEvents request) {
        EventCursor cursor = request.cursor().isEmpty()
                ? EventCursor.startAt(request.fromPosition())
                : EventCursor.parseText(request.cursor());
        if (cursor == null) {
            call.sendFailure(
                    ErrorCode.INVALID_REQUEST,
                    "cursor " + Texts.quote(request.cursor()) + " is not the next_cursor of a page of events");
            return;
        }
        long principal = call.getToken().principalNumber();
        long byteCount = EventRead.estimateHeapBytes(request, countLedgers());
        if (!context.budget().tryAcquire(principal, byteCount)) {
            call.sendReply(OVERLOADED);
            return;
        }
        call.addCleanup(() -> context.budget().release(principal, byteCount));
        HistoryChecks.checkMark(context.sequencer(), cursor.getMark(), refusal -> {
            if (refusal != null) {
                call.sendReply(refusal);
            } else {
                positions.resolvePosition(
                        call,
                        cursor.getHighestPosition(),
                        () -> request.cursor().isEmpty()
                                ? "from=" + request.fromPosition()
                                : "the cursor's position=" + cursor.getHighestPosition(),
                        _ -> resolveTarget(call, request, cursor));
            }
        });
    }

    /** Returns the payload of the operation at position if it has committed and is in the ring of ledger, and otherwise null. */
    public @Nullable ByteReader findCommittedPayload(int ledger, long position) {
        return feeds.findCommittedPayload(ledger, position);
    }

    /** Ends every read with an empty page, and discards the rings. They may be from a lost branch of the log, or lack a new ledger. */
    public void discardState() {
        listReads().forEach(read -> read.sendFirstCursor(scratch));
        removeSubscriptions(_ -> true);
    }

    /** Runs the reads that have work, and returns when to call again. isCongested tells whether operations wait for admission. */
    public long doWork(long nowNanos, boolean isCongested) {
        if (subscriptionsByTokenHash.isEmpty()) {
            return Long.MAX_VALUE;
        }
        lastWorkNanos = nowNanos;
        if (isCongested) {
            context.pacer().recordCongestion();
        }
        if (nowNanos >= nextSweepNanos) {
            nextSweepNanos = nowNanos + SWEEP_INTERVAL_NANOS;
            listReads().forEach(EventRead::failIfUnauthorized);
            reportCacheBytes();
        }
        if (nowNanos >= nextExpiryNanos) {
            nextExpiryNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
            removeSubscriptions(subscription ->
                    subscription.reads.isEmpty() && nowNanos - subscription.lastUseNanos >= SUBSCRIPTION_IDLE_NANOS);
        }
        for (int work = 0; work < MAX_WORK_PER_CALL; ) {
            FairQueue.Entry<Long, EventTurn> turn = context.turns().startNextTask();
            if (turn == null) {
                roundNanos = 0;
                return nextSweepNanos;
            }
            work += WORK_PER_TURN + turn.getTask().runTurn(scratch, nowNanos);
        }
        startRoundMeasurement(nowNanos);
        return nowNanos;
    }

    /** Returns how long overload now delays the events of ledger. A slow reader, or one with many reads, adds nothing to it. */
    public long estimateDelayNanos(int ledger) {
        return subscriptionsByTokenHash.isEmpty()
                ? 0
                : feeds.getDelayNanos(ledger, lastWorkNanos)
                        + roundNanos
                        + context.pacer().getIntervalNanos(lastWorkNanos);
    }

    /** Queues a turn without work, which runs once every waiting principal has had one. */
    private void startRoundMeasurement(long startNanos) {
        if (roundMarker == null) {
            roundMarker = context.turns()
                    .addTask(
                            ROUND_MARKER_OWNER,
                            (_, nowNanos) -> {
                                context.turns().removeEntry(Objects.requireNonNull(roundMarker));
                                roundMarker = null;
                                roundNanos = nowNanos - startNanos;
                                return 0;
                            },
                            1);
        }
    }

    /** A read that waits for events needs no leader. Any other reflects every result that preceded it. */
    private void resolveTarget(PendingCall call, Request.ReadEvents request, EventCursor cursor) {
        if (request.waitMillis() > 0) {
            startRead(call, request, cursor, context.sequencer().getHistory().getCommittedPosition());
        } else {
            positions.resolvePosition(call, Request.LATEST, position -> startRead(call, request, cursor, position));
        }
    }

    private void startRead(PendingCall call, Request.ReadEvents request, EventCursor cursor, long targetPosition) {
        if (call.isAnswered()) {
            return;
        }
        Subscription subscription = findOrAddSubscription(call.getToken());
        if (subscription == null) {
            call.sendReply(OVERLOADED);
            return;
        }
        if (cursor.hasOtherFilter(subscription)) {
            call.sendFailure(
                    ErrorCode.INVALID_REQUEST,
                    "the cursor is from a token with another principal or scope, and could skip events; start again with from");
            return;
        }
        var read = new EventRead(context, feeds, subscription, call, request, cursor, targetPosition);
        subscription.reads.add(read);
        call.addCleanup(() -> {
            read.releaseResources();
            subscription.reads.remove(read);
            subscription.lastUseNanos = context.runtime().getNanoTime();
        });
        read.scheduleFirstTurn();
    }

    /** Returns null if the principal lacks the memory. */
    private @Nullable Subscription findOrAddSubscription(Token token) {
        Subscription subscription = subscriptionsByTokenHash.get(token.hash());
        if (subscription == null
                && context.budget()
                        .tryAcquire(token.principalNumber(), Subscription.estimateHeapBytes(token, countLedgers()))) {
            subscription = new Subscription(token, countLedgers());
            subscriptionsByTokenHash.put(token.hash(), subscription);
            feeds.addSubscription(subscription);
        }
        return subscription;
    }

    private void removeSubscriptions(Predicate<Subscription> isRemoved) {
        List<Subscription> removed =
                subscriptionsByTokenHash.values().stream().filter(isRemoved).toList();
        for (Subscription subscription : removed) {
            Token token = subscription.token;
            subscriptionsByTokenHash.remove(token.hash());
            context.budget()
                    .release(
                            token.principalNumber(),
                            Subscription.estimateHeapBytes(token, subscription.accountsByLedger.length));
        }
        if (!removed.isEmpty()) {
            feeds.removeSubscriptions(isRemoved);
            reportCacheBytes();
        }
    }

    private void reportCacheBytes() {
        context.runtime().reportCacheBytes(feeds.getRingBytes() + getReaderBytes());
    }

    private long getReaderBytes() {
        return maxReaderBytes - context.budget().getFreeAmount();
    }

    private List<EventRead> listReads() {
        return subscriptionsByTokenHash.values().stream()
                .flatMap(subscription -> subscription.reads.stream())
                .toList();
    }

    private int countLedgers() {
        return context.runtime().getCluster().ledgers().size();
    }
}
