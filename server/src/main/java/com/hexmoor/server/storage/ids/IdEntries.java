package com.hexmoor.server.storage.ids;

import java.util.Arrays;

/** A reusable list of (key, location) pairs, for one thread at a time. */
final class IdEntries {
    /** The number of entries to process at once so that they stay in the L2 cache. */
    private static final int RANGE_ENTRY_BITS = 14;

    private static final int MAX_RADIX_BITS = 11;

    long[] keys = new long[0];
    long[] locations = new long[0];
    int count;

    private long[] spareKeys = new long[0];
    private long[] spareLocations = new long[0];
    private byte[] readBuffer = new byte[0];

    /** Returns the number of leading key bits that divide entryCount entries into cache-sized ranges. */
    static int getRangeDepth(long entryCount) {
        return Long.SIZE - Long.numberOfLeadingZeros(entryCount >>> RANGE_ENTRY_BITS >>> 1);
    }

    /** Makes the arrays large enough for additionalCount more entries. */
    void ensureSpace(int additionalCount) {
        if (keys.length - count < additionalCount) {
            int capacity = Math.max(count + additionalCount, keys.length + keys.length / 2);
            keys = Arrays.copyOf(keys, capacity);
            locations = Arrays.copyOf(locations, capacity);
        }
    }

    /** Returns scratch space of at least byteCount for a source's encoded blocks. */
    byte[] getReadBuffer(int byteCount) {
        if (readBuffer.length < byteCount) {
            readBuffer = new byte[byteCount + byteCount / 4];
        }
        return readBuffer;
    }

    /**
     * Sorts by key, given that all keys share their leading depth bits. Keys are uniform, so two radix passes over the
     * next bits leave only a few neighbors for the insertion sort.
     */
    void sort(int depth) {
        int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        int radixBits = Math.min(Math.min(countBits / 2 + 3, MAX_RADIX_BITS), (IdSource.KEY_BITS - depth) / 2);
        int shift = IdSource.KEY_BITS - depth - radixBits;
        distributeEntries(shift - radixBits, radixBits);
        distributeEntries(shift, radixBits);
        for (int index = 1; index < count; index++) {
            if (keys[index] < keys[index - 1]) {
                insertEntry(index);
            }
        }
    }

    private void distributeEntries(int shift, int radixBits) {
        if (spareKeys.length < count) {
            spareKeys = new long[keys.length];
            spareLocations = new long[keys.length];
        }
        long[] sourceKeys = keys;
        long[] sourceLocations = locations;
        int[] starts = new int[1 << radixBits];
        int mask = starts.length - 1;
        for (int index = 0; index < count; index++) {
            starts[(int) (sourceKeys[index] >>> shift) & mask]++;
        }
        for (int digit = 0, start = 0; digit <= mask; digit++) {
            int digitCount = starts[digit];
            starts[digit] = start;
            start += digitCount;
        }
        keys = spareKeys;
        locations = spareLocations;
        for (int index = 0; index < count; index++) {
            long key = sourceKeys[index];
            int target = starts[(int) (key >>> shift) & mask]++;
            keys[target] = key;
            locations[target] = sourceLocations[index];
        }
        spareKeys = sourceKeys;
        spareLocations = sourceLocations;
    }

    private void insertEntry(int index) {
        long key = keys[index];
        long location = locations[index];
        int target = index;
        for (; target > 0 && keys[target - 1] > key; target--) {
            keys[target] = keys[target - 1];
            locations[target] = locations[target - 1];
        }
        keys[target] = key;
        locations[target] = location;
    }
}
