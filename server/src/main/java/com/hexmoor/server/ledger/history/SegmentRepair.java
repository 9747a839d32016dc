package com.hexmoor.server.ledger.history;

import com.hexmoor.server.ledger.history.SealedFileFetcher.Result;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FileKind;
import java.lang.System.Logger.Level;
import java.util.function.Predicate;

/**
 * Replaces a damaged sealed segment with the archive's copy or a sibling's, while the replica keeps running. It installs a
 * copy only if it has the expected range, and the committed hash or else the digest with which the segment was sealed.
 */
final class SegmentRepair {
    private static final long RETRY_INTERVAL_NANOS = 500_000_000;

    private final NodeRuntime runtime;
    private final String ledgerCode;
    private final SegmentStore store;
    private final SealedFileFetcher fetcher;

    private long lastNumber = -1;
    private long nextAttemptNanos;

    SegmentRepair(NodeRuntime runtime, String ledgerCode, SegmentStore store, SealedFileFetcher fetcher) {

        this.runtime = runtime;
        this.ledgerCode = ledgerCode;
        this.store = store;
        this.fetcher = fetcher;
    }

    long getRepairedCount() {
        return store.repairCount.get();
    }

    long doWork(long nowNanos) {
        if (store.damagedNumbers.isEmpty() || fetcher.isBusy()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextAttemptNanos) {
            return nextAttemptNanos;
        }
        store.damagedNumbers.headSet(store.deleted.segmentCount()).clear();
        // The damaged segments take turns, so that none blocks the others.
        Long next = store.damagedNumbers.higher(lastNumber);
        Long number = next != null ? next : store.damagedNumbers.ceiling(0L);
        if (number != null) {
            startAttempt(number);
        }
        return Long.MAX_VALUE;
    }

    /** Makes copy the file of its segment, and returns false instead if it is damaged or not the expected one. It blocks. */
    static boolean installCopy(SegmentStore store, SharedFile copy, Predicate<SegmentRange> isExpected) {
        SegmentFooter footer;
        try {
            footer = Segment.verifyCopy(copy.file, copy.path);
        } catch (CorruptDataException damagedCopy) {
            return false;
        }
        if (!footer.isDecided()
                || !hasExpectedContent(store, footer.range().number(), copy)
                || !isExpected.test(footer.range())) {
            return false;
        }
        long number = footer.range().number();
        store.directory.replace(copy, HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX));
        store.evictSegment(number);
        return true;
    }

    /** Compares copy with the committed tree, or else with the digest of the segment that this replica has sealed. */
    private static boolean hasExpectedContent(SegmentStore store, long number, SharedFile copy) {
        try {
            ObjectRef ref = store.findObject(number, HistoryFormat.SEGMENT_SUFFIX);
            if (ref != null) {
                return ObjectRef.compute(ref.key(), copy.file).equals(ref);
            }
        } catch (ArchiveException unavailable) {
            // A sibling's copy needs no archive.
        }
        return number < store.sealed.segmentCount()
                && Segment.computeDigest(copy.file, copy.path) == store.digests.readSegmentDigest(number);
    }

    private void startAttempt(long number) {
        lastNumber = number;

        var request = new SealedFileFetcher.Request(
                FileKind.SEALED_SEGMENT,
                HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX),
                () -> store.findObject(number, HistoryFormat.SEGMENT_SUFFIX),
                copy -> replaceSegment(number, copy));
        fetcher.startFetch(request, (result, _) -> {
            if (result == Result.FROM_ARCHIVE || result == Result.FROM_SIBLING) {
                store.repairCount.incrementAndGet();
                store.damagedNumbers.remove(number);

                runtime.log(Level.WARNING, "segment_repaired", "ledger", ledgerCode, "segment", number);
            } else {
                nextAttemptNanos = runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
            }
        });
    }

    private boolean replaceSegment(long number, SharedFile copy) {

        // The summary may have been built from wrong records.
        store.directory.delete(HistoryFormat.getFileName(number, HistoryFormat.SUMMARY_SUFFIX));
        return installCopy(store, copy, range -> acceptRange(number, range));
    }

    /** Corrects the catalog if it is the wrong one: it may be another history's, or have an entry from the damaged file. */
    private boolean acceptRange(long number, SegmentRange copied) {
        if (copied.number() != number) {
            return false;
        }
        if (joinsAdjacentSegments(copied)) {
            store.catalog.addRange(copied);
            return true;
        }
        if (copied.equals(readExpectedRange(number))) {
            return true;
        }
        if (!store.hasLocalFooter(copied)) {
            return false;
        }
        store.catalog.truncate(0);
        return true;
    }

    private boolean joinsAdjacentSegments(SegmentRange range) {
        SegmentPrefix sealed = store.sealed;
        long number = range.number();
        try {
            long afterPosition =
                    number == 0 ? 0 : store.catalog.readRange(number - 1).lastPosition();
            long lastPosition = number + 1 == sealed.segmentCount()
                    ? sealed.lastPosition()
                    : store.catalog.readRange(number + 1).afterPosition();
            return range.afterPosition() == afterPosition && range.lastPosition() == lastPosition;
        } catch (HistoryUnavailableException unknown) {
            return false;
        }
    }

    private SegmentRange readExpectedRange(long number) {
        try {
            return store.catalog.readRange(number);
        } catch (HistoryUnavailableException cause) {
            throw new CorruptDataException("the catalog lacks damaged segment=" + number + ": " + cause.getMessage());
        }
    }
}
