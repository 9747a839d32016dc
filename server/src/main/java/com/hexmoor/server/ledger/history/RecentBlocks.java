package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The newest blocks of a history, in recycled memory. A block is <em>buffered</em> until it is full and decided, then handed
 * to the writer, and kept for a while after it is written, for retries. A slot is a block's sequence number and an index.
 */
final class RecentBlocks {
    private static final int MAX_BLOCK_BYTES = 8 << 10;
    private static final int MIN_BLOCKS_PER_SEGMENT = 8;
    private static final int MAX_SCANNED_RECORDS = 32;
    private static final int HEAP_BYTES_PER_BLOCK = 16 << 10;

    private final int blockBytes;
    private final int maxBufferedCount;
    private final ArrayDeque<RecordBlock> freeBlocks = new ArrayDeque<>();
    private final ByteWriter encodingBuffer = new ByteWriter();
    private RecordBlock[] ring = new RecordBlock[4];

    // firstSequence <= writtenSequence <= handedSequence <= nextSequence
    private long firstSequence;
    private long writtenSequence;
    private long handedSequence;
    private long nextSequence;

    // The record of the last update; outcomes arrive nearly in position order.
    private long updatedSequence;
    private int updatedIndex;

    RecentBlocks(long segmentBytes, long memoryBytes) {
        blockBytes = (int) Math.min(MAX_BLOCK_BYTES, segmentBytes / MIN_BLOCKS_PER_SEGMENT);
        maxBufferedCount = (int) Math.min(memoryBytes / HEAP_BYTES_PER_BLOCK, segmentBytes / blockBytes / 4);
    }

    long reserve(long position, long timeMillis, int payloadLength) {
        if (nextSequence == handedSequence || getBlock(nextSequence - 1).isFull(blockBytes)) {
            addBlock();
        }
        long sequence = nextSequence - 1;
        return sequence << RecordBlock.INDEX_BITS | getBlock(sequence).reserve(position, timeMillis, payloadLength);
    }

    int fillLastBlock(long[] positions, long[] timesMillis, int[] payloadLengths, int start, int limit) {
        return getBlock(nextSequence - 1)
                .reserveUntilFull(positions, timesMillis, payloadLengths, start, limit, blockBytes);
    }

    void writePayload(long slot, byte[] source, int offset) {
        getBlock(slot >>> RecordBlock.INDEX_BITS).writePayload(getIndex(slot), source, offset);
    }

    void initializeOutcome(long slot, int outcome) {
        getBlock(slot >>> RecordBlock.INDEX_BITS).initializeOutcome(getIndex(slot), outcome);
    }

    int initializeOutcomes(long firstSlot, int[] outcomes, int start, int limit) {
        return getBlock(firstSlot >>> RecordBlock.INDEX_BITS)
                .initializeOutcomes(getIndex(firstSlot), outcomes, start, limit);
    }

    /** Appends the records of an encoded block. */
    void restoreBlock(byte[] bytes) {
        var source = new RecordBlock(0);
        source.decode(new ByteReader(bytes));
        var record = new HistoryRecord();
        for (int index = 0; index < source.getCount(); index++) {
            source.loadRecord(index, record);
            long slot = reserve(record.position, record.timeMillis, record.payloadLength);
            writePayload(slot, record.bytes, record.payloadOffset);
            var details = new RecordDetails(record.previousTerms, record.originalPosition, record.originalTimeMillis);
            update(record.position, record.outcome, details);
        }
    }

    /** Returns the position of the last record in memory, or 0. */
    long getLastPosition() {
        return firstSequence < nextSequence ? getBlock(nextSequence - 1).getLastPosition() : 0;
    }

    boolean contains(long position) {
        return firstSequence < nextSequence
                && position >= getBlock(firstSequence).getPosition(0);
    }

    /** position must be in memory. Threads may call it concurrently. */
    void read(long position, HistoryRecord into) {
        RecordBlock block = getBlock(findSequence(position));
        block.loadRecord(findIndex(block, position), into);
    }

    /** Calls onLoaded with each record of the range in into, and returns false as soon as onLoaded does. */
    boolean visitRecords(long afterPosition, long throughPosition, HistoryRecord into, BooleanSupplier onLoaded) {
        for (long sequence = findSequence(afterPosition + 1); sequence < nextSequence; sequence++) {
            RecordBlock block = getBlock(sequence);
            for (int index = block.findIndex(afterPosition + 1); index < block.getCount(); index++) {
                if (block.getPosition(index) > throughPosition) {
                    return true;
                }
                block.loadRecord(index, into);
                if (!onLoaded.getAsBoolean()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Updates the record if it is in memory, and returns whether the change will be written with its block. */
    boolean update(long position, int outcome, RecordDetails details) {
        if (!contains(position)) {
            return false;
        }
        if (updatedSequence < firstSequence
                || position < getBlock(updatedSequence).getPosition(0)
                || position > getBlock(updatedSequence).getLastPosition()) {
            boolean isInNext = updatedSequence >= firstSequence
                    && updatedSequence + 1 < nextSequence
                    && position > getBlock(updatedSequence).getLastPosition()
                    && position <= getBlock(updatedSequence + 1).getLastPosition();
            updatedSequence = isInNext ? updatedSequence + 1 : findSequence(position);
            updatedIndex = 0;
        }
        RecordBlock block = getBlock(updatedSequence);
        int index = updatedIndex;
        for (int limit = Math.min(block.getCount(), index + MAX_SCANNED_RECORDS);
                index < limit && block.getPosition(index) < position; ) {
            index++;
        }
        updatedIndex =
                index < block.getCount() && block.getPosition(index) == position ? index : findIndex(block, position);
        block.update(updatedIndex, outcome, details);
        return updatedSequence >= handedSequence;
    }

    /** Sets the outcome of a record unless its block has been taken, and returns whether it did. */
    boolean updateIfBuffered(long slot, int outcome) {
        long sequence = slot >>> RecordBlock.INDEX_BITS;
        if (sequence >= handedSequence) {
            getBlock(sequence).update(getIndex(slot), outcome, RecordDetails.NONE);
        }
        return sequence >= handedSequence;
    }

    /**
     * Moves the leading full blocks through markPosition to out: the decided ones, and any above the memory limit. Any
     * thread may write them until {@link #markWritten}.
     */
    void takeWritableBlocks(long markPosition, List<WritableBlock> out) {
        for (; handedSequence < nextSequence; handedSequence++) {
            RecordBlock block = getBlock(handedSequence);
            if (!block.isFull(blockBytes)
                    || block.getLastPosition() > markPosition
                    || (!block.isDecided() && nextSequence - handedSequence <= maxBufferedCount)) {
                return;
            }
            out.add(block.isDecided() ? block.asWritable() : block.encode(markPosition, encodingBuffer));
        }
    }

    /** Reports that the next blockCount taken blocks can be read from the files. */
    void markWritten(int blockCount) {
        // An encoding that stayed with its block would survive the next young collection.
        for (int remaining = blockCount; remaining > 0; remaining--) {
            getBlock(writtenSequence++).releaseEncoding();
        }
        for (; writtenSequence - firstSequence > maxBufferedCount / 2; firstSequence++) {
            if (freeBlocks.size() < maxBufferedCount / 4) {
                freeBlocks.push(getBlock(firstSequence));
            }
            ring[(int) firstSequence & (ring.length - 1)] = null;
        }
    }

    /** Returns the heap of the taken blocks that are not written, without the last excludedCount. */
    long getUnwrittenBytes(int excludedCount) {
        return (handedSequence - writtenSequence - excludedCount) * (HEAP_BYTES_PER_BLOCK + blockBytes);
    }

    List<RecordBlock.Encoded> encodeBufferedBlocks(long markPosition) {
        return encodeBlocks(handedSequence, markPosition);
    }

    List<RecordBlock.Encoded> encodeUnwrittenBlocks(long markPosition) {
        return encodeBlocks(writtenSequence, markPosition);
    }

    private List<RecordBlock.Encoded> encodeBlocks(long fromSequence, long markPosition) {
        var blocks = new ArrayList<RecordBlock.Encoded>();
        for (long sequence = fromSequence; sequence < nextSequence; sequence++) {
            if (getBlock(sequence).getPosition(0) <= markPosition) {
                blocks.add(getBlock(sequence).encode(markPosition, encodingBuffer));
            }
        }
        return blocks;
    }

    private long findSequence(long position) {
        long low = firstSequence;
        for (long high = nextSequence - 1; low < high; ) {
            long middle = (low + high + 1) >>> 1;
            if (getBlock(middle).getPosition(0) <= position) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private static int findIndex(RecordBlock block, long position) {
        int index = block.findIndex(position);
        if (index == block.getCount() || block.getPosition(index) != position) {
            throw new CorruptDataException("the history has no record at position=" + position);
        }
        return index;
    }

    private static int getIndex(long slot) {
        return (int) slot & (RecordBlock.MAX_RECORDS - 1);
    }

    private RecordBlock getBlock(long sequence) {
        return ring[(int) sequence & (ring.length - 1)];
    }

    private void addBlock() {
        if (nextSequence - firstSequence == ring.length) {
            var grown = new RecordBlock[ring.length * 2];
            for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
                grown[(int) sequence & (grown.length - 1)] = getBlock(sequence);
            }
            ring = grown;
        }
        RecordBlock block =
                freeBlocks.isEmpty() ? new RecordBlock(blockBytes + RecordPayload.MAX_NARROW_BYTES) : freeBlocks.pop();
        block.clear();
        ring[(int) nextSequence++ & (ring.length - 1)] = block;
    }
}
