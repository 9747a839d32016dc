package com.hexmoor.server.ledger.ids;

/** One cache line of a blocked Bloom filter: eight words, in each of which a key sets one bit. */
final class BloomBlock {
    static final int LONGS = 8;
    static final int BYTES = LONGS * Long.BYTES;

    private BloomBlock() {}

    /** Adds key to the block at offset, and returns true if it was certainly absent. */
    static boolean add(long[] words, int offset, long key) {
        long pattern = computePattern(key);
        long newBits = setBit(words, offset + 7, pattern >>> 42)
                | setBit(words, offset, pattern)
                | setBit(words, offset + 1, pattern >>> 6)
                | setBit(words, offset + 2, pattern >>> 12)
                | setBit(words, offset + 3, pattern >>> 18)
                | setBit(words, offset + 4, pattern >>> 24)
                | setBit(words, offset + 5, pattern >>> 30)
                | setBit(words, offset + 6, pattern >>> 36);
        return newBits != 0;
    }

    static boolean mayContain(long[] words, int offset, long key) {
        long pattern = computePattern(key);
        long missingBits = 0;
        for (int word = 0; word < LONGS; word++) {
            missingBits |= ~words[offset + word] & (1L << (pattern >>> (6 * word)));
        }
        return missingBits == 0;
    }

    /** Returns a bit index of 6 bits for each word. */
    private static long computePattern(long key) {
        long product = key * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 32);
    }

    private static long setBit(long[] words, int index, long bitIndex) {
        long word = words[index];
        long updated = word | 1L << bitIndex;
        words[index] = updated;
        return word ^ updated;
    }
}
