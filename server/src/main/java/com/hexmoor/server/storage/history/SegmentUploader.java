package com.hexmoor.server.storage.history;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.storage.archive.ArchiveReceipts;

/**
 * Moves sealed segments to the archive. One replica uploads each with its marks and summary, and a second confirms it.
 * Replicas learn of each other's steps from the receipts, so they exchange no messages.
 */
final class SegmentUploader {
    private record Step(
            SegmentPrefix uploaded, SegmentPrefix archived, boolean wasUploadedByOther, boolean hasConflict) {}

    private final ArchiveContext context;
    private final SegmentStore store;
    private final HistoryMaintenance.SummaryBuilder summaryBuilder;
    private final BackgroundQueue queue;

    /** The segments that some replica has uploaded, confirmed or not. */
    private SegmentPrefix uploaded;

    private boolean isBusy;
    private long nextStepNanos;

    /** When a segment began to wait, or another replica last uploaded one. */
    private long waitStartNanos;

    private boolean wasIdle = true;

    SegmentUploader(ArchiveContext context, HistoryMaintenance.SummaryBuilder summaryBuilder, BackgroundQueue queue) {
        this.context = context;
        this.summaryBuilder = summaryBuilder;
        this.queue = queue;
        store = context.store;
        uploaded = store.archived;
    }

    SegmentPrefix getUploaded() {
        return uploaded;
    }

    long doWork(long nowNanos) {
        SegmentPrefix archived = store.archived;
        long sealedCount = store.sealed.segmentCount();
        waitStartNanos = wasIdle ? nowNanos : waitStartNanos;
        wasIdle = archived.segmentCount() == sealedCount;
        if (isBusy || wasIdle) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextStepNanos) {
            return nextStepNanos;
        }
        isBusy = true;
        SegmentPrefix known = uploaded;
        boolean mayUpload = nowNanos >= waitStartNanos + context.getRank() * context.intervalNanos / 2;
        context.compute(
                queue, scanner -> runStep(scanner, known, archived, sealedCount, mayUpload), this::finishStep, () -> {
                    isBusy = false;
                    nextStepNanos = context.drawPollDeadline();
                });
        return Long.MAX_VALUE;
    }

    private void finishStep(Step step) {
        boolean hasAdvanced = !step.uploaded.equals(uploaded) || !step.archived.equals(store.archived);
        isBusy = false;
        nextStepNanos = hasAdvanced ? 0 : context.drawPollDeadline();
        waitStartNanos = step.wasUploadedByOther ? context.runtime.getNanoTime() : waitStartNanos;
        uploaded = step.uploaded;
        if (!step.archived.equals(store.archived)) {
            context.history.setArchived(step.archived);
        }
        if (step.hasConflict) {
            context.reportFailure(
                    "archive_conflict", "two replicas have archived another segment=" + step.archived.segmentCount());
        }
    }

    /** Uploads run ahead of confirmations, so that a replica without siblings still keeps the archive current. */
    private Step runStep(
            HistoryScanner scanner, SegmentPrefix known, SegmentPrefix archived, long sealedCount, boolean mayUpload) {
        long number = known.segmentCount();
        boolean isByOther = number < sealedCount && context.receipts.isUploaded(getKey(number));
        boolean isByThis = number < sealedCount && !isByOther && mayUpload;
        if (isByThis) {
            advanceReceipt(scanner, number, true);
        }
        SegmentPrefix newUploaded = isByOther || isByThis ? extendPrefix(known) : known;
        ArchiveReceipts.State state = archived.segmentCount() < newUploaded.segmentCount()
                ? advanceReceipt(scanner, archived.segmentCount(), mayUpload)
                : ArchiveReceipts.State.PENDING;
        SegmentPrefix newArchived = state == ArchiveReceipts.State.CONFIRMED ? extendPrefix(archived) : archived;
        return new Step(newUploaded, newArchived, isByOther, state == ArchiveReceipts.State.CONFLICT);
    }

    private ArchiveReceipts.State advanceReceipt(HistoryScanner scanner, long number, boolean mayUpload) {
        return store.readSegment(number, segment -> {
            DiskFile file = segment.shared().file;
            ArchiveReceipts.State state = context.receipts.advance(getKey(number), file, () -> {
                if (mayUpload) {
                    segment.verifyBlocks();
                    context.uploadMarks(number);
                    uploadSummary(scanner, number);
                }
                return mayUpload;
            });
            switch (state) {
                // Local damage, which a repair resolves, is the likely cause.
                case CONFLICT -> segment.verifyBlocks();
                // Its pages are better used for new writes.
                case CONFIRMED -> file.evict(0, file.getSize());
                case PENDING -> {}
            }
            return state;
        });
    }

    private void uploadSummary(HistoryScanner scanner, long number) {
        try (var summary = new HistorySummaryFile(store, number, store.directory.createUnnamed())) {
            summaryBuilder.buildSummary(scanner, store.catalog.readRange(number), summary);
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
