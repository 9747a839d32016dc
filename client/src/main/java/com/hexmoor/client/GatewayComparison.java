package com.hexmoor.client;

/**
 * Probes the current gateway and another at the same moment. A delay that all gateways share, such as an election or the
 * client's own distance, then causes no move.
 */
final class GatewayComparison {
    enum Verdict {
        PENDING,
        CANDIDATE_FASTER,
        EQUAL,
        CANDIDATE_WORSE
    }

    final GatewayConnection candidate;
    private final GatewayConnection current;
    private final int marginTicks;
    private int remainingWinCount;
    private long currentProbeId;
    private int currentTicks;

    /** The candidate must be faster in requiredWinCount consecutive probes, unless current is silent. */
    GatewayComparison(GatewayConnection current, GatewayConnection candidate, int marginTicks, int requiredWinCount) {
        remainingWinCount = requiredWinCount;
        this.current = current;
        this.candidate = candidate;
        this.marginTicks = marginTicks;
    }

    /** Sends both probes, unless they have been sent or the candidate has not finished its handshake. */
    void startIfReady() {
        if (currentProbeId == 0 && candidate.getWelcome() != null) {
            currentProbeId = current.sendProbe();
            candidate.sendProbe();
        }
    }

    /** A gateway is slower if it takes twice the other's time and the margin. */
    Verdict onTick() {
        if (candidate.isClosed()) {
            return Verdict.CANDIDATE_WORSE;
        }
        if (currentProbeId == 0) {
            return Verdict.PENDING;
        }
        candidate.onTick();
        boolean hasCurrentSucceeded = current.hasProbeSucceeded(currentProbeId);
        currentTicks += hasCurrentSucceeded ? 0 : 1;
        int candidateTicks = candidate.getProbeTicks();
        if (currentTicks >= 2 * candidateTicks + marginTicks) {
            if (--remainingWinCount == 0 || current.getSilentTicks() > currentTicks + marginTicks) {
                return Verdict.CANDIDATE_FASTER;
            }
            currentProbeId = 0;
            currentTicks = 0;
            startIfReady();
            return Verdict.PENDING;
        }
        if (candidateTicks >= 2 * currentTicks + marginTicks) {
            return Verdict.CANDIDATE_WORSE;
        }
        return hasCurrentSucceeded && candidate.hasLatestProbeSucceeded() ? Verdict.EQUAL : Verdict.PENDING;
    }
}
