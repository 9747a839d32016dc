package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.gateway.read.PendingCall;
import com.hexmoor.server.gateway.read.QueryCaller;
import com.hexmoor.server.messages.Query;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One read's filtered history, with at most one part for each ledger on which its cursor is behind the ring. */
final class HistoryParts {
    private static final int MIN_PART_BYTES = 256;
    private static final int MAX_PART_BYTES = 512 << 10;
    private static final int TYPICAL_RECORD_BYTES = 48;

    /** Two answers and a chunk take up to this many bytes for each byte of a part. */
    private static final int EXPANSION_FACTOR = 6;

    /** How long other ledgers' events wait for a ledger whose history may have an undecided operation. */
    private static final long UNCONFIRMED_WAIT_NANOS = 250_000_000;

    private static final long RETRY_DELAY_NANOS = 250_000_000;

    private static final class Part {
        final LedgerFeed feed;
        final long startNanos;
        long reservedBytes;

        /** Until this time a failed query is not repeated. */
        long deadlineNanos;

        boolean hasFailed;

        @Nullable
        EventChunk chunk;

        Part(LedgerFeed feed, long startNanos) {
            this.feed = feed;
            this.startNanos = startNanos;
        }
    }

    private final EventContext context;
    private final PendingCall call;
    private final Runnable onChange;
    private final long maxWaitNanos;
    private final Map<Integer, Part> partsByLedger = new TreeMap<>();

    /** A page waits at most maxWaitNanos for a query. onChange runs when one ends. */
    HistoryParts(EventContext context, PendingCall call, long maxWaitNanos, Runnable onChange) {
        this.context = context;
        this.call = call;
        this.maxWaitNanos = maxWaitNanos;
        this.onChange = onChange;
    }

    /** Returns the size of each of partCount parts that together fill a page of limit events. */
    int computePartBytes(int limit, int partCount) {
        long availableBytes = context.budget().getAvailableAmount(getPrincipal()) / (2 * EXPANSION_FACTOR);
        return Math.clamp(
                Math.min((long) TYPICAL_RECORD_BYTES * limit, availableBytes) / partCount,
                MIN_PART_BYTES,
                MAX_PART_BYTES);
    }

    boolean hasParts() {
        return !partsByLedger.isEmpty();
    }

    boolean hasPart(int ledger) {
        return partsByLedger.containsKey(ledger);
    }

    /** A query that a page no longer waits for counts as failed, so that the reader learns why its cursor has stopped. */
    boolean hasFailed(int ledger) {
        Part part = partsByLedger.get(ledger);
        return part != null
                && (part.hasFailed
                        || (part.chunk == null && context.runtime().getNanoTime() - part.startNanos >= maxWaitNanos));
    }

    @Nullable
    EventChunk findChunk(int ledger) {
        Part part = partsByLedger.get(ledger);
        return part == null ? null : part.chunk;
    }

    /** Returns the time until which a pending query delays the page, or Long.MIN_VALUE. */
    long getWaitEndNanos() {
        long endNanos = Long.MIN_VALUE;
        if (!hasParts()) {
            return endNanos;
        }
        for (Part part : partsByLedger.values()) {
            // A new feed gets its first answer after the query has started.
            long waitNanos =
                    part.feed.isHistoryReadable() ? maxWaitNanos : Math.min(maxWaitNanos, UNCONFIRMED_WAIT_NANOS);
            endNanos =
                    part.chunk == null && !part.hasFailed ? Math.max(endNanos, part.startNanos + waitNanos) : endNanos;
        }
        return endNanos;
    }

    /** Removes the failed parts that may be asked for again, and returns when the next one may, or Long.MAX_VALUE. */
    long removeFailedParts(long nowNanos) {
        if (!hasParts()) {
            return Long.MAX_VALUE;
        }
        partsByLedger.values().removeIf(part -> part.hasFailed && part.deadlineNanos <= nowNanos);
        long retryNanos = Long.MAX_VALUE;
        for (Part part : partsByLedger.values()) {
            retryNanos = part.hasFailed ? Math.min(retryNanos, part.deadlineNanos) : retryNanos;
        }
        return retryNanos;
    }

    /** Removes the parts that a cursor with positions has passed. */
    void removeConsumedParts(long[] positions) {
        partsByLedger.entrySet().removeIf(entry -> {
            EventChunk chunk = entry.getValue().chunk;
            boolean isConsumed = chunk != null && chunk.lastPosition <= positions[entry.getKey()];
            if (isConsumed) {
                releaseBytes(entry.getValue());
            }
            return isConsumed;
        });
    }

    void releaseAllParts() {
        partsByLedger.forEach((_, part) -> releaseBytes(part));
    }

    /** Asks for the records of subscription from after afterPosition to the ring of feed. Returns false if the principal lacks the memory. */
    boolean requestPart(int ledger, LedgerFeed feed, Subscription subscription, long afterPosition, int partBytes) {
        var part = new Part(feed, context.runtime().getNanoTime());
        part.reservedBytes = (long) EXPANSION_FACTOR * partBytes;
        if (!context.budget().tryAcquire(getPrincipal(), part.reservedBytes)) {
            return false;
        }
        partsByLedger.put(ledger, part);
        context.metrics().historyQueryCount++;
        context.queries()
                .readEvents(
                        ledger,
                        new Query.Events(
                                afterPosition + 1,
                                feed.getStartPosition(),
                                subscription.accountsByLedger[ledger].toScope(ledger, 0),
                                subscription.resolverKeys,
                                partBytes),
                        new QueryCaller(getPrincipal(), call.getDeadlineNanos(), call::isAnswered),
                        reply -> onReply(ledger, afterPosition, part, reply));
        return true;
    }

    private void onReply(int ledger, long afterPosition, Part part, Reply reply) {
        if (reply instanceof Reply.Records records && records.position() > afterPosition) {
            context.buildChunk(ledger, afterPosition, records, chunk -> {
                part.chunk = chunk;
                // The last record can exceed the reservation. Reserving for that could leave no room for the other
                // ledgers of an event.
                long excessBytes = call.isAnswered() ? 0 : Math.max(0, chunk.getHeapBytes() - part.reservedBytes);
                context.budget().acquire(getPrincipal(), excessBytes);
                part.reservedBytes += excessBytes;
                onChange.run();
            });
        } else {
            releaseBytes(part);
            part.hasFailed = true;
            part.deadlineNanos = context.runtime().getNanoTime() + RETRY_DELAY_NANOS;
            onChange.run();
        }
    }

    private void releaseBytes(Part part) {
        context.budget().release(getPrincipal(), part.reservedBytes);
        part.reservedBytes = 0;
    }

    private long getPrincipal() {
        return call.getToken().principalNumber();
    }
}
