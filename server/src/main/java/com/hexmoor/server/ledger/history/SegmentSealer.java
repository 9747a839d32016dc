package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.function.Supplier;

/**
 * Seals full segments in order, once they are durable and decided. One that was written with undecided records is
 * rewritten with their late outcomes, which gives the bytes that a replica without the delay has written directly.
 */
final class SegmentSealer {
    private static final int READ_BYTES = 256 << 10;
    private static final int MAX_SEGMENTS_PER_TASK = 16;

    /** blockedPosition is the decided position that the next segment needs, or 0 if that is unknown. */
    private record Result(SegmentPrefix sealed, long blockedPosition) {}

    private final SegmentStore store;
    private final HistoryTail tail;
    private final HistoryTasks tasks;
    private final BackgroundQueue queue;
    private final long minLateOutcomeLimitBytes;
    private long lateOutcomeLimitBytes;
    private long blockedPosition;
    private boolean isBusy;

    SegmentSealer(SegmentStore store, HistoryTail tail, HistoryTasks tasks, BackgroundQueue queue) {
        this.store = store;
        this.tail = tail;
        this.tasks = tasks;
        this.queue = queue;
        minLateOutcomeLimitBytes = tail.segmentBytes / 64;
        lateOutcomeLimitBytes = minLateOutcomeLimitBytes;
    }

    /** Every record through decidedPosition has had its outcome set. */
    void doWork(long decidedPosition) {
        SegmentWriter.Progress durable = tail.getDurable();
        if (isBusy || store.sealed.segmentCount() == durable.fullCount()) {
            return;
        }
        if (decidedPosition >= blockedPosition) {
            startSealing(durable.fullCount(), decidedPosition);
        } else if (tail.lateOutcomes.estimateBytes() > lateOutcomeLimitBytes) {
            startStoringOutcomes(durable.fullPosition());
        }
    }

    boolean isComplete(long decidedPosition) {
        return !isBusy
                && (store.sealed.segmentCount() == tail.getDurable().fullCount() || decidedPosition < blockedPosition);
    }

    private void startSealing(long fullCount, long decidedPosition) {
        isBusy = true;
        LateOutcomes outcomes = tail.lateOutcomes;
        tasks.compute(queue, () -> sealSegments(fullCount, decidedPosition, outcomes), result -> {
            isBusy = false;
            store.sealed = result.sealed;
            blockedPosition = result.blockedPosition;
            tail.lateOutcomes = tail.lateOutcomes.copyRange(result.sealed.lastPosition(), Long.MAX_VALUE);
            tail.markDirty();
        });
    }

    /** Bounds the late outcomes in memory while one old undecided operation blocks the sealing. */
    private void startStoringOutcomes(long fullPosition) {
        isBusy = true;
        LateOutcomes outcomes = tail.lateOutcomes.copyRange(0, fullPosition);
        Supplier<LateOutcomes> task = () -> {
            long storedPosition = 0;
            for (long position : outcomes.listPositions()) {
                if (position > storedPosition) {
                    storedPosition = storeOutcomes(store.findSegment(position), outcomes)
                            .range()
                            .lastPosition();
                }
            }
            return outcomes;
        };
        tasks.compute(queue, task, stored -> {
            isBusy = false;
            tail.lateOutcomes = tail.lateOutcomes.copyWithout(stored);
            lateOutcomeLimitBytes = minLateOutcomeLimitBytes + 2L * tail.lateOutcomes.estimateBytes();
        });
    }

    private Result sealSegments(long fullCount, long decidedPosition, LateOutcomes outcomes) {
        SegmentPrefix sealed = store.sealed;
        long endNumber = Math.min(fullCount, sealed.segmentCount() + MAX_SEGMENTS_PER_TASK);
        var digests = new ArrayList<Long>();
        long nextBlockedPosition = 0;
        for (long number = sealed.segmentCount(); number < endNumber; number++) {
            SegmentRange range = store.catalog.readRange(number);
            if (range.lastPosition() > decidedPosition) {
                nextBlockedPosition = range.lastPosition();
                break;
            }
            if (!storeOutcomes(number, outcomes).isDecided()) {
                throw new CorruptDataException(
                        "history segment=" + number + " lacks an outcome at decidedPosition=" + decidedPosition);
            }
            digests.add(store.readSegment(number, Segment::computeDigest));
            sealed = store.readSegment(number, sealed::addSegment);
        }
        if (!digests.isEmpty()) {
            store.digests.appendSegments(sealed.segmentCount() - digests.size(), digests);
        }
        return new Result(sealed, nextBlockedPosition);
    }

    /** Rewrites a full segment with outcomes unless it is already decided, and returns its new footer. */
    private SegmentFooter storeOutcomes(long number, LateOutcomes outcomes) {
        return store.readSegment(number, source -> {
            SegmentFooter footer = source.readFooter();
            if (footer.isDecided()) {
                return footer;
            }
            SharedFile temporary = store.directory.create("rewrite.tmp");
            try (var target = new Segment(number, source.afterPosition(), temporary, new SegmentIndex())) {
                var output = new SegmentOutput(target, READ_BYTES);
                output.appendFooter(footer.range(), copyBlocks(source, outcomes, output));
                store.directory.replace(temporary, HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX));
                store.evictSegment(number);
                return target.readFooter();
            }
        });
    }

    /** Returns whether every copied record is decided. */
    private static boolean copyBlocks(Segment source, LateOutcomes outcomes, SegmentOutput output) {
        var readBuffer = new ByteWriter();
        var encodingBuffer = new ByteWriter();
        var block = new RecordBlock(0);
        boolean isDecided = true;
        for (int nextBlock = 0; nextBlock < source.index().getBlockCount(); ) {
            nextBlock = source.readBlocks(nextBlock, READ_BYTES, readBuffer);
            var encoded = new ArrayList<RecordBlock.Encoded>();
            for (var in = new ByteReader().wrap(readBuffer.getArray(), 0, readBuffer.getLength());
                    in.hasRemaining(); ) {
                Segment.decodeBlock(in, block);
                outcomes.applyTo(block);
                isDecided &= block.isDecided();
                encoded.add(block.encode(Long.MAX_VALUE, encodingBuffer));
            }
            output.appendBlocks(encoded);
        }
        return isDecided;
    }
}
