package com.hexmoor.server.ledger.history;

import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;

/**
 * Verifies the archive's copies of a history's segments at the scrub rate. It uploads a damaged one again if the local file
 * still exists, and otherwise reports it. A pass starts at a random segment.
 */
final class ArchiveScrubber {
    private final ArchiveContext context;
    private final ScrubSchedule schedule;
    private final BackgroundQueue queue;
    private long passSegmentCount;
    private long remainingCount;
    private long nextNumber;

    ArchiveScrubber(ArchiveContext context, BackgroundQueue queue) {
        this.context = context;
        this.queue = queue;
        schedule = new ScrubSchedule(context.runtime);
    }

    long getDamagedCount() {
        return context.damagedObjectCount;
    }

    long doWork(long nowNanos) {
        while (!context.store.unreportedLostKeys.isEmpty()) {
            context.reportDamagedObject(context.store.unreportedLostKeys.remove());
        }
        if (schedule.startStepIfDue(nowNanos)) {
            if (remainingCount == 0) {
                passSegmentCount = context.store.archived.segmentCount();
                remainingCount = passSegmentCount;
                nextNumber = context.runtime.getRandom().nextLong(Math.max(1, passSegmentCount));
            }
            long number = nextNumber;
            if (remainingCount == 0) {
                schedule.finishStep(0, true);
            } else {
                // A copy can end after the step has found its object missing.
                boolean isCopyPending = context.store.isCopyPending.test(getKey(number));
                context.compute(queue, _ -> isIntact(number) || isCopyPending, this::finishStep, schedule::retryStep);
            }
        }
        return schedule.getDeadlineNanos();
    }

    private void finishStep(boolean isIntact) {
        if (!isIntact) {
            context.reportDamagedObject(getKey(nextNumber));
        }
        nextNumber = (nextNumber + 1) % passSegmentCount;
        schedule.finishStep(context.history.tail.segmentBytes, --remainingCount == 0);
    }

    private boolean isIntact(long number) {
        String key = getKey(number);
        if (number >= context.store.deleted.segmentCount()) {
            // The local file may be the wrong one, but the catalog has confirmed its range.
            return context.verifyArchivedCopy(number)
                    || (context.receipts.matchesConfirmedHash(key)
                            && context.store.catalog.readRange(number).equals(context.archive.findRange(number)));
        }
        var identity = new SegmentIdentity(context.archive.objects, key, context.ledger);
        try {
            // Another ledger's segment has valid blocks, and may have come with its receipts.
            context.store.verifyFooter(number);
            // Verifying the blocks takes a request and a buffer for each MiB, which is allocated in the old generation.
            if (!context.receipts.matchesConfirmedHash(key)) {
                try (Segment segment =
                        Segment.open(ArchiveCache.openSequential(context.archive.objects, key), key, number)) {
                    segment.verifyBlocks();
                }
                if (identity.isMisplaced()) {
                    return false;
                }
                context.receipts.renewConfirmation(key);
            }
            // A replica that never had the file has filled its catalog from that footer.
            return !identity.contradictsPredecessor(context.archive.objects);
        } catch (CorruptDataException damage) {
            return false;
        } catch (ArchiveException failure) {
            if (failure.getKind() == ArchiveException.Kind.MISSING) {
                return false;
            }
            throw failure;
        }
    }

    private String getKey(long number) {
        return context.archive.getKey(number, HistoryFormat.SEGMENT_SUFFIX);
    }
}
