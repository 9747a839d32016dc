package com.hexmoor.server.sequencer.health;

/**
 * Estimates how much of a leader's round trips its load explains. The leader sends every batch to all followers and answers every
 * gateway, so its messages queue in proportion to the commit rate, and any successor's would too. See journal/needless-handovers.md.
 */
final class LoadAllowance {
    /** The allowance for each operation per second: 20 ms at 200,000 operations/s. */
    private static final double NANOS_PER_OPERATION_RATE = 100;

    private static final long MAX_ALLOWANCE_NANOS = 100_000_000;

    /** Until the JIT has compiled the leader's code, the allowance is up to this many times higher. */
    private static final double COLD_FACTOR = 10;

    /** The time as a busy leader over which COLD_FACTOR falls to 1. */
    private static final double WARM_UP_NANOS = 20e9;

    private static final double RATE_TIME_CONSTANT_NANOS = 200e6;

    /** The round trips cover the last second, and so outlast the load that caused them. */
    private static final double PEAK_TIME_CONSTANT_NANOS = 1.5e9;

    /** Load delays messages, but a thread whose timers are usually this late does not get the CPU. */
    private static final long MAX_TIMER_DELAY_NANOS = 20_000_000;

    private final RoundTripSamples timerDelays = new RoundTripSamples(5);
    private double operationsPerSecond;
    private double peakOperationsPerSecond;
    private long busyLeaderNanos;

    /** Records a check that ran timerDelayNanos late, and the operationCount committed in the elapsedNanos since the previous one. */
    void recordCheck(boolean isLeader, long operationCount, long elapsedNanos, long timerDelayNanos) {
        timerDelays.addSample(timerDelayNanos);
        double intervalRate = operationCount * 1e9 / Math.max(1, elapsedNanos);
        operationsPerSecond = intervalRate
                + (operationsPerSecond - intervalRate) * Math.exp(-elapsedNanos / RATE_TIME_CONSTANT_NANOS);
        peakOperationsPerSecond = Math.max(
                operationsPerSecond, peakOperationsPerSecond * Math.exp(-elapsedNanos / PEAK_TIME_CONSTANT_NANOS));
        busyLeaderNanos += isLeader && operationCount > 0 ? elapsedNanos : 0;
    }

    long computeNanos() {
        if (timerDelays.computeRecentMedian() > MAX_TIMER_DELAY_NANOS) {
            return 0;
        }
        double factor = Math.max(1, COLD_FACTOR * (1 - busyLeaderNanos / WARM_UP_NANOS));
        return Math.min(MAX_ALLOWANCE_NANOS, Math.round(factor * NANOS_PER_OPERATION_RATE * peakOperationsPerSecond));
    }
}
