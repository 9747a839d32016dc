package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.objects.ArchiveReceipts;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.stream.Stream;

/**
 * Checks whether the archived segment at key is that of the ledger with the given index. A segment names no ledger, and neither
 * does the receipt of an earlier build. Methods block, and throw ArchiveException.
 */
public record SegmentIdentity(Archive archive, String key, int ledger) {
    private static final int READ_BYTES = 96 << 10;

    /** Reads the whole segment, and returns whether its receipt or its records prove that it belongs at another key. */
    public boolean isMisplaced() {
        return contradictsReceipt() || (!ArchiveReceipts.isConfirmedForKey(archive, key) && hasForeignRecord());
    }

    /**
     * Returns whether the segment starts elsewhere than the previous one in reference ends, so that either is wrong. Returns
     * false if a footer is unreadable, or if the previous segment is misplaced.
     */
    public boolean contradictsPredecessor(Archive reference) {
        long number = parseNumber();
        ArchivedHistory history = openHistory(reference);
        SegmentRange previous = number == 0 ? null : history.findRange(number - 1);
        SegmentRange range = openHistory(archive).findRange(number);
        return previous != null
                && range != null
                && previous.lastPosition() != range.afterPosition()
                && !new SegmentIdentity(reference, history.getSegmentKey(number - 1), ledger).isMisplaced();
    }

    private boolean contradictsReceipt() {
        try {
            return ChecksummedObjects.retryIfDamaged(() -> {
                ArchivedHistory.verifySegmentIdentity(archive, key);
                return false;
            });
        } catch (CorruptDataException mismatch) {
            return true;
        }
    }

    /** Returns whether an intact block has an operation in which the ledger does not participate. */
    boolean hasForeignRecord() {
        try {
            return ChecksummedObjects.retryIfDamaged(this::scanForForeignRecord);
        } catch (CorruptDataException | ArchiveException unreadable) {
            ArchiveException.rethrowIfUnavailable(unreadable);
            return false;
        }
    }

    private boolean scanForForeignRecord() {
        var buffer = new ByteWriter();
        var block = new RecordBlock(0);
        var record = new HistoryRecord();
        var operation = new Operation();
        try (Segment segment = Segment.open(ArchiveCache.openSequential(archive, key), key, parseNumber())) {
            for (int nextBlock = 0; nextBlock < segment.index().getBlockCount(); ) {
                nextBlock = segment.readBlocks(nextBlock, READ_BYTES, buffer);
                for (var in = new ByteReader().wrap(buffer.getArray(), 0, buffer.getLength()); in.hasRemaining(); ) {
                    Segment.decodeBlock(in, block);
                    for (int index = 0; index < block.getCount(); index++) {
                        block.loadRecord(index, record);
                        record.decodeOperation(operation);
                        if (operation.findParticipant(ledger) < 0) {
                            return true;
                        }
                    }
                }
            }
        }
        return false;
    }

    private ArchivedHistory openHistory(Archive objects) {
        return new ArchivedHistory(objects, key.split("/", 3)[1]);
    }

    private long parseNumber() {
        return ArchivedHistory.findFirstSegment(Stream.of(key.substring(key.lastIndexOf('/') + 1)))
                .orElse(0);
    }
}
