package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.cluster.tokens.AccessPolicy;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.read.PendingCall;
import com.hexmoor.server.gateway.sequencing.KnownHistory;
import com.hexmoor.server.rpc.FairQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One unanswered read of events. It runs in turns, each of which either replies, or advances the cursor past positions without
 * events. A read that does not wait for events first lets its feeds reach targetPosition, so that it sees earlier results.
 */
final class EventRead implements EventTurn {
    private static final int OBJECT_BYTES = 1024;
    private static final int BYTES_PER_LEDGER = 64;

    /** How long a read that does not wait for events waits for a feed, whose ledger may itself wait for a lost one. */
    private static final long FEED_WAIT_NANOS = 1_000_000_000;

    /** A reply precedes the call's deadline by this much, or by a quarter of its timeout. */
    private static final long DEADLINE_MARGIN_NANOS = 1_000_000_000;

    /** A gateway that no sequencer has confirmed for this long, as in a partition or a fenced cluster, does not know the log's end. */
    private static final long MAX_CONFIRMATION_AGE_NANOS = 2_000_000_000;

    private static final long NAME_RETRY_NANOS = 20_000_000;

    /** A larger page costs mostly by its events, so delaying it saves little, and its reader would fall behind the ring. */
    private static final int MIN_UNTHROTTLED_EVENT_COUNT = 100;

    private final EventContext context;
    private final EventFeeds feeds;
    private final Subscription subscription;
    private final PendingCall call;
    private final EventCursor firstCursor;
    private final int limit;
    private final long targetPosition;
    private final boolean waitsForEvents;

    /** The requested ledgers. A hold that the token may resolve can be on any. */
    private final BitSet ledgers = new BitSet();

    private final HistoryParts history;
    private final long feedWaitEndNanos;

    /** From this time, a page without events is sent and no further history is requested. */
    private final long searchEndNanos;

    private final long replyDeadlineNanos;

    private long[] positions;
    private boolean isFirstTurn = true;

    /** Whether only the timer may start the first turn. */
    private boolean isPaced;

    private FairQueue.@Nullable Entry<Long, EventTurn> turn;
    private Timers.@Nullable Timer timer;

    EventRead(
            EventContext context,
            EventFeeds feeds,
            Subscription subscription,
            PendingCall call,
            Request.ReadEvents request,
            EventCursor cursor,
            long targetPosition) {
        this.context = context;
        this.feeds = feeds;
        this.subscription = subscription;
        this.call = call;
        this.targetPosition = targetPosition;
        firstCursor = cursor;
        limit = request.limit();
        waitsForEvents = request.waitMillis() > 0;
        positions = cursor.copyPositions(subscription.accountsByLedger.length);
        if (request.ledgers().isEmpty()) {
            ledgers.set(0, subscription.accountsByLedger.length);
        }
        for (int ledger : request.ledgers()) {
            ledgers.set(ledger);
        }
        long nowNanos = context.runtime().getNanoTime();
        long timeoutNanos = call.getDeadlineNanos() - nowNanos;
        long waitNanos = TimeUnit.MILLISECONDS.toNanos(request.waitMillis());
        replyDeadlineNanos = call.getDeadlineNanos() - Math.min(DEADLINE_MARGIN_NANOS, timeoutNanos / 4);
        searchEndNanos = Math.min(replyDeadlineNanos, nowNanos + (waitsForEvents ? waitNanos : timeoutNanos / 2));
        feedWaitEndNanos = waitsForEvents ? Long.MIN_VALUE : nowNanos + FEED_WAIT_NANOS;
        long historyWaitNanos = Math.max(timeoutNanos - waitNanos, timeoutNanos / 2) / 2;
        history = new HistoryParts(context, call, historyWaitNanos, this::scheduleTurn);
    }

    static long estimateHeapBytes(Request.ReadEvents request, int ledgerCount) {
        return OBJECT_BYTES
                + (long) BYTES_PER_LEDGER * (ledgerCount + request.ledgers().size())
                + (long) Long.BYTES * request.cursor().length();
    }

    void scheduleFirstTurn() {
        long nowNanos = context.runtime().getNanoTime();
        boolean isThrottled = context.pacer().isThrottling(nowNanos);
        isPaced = (waitsForEvents || isThrottled) && subscription.nextPageNanos > nowNanos;
        if (isPaced) {
            long latestNanos = isThrottled
                    ? Math.max(searchEndNanos, nowNanos + (replyDeadlineNanos - nowNanos) / 2)
                    : searchEndNanos;
            scheduleTurnAt(Math.min(latestNanos, subscription.nextPageNanos));
        } else {
            scheduleTurn();
        }
    }

    /** Notes that ledger has a new record for the token, and none after previousMatchPosition and through skippedPosition. */
    void onMatch(int ledger, long previousMatchPosition, long skippedPosition) {
        if (ledgers.get(ledger)) {
            if (positions[ledger] >= previousMatchPosition) {
                positions[ledger] = Math.max(positions[ledger], skippedPosition);
            }
            if (!isPaced) {
                scheduleTurn();
            }
        }
    }

    void scheduleTurn() {
        if (turn == null && !call.isAnswered()) {
            turn = context.turns().addTask(subscription.token.principalNumber(), this, 1);
        }
    }

    @Override
    public int runTurn(EventPageWriter.Scratch scratch, long nowNanos) {
        removeTurn();
        if (failIfUnauthorized()) {
            return 0;
        }
        boolean maySearch = isFirstTurn || nowNanos < searchEndNanos;
        isFirstTurn = false;
        isPaced = false;
        long retryNanos = waitsForEvents && maySearch ? history.removeFailedParts(nowNanos) : Long.MAX_VALUE;
        boolean hasMemory = !maySearch || requestHistory();
        long waitEndNanos = Math.min(replyDeadlineNanos, Math.max(history.getWaitEndNanos(), awaitFeeds(nowNanos)));
        if (nowNanos < waitEndNanos) {
            scheduleTurnAt(waitEndNanos);
            return 0;
        }

        EventMerge merge = prepareMerge();
        EventPageWriter writer = createWriter(scratch);
        merge.writeEvents(writer, limit);
        boolean hasAdvanced = !Arrays.equals(positions, merge.endPositions);
        positions = merge.endPositions;
        if (writer.getEventCount() > 0 || nowNanos >= searchEndNanos) {
            long nextPageNanos = context.pacer().recordPage(nowNanos);
            boolean mayContinue = (merge.isTruncated || history.hasParts())
                    && (writer.getEventCount() >= MIN_UNTHROTTLED_EVENT_COUNT
                            || !context.pacer().isThrottling(nowNanos));
            subscription.nextPageNanos = mayContinue ? nowNanos : nextPageNanos;
            sendPage(writer);
            return merge.recordCount;
        }
        history.removeConsumedParts(positions);
        if (!hasMemory && !hasAdvanced) {
            call.sendReply(EventService.OVERLOADED);
        } else if (merge.isTruncated || countMissingParts() > 0) {
            scheduleTurn();
        } else if (merge.awaitsNames) {
            scheduleTurnAt(nowNanos + NAME_RETRY_NANOS);
        } else if (waitsForEvents) {
            scheduleTurnAt(Math.min(searchEndNanos, retryNanos));
        } else {
            subscription.nextPageNanos = context.pacer().recordPage(nowNanos);
            sendPage(writer);
        }
        return merge.recordCount;
    }

    /** Replies with no event and the request's own cursor, which depends on nothing that the gateway has cached. */
    void sendFirstCursor(EventPageWriter.Scratch scratch) {
        call.sendReply(createWriter(scratch).buildReply(firstCursor, false, List.of()));
    }

    /** Fails the call unless its token is known to be valid, and returns whether it did. */
    boolean failIfUnauthorized() {
        if (subscription.token.isExpired(context.sequencer().getTokenTimeMillis())) {
            call.sendFailure(ErrorCode.UNAUTHENTICATED, "the token has expired");
        } else if (call.isAbandoned()) {
            call.sendFailure(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
        } else if (!context.lease().isValid()) {
            call.sendFailure(ErrorCode.SEQUENCER_UNAVAILABLE, "no sequencer confirms that the token is still valid");
        }
        return call.isAnswered();
    }

    /** Must be called once the call is answered. */
    void releaseResources() {
        removeTurn();
        context.timers().cancelTimer(timer);
        history.releaseAllParts();
        if (!waitsForEvents) {
            ledgers.stream()
                    .forEach(ledger -> feeds.getFeed(ledger).awaitingReads.remove(this));
        }
    }

    /** Returns false if the principal lacks the memory for a part. */
    private boolean requestHistory() {
        int partCount = countMissingParts();
        if (partCount == 0) {
            return true;
        }
        int partBytes = history.computePartBytes(limit, partCount);
        // Only the lowest ledgers are certain not to wait for the others, so they get the memory first.
        return ledgers.stream()
                .filter(this::isPartMissing)
                .boxed()
                .sorted(Comparator.comparingLong(ledger -> positions[ledger]))
                .allMatch(ledger ->
                        history.requestPart(ledger, feeds.getFeed(ledger), subscription, positions[ledger], partBytes));
    }

    private int countMissingParts() {
        int partCount = 0;
        for (int ledger = ledgers.nextSetBit(0); ledger >= 0; ledger = ledgers.nextSetBit(ledger + 1)) {
            partCount += isPartMissing(ledger) ? 1 : 0;
        }
        return partCount;
    }

    private boolean isPartMissing(int ledger) {
        return positions[ledger] < subscription.lastMatchPositions[ledger]
                && positions[ledger] < feeds.getFeed(ledger).getStartPosition()
                && !history.hasPart(ledger);
    }

    /** Returns the time until which a feed that is behind targetPosition delays the page, or Long.MIN_VALUE. */
    private long awaitFeeds(long nowNanos) {
        if (nowNanos >= feedWaitEndNanos) {
            return Long.MIN_VALUE;
        }
        for (int ledger = ledgers.nextSetBit(0); ledger >= 0; ledger = ledgers.nextSetBit(ledger + 1)) {
            LedgerFeed feed = feeds.getFeed(ledger);
            if (feed.getEndPosition() < targetPosition && !feed.isUnavailable()) {
                feed.awaitingReads.add(this);
                return feedWaitEndNanos;
            }
            feed.awaitingReads.remove(this);
        }
        return Long.MIN_VALUE;
    }

    private EventMerge prepareMerge() {
        var merge = new EventMerge(positions, ledgers);
        for (int ledger = ledgers.nextSetBit(0); ledger >= 0; ledger = ledgers.nextSetBit(ledger + 1)) {
            LedgerFeed feed = feeds.getFeed(ledger);
            long position = positions[ledger];
            if (position >= subscription.lastMatchPositions[ledger]) {
                merge.skipLedgerThrough(ledger, feed.getEndPosition());
            } else if (position >= feed.getStartPosition()) {
                merge.addChunks(ledger, feed.listChunksAfter(position), subscription, feed.getEndPosition());
            } else {
                EventChunk chunk = history.findChunk(ledger);
                if (chunk == null) {
                    continue;
                }
                boolean reachesRing = chunk.lastPosition == feed.getStartPosition();
                merge.addChunks(
                        ledger,
                        reachesRing ? feed.listChunksFrom(chunk) : List.of(chunk),
                        subscription,
                        reachesRing ? feed.getEndPosition() : chunk.lastPosition);
            }
        }
        return merge;
    }

    private void sendPage(EventPageWriter writer) {
        KnownHistory log = context.sequencer().getHistory();
        boolean isCaughtUp = !waitsForEvents || log.getBranchLeaseAgeNanos() < MAX_CONFIRMATION_AGE_NANOS;
        var unavailableLedgers = new ArrayList<Integer>();
        for (int ledger = ledgers.nextSetBit(0); ledger >= 0; ledger = ledgers.nextSetBit(ledger + 1)) {
            if (positions[ledger] < targetPosition) {
                isCaughtUp = false;
                if (feeds.getFeed(ledger).isUnavailable() || history.hasFailed(ledger)) {
                    unavailableLedgers.add(ledger);
                }
            }
        }
        context.metrics().pageCount++;
        context.metrics().eventCount += writer.getEventCount();
        EventCursor nextCursor = firstCursor.advanceTo(
                positions,
                log,
                context.runtime().getCluster().layout().clusterVersion() >= EventCursor.FILTER_HASH_VERSION
                        ? subscription.filterHash
                        : EventCursor.NO_FILTER_HASH);
        call.sendReply(writer.buildReply(nextCursor, isCaughtUp, unavailableLedgers));
    }

    private EventPageWriter createWriter(EventPageWriter.Scratch scratch) {
        return new EventPageWriter(
                scratch,
                subscription,
                Objects.requireNonNull(context.sequencer().getTokenTable()),
                new AccessPolicy(context.runtime().getCluster().ledgers()));
    }

    private void scheduleTurnAt(long timeNanos) {
        context.timers().cancelTimer(timer);
        timer = context.timers().scheduleAt(timeNanos, this::scheduleTurn);
    }

    private void removeTurn() {
        if (turn != null) {
            context.turns().removeEntry(turn);
            turn = null;
        }
    }
}
