package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.runtime.CorruptDataException;

/** Reads the blocks of segment files for one thread. It reads ahead while its caller asks for consecutive blocks. */
final class BlockReader {
    private static final int MAX_LOCAL_READ_BYTES = 96 << 10;

    final RecordBlock block = new RecordBlock(0);

    /** A reader whose result is compared with a digest needs no other check of the records. */
    boolean verifiesLedger = true;

    private final HistoryRecord record = new HistoryRecord();
    private final ByteReader payload = new ByteReader();
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    private final ByteWriter buffer = new ByteWriter();
    private final ByteReader unreadBlocks = new ByteReader();

    /** The position after the last block that was loaded from the buffer. */
    private long nextPosition = -1;

    /** Loads the block with the first record at or after position, which must be written, and its late outcomes. */
    void loadBlock(SegmentStore store, LateOutcomes lateOutcomes, long position) {
        if (position != nextPosition || !unreadBlocks.hasRemaining()) {
            int readAheadBytes = position > store.deleted.lastPosition()
                    ? Math.min(MAX_LOCAL_READ_BYTES, 4 * buffer.getLength())
                    : store.archiveReadAheadBytes;
            int maxBytes = position == nextPosition ? readAheadBytes : 0;
            discardBuffer();
            store.readSegment(store.findSegment(position), segment -> {
                if (!segment.contains(position)) {
                    throw new CorruptDataException("file " + segment.shared().path + " lacks position=" + position);
                }
                return segment.readBlocks(segment.index().findBlock(position), maxBytes, buffer);
            });
            unreadBlocks.wrap(buffer.getArray(), 0, buffer.getLength());
        }
        Segment.decodeBlock(unreadBlocks, block);
        if (verifiesLedger) {
            verifyLedger(store, position);
        }
        nextPosition = block.getLastPosition() + 1;
        if (!block.isDecided()) {
            lateOutcomes.applyTo(block);
        }
    }

    /** Like {@link #loadBlock}, but returns false if that could wait for the disk or report damage. */
    boolean tryLoadCachedBlock(SegmentStore store, LateOutcomes lateOutcomes, long position) {
        discardBuffer();
        try (Segment segment = store.findOpenSegment(position)) {
            if (segment == null || !segment.tryReadCachedBlock(segment.index().findBlock(position), buffer)) {
                return false;
            }
        } catch (CorruptDataException damage) {
            return false;
        }
        Segment.decodeBlock(unreadBlocks.wrap(buffer.getArray(), 0, buffer.getLength()), block);
        if (!block.isDecided()) {
            lateOutcomes.applyTo(block);
        }
        return !hasForeignRecord(store.ledger);
    }

    boolean hasBufferedBlock() {
        return unreadBlocks.hasRemaining();
    }

    /** Must precede a call with other late outcomes, which may lack those of the buffered blocks. */
    void discardBuffer() {
        nextPosition = -1;
    }

    /** Two ledgers that share most of their transfers can have blocks and segments with equal positions and sizes. */
    private void verifyLedger(SegmentStore store, long position) {
        if (hasForeignRecord(store.ledger)) {
            var damage =
                    new CorruptDataException("the history has another ledger's record at position=" + record.position);
            block.clear();
            discardBuffer();
            throw store.classifyDamage(store.findSegment(position), damage);
        }
    }

    /** Returns whether an operation in the block does not name ledger, and loads the first such one into record. */
    private boolean hasForeignRecord(int ledger) {
        for (int index = 0; ledger != SegmentStore.ANY_LEDGER && index < block.getCount(); index++) {
            if (!block.startsWithLedger(index, ledger) && !namesLedger(index, ledger)) {
                return true;
            }
        }
        return false;
    }

    private boolean namesLedger(int index, int ledger) {
        block.loadRecord(index, record);
        for (int remaining = RecordPayload.decodeParticipants(record.wrapPayload(payload), participants);
                remaining > 0;
                remaining--) {
            if (participants[remaining - 1] == ledger) {
                return true;
            }
        }
        return false;
    }
}
