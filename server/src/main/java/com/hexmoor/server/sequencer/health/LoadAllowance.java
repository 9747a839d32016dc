package com.hexmoor.server.sequencer.health;

/**
 * Estimates how much of a leader's round trips its load explains. The leader sends every batch to all followers and answers every
 * gateway, so its messages queue longer as the commit rate grows, and any successor's would too. See journal/needless-handovers.md.
 */
final class LoadAllowance {
    /** A steady load's allowance grows with the square of its rate, and is MAX_ALLOWANCE_NANOS at this rate. */
    private static final double SATURATED_OPERATIONS_PER_SECOND = 850_000;

    private static final long MAX_ALLOWANCE_NANOS = 100_000_000;

    /** The further allowance for each operation per second by which the rate has just risen. */
    private static final double RISE_NANOS = 100;

    /** The further allowance for each operation per second until the JIT has compiled the leader's code. */
    private static final double COLD_NANOS = 1000;

    /** The time as a busy leader over which COLD_NANOS falls to 0. */
    private static final double WARM_UP_NANOS = 20e9;

    private static final double STEADY_TIME_CONSTANT_NANOS = 5e9;
    private static final double RATE_TIME_CONSTANT_NANOS = 200e6;

    /** The round trips cover the last second, and so outlast the load that caused them. */
    private static final double PEAK_TIME_CONSTANT_NANOS = 1.5e9;

    /** Load delays messages, but a thread whose timers are usually this late does not get the CPU. */
    private static final long MAX_TIMER_DELAY_NANOS = 20_000_000;

    private final RoundTripSamples timerDelays = new RoundTripSamples(5);
    private double operationsPerSecond;
    private double steadyOperationsPerSecond;
    private double peakOperationsPerSecond;
    private long busyLeaderNanos;

    /** Records a check that ran timerDelayNanos late, and the operationCount committed in the elapsedNanos since the previous one. */
    void recordCheck(boolean isLeader, long operationCount, long elapsedNanos, long timerDelayNanos) {
        timerDelays.addSample(timerDelayNanos);
        double intervalRate = operationCount * 1e9 / Math.max(1, elapsedNanos);
        operationsPerSecond = smoothRate(operationsPerSecond, intervalRate, elapsedNanos, RATE_TIME_CONSTANT_NANOS);
        steadyOperationsPerSecond =
                smoothRate(steadyOperationsPerSecond, intervalRate, elapsedNanos, STEADY_TIME_CONSTANT_NANOS);
        peakOperationsPerSecond = Math.max(
                operationsPerSecond, peakOperationsPerSecond * Math.exp(-elapsedNanos / PEAK_TIME_CONSTANT_NANOS));
        busyLeaderNanos += isLeader && operationCount > 0 ? elapsedNanos : 0;
    }

    long computeNanos() {
        if (timerDelays.computeRecentMedian() > MAX_TIMER_DELAY_NANOS) {
            return 0;
        }
        double utilization = peakOperationsPerSecond / SATURATED_OPERATIONS_PER_SECOND;
        double nanos = utilization * utilization * MAX_ALLOWANCE_NANOS
                + RISE_NANOS * Math.max(0, peakOperationsPerSecond - steadyOperationsPerSecond)
                + COLD_NANOS * Math.max(0, 1 - busyLeaderNanos / WARM_UP_NANOS) * peakOperationsPerSecond;
        return Math.min(MAX_ALLOWANCE_NANOS, Math.round(nanos));
    }

    private static double smoothRate(double rate, double intervalRate, long elapsedNanos, double timeConstantNanos) {
        return intervalRate + (rate - intervalRate) * Math.exp(-elapsedNanos / timeConstantNanos);
    }
}
