package com.hexmoor.server.gateway.retry;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.storage.ids.IdIntervals;
import com.hexmoor.server.wire.IdStatus;

/** A gateway's knowledge of which ids of one ledger may need the archive. */
final class ArchivedIds {
    private static final long FETCH_INTERVAL_NANOS = 1_000_000_000;

    /** Replicas that classify a domain differently never reach the same count. */
    private static final int MAX_STALE_REPLIES = 5;

    private IdStatus status = IdStatus.NONE;
    private IdIntervals intervals = IdIntervals.EMPTY;
    private long fetchedIdCount;
    private int replyCount;
    private long nextFetchNanos;

    void applyStatus(IdStatus reported) {
        replyCount = reported.archivedIdCount() == status.archivedIdCount() ? replyCount : 0;
        status = reported;
    }

    boolean isEmpty() {
        return fetchedIdCount == 0 && !status.isArchiveStalled();
    }

    boolean isArchiveStalled() {
        return status.isArchiveStalled();
    }

    boolean mayNeedArchive(long domain, long high, long low) {
        return status.isArchiveStalled() || intervals.contains(domain, high, low);
    }

    /** Returns whether the caller must request the intervals now. */
    boolean startFetchIfDue(long nowNanos) {
        boolean isDue = status.archivedIdCount() > fetchedIdCount
                && replyCount < MAX_STALE_REPLIES
                && nowNanos >= nextFetchNanos;
        nextFetchNanos = isDue ? nowNanos + FETCH_INTERVAL_NANOS : nextFetchNanos;
        return isDue;
    }

    void onIntervals(ByteReader message) {
        replyCount++;
        IdIntervals received = IdIntervals.decode(message);
        if (received.getIdCount() > fetchedIdCount) {
            intervals = received;
            fetchedIdCount = received.getIdCount();
        }
    }
}
