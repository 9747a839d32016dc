package com.hexmoor.server.gateway;

/**
 * Turns one stage's queueing delay into the fraction of operations to admit, with a proportional-integral controller.
 * It controls the fraction's logarithm, so its loop gain is the same at any overload factor. See the journal entry
 * admission-control.md.
 */
final class LoadShedder {
    /** The excess delay, in multiples of the target, that divides the fraction by e. */
    private static final double PROPORTIONAL_BAND = 4;

    /** The change of the integral per second, at an error of one target. Larger errors count as one. */
    private static final double INTEGRAL_PER_SECOND = 0.4;

    /** Below half the target the overload has ended, and the integral unwinds at this rate per second. */
    private static final double RECOVERY_PER_SECOND = 1.5;

    private static final double MAX_INTEGRAL = 3;

    private final double targetDelayMillis;
    private final long graceNanos;

    /** Counts up to graceNanos while the delay exceeds the target. */
    private long excessNanos;

    private double lastDelayMillis;
    private double integral;
    private double admittedFraction = 1;

    LoadShedder(int targetDelayMillis, long graceNanos) {
        this.targetDelayMillis = targetDelayMillis;
        this.graceNanos = graceNanos;
    }

    double getAdmittedFraction() {
        return admittedFraction;
    }

    double getDelayMillis() {
        return lastDelayMillis;
    }

    /** Starts shedding at the next update, if the delay is now above the target. */
    void endGrace() {
        if (excessNanos > 0) {
            excessNanos = graceNanos;
        }
    }

    /** Advances by elapsedNanos, during which the delay was delayMillis. */
    void updateDelay(double delayMillis, long elapsedNanos) {
        lastDelayMillis = delayMillis;
        double error = delayMillis / targetDelayMillis - 1;
        if (excessNanos < graceNanos) {
            // The backlog of a pause drains by itself, so only a delay that persists starts shedding.
            excessNanos = error > 0 ? excessNanos + elapsedNanos : 0;
            return;
        }
        double changePerSecond = error < -0.5 ? -RECOVERY_PER_SECOND : INTEGRAL_PER_SECOND * Math.min(error, 1);
        integral = Math.clamp(integral + changePerSecond * (elapsedNanos / 1e9), 0, MAX_INTEGRAL);
        admittedFraction = Math.min(1, StrictMath.exp(-integral - error / PROPORTIONAL_BAND));
        if (integral == 0 && error < 0) {
            excessNanos = 0;
        }
    }
}
