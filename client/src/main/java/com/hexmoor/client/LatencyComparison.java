package com.hexmoor.client;

/**
 * A sequential test on pairs of simultaneous probes. It compares means, because a machine that lacks CPU time delays only
 * some probes, but those by much.
 */
final class LatencyComparison {
    enum Verdict {
        PENDING,
        CANDIDATE_FASTER,
        /** The means differ by enough, but so noisily that chance may explain it. */
        INCONCLUSIVE,
        CANDIDATE_NOT_FASTER
    }

    private static final int PAIRS_PER_TEST = 32;
    private static final int MAX_PAIR_COUNT = 4 * PAIRS_PER_TEST;
    private static final double MIN_LATENCY_RATIO = 1.25;

    /** Equal gateways pass one test in about 400 with this t statistic. */
    private static final double MIN_STANDARD_ERRORS = 3;

    private final double marginNanos;
    private int pairCount;
    private double candidateSum;
    private double gainSum;
    private double squaredGainSum;

    LatencyComparison(double marginNanos) {
        this.marginNanos = marginNanos;
    }

    Verdict addPair(long currentNanos, long candidateNanos) {
        double gain = (double) (currentNanos - candidateNanos);
        candidateSum += (double) candidateNanos;
        gainSum += gain;
        squaredGainSum += gain * gain;
        if (++pairCount % PAIRS_PER_TEST != 0) {
            return Verdict.PENDING;
        }
        double meanGain = gainSum / pairCount;
        double requiredGain = Math.max(marginNanos, (MIN_LATENCY_RATIO - 1) * candidateSum / pairCount);
        double variance = Math.max(0, squaredGainSum - gainSum * meanGain) / (pairCount - 1);
        if (meanGain >= Math.max(requiredGain, MIN_STANDARD_ERRORS * Math.sqrt(variance / pairCount))) {
            return Verdict.CANDIDATE_FASTER;
        }
        if (meanGain < requiredGain / 2) {
            return Verdict.CANDIDATE_NOT_FASTER;
        }
        if (pairCount < MAX_PAIR_COUNT) {
            return Verdict.PENDING;
        }
        return meanGain < requiredGain ? Verdict.CANDIDATE_NOT_FASTER : Verdict.INCONCLUSIVE;
    }
}
