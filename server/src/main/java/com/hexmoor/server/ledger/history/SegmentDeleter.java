package com.hexmoor.server.ledger.history;

import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Deletes a history's oldest local segment whenever its node's volume asks for that. It reads the archive's copy back
 * first, however recently that was confirmed, and records the deletion in the journal before it removes the files.
 */
final class SegmentDeleter {
    /** Histories of similar size take turns, so this interval bounds the node's rate of deletions. */
    private static final long TURN_POLL_NANOS = 50_000_000;

    /** The time between announcing a deletion and starting it, in which gateways learn which ids they must look up. */
    private static final long ANNOUNCEMENT_NANOS = 2_000_000_000;

    /** deleted includes the next segment, and outcomes are those to retain of it. */
    private record Deletion(SegmentPrefix deleted, Map<Integer, RetainedOutcomes.Part> outcomes) {}

    private final ArchiveContext context;
    private final SegmentStore store;
    private final HistoryVolume volume;
    private final BackgroundQueue queue;
    /** The retained position for which the segments that were archived before this start have been searched. */
    private long searchedPosition;

    private final long initialArchivedPosition;
    private boolean isBusy;
    private boolean hasFailed;
    private long nextAttemptNanos;

    SegmentDeleter(ArchiveContext context, HistoryVolume volume, BackgroundQueue queue) {
        this.context = context;
        this.volume = volume;
        this.queue = queue;
        store = context.store;
        initialArchivedPosition = store.archived.lastPosition();
    }

    /** Returns 0 after a failure, so that the other histories do not wait for this one. */
    long getDeletableBytes() {
        return hasFailed ? 0 : context.history.getDeletable().byteCount() - store.deleted.byteCount();
    }

    long doWork(long nowNanos) {
        long retainedPosition = context.history.getRetainedPosition();
        if (!isBusy && searchedPosition < retainedPosition && retainedPosition < initialArchivedPosition) {
            if (nowNanos < nextAttemptNanos) {
                return nextAttemptNanos;
            }
            startSearch(retainedPosition);
        }
        if (isBusy || context.history.getDeletable().segmentCount() == store.deleted.segmentCount()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextAttemptNanos) {
            nextAttemptNanos = context.drawPollDeadline();
            boolean isAboveLimit = volume.isAboveLimit();
            History history = context.history;
            if (isAboveLimit && history.announcedDeletionPosition <= history.getLocalPosition()) {
                history.announcedDeletionPosition = history.getDeletable().lastPosition();
                nextAttemptNanos = nowNanos + ANNOUNCEMENT_NANOS;
            } else if (isAboveLimit && (hasFailed || volume.hasMostDeletableBytes(this))) {
                isBusy = true;
                SegmentPrefix deleted = store.deleted;
                long restorablePosition = history.getRetainedOutcomes().getRestorablePosition();
                context.compute(
                        queue,
                        scanner -> prepareDeletion(scanner, deleted, restorablePosition),
                        this::commitDeletion,
                        () -> finishAttempt(true));
            } else if (isAboveLimit) {
                nextAttemptNanos = Math.min(nextAttemptNanos, nowNanos + TURN_POLL_NANOS);
            }
        }
        return nextAttemptNanos;
    }

    /** The journal has only the end of the archived segments, which may lie after the checkpoint. */
    private void startSearch(long retainedPosition) {
        isBusy = true;
        SegmentPrefix archived = store.archived;
        SegmentPrefix deletable = context.history.getDeletable();
        context.compute(
                queue,
                _ -> findPrefix(archived, deletable, retainedPosition),
                prefix -> {
                    searchedPosition = retainedPosition;
                    context.history.extendDeletable(prefix);
                    finishAttempt(false);
                },
                () -> finishAttempt(true));
    }

    /** Returns the longest part of archived that ends at or before position, and at least deletable. */
    private SegmentPrefix findPrefix(SegmentPrefix archived, SegmentPrefix deletable, long position) {
        SegmentPrefix prefix = archived;
        while (prefix.lastPosition() > position && prefix.segmentCount() > deletable.segmentCount()) {
            prefix = store.readSegment(prefix.segmentCount() - 1, prefix::removeSegment);
        }
        return prefix;
    }

    private Deletion prepareDeletion(HistoryScanner scanner, SegmentPrefix deleted, long restorablePosition) {
        SegmentPrefix extended = verifyNextSegment(deleted);
        return new Deletion(
                extended,
                RetainedOutcomes.readParts(
                        scanner, Math.max(deleted.lastPosition(), restorablePosition), extended.lastPosition()));
    }

    private SegmentPrefix verifyNextSegment(SegmentPrefix deleted) {
        long number = deleted.segmentCount();
        return store.readSegment(number, segment -> {
            context.segments.requireOnlyCopy(number, segment.shared().file);
            return deleted.addSegment(segment);
        });
    }

    private void commitDeletion(Deletion deletion) {
        SegmentPrefix deleted = deletion.deleted;
        if (deleted.segmentCount() != store.deleted.segmentCount() + 1) {
            // A backfill has added older segments since the verification started.
            finishAttempt(false);
            return;
        }
        long freedBytes = deleted.byteCount() - store.deleted.byteCount();
        context.history.getRetainedOutcomes().addParts(deletion.outcomes);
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
