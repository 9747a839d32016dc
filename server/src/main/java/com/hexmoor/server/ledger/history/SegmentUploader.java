package com.hexmoor.server.ledger.history;

import com.hexmoor.server.objects.ArchiveReceipts;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.DiskFile;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Moves sealed segments to the archive. One replica uploads each with its marks, and a second confirms it and adds its summary.
 * Replicas learn of each other's steps from the receipts, so they exchange no messages.
 */
final class SegmentUploader {
    private enum Finding {
        NONE,
        UPLOADED_BY_OTHER,
        CONFLICT,
        LOST_RECEIPT,
        LOST_LAST_COPY
    }

    /** isPending is whether the first unconfirmed segment was uploaded earlier, and lacks only a second vote. */
    private record Step(SegmentPrefix uploaded, SegmentPrefix archived, Finding finding, boolean isPending) {}

    private final ArchiveContext context;
    private final SegmentStore store;
    private final HistoryMaintenance.SummaryBuilder summaryBuilder;
    private final BackgroundQueue queue;
    private final CopiedSegments copies;

    /** The segments that some replica has uploaded, confirmed or not. */
    private SegmentPrefix uploaded;

    /** The segments that this replica has seen confirmed. It confirms them again alone, as its siblings may have deleted them. */
    private volatile long agreedCount;

    /** When no segment waited, the last one was confirmed, or the next one lacked only a second vote. */
    private long lastProgressNanos;

    private long lastStepNanos;
    private long confirmationWaitNanos;

    private boolean isBusy;

    /** As of the start of the step. A copy can end after the step has found its object missing. */
    private Predicate<String> wasCopyPending = _ -> false;

    private long nextStepNanos;

    /** When a segment began to wait, or another replica last uploaded one. */
    private long waitStartNanos;

    private boolean wasIdle = true;

    private long nextGapCheckNanos;

    /** The segment at which the next check for a gap starts. Only steps use it, and they do not overlap. */
    private volatile long gapCheckNumber;

    SegmentUploader(
            ArchiveContext context,
            HistoryMaintenance.SummaryBuilder summaryBuilder,
            BackgroundQueue queue,
            CopiedSegments copies) {
        this.copies = copies;
        this.context = context;
        this.summaryBuilder = summaryBuilder;
        this.queue = queue;
        store = context.store;
        uploaded = store.archived;
    }

    SegmentPrefix getUploaded() {
        return uploaded;
    }

    /** Returns for how long sealed segments have waited for anything but a second vote. */
    long getStallNanos(long nowNanos) {
        return wasIdle ? 0 : nowNanos - lastProgressNanos;
    }

    /** Returns for how long the first unconfirmed segment has lacked only a second vote. */
    long getConfirmationWaitNanos() {
        return wasIdle ? 0 : confirmationWaitNanos;
    }

    long doWork(long nowNanos) {
        SegmentPrefix archived = store.archived;
        long sealedCount = store.sealed.segmentCount();
        waitStartNanos = wasIdle ? nowNanos : waitStartNanos;
        lastProgressNanos = wasIdle ? nowNanos : lastProgressNanos;
        lastStepNanos = wasIdle ? nowNanos : lastStepNanos;
        nextStepNanos = wasIdle && archived.segmentCount() < sealedCount ? 0 : nextStepNanos;
        wasIdle = archived.segmentCount() == sealedCount;
        if (isBusy || sealedCount == 0) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextStepNanos) {
            return nextStepNanos;
        }
        isBusy = true;
        wasCopyPending = store.isCopyPending;
        SegmentPrefix known = uploaded;
        boolean mayUpload = nowNanos >= waitStartNanos + context.getRank() * context.intervalNanos / 2;
        boolean isGapCheckDue = nowNanos >= nextGapCheckNanos;
        nextGapCheckNanos = isGapCheckDue ? nowNanos + context.intervalNanos : nextGapCheckNanos;
        context.compute(
                queue,
                scanner -> isGapCheckDue && checkNextRangeForGap(archived)
                        ? new Step(known, archived, Finding.LOST_RECEIPT, false)
                        : runStep(scanner, known, archived, sealedCount, mayUpload),
                this::finishStep,
                () -> {
                    isBusy = false;
                    lastStepNanos = context.runtime.getNanoTime();
                    nextStepNanos = context.drawPollDeadline();
                });
        return Long.MAX_VALUE;
    }

    private void finishStep(Step step) {
        long nowNanos = context.runtime.getNanoTime();
        boolean hasChanged = !step.uploaded.equals(uploaded) || !step.archived.equals(store.archived);
        isBusy = false;
        // Finding a conflict reads the whole segment, so it is repeated rarely.
        nextStepNanos = hasChanged
                ? 0
                : wasIdle || step.finding == Finding.CONFLICT
                        ? nowNanos + context.intervalNanos
                        : context.drawPollDeadline();
        uploaded = step.uploaded;
        if (!step.archived.equals(store.archived)) {
            context.history.setArchived(step.archived);
            lastProgressNanos = nowNanos;
        }
        confirmationWaitNanos = step.isPending ? confirmationWaitNanos + nowNanos - lastStepNanos : 0;
        lastProgressNanos = step.isPending ? nowNanos : lastProgressNanos;
        lastStepNanos = nowNanos;
        switch (step.finding) {
            case NONE -> {}
            case UPLOADED_BY_OTHER -> waitStartNanos = nowNanos;
            case CONFLICT ->
                context.reportFailure(
                        "archive_conflict",
                        "two replicas have archived another segment=" + step.archived.segmentCount());
            case LOST_RECEIPT -> {
                context.reportFailure(
                        "archive_failed", "a confirmed receipt is gone, so all local segments are checked");
                agreedCount = Math.max(agreedCount, store.archived.segmentCount());
                context.history.resetArchived();
                uploaded = store.archived;
                nextStepNanos = 0;
            }
            case LOST_LAST_COPY -> {
                String key = getKey(store.deleted.segmentCount() - 1);
                if (!wasCopyPending.test(key)) {
                    context.reportDamagedObject(key);
                }
            }
        }
    }

    /** Uploads run ahead of confirmations, so that a replica without siblings still keeps the archive current. */
    private Step runStep(
            HistoryScanner scanner, SegmentPrefix known, SegmentPrefix archived, long sealedCount, boolean mayUpload) {
        Finding finding = hasLostOldestLocalReceipt(archived) ? Finding.LOST_RECEIPT : checkLastArchived(archived);
        if (finding == Finding.LOST_RECEIPT) {
            return new Step(known, archived, finding, false);
        }
        if (hasLostUnconfirmedSegment(known, archived)) {
            return new Step(archived, archived, finding, false);
        }
        ArchiveReceipts.State state = archived.segmentCount() < known.segmentCount()
                ? advanceReceipt(scanner, archived.segmentCount(), mayUpload)
                : ArchiveReceipts.State.PENDING;
        if (state == ArchiveReceipts.State.CONFLICT) {
            return new Step(archived, archived, Finding.CONFLICT, false);
        }
        SegmentPrefix newArchived = state == ArchiveReceipts.State.CONFIRMED ? extendPrefix(archived) : archived;
        long number = known.segmentCount();
        boolean isPending = state == ArchiveReceipts.State.PENDING && archived.segmentCount() < number;
        if (number < sealedCount && context.receipts.isUploaded(getKey(number))) {
            // No tail or new segment is uploaded until this prefix has caught up, so it must not wait for the
            // confirmations.
            long listedCount = sealedCount - number > 1 ? context.archive.countListedSegments(number) : 1;
            SegmentPrefix listed = extendPrefix(known);
            while (listed.segmentCount() < Math.min(sealedCount, number + listedCount)) {
                listed = extendPrefix(listed);
            }
            return new Step(
                    listed, newArchived, finding == Finding.NONE ? Finding.UPLOADED_BY_OTHER : finding, isPending);
        }
        if (number < sealedCount && mayUpload) {
            advanceReceipt(scanner, number, true);
            return new Step(extendPrefix(known), newArchived, finding, isPending);
        }
        return new Step(known, newArchived, finding, isPending);
    }

    /** It checks two segments, because the store may have changed just before the last upload. */
    private boolean hasLostUnconfirmedSegment(SegmentPrefix known, SegmentPrefix archived) {
        return LongStream.range(Math.max(archived.segmentCount(), known.segmentCount() - 2), known.segmentCount())
                .mapToObj(this::getKey)
                .anyMatch(key -> !context.archive.objects.isInherited(key)
                        && context.archive.objects.getSize(key) == Archive.ABSENT
                        && !context.receipts.isUploaded(key));
    }

    /** A sibling with less local history may already have returned the last segment to an emptied store. */
    private boolean hasLostOldestLocalReceipt(SegmentPrefix archived) {
        return LongStream.range(store.deleted.segmentCount(), archived.segmentCount() - 1)
                .mapToObj(this::getKey)
                .filter(key -> !context.archive.objects.isInherited(key))
                .limit(1)
                .anyMatch(key -> !context.receipts.isConfirmed(key));
    }

    /**
     * Advances gapCheckNumber by one listing, and returns whether a confirmed receipt between the oldest local segment and
     * the last archived one is gone. An older copy of the store has the former, and a sibling may have uploaded the latter.
     */
    private boolean checkNextRangeForGap(SegmentPrefix archived) {
        long lastNumber = archived.segmentCount() - 1;
        long number = LongStream.range(Math.max(gapCheckNumber, store.deleted.segmentCount() + 1), lastNumber)
                .filter(candidate -> !context.archive.objects.isInherited(getKey(candidate)))
                .findFirst()
                .orElse(lastNumber);
        if (number < lastNumber && !context.archive.isListingInherited(number)) {
            number += context.archive.countListedSegments(number);
        }
        // A listing can be damaged, and ends with its page or directory, so only the receipt proves a gap.
        boolean hasGap = number < lastNumber && !context.receipts.isConfirmed(getKey(number));
        gapCheckNumber = number + 1 < lastNumber ? number + 1 : 0;
        return hasGap;
    }

    /** Detects a store that was emptied or replaced, which the scrub would take hours to notice. */
    private Finding checkLastArchived(SegmentPrefix archived) {
        long number = archived.segmentCount() - 1;
        // The backup must not depend on the archive from which the cluster was restored.
        if (number < 0
                || context.archive.objects.isInherited(getKey(number))
                || context.receipts.isConfirmed(getKey(number))) {
            return Finding.NONE;
        }
        if (number >= store.deleted.segmentCount()) {
            return Finding.LOST_RECEIPT;
        }
        return context.archive.objects.getSize(getKey(number)) == Archive.ABSENT
                ? Finding.LOST_LAST_COPY
                : Finding.NONE;
    }

    private ArchiveReceipts.State advanceReceipt(HistoryScanner scanner, long number, boolean mayUpload) {
        return store.readSegment(number, segment -> {
            DiskFile file = segment.shared().file;
            ArchiveReceipts.State state = context.receipts.advance(
                    getKey(number),
                    file,
                    copies.hasVote(number),
                    () -> {
                        if (mayUpload) {
                            segment.verifyBlocks();
                            context.uploadMarks(number);
                        }
                        return mayUpload;
                    },
                    () -> uploadSummary(scanner, number));
            if (state == ArchiveReceipts.State.PENDING && number < agreedCount && mayUpload) {
                segment.verifyBlocks();
                if (context.receipts.verify(getKey(number), file)) {
                    state = ArchiveReceipts.State.CONFIRMED;
                    uploadSummary(scanner, number);
                }
            }
            switch (state) {
                // Local damage, which a repair resolves, is the likely cause.
                case CONFLICT -> {
                    segment.verifyBlocks();
                    store.suspectNumbers.add(number);
                }
                // Its pages are better used for new writes.
                case CONFIRMED -> file.evict(0, file.getSize());
                case PENDING, OBJECT_MISMATCH -> {}
            }
            return state;
        });
    }

    /**
     * No receipt covers a summary, so only a confirmed file may be its source. After a failure the next step finds the receipt
     * confirmed, and leaves the summary to the first statement that needs it.
     */
    private void uploadSummary(HistoryScanner scanner, long number) {
        SegmentRange range = store.catalog.readRange(number);
        try (var summary = new HistorySummaryFile(store, context.ledger, range, store.directory.createUnnamed())) {
            summaryBuilder.buildSummary(scanner, range, summary);
            summary.upload();
        }
    }

    private SegmentPrefix extendPrefix(SegmentPrefix prefix) {
        return store.readSegment(prefix.segmentCount(), prefix::addSegment);
    }

    private String getKey(long number) {
        return context.archive.getKey(number, HistoryFormat.SEGMENT_SUFFIX);
    }
}
