package com.hexmoor.cli.bench;

import java.util.random.RandomGenerator;

/**
 * Samples ranks in [1, rankCount] with probability proportional to rank^-0.9, exactly, by rejection-inversion. The
 * exponent is fixed because the inverse of the integral is then a tenth power: four multiplications, where a general
 * sampler needs a logarithm and an exponential.
 */
final class ZipfSampler {
    private static final double EXPONENT = 0.9;
    /** A point at most this far below its rank is accepted without evaluating the density. */
    private static final double SAFE_DISTANCE = 2 - invertIntegral(getAcceptanceStart(2));

    /** A prime above any rankCount, so that multiplying by it permutes the ranks. */
    private static final long RANK_MULTIPLIER = 2_654_435_761L;

    private final int rankCount;
    private final double firstArea = getAcceptanceStart(1);
    private final double areaRange;

    ZipfSampler(int rankCount) {
        this.rankCount = rankCount;
        this.areaRange = integrateDensity(rankCount + 0.5) - firstArea;
    }

    int sampleRank(RandomGenerator random) {
        while (true) {
            double area = firstArea + random.nextDouble() * areaRange;
            double point = invertIntegral(area);
            int rank = Math.clamp((long) (point + 0.5), 1, rankCount);
            if (rank - point <= SAFE_DISTANCE || area >= getAcceptanceStart(rank)) {
                return rank;
            }
        }
    }

    /** Returns an index in [0, rankCount). The busy ones are scattered, so they share no cache lines and have no shorter encoding. */
    int sampleScatteredIndex(RandomGenerator random) {
        return (int) (sampleRank(random) * RANK_MULTIPLIER % rankCount);
    }

    /** Returns the start of the interval of areas that select rank. The interval's length is rank's weight. */
    private static double getAcceptanceStart(int rank) {
        return integrateDensity(rank + 0.5) - Math.pow(rank, -EXPONENT);
    }

    private static double integrateDensity(double point) {
        return 10 * Math.pow(point, 1 - EXPONENT);
    }

    private static double invertIntegral(double area) {
        double root = area / 10;
        double square = root * root;
        double fourthPower = square * square;
        return fourthPower * fourthPower * square;
    }
}
