package com.hexmoor.cli.bench;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Samples the indexes of a few items, each with a share proportional to a power of its rank. Immutable. */
final class ShareSampler {
    private static final int BUCKET_COUNT = 1024;

    private final double[] cumulativeShares;

    /** For each equal interval of shares, the item at its start. A binary search mispredicts most of its branches. */
    private final int[] firstIndexByBucket = new int[BUCKET_COUNT];

    ShareSampler(int itemCount, double exponent) {
        cumulativeShares = new double[itemCount];
        double sum = 0;
        for (int index = 0; index < itemCount; index++) {
            sum += StrictMath.pow(index + 1, exponent);
            cumulativeShares[index] = sum;
        }
        for (int index = 0; index < itemCount; index++) {
            cumulativeShares[index] /= sum;
        }
        Arrays.setAll(firstIndexByBucket, bucket -> {
            int index = Arrays.binarySearch(cumulativeShares, (double) bucket / BUCKET_COUNT);
            return index < 0 ? -index - 1 : index;
        });
    }

    int sampleIndex(RandomGenerator random) {
        double share = random.nextDouble();
        int index = firstIndexByBucket[(int) (share * BUCKET_COUNT)];
        while (cumulativeShares[index] < share) {
            index++;
        }
        return index;
    }

    /** Returns the part of totalCount for the item at index. The parts of all items add up to totalCount. */
    long computePart(int index, long totalCount) {
        return Math.round(cumulativeShares[index] * totalCount)
                - (index == 0 ? 0 : Math.round(cumulativeShares[index - 1] * totalCount));
    }
}
