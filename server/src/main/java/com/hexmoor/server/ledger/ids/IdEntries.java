package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.BitMixer;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** A reusable list of (key, value) pairs, for one thread at a time. */
final class IdEntries {
    private static final int MAX_RADIX_BITS = 10;
    private static final int MAX_MOVES_PER_ENTRY = 32;

    long[] keys = new long[0];
    long[] values = new long[0];
    int count;

    private long[] spareKeys = new long[0];
    private long[] spareValues = new long[0];
    private int[] digitStarts = new int[0];
    private byte[] pageBuffer = new byte[0];

    /** Makes the arrays large enough for additionalCount more entries. */
    void ensureSpace(int additionalCount) {
        if (keys.length - count < additionalCount) {
            int capacity = Math.max(count + additionalCount, keys.length + keys.length / 4);
            keys = Arrays.copyOf(keys, capacity);
            values = Arrays.copyOf(values, capacity);
        }
    }

    /** Replaces the entries with those of source from startIndex on. */
    void copyFrom(IdEntries source, int startIndex) {
        count = 0;
        ensureSpace(source.count - startIndex);
        count = source.count - startIndex;
        System.arraycopy(source.keys, startIndex, keys, 0, count);
        System.arraycopy(source.values, startIndex, values, 0, count);
    }

    /** Removes the entries from startIndex on whose value fails isRetained. */
    void retainValues(int startIndex, LongPredicate isRetained) {
        int target = startIndex;
        for (int index = startIndex; index < count; index++) {
            keys[target] = keys[index];
            values[target] = values[index];
            target += isRetained.test(values[index]) ? 1 : 0;
        }
        count = target;
    }

    /** Returns the sum of a hash of the key and position of each entry from startIndex on. Files without tags give the same. */
    long sumHashes(int startIndex) {
        long sum = 0;
        for (int index = startIndex; index < count; index++) {
            sum += hashEntry(keys[index], values[index]);
        }
        return sum;
    }

    static long hashEntry(long key, long value) {
        return BitMixer.mix(key + (value >>> IdSource.TAG_BITS) * 0x9E37_79B9_7F4A_7C15L);
    }

    /** Returns scratch space of at least byteCount for encoded pages. */
    byte[] getPageBuffer(int byteCount) {
        if (pageBuffer.length < byteCount) {
            pageBuffer = new byte[byteCount + byteCount / 4];
        }
        return pageBuffer;
    }

    /**
     * Sorts the entries from startIndex on, whose keys are in [fromKey, toKey), by key and then by value. Keys are
     * uniform, so two radix passes over their leading bits leave only a few neighbors for the insertion sort.
     * Clustered keys get passes over all their bits instead, which leave equal keys in any order.
     */
    void sort(int startIndex, long fromKey, long toKey) {
        int radixBits = Math.min(IdLayout.countBits(count - startIndex) / 2 + 3, MAX_RADIX_BITS);
        int highShift = Math.max(radixBits, IdLayout.countBits(toKey - fromKey - 1) - radixBits);
        sortByDigits(startIndex, fromKey, highShift - radixBits, radixBits);
        long remainingMoveCount = (long) MAX_MOVES_PER_ENTRY * (count - startIndex);
        for (int index = startIndex + 1; index < count && remainingMoveCount >= 0; index++) {
            if (keys[index] <= keys[index - 1]) {
                remainingMoveCount -= insertEntry(index);
            }
        }
        for (int shift = 0; remainingMoveCount < 0 && shift < IdSource.KEY_BITS; shift += 2 * MAX_RADIX_BITS) {
            sortByDigits(startIndex, fromKey, shift, MAX_RADIX_BITS);
        }
    }

    /** Sorts stably by two digits of radixBits, from bit lowShift of each key's offset on. */
    private void sortByDigits(int startIndex, long fromKey, int lowShift, int radixBits) {
        int highShift = lowShift + radixBits;
        int digitCount = 1 << radixBits;
        if (digitStarts.length < 2 * digitCount) {
            digitStarts = new int[2 * digitCount];
        }
        int[] counts = digitStarts;
        Arrays.fill(counts, 0, 2 * digitCount, 0);
        for (int index = startIndex; index < count; index++) {
            long offset = keys[index] - fromKey;
            counts[(int) (offset >>> lowShift) & (digitCount - 1)]++;
            counts[digitCount + ((int) (offset >>> highShift) & (digitCount - 1))]++;
        }
        distributeEntries(startIndex, fromKey, lowShift, 0, digitCount);
        distributeEntries(startIndex, fromKey, highShift, digitCount, digitCount);
    }

    private void distributeEntries(int startIndex, long fromKey, int shift, int firstDigit, int digitCount) {
        if (spareKeys.length < count) {
            spareKeys = new long[keys.length];
            spareValues = new long[keys.length];
        }
        int[] starts = digitStarts;
        for (int digit = firstDigit, start = startIndex; digit < firstDigit + digitCount; digit++) {
            int entryCount = starts[digit];
            starts[digit] = start;
            start += entryCount;
        }
        long[] sourceKeys = keys;
        long[] sourceValues = values;
        keys = spareKeys;
        values = spareValues;
        for (int index = startIndex; index < count; index++) {
            long key = sourceKeys[index];
            int target = starts[firstDigit + ((int) ((key - fromKey) >>> shift) & (digitCount - 1))]++;
            keys[target] = key;
            values[target] = sourceValues[index];
        }
        spareKeys = sourceKeys;
        spareValues = sourceValues;
    }

    /** Returns the number of entries that it has moved. */
    private int insertEntry(int index) {
        long key = keys[index];
        long value = values[index];
        int target = index;
        while (target > 0 && (keys[target - 1] > key || (keys[target - 1] == key && values[target - 1] > value))) {
            keys[target] = keys[target - 1];
            values[target] = values[target - 1];
            target--;
        }
        keys[target] = key;
        values[target] = value;
        return index - target;
    }
}
