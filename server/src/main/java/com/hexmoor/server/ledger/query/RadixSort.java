package com.hexmoor.server.ledger.query;

import java.util.Arrays;

/** Sorts row indexes by a primitive key, which the JDK's sorts cannot do without boxing. */
final class RadixSort {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private RadixSort() {}

    /** Returns the indexes of keys in ascending unsigned order; equal keys keep their order. */
    static int[] sortIndexes(long[] keys, int count) {
        long differingBits = 0;
        var order = new int[count];
        for (int index = 0; index < count; index++) {
            differingBits |= keys[index] ^ keys[0];
            order[index] = index;
        }
        var nextOrder = new int[count];
        var offsets = new int[DIGIT_MASK + 2];
        for (int shift = 0; shift < Long.SIZE; shift += DIGIT_BITS) {
            if ((differingBits >>> shift & DIGIT_MASK) == 0) {
                continue;
            }
            Arrays.fill(offsets, 0);
            for (int index = 0; index < count; index++) {
                offsets[((int) (keys[index] >>> shift) & DIGIT_MASK) + 1]++;
            }
            for (int digit = 1; digit < offsets.length; digit++) {
                offsets[digit] += offsets[digit - 1];
            }
            for (int index : order) {
                nextOrder[offsets[(int) (keys[index] >>> shift) & DIGIT_MASK]++] = index;
            }
            int[] previousOrder = order;
            order = nextOrder;
            nextOrder = previousOrder;
        }
        return order;
    }
}
