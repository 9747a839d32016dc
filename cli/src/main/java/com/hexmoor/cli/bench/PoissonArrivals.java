package com.hexmoor.cli.bench;

import java.util.random.RandomGenerator;

/** The arrival times of a Poisson process. At an infinite rate all are 0, and at a rate of 0 none ever comes. */
final class PoissonArrivals {
    private final RandomGenerator random;
    private final double meanIntervalNanos;
    private double dueNanos;

    PoissonArrivals(double ratePerSecond, RandomGenerator random) {
        this.random = random;
        this.meanIntervalNanos = 1e9 / ratePerSecond;
        advanceArrival();
    }

    long getDueNanos() {
        return (long) dueNanos;
    }

    void advanceArrival() {
        dueNanos += meanIntervalNanos * random.nextExponential();
    }
}
