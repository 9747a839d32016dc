package com.hexmoor.server.gateway.retry;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.ids.IdCover;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.IdStatus;

/** A gateway's knowledge of which ids of one ledger may need the archive. */
final class ArchivedIds {
    /** Every replica can be asked between the announcement of a deletion and its start. */
    private static final long FETCH_INTERVAL_NANOS = 250_000_000;

    private IdStatus status = IdStatus.NONE;
    private IdCover cover = IdCover.EMPTY;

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
            cover = IdCover.EMPTY;
            isCoverKnown = true;
        }
    }

    boolean isEmpty() {
        return isCoverKnown && cover.position() == 0 && !status.isArchiveStalled();
    }

    boolean isArchiveStalled() {
        return status.isArchiveStalled();
    }

    /** Returns the position through which an original may be only in the archive. */
    long getCoverPosition() {
        return Math.max(status.coverPosition(), cover.position());
    }

    boolean coversId(long domain, long high, long low) {
        return !isCoverKnown || cover.intervals().contains(domain, high, low);
    }

    /** The cover can be older than a replica's deletions, so every id counts during an outage. */
    boolean mayNeedArchive(long domain, long high, long low) {
        return status.isArchiveStalled() || coversId(domain, high, low);
    }

    /** Returns whether the caller must request the intervals now. */
    boolean startFetchIfDue(long nowNanos) {
        boolean isDue =
                (!hasReceivedCover || (status.coverPosition() > 0 && status.coverPosition() != cover.position()))
                        && nowNanos >= nextFetchNanos;
        unansweredFetchCount += isDue ? 1 : 0;
        nextFetchNanos = isDue ? nowNanos + FETCH_INTERVAL_NANOS : nextFetchNanos;
        return isDue;
    }

    boolean wasPreviousFetchUnanswered() {
        return unansweredFetchCount > 1;
    }

    /** The reported position is the highest of the live replicas, so it can also fall. */
    void onIntervals(ByteReader message) {
        IdCover received = IdCover.decode(message);
        unansweredFetchCount = 0;
        hasReceivedCover = true;
        boolean isReported = received.position() > 0 && received.position() == status.coverPosition();
        if (isReported || received.position() > cover.position()) {
            cover = received;
            isCoverKnown = true;
        }
    }
}
