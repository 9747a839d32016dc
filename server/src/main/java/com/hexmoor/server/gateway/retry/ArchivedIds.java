package com.hexmoor.server.gateway.retry;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.IdRanges;
import com.hexmoor.server.messages.IdStatus;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.ArchivedIdIntervals;

/** A gateway's knowledge of which ids of one ledger may need the archive. */
final class ArchivedIds {
    /** Every replica can be asked between the announcement of a deletion and its start. */
    private static final long FETCH_INTERVAL_NANOS = 250_000_000;

    /** The part of the gateway's heap for the ranges of all ledgers. */
    private static final int HEAP_DIVISOR = 8;

    private IdStatus status = IdStatus.NONE;

    /** Contains every id that the ledger claimed through coverPosition. */
    private IdRanges cover = IdRanges.EMPTY;
    /** Contains the ordered ones among them. Replicas keep digests of the others. */
    private IdRanges orderedCover = IdRanges.EMPTY;

    private long coverPosition;

    /** False from the start of a gateway with an archive until it has a cover, or a report that it needs none. */
    private boolean isCoverKnown;

    private boolean hasReceivedCover;

    private int unansweredFetchCount;
    private long nextFetchNanos;

    ArchivedIds(boolean hasArchive) {
        isCoverKnown = !hasArchive;
    }

    void applyHealth(ClusterHealth.Ledger health) {
        status = health.load().ids();
        if (hasReceivedCover
                && status.coverPosition() == 0
                && health.available()
                && !health.load().equals(ClusterHealth.Load.NONE)) {
            orderedCover = IdRanges.EMPTY;
            cover = IdRanges.EMPTY;
            coverPosition = 0;
            isCoverKnown = true;
        }
    }

    boolean isEmpty() {
        return isCoverKnown && coverPosition == 0 && !status.isArchiveStalled();
    }

    boolean isArchiveStalled() {
        return status.isArchiveStalled();
    }

    /** Returns the position through which an original may be only in the archive. */
    long getCoverPosition() {
        return Math.max(status.coverPosition(), coverPosition);
    }

    boolean coversId(long domain, long high, long low) {
        return !isCoverKnown || (status.lacksDigests() ? cover : orderedCover).contains(domain, high, low);
    }

    /** The cover can be older than a replica's deletions, so every id counts during an outage. */
    boolean mayNeedArchive(long domain, long high, long low) {
        return status.isArchiveStalled() || coversId(domain, high, low);
    }

    /** Returns whether the caller must request the intervals now. */
    boolean startFetchIfDue(long nowNanos) {
        boolean isDue = (!hasReceivedCover || (status.coverPosition() > 0 && status.coverPosition() != coverPosition))
                && nowNanos >= nextFetchNanos;
        unansweredFetchCount += isDue ? 1 : 0;
        nextFetchNanos = isDue ? nowNanos + FETCH_INTERVAL_NANOS : nextFetchNanos;
        return isDue;
    }

    boolean wasPreviousFetchUnanswered() {
        return unansweredFetchCount > 1;
    }

    /** The reported position is the highest of the live replicas, so it can also fall. heapShareBytes is the heap for each ledger. */
    void onIntervals(ByteReader message, long heapShareBytes) {
        ArchivedIdIntervals reply = SchemaMessages.parseBody(ArchivedIdIntervals.parser(), message);
        IdRanges received = IdRanges.decode(SchemaMessages.readField(reply.getIntervals()));
        long receivedPosition = reply.getPosition();
        unansweredFetchCount = 0;
        hasReceivedCover = true;
        boolean isReported = receivedPosition > 0 && receivedPosition == status.coverPosition();
        if (isReported || receivedPosition > coverPosition) {
            cover = limitRanges(received, heapShareBytes);
            orderedCover =
                    limitRanges(IdRanges.decode(SchemaMessages.readField(reply.getOrderedIntervals())), heapShareBytes);
            coverPosition = receivedPosition;
            isCoverKnown = true;
        }
    }

    /** A cover that is too wide only costs lookups. Each of the two has half of the ledger's part. */
    private static IdRanges limitRanges(IdRanges ranges, long heapShareBytes) {
        long rangeBytes = (long) ranges.getCount() * IdRanges.FIELD_COUNT * Long.BYTES;
        return rangeBytes > heapShareBytes / HEAP_DIVISOR / 2 ? IdRanges.ALL : ranges;
    }
}
