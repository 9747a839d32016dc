package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The segments whose records may come from a sibling, until the {@link SegmentComparer} has verified them. They have no
 * vote, because a copy and its source would outvote a correct file. Only the lowest number is durable, so after a restart all
 * later segments count as copied too. Methods are for the node thread unless stated.
 */
final class CopiedSegments {
    private static final String FILE_NAME = "copied";
    private static final long NONE = Long.MAX_VALUE;

    /** The sealed ones that have never been compared. */
    final NavigableSet<Long> uncomparedNumbers = new TreeSet<>();

    private final SegmentStore store;
    private final NavigableSet<Long> sealedNumbers = new ConcurrentSkipListSet<>();

    /** This segment and the later ones are copied too, until those through endPosition are sealed. */
    private volatile long nextNumber;

    private long endPosition;
    private long storedNumber;

    CopiedSegments(SegmentStore store, long historyEndPosition) {
        this.store = store;
        storedNumber = readFirstNumber();
        nextNumber = storedNumber;
        endPosition = historyEndPosition;
    }

    /** Any thread may call it. */
    boolean contains(long number) {
        return number >= nextNumber || sealedNumbers.contains(number);
    }

    /** Any thread may call it. */
    boolean hasVote(long number) {
        return !contains(number);
    }

    /** Returns whether firstNumber and all later segments have a vote. Any thread may call it. */
    boolean hasVotesFrom(long firstNumber) {
        return nextNumber == NONE && sealedNumbers.ceiling(firstNumber) == null;
    }

    /** Adds the segments from firstNumber through the one that will hold copiedPosition. */
    void addRange(long firstNumber, long copiedPosition) {
        lowerStoredNumber(firstNumber);
        nextNumber = Math.min(nextNumber, firstNumber);
        endPosition = Math.max(endPosition, copiedPosition);
    }

    /** Must precede the replacement of a sealed segment's file. */
    void addSegment(long number) {
        lowerStoredNumber(number);
        sealedNumbers.add(number);
    }

    void removeSegment(long number) {
        sealedNumbers.remove(number);
    }

    /** Returns the position through which unsealed records may be copied, or 0 if none is. */
    long getUnsealedEndPosition() {
        return nextNumber == NONE ? 0 : endPosition;
    }

    /** Removes the unsealed segments, unless records after verifiedPosition have been copied. */
    void removeUnsealedSegments(long verifiedPosition) {
        // Segments that were sealed during the comparison remain copied.
        doWork();
        if (verifiedPosition >= endPosition) {
            nextNumber = NONE;
        }
    }

    void doWork() {
        if (storedNumber == NONE) {
            return;
        }
        SegmentPrefix sealed = store.sealed;
        long deletedCount = store.deleted.segmentCount();
        if (nextNumber != NONE) {
            for (long number = Math.max(nextNumber, deletedCount); number < sealed.segmentCount(); number++) {
                sealedNumbers.add(number);
                uncomparedNumbers.add(number);
            }
            nextNumber = sealed.lastPosition() >= endPosition ? NONE : Math.max(nextNumber, sealed.segmentCount());
        }
        if (sealedNumbers.ceiling(deletedCount) == null && nextNumber > storedNumber) {
            sealedNumbers.clear();
            storeFirstNumber(nextNumber);
        }
    }

    private void lowerStoredNumber(long number) {
        if (number < storedNumber) {
            storeFirstNumber(number);
        }
    }

    private void storeFirstNumber(long number) {
        storedNumber = number;
        if (number == NONE) {
            store.directory.delete(FILE_NAME);
            return;
        }
        try (SharedFile temporary = store.directory.create(FILE_NAME + ".tmp")) {
            HistoryFormat.writeBlock(temporary.file, 0, new ByteWriter().writeVarint(number));
            store.directory.replace(temporary, FILE_NAME);
        }
    }

    private long readFirstNumber() {
        try (SharedFile shared = store.directory.openIfPresent(FILE_NAME)) {
            return shared == null
                    ? NONE
                    : HistoryFormat.readBlock(shared.file, shared.path, 0).readVarint();
        } catch (CorruptDataException damaged) {
            return 0;
        }
    }
}
