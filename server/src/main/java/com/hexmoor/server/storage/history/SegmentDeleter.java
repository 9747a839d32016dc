package com.hexmoor.server.storage.history;

import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.function.Supplier;

/**
 * Deletes a history's oldest local segment whenever its node's volume asks for that. It reads the archive's copy back
 * first, however recently that was confirmed, and records the deletion in the journal before it removes the files.
 */
final class SegmentDeleter {
    /** Histories of similar size take turns, so this interval bounds the node's rate of deletions. */
    private static final long TURN_POLL_NANOS = 50_000_000;

    private final ArchiveContext context;
    private final SegmentStore store;
    private final HistoryVolume volume;
    private final BackgroundQueue queue;
    private boolean isBusy;
    private boolean hasFailed;
    private long nextAttemptNanos;

    SegmentDeleter(ArchiveContext context, HistoryVolume volume, BackgroundQueue queue) {
        this.context = context;
        this.volume = volume;
        this.queue = queue;
        store = context.store;
    }

    /** Returns 0 after a failure, so that the other histories do not wait for this one. */
    long getDeletableBytes() {
        return hasFailed ? 0 : context.history.getDeletable().byteCount() - store.deleted.byteCount();
    }

    long doWork(long nowNanos) {
        if (isBusy || context.history.getDeletable().segmentCount() == store.deleted.segmentCount()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextAttemptNanos) {
            nextAttemptNanos = context.drawPollDeadline();
            boolean isAboveLimit = volume.isAboveLimit();
            if (isAboveLimit && (hasFailed || volume.hasMostDeletableBytes(this))) {
                isBusy = true;
                SegmentPrefix deleted = store.deleted;
                context.compute(
                        queue, _ -> verifyNextSegment(deleted), this::commitDeletion, () -> finishAttempt(true));
            } else if (isAboveLimit) {
                nextAttemptNanos = Math.min(nextAttemptNanos, nowNanos + TURN_POLL_NANOS);
            }
        }
        return nextAttemptNanos;
    }

    private SegmentPrefix verifyNextSegment(SegmentPrefix deleted) {
        long number = deleted.segmentCount();
        if (!context.archive.objects.verifyPermanentCopy(() -> context.verifyArchivedCopy(number))) {
            throw new HistoryUnavailableException(
                    "the archive's copy of segment=" + number + " differs from the local file");
        }
        context.uploadMarks(number);
        return store.readSegment(number, deleted::addSegment);
    }

    private void commitDeletion(SegmentPrefix deleted) {
        if (deleted.segmentCount() > context.history.getDeletable().segmentCount()
                || deleted.segmentCount() != store.deleted.segmentCount() + 1) {
            // The archive has lost a receipt since the verification started, or a backfill has added older segments.
            finishAttempt(false);
            return;
        }
        long freedBytes = deleted.byteCount() - store.deleted.byteCount();
        store.deleted = deleted;
        Supplier<Long> removeFiles = () -> {
            store.removeFiles(deleted.segmentCount() - 1);
            return freedBytes;
        };
        context.history.sync(() -> context.history.tasks.compute(queue, removeFiles, byteCount -> {
            volume.addFreedBytes(byteCount);
            finishAttempt(false);
        }));
    }

    private void finishAttempt(boolean isFailure) {
        isBusy = false;
        hasFailed = isFailure;
        nextAttemptNanos = isFailure ? context.runtime.getNanoTime() + context.intervalNanos / 2 : 0;
    }
}
