package com.hexmoor.cli.verify;

import java.util.Arrays;

/**
 * Collects addresses and then loads them in one short loop, so that their cache misses overlap. Loading each address as
 * it is computed overlaps few of them, because the hashing in between fills the processor's reorder buffer.
 */
final class Prefetcher {
    private static final int LONGS_PER_CACHE_LINE = 8;

    private long[][] arrays = new long[0][];
    private int[] indexes = new int[0];
    private int count;

    @SuppressWarnings("UnusedVariable") // Without a destination, the compiler removes the loads.
    private long loadedSum;

    void addCacheLines(long[] array, int firstIndex, int lineCount) {
        if (count + lineCount > indexes.length) {
            arrays = Arrays.copyOf(arrays, 2 * (count + lineCount));
            indexes = Arrays.copyOf(indexes, arrays.length);
        }
        for (int line = 0; line < lineCount; line++) {
            arrays[count] = array;
            indexes[count++] = Math.min(firstIndex + line * LONGS_PER_CACHE_LINE, array.length - 1);
        }
    }

    void loadAll() {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += arrays[index][indexes[index]];
        }
        loadedSum += sum;
        count = 0;
    }
}
