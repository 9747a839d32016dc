package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.read.QueryCaller;
import com.hexmoor.server.messages.AccountRanges;
import com.hexmoor.server.messages.Query;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows one ledger for all of a gateway's readers, and keeps its recent chunks. */
final class LedgerFeed {
    /** All feeds ask at multiples of this, so that a reader gets the parts of an FX transfer together. It bounds each reader's pages a second. */
    private static final long INTERVAL_NANOS = 10_000_000;

    /** The same while pages are further apart than INTERVAL_NANOS, so that more queries would not make them earlier. */
    private static final long PACED_INTERVAL_NANOS = 20_000_000;

    private static final long QUERY_TIMEOUT_NANOS = 2_000_000_000;
    private static final long RETRY_DELAY_NANOS = 100_000_000;
    private static final int MAX_PART_BYTES = 1 << 20;

    /** Bounds the time of one reader's search. */
    private static final int MAX_CHUNK_COUNT = 4096;

    final ScopeIndex<Subscription> subscriptions = new ScopeIndex<>();

    /** The reads that wait for this feed to reach the end of the log. */
    final Set<EventRead> awaitingReads = new LinkedHashSet<>();

    private final EventContext context;
    private final EventFeeds feeds;
    private final int ledger;

    /** The ring, oldest first. */
    private final List<EventChunk> chunks = new ArrayList<>();

    /** The chunks have every record after startPosition and through endPosition. */
    private long startPosition;

    private long endPosition;

    /** The duration of the last query whose records were already committed at its start, and until when that counts as the delay. */
    private long delayNanos;

    private long delayEndNanos;
    private boolean hasAnswer;
    private boolean isUnavailable;
    private boolean isClosed;

    LedgerFeed(EventContext context, EventFeeds feeds, int ledger) {
        this.context = context;
        this.feeds = feeds;
        this.ledger = ledger;
        // A first query for a committed position gets an answer on an idle log too.
        startPosition = Math.max(0, context.sequencer().getHistory().getCommittedPosition() - 1);
        endPosition = startPosition;
        context.timers().scheduleAt(context.runtime().getNanoTime(), this::sendQuery);
    }

    long getStartPosition() {
        return startPosition;
    }

    long getEndPosition() {
        return endPosition;
    }

    /** Returns whether the last query has failed, other than by waiting on an idle log. */
    boolean isUnavailable() {
        return isUnavailable;
    }

    /** Returns how late new records now arrive. A feed that waits for a lost ledger has no answers, and so no delay. */
    long getDelayNanos(long nowNanos) {
        return nowNanos < delayEndNanos ? delayNanos : 0;
    }

    /** Returns whether the ledger is readable and has decided every operation before the ring, so that a read of its history waits for none. */
    boolean isHistoryReadable() {
        return hasAnswer && !isUnavailable;
    }

    /** Returns the chunks that end after position, which must be at least the start position. */
    List<EventChunk> listChunksAfter(long position) {
        return chunks.subList(findIndexAfter(position), chunks.size());
    }

    /** Returns historyChunk, which must end at the start position, and then the chunks of the ring. */
    List<EventChunk> listChunksFrom(EventChunk historyChunk) {
        var joined = new ArrayList<>(List.of(historyChunk));
        joined.addAll(chunks);
        return joined;
    }

    /** Returns the first chunk that ends at or after position, or null. */
    @Nullable
    EventChunk findChunk(long position) {
        int index = findIndexAfter(position - 1);
        return index < chunks.size() ? chunks.get(index) : null;
    }

    /** Nearly all positions are within a few chunks of the end, so the search starts there with growing steps. */
    private int findIndexAfter(long position) {
        int index = chunks.size();
        int step = 1;
        for (; step <= index && chunks.get(index - step).lastPosition > position; step *= 2) {
            index -= step;
        }
        for (step /= 2; step > 0; step /= 2) {
            index -= step <= index && chunks.get(index - step).lastPosition > position ? step : 0;
        }
        return index;
    }

    /** Returns the last position of the oldest chunk, or Long.MAX_VALUE. */
    long getOldestChunkPosition() {
        return chunks.isEmpty() ? Long.MAX_VALUE : chunks.getFirst().lastPosition;
    }

    void removeOldestChunk() {
        EventChunk chunk = chunks.removeFirst();
        startPosition = chunk.lastPosition;
        feeds.addRingBytes(-chunk.getHeapBytes());
    }

    void close() {
        isClosed = true;
        while (!chunks.isEmpty()) {
            removeOldestChunk();
        }
    }

    private void sendQuery() {
        if (isClosed) {
            return;
        }
        boolean isBehind = endPosition < context.sequencer().getHistory().getCommittedPosition();
        long startNanos = context.runtime().getNanoTime();
        delayNanos = isBehind ? delayNanos : 0;
        context.queries()
                .readEvents(
                        ledger,
                        new Query.Events(
                                endPosition + 1,
                                Long.MAX_VALUE,
                                AccountRanges.ALL.toScope(ledger, 0),
                                List.of(),
                                MAX_PART_BYTES),
                        new QueryCaller(TokenTable.SYSTEM_PRINCIPAL, startNanos + QUERY_TIMEOUT_NANOS, () -> isClosed),
                        reply -> {
                            if (reply instanceof Reply.Records part) {
                                boolean isFull = part.page().getByteCount() >= MAX_PART_BYTES;
                                context.buildChunk(ledger, endPosition, part, chunk -> {
                                    long nowNanos = context.runtime().getNanoTime();
                                    delayNanos = isBehind ? nowNanos - startNanos : 0;
                                    delayEndNanos = nowNanos + 2 * delayNanos;
                                    appendChunk(chunk, isFull);
                                });
                            } else {
                                onFailure(isBehind || ((Reply.Failure) reply).code() != ErrorCode.TIMEOUT);
                            }
                        });
    }

    private void onFailure(boolean isOutage) {
        isUnavailable = isOutage;
        awaitingReads.forEach(EventRead::scheduleTurn);
        context.timers()
                .scheduleAt(context.runtime().getNanoTime() + (isOutage ? RETRY_DELAY_NANOS : 0), this::sendQuery);
    }

    private void appendChunk(EventChunk chunk, boolean isFull) {
        if (isClosed) {
            return;
        }
        hasAnswer = true;
        isUnavailable = false;
        endPosition = chunk.lastPosition;
        if (chunk.getRecordCount() > 0) {
            chunks.add(chunk);
            if (chunks.size() > MAX_CHUNK_COUNT) {
                removeOldestChunk();
            }
            feeds.addRingBytes(chunk.getHeapBytes());
            feeds.evictChunks();
            subscriptions.forEachMatch(chunk.accounts, subscription -> subscription.onMatch(ledger, chunk));
            for (int index = 0; index < chunk.accounts.length && chunk.accounts[index] < 0; index++) {
                feeds.listResolvers(chunk.accounts[index]).forEach(subscription -> subscription.onMatch(ledger, chunk));
            }
        }
        awaitingReads.forEach(EventRead::scheduleTurn);
        long nowNanos = context.runtime().getNanoTime();
        long intervalNanos =
                context.pacer().getIntervalNanos(nowNanos) > INTERVAL_NANOS ? PACED_INTERVAL_NANOS : INTERVAL_NANOS;
        context.timers()
                .scheduleAt(
                        isFull ? nowNanos : (Math.floorDiv(nowNanos, intervalNanos) + 1) * intervalNanos,
                        this::sendQuery);
    }
}
