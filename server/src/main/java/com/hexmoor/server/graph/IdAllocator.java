package com.hexmoor.server.graph;

import com.hexmoor.server.runtime.Padded;
import java.util.Arrays;

/**
 * Allocates the ids of pooled records in ring order, so that records that are created together are adjacent in memory;
 * a free list would scatter them. The ring spans 1.5 times the ids in use, which makes allocation amortized O(1).
 */
final class IdAllocator extends Padded {
    /** Never allocated; it ends a list. */
    static final int NONE = 0;

    private long[] usedBits = {1L << NONE};
    private int wordIndex;
    private int usedCount;

    int getUsedCount() {
        return usedCount;
    }

    int allocateId() {
        while (usedBits[wordIndex] == -1) {
            advanceWord();
        }
        long word = usedBits[wordIndex];
        usedBits[wordIndex] = word | (word + 1);
        usedCount++;
        return wordIndex * Long.SIZE + Long.numberOfTrailingZeros(~word);
    }

    void releaseId(int id) {
        usedBits[id >>> 6] &= ~(1L << id);
        usedCount--;
    }

    private void advanceWord() {
        wordIndex = wordIndex * Long.SIZE > usedCount + usedCount / 2 ? 0 : wordIndex + 1;
        if (wordIndex == usedBits.length) {
            usedBits = Arrays.copyOf(usedBits, 2 * wordIndex);
        }
    }
}
