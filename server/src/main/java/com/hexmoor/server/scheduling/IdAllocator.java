package com.hexmoor.server.scheduling;

import com.hexmoor.server.runtime.Padded;
import java.util.Arrays;

/**
 * Allocates the ids of pooled records in ring order, so that records that are created together are adjacent in memory;
 * a free list would scatter them. The ring spans 1.5 times the ids in use, which makes allocation amortized O(1).
 */
public final class IdAllocator extends Padded {
    /** Never allocated; it ends a list. */
    public static final int NONE = 0;

    private long[] usedBits = {1L << NONE};
    private int wordIndex = -1;
    private int usedCount;

    /** The ids of the word at wordIndex that are yet to be allocated. They already count as used. */
    private long reservedBits;

    private boolean hasNewWord;

    public int allocateId() {
        hasNewWord = reservedBits == 0;
        if (hasNewWord) {
            reserveWord();
        }
        long bits = reservedBits;
        reservedBits = bits & (bits - 1);
        return wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits);
    }

    /** Returns whether the last id was the first of its word. The records of the word's other ids have left the cache, and are needed next. */
    boolean hasNewWord() {
        return hasNewWord;
    }

    /** Returns a bit for each id below limitId that follows lastId, the last one allocated, in its word. */
    long getReservedBits(int lastId, int limitId) {
        return reservedBits & ReadSet.getMaskBelow(limitId - (lastId & -Long.SIZE));
    }

    static int getLowestId(int lastId, long reservedBits) {
        return (lastId & -Long.SIZE) + Long.numberOfTrailingZeros(reservedBits);
    }

    public int getUsedCount() {
        return usedCount - Long.bitCount(reservedBits);
    }

    /** Restarts the ring at its lowest free id, and returns an id above all that are in use. */
    int compactRing() {
        if (reservedBits != 0) {
            usedBits[wordIndex] &= ~reservedBits;
            usedCount -= Long.bitCount(reservedBits);
            reservedBits = 0;
        }
        wordIndex = -1;
        int wordCount = usedBits.length;
        while (usedBits[wordCount - 1] == 0) {
            wordCount--;
        }
        return wordCount * Long.SIZE;
    }

    public void releaseId(int id) {
        usedBits[id >>> 6] &= ~(1L << id);
        usedCount--;
    }

    private void reserveWord() {
        do {
            advanceWord();
        } while (usedBits[wordIndex] == -1);
        reservedBits = ~usedBits[wordIndex];
        usedBits[wordIndex] = -1;
        usedCount += Long.bitCount(reservedBits);
    }

    private void advanceWord() {
        wordIndex = wordIndex * Long.SIZE > usedCount + usedCount / 2 ? 0 : wordIndex + 1;
        if (wordIndex == usedBits.length) {
            usedBits = Arrays.copyOf(usedBits, 2 * wordIndex);
        }
    }
}
