package com.hexmoor.server.gateway.admission;

/**
 * The mean latency that one principal may cause while others are active. It rises if even the smallest window is far
 * from meeting it, as on a distant or cold cluster, since throughput would then be lost for nothing.
 */
final class LatencyTarget {
    /** Up to this ratio of the base latency to the configured one, a principal keeps the smallest window. */
    private static final double MAX_BASE_RATIO = 1.25;

    private static final double PERIOD_MILLIS = 200;

    private final double configuredMillis;

    /** The lowest mean of a period since two consecutive ones were spent in the smallest window. */
    private double baseMillis;

    private double previousMeanMillis;
    private double weightedLatencySum;
    private double periodElapsedMillis;
    private double smallestWindowMillis;

    LatencyTarget(double configuredMillis) {
        this.configuredMillis = configuredMillis;
    }

    double getMillis() {
        return Math.max(configuredMillis, 2 * baseMillis - MAX_BASE_RATIO * configuredMillis);
    }

    void addSample(double latencyMillis, double elapsedMillis, boolean fitsSmallestWindow) {
        smallestWindowMillis = fitsSmallestWindow ? smallestWindowMillis + elapsedMillis : 0;
        weightedLatencySum += latencyMillis * elapsedMillis;
        periodElapsedMillis += elapsedMillis;
        if (periodElapsedMillis >= PERIOD_MILLIS) {
            double meanMillis = weightedLatencySum / periodElapsedMillis;
            // One slow period may be a pause of the cluster.
            baseMillis =
                    Math.min(meanMillis, smallestWindowMillis >= 2 * PERIOD_MILLIS ? previousMeanMillis : baseMillis);
            previousMeanMillis = meanMillis;
            weightedLatencySum = 0;
            periodElapsedMillis = 0;
        }
    }
}
