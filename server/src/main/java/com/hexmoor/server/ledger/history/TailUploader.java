package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.StateLag;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the decided records that no uploaded segment holds yet, once an interval, so that the archive alone restores a
 * recent position. Every replica takes rounds, but only the first in rank uploads unless the archive falls behind.
 */
final class TailUploader {
    private static final int SCRUB_BYTES_PER_ROUND = 32 << 10;
    private static final int MAX_MERGED_BYTES = 256 << 10;

    /** Above this many sealed segments that wait for their upload, the tail would only duplicate them. */
    private static final int MAX_BACKLOG_SEGMENTS = 2;

    private final ArchiveContext context;
    private final ArchivedHistory archive;
    private final SegmentUploader segments;
    private final BackgroundQueue queue;
    private final ByteWriter buffer;
    private final int maxObjectBytes;

    /** What the scrub may still read; only the queue uses it. */
    private long scrubBudgetBytes;

    /** The mark that the current round uploads through, once it is decided. */
    private @Nullable LogCursor target;

    private long previousTargetPosition;
    private long nextRoundNanos;
    private boolean isBusy;

    private long archivedPosition;
    private final StateLag lag = new StateLag();

    TailUploader(ArchiveContext context, SegmentUploader segments, BackgroundQueue queue, ByteWriter buffer) {
        this.buffer = buffer;
        this.context = context;
        this.segments = segments;
        this.queue = queue;
        archive = context.archive;
        maxObjectBytes = Math.clamp(context.runtime.getMemoryBytes() / 256, 1 << 10, 1 << 20);
        nextRoundNanos =
                context.runtime.getNanoTime() + context.runtime.getRandom().nextLong(context.intervalNanos);
    }

    /** Returns an upper bound on the age of the oldest record that the archive lacks. */
    long getLagNanos(long nowNanos) {
        return TimeUnit.SECONDS.toNanos(lag.getLagSeconds(nowNanos));
    }

    long doWork(long nowNanos, long decidedPosition) {
        lag.recordPositions(context.history.getEndPosition(), archivedPosition, nowNanos);
        if (target == null && nowNanos >= nextRoundNanos) {
            nextRoundNanos = nowNanos + context.intervalNanos + context.getRank() * context.intervalNanos / 4;
            target = context.history.tail.getMark();
        }
        if (target != null && !isBusy && decidedPosition >= target.position()) {
            startRound(target);
        }
        return target == null ? nextRoundNanos : Long.MAX_VALUE;
    }

    private void startRound(LogCursor through) {
        isBusy = true;
        SegmentPrefix uploaded = segments.getUploaded();
        boolean hasBacklog = context.store.sealed.segmentCount() - uploaded.segmentCount() > MAX_BACKLOG_SEGMENTS;
        long takeoverPosition = hasBacklog ? -1 : context.getRank() == 0 ? through.position() : previousTargetPosition;
        int sample = context.runtime.getRandom().nextInt(Integer.MAX_VALUE);
        // Before the first change of the layout, a restore omits no ledger.
        boolean needsMarker = context.runtime.getCluster().layout().version() > 0;
        context.compute(
                queue,
                scanner -> {
                    long endPosition = runRound(scanner, uploaded.lastPosition(), through, takeoverPosition, sample);
                    archive.recordEndPosition(endPosition);
                    if (needsMarker && endPosition > 0) {
                        archive.createUploadMarker();
                    }
                    return endPosition;
                },
                endPosition -> finishRound(endPosition, through.position()),
                () -> {
                    isBusy = false;
                    target = null;
                    nextRoundNanos = context.drawPollDeadline();
                });
    }

    private void finishRound(long endPosition, long targetPosition) {
        archivedPosition = endPosition;
        long nowNanos = context.runtime.getNanoTime();
        lag.recordPositions(context.history.getEndPosition(), archivedPosition, nowNanos);
        if (getLagNanos(nowNanos) > context.intervalNanos * 3 / 2) {
            // The lag grows until the next round, even if another replica takes over meanwhile.
            nextRoundNanos = Math.min(nextRoundNanos, nowNanos + context.intervalNanos / 2);
        }
        previousTargetPosition = targetPosition;
        target = null;
        isBusy = false;
    }

    /** Uploads if the archive ends at or before takeoverPosition, and returns where it ends then. */
    private long runRound(
            HistoryScanner scanner, long segmentsEndPosition, LogCursor through, long takeoverPosition, int sample) {
        List<ArchivedHistory.Tail> tails = new ArrayList<>(archive.listTailsWithVerifiedEnd(segmentsEndPosition));
        List<ArchivedHistory.Tail> chain = ArchivedHistory.selectChain(tails, segmentsEndPosition);
        long endPosition =
                chain.isEmpty() ? segmentsEndPosition : chain.getLast().lastPosition();
        if (endPosition > takeoverPosition) {
            return endPosition;
        }
        int intactCount = scrubChain(chain, sample).size();
        ArchivedHistory.Tail damaged = intactCount < chain.size() ? chain.get(intactCount) : null;
        chain = chain.subList(0, intactCount);
        endPosition = chain.isEmpty() ? segmentsEndPosition : chain.getLast().lastPosition();
        var added = new ArrayList<ArchivedHistory.Tail>();
        if (chain.isEmpty() && endPosition == through.position() && endPosition > 0) {
            // The log ends with a segment, whose marks need not include this one.
            var mark = new ByteWriter();
            HistoryRecord.encodeMark(through, mark);
            added.add(new ArchivedHistory.Tail(endPosition, endPosition));
            ChecksummedObjects.write(archive.objects, archive.getKey(added.getLast()), mark);
        } else if (endPosition < through.position()) {
            boolean mergesLast = !chain.isEmpty()
                    && archive.objects.getSize(archive.getKey(chain.getLast()))
                            < Math.min(MAX_MERGED_BYTES, maxObjectBytes / 2);
            endPosition =
                    mergesLast ? Math.max(segmentsEndPosition, chain.getLast().afterPosition()) : endPosition;
            for (;
                    endPosition < through.position();
                    endPosition = added.getLast().lastPosition()) {
                added.add(uploadTail(scanner, endPosition, through));
            }
        }
        tails.removeAll(added);
        // A damaged tail stays until its records are uploaded again, because only the responses may have been damaged.
        tails.stream()
                .filter(tail -> tail.equals(damaged) || isReplaced(tail, added))
                .forEach(tail -> archive.objects.delete(archive.getKey(tail)));
        return endPosition;
    }

    /** A quiet ledger keeps its tails for months, so each round verifies some. Returns those before a damaged one. */
    private List<ArchivedHistory.Tail> scrubChain(List<ArchivedHistory.Tail> chain, int sample) {
        scrubBudgetBytes = Math.min(0, scrubBudgetBytes) + SCRUB_BYTES_PER_ROUND;
        for (int count = 0; count < chain.size() && scrubBudgetBytes > 0; count++) {
            int index = Math.floorMod(sample + count, chain.size());
            ByteReader records = archive.readTail(chain.get(index));
            if (records == null) {
                return chain.subList(0, index);
            }
            scrubBudgetBytes -= records.getRemaining();
        }
        return chain;
    }

    private ArchivedHistory.Tail uploadTail(HistoryScanner scanner, long afterPosition, LogCursor through) {
        ByteWriter records = OwnerMark.encodeMark(context.ledgerCode, ChecksummedObjects.beginBlock(buffer));
        long lastPosition = HistoryFetches.copyRecords(
                scanner, afterPosition, through, maxObjectBytes, records, HistoryRecord::encodeWithIdResult);
        var tail = new ArchivedHistory.Tail(afterPosition, lastPosition);
        ChecksummedObjects.writeBlock(archive.objects, archive.getKey(tail), records);
        return tail;
    }

    /** Only a strictly larger object replaces a tail, so two uploaders cannot delete each other's. */
    private boolean isReplaced(ArchivedHistory.Tail tail, List<ArchivedHistory.Tail> added) {
        return added.stream()
                        .anyMatch(other -> other.afterPosition() <= tail.afterPosition()
                                && other.lastPosition() >= tail.lastPosition())
                || isInArchivedSegment(tail);
    }

    /** The segment may have been confirmed in a provisional store, which a mount has hidden since. */
    private boolean isInArchivedSegment(ArchivedHistory.Tail tail) {
        SegmentPrefix archived = context.store.archived;
        return tail.lastPosition() < archived.lastPosition()
                && archive.objects.getSize(archive.getKey(archived.segmentCount() - 1, HistoryFormat.SEGMENT_SUFFIX))
                        != Archive.ABSENT;
    }
}
