package com.hexmoor.server.gateway.admission;

import com.hexmoor.server.gateway.common.GatewaySettings;

/**
 * Limits the admitted rate to that of the slowest ledger's second replica. The fastest replica frees the admission
 * window, so the second one's lag, which a failure of the fastest would turn into a gap, could otherwise grow forever.
 */
final class SecondReplicaLimit {
    /** The limit applies only to ledgers with a longer lag. */
    static final int MIN_LAG_MILLIS = 200;

    /** The lag at which a ledger refuses every operation. */
    static final int REFUSAL_LAG_MILLIS = 4000;

    private static final int MAX_TARGET_LAG_MILLIS = 1500;

    /** The time in which a difference from the tolerated backlog is corrected. */
    private static final double CORRECTION_MILLIS = 300;

    private static final double SMOOTHING_MILLIS = 1000;
    private static final long SAMPLE_NANOS = 10_000_000;

    /** A ring with the total cost that had been admitted at each sample time. */
    private final long[] admittedCosts =
            new long[(int) (REFUSAL_LAG_MILLIS * GatewaySettings.NANOS_PER_MILLI / SAMPLE_NANOS) + 2];

    private final double toleratedCost;
    private long lastSampleNumber;
    private long executedCost;
    private double executedPerMilli;

    SecondReplicaLimit(GatewaySettings settings) {
        // By default about a second of 200,000 transfers/s, which a restarted replica needs while it compiles.
        toleratedCost = 8.0 * settings.minOperationsInFlight();
    }

    /** Returns the cost that may be admitted in a millisecond; admittedCost is the total since the gateway's start. */
    double updateRate(long admittedCost, int lagMillis, long nowNanos, long elapsedNanos) {
        long sampleNumber = nowNanos / SAMPLE_NANOS;
        for (long number = Math.max(lastSampleNumber, sampleNumber - admittedCosts.length) + 1;
                number <= sampleNumber;
                number++) {
            admittedCosts[Math.floorMod(number, admittedCosts.length)] = admittedCost;
        }
        lastSampleNumber = sampleNumber;
        // The replica has executed what had been admitted one lag ago.
        long executedNanos = nowNanos - Math.min(lagMillis, REFUSAL_LAG_MILLIS) * GatewaySettings.NANOS_PER_MILLI;
        long reachedCost = admittedCosts[Math.floorMod(executedNanos / SAMPLE_NANOS, admittedCosts.length)];
        double elapsedMillis = elapsedNanos / 1e6;
        executedPerMilli += (Math.max(0, reachedCost - executedCost) - executedPerMilli * elapsedMillis)
                / (SMOOTHING_MILLIS + elapsedMillis);
        executedCost = Math.max(executedCost, reachedCost);
        double targetCost =
                Math.min(toleratedCost + executedPerMilli * MIN_LAG_MILLIS, executedPerMilli * MAX_TARGET_LAG_MILLIS);
        return Math.max(0, executedPerMilli + (targetCost - (admittedCost - reachedCost)) / CORRECTION_MILLIS);
    }
}
