package com.hexmoor.client;

import static com.hexmoor.client.GatewayConnector.TICKS_PER_SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to leave a connected gateway: for a faster one if it is slow, and later for the first one again, which
 * keeps clients spread as they started. See journal/gateway-selection.md.
 */
final class GatewaySelector {
    /** From about 400 transfers a second on, frequent probes add at most 5% to a connection's calls. */
    private static final int BUSY_BYTES_PER_TICK = 400;

    /** Other connections can number thousands, so they probe and react this many times later. */
    private static final int LIGHT_TRAFFIC_FACTOR = 10;

    /** A candidate may be down too, so another joins after this time. */
    private static final int HEDGE_TICKS = 3;

    /** Where probes usually take over this share of the threshold, chance alone often decides a single comparison. */
    private static final double NOISY_THRESHOLD_SHARE = 0.4;

    private static final int NOISY_WIN_COUNT = 4;
    private static final int PROBE_HISTORY_COUNT = 16;
    private static final int MAX_CANDIDATES = 3;
    private static final int COMPARISON_TIMEOUT_TICKS = 2 * TICKS_PER_SECOND;
    private static final int MIN_BACKOFF_TICKS = TICKS_PER_SECOND / 4;
    private static final int MIN_RETURN_TICKS = 5 * TICKS_PER_SECOND;
    private static final int MAX_DELAY_TICKS = 60 * TICKS_PER_SECOND;

    /** The retry budget: after a move, the next waits until this many times the resent bytes have been sent. */
    private static final int SENT_BYTES_PER_RESENT_BYTE = 10;

    private static final int RETRY_DEBT_EXPIRY_TICKS = 10 * TICKS_PER_SECOND;

    private final IntSupplier gatewayCount;
    private final IntFunction<GatewayConnection> connect;
    private final BooleanSupplier isMoveCheap;
    private final LatencySampler sampler;
    private final int thresholdTicks;
    private final SplittableRandom random;
    private final List<GatewayComparison> comparisons = new ArrayList<>();
    private int homeGateway;
    private int lastCandidate;
    private int remainingCandidateCount;
    private boolean isReturning;
    private boolean hasLeftHomeForLatency;
    private long tick;
    private long sentBytes;
    private long probeTick;
    private long probeSentBytes;
    private double meanProbeTicks;
    private boolean isBusy;
    private long busyTick = -MAX_DELAY_TICKS;
    private long cheapMoveTick;
    private long fastTick;
    private long comparisonTick;
    private long nextComparisonTick;
    private int backoffTicks = MIN_BACKOFF_TICKS;
    private long returnTick;
    private int returnDelayTicks = MIN_RETURN_TICKS;
    private long debtRepaidAtBytes;
    private long debtExpiryTick;

    GatewaySelector(
            IntSupplier gatewayCount,
            IntFunction<GatewayConnection> connect,
            BooleanSupplier isMoveCheap,
            int homeGateway,
            Duration threshold,
            long seed) {
        this.gatewayCount = gatewayCount;
        this.connect = connect;
        this.homeGateway = homeGateway;
        thresholdTicks = (int) Math.max(2, Math.min(1 << 24, threshold.toMillis() / GatewayConnector.TICK_MILLIS));
        random = new SplittableRandom(seed);
        this.isMoveCheap = isMoveCheap;
        sampler = new LatencySampler(gatewayCount, connect, thresholdTicks, ~seed);
    }

    void addSentBytes(int byteCount) {
        sentBytes += byteCount;
    }

    /** Starts to watch a new current connection, on which resend sends the unanswered calls. */
    void watchConnection(Runnable resend) {
        sampler.cancelComparison();
        fastTick = tick;
        probeTick = tick;
        scheduleReturn();
        long previousBytes = sentBytes;
        resend.run();
        if (previousBytes > 0) {
            debtRepaidAtBytes = sentBytes + SENT_BYTES_PER_RESENT_BYTE * (sentBytes - previousBytes);
            debtExpiryTick = tick + RETRY_DEBT_EXPIRY_TICKS;
        }
    }

    void setHomeGateway(int gateway) {
        homeGateway = gateway;
    }

    /** Prevents a return to gateway, whose defect a probe may not show. */
    void avoidGateway(int gateway) {
        sampler.excludeGateway(gateway);
        homeGateway = gateway == homeGateway ? (gateway + 1) % gatewayCount.getAsInt() : homeGateway;
    }

    void onCandidateWelcomed() {
        comparisons.forEach(GatewayComparison::startIfReady);
    }

    boolean hasCandidates() {
        return isComparing() || sampler.isComparing();
    }

    void closeCandidates() {
        cancelComparisons();
        sampler.cancelComparison();
    }

    private boolean isComparing() {
        return !comparisons.isEmpty();
    }

    private void cancelComparisons() {
        comparisons.forEach(comparison -> comparison.candidate.close());
        comparisons.clear();
    }

    /** Returns the connection that should replace current, if any. The caller then owns it. */
    @Nullable
    GatewayConnection onTick(GatewayConnection current) {
        tick++;
        sampler.onTick();
        if (isComparing()) {
            return advanceComparisons(current);
        }
        if (gatewayCount.getAsInt() == 1) {
            return null;
        }
        boolean hasRetryDebt = sentBytes < debtRepaidAtBytes && tick < debtExpiryTick;
        GatewayConnection faster = advanceSampler(current, hasRetryDebt);
        if (faster != null) {
            return faster;
        }
        probeIfDue(current);
        if (tick < nextComparisonTick || hasRetryDebt) {
            return null;
        }
        if (isSlow(current)) {
            startComparisons(current, false);
        } else if (current.gateway != homeGateway && tick >= returnTick) {
            returnDelayTicks = Math.min(2 * returnDelayTicks, MAX_DELAY_TICKS);
            scheduleReturn();
            startComparisons(current, true);
        } else if (tick >= returnTick + MAX_DELAY_TICKS) {
            returnDelayTicks = MIN_RETURN_TICKS;
        }
        return null;
    }

    private @Nullable GatewayConnection advanceSampler(GatewayConnection current, boolean hasRetryDebt) {
        hasLeftHomeForLatency &= current.gateway != homeGateway;
        busyTick = isBusy ? tick : busyTick;
        cheapMoveTick = isMoveCheap.getAsBoolean() ? tick : cheapMoveTick;
        if (tick - busyTick > TICKS_PER_SECOND + thresholdTicks) {
            sampler.cancelComparison();
            return null;
        }
        if (hasRetryDebt || cheapMoveTick < tick) {
            // A short backlog only postpones the verdict, because a slow gateway causes such backlogs.
            if (isSaturated()) {
                sampler.cancelComparison();
            }
            return null;
        }
        if (hasLeftHomeForLatency) {
            // A slow gateway seems fast while it is idle, so the client returns only when it needs the capacity.
            returnTick = Math.max(returnTick, tick + MIN_RETURN_TICKS);
        }
        GatewayConnection faster = sampler.takeFasterCandidate();
        hasLeftHomeForLatency |= faster != null;
        sampler.startIfDue(current, sentBytes);
        return faster;
    }

    /** Under a lasting backlog, single probes are often slow, and a move resends much to a gateway that is full too. */
    private boolean isSaturated() {
        return tick - cheapMoveTick > TICKS_PER_SECOND;
    }

    private void probeIfDue(GatewayConnection current) {
        if (current.isProbeInFlight()) {
            return;
        }
        boolean wasFast = current.hasLatestProbeSucceeded() && current.getProbeTicks() < thresholdTicks;
        if (wasFast) {
            fastTick = tick;
            backoffTicks = MIN_BACKOFF_TICKS;
            nextComparisonTick = Math.min(nextComparisonTick, tick + MIN_BACKOFF_TICKS);
            isBusy = sentBytes - probeSentBytes >= BUSY_BYTES_PER_TICK * (tick - probeTick);
        }
        if (tick - probeTick >= (wasFast ? getToleranceTicks() : thresholdTicks)) {
            probeTick = tick;
            probeSentBytes = sentBytes;
            // Clamped, so that one pause does not delay the next move.
            meanProbeTicks +=
                    (Math.min(current.getProbeTicks(), 2 * thresholdTicks) - meanProbeTicks) / PROBE_HISTORY_COUNT;
            sampler.sendProbes(current);
        }
    }

    private boolean isSlow(GatewayConnection current) {
        return tick - fastTick >= getToleranceTicks()
                || current.getSilentTicks() >= GatewayConnector.PING_TICKS + thresholdTicks;
    }

    private int getToleranceTicks() {
        return isBusy ? thresholdTicks : LIGHT_TRAFFIC_FACTOR * thresholdTicks;
    }

    /** The delay is random, so that a gateway's clients return gradually. */
    private void scheduleReturn() {
        returnTick = tick + returnDelayTicks + random.nextInt(returnDelayTicks);
    }

    private void startComparisons(GatewayConnection current, boolean returnsHome) {
        int count = gatewayCount.getAsInt();
        sampler.finishPair(current);
        isReturning = returnsHome;
        comparisonTick = tick;
        remainingCandidateCount = returnsHome ? 1 : Math.min(MAX_CANDIDATES, count - 1);
        // A random start spreads the clients of a slow gateway over all others.
        lastCandidate = returnsHome ? homeGateway - 1 : current.gateway + random.nextInt(count - 1);
        addCandidate(current);
    }

    private void addCandidate(GatewayConnection current) {
        do {
            lastCandidate = (lastCandidate + 1) % gatewayCount.getAsInt();
        } while (lastCandidate == current.gateway);
        remainingCandidateCount--;
        int winCount = isSaturated() || meanProbeTicks > NOISY_THRESHOLD_SHARE * thresholdTicks ? NOISY_WIN_COUNT : 1;
        comparisons.add(new GatewayComparison(current, connect.apply(lastCandidate), thresholdTicks, winCount));
    }

    private @Nullable GatewayConnection advanceComparisons(GatewayConnection current) {
        GatewayConnection selected = null;
        boolean isFinished = tick - comparisonTick >= COMPARISON_TIMEOUT_TICKS + thresholdTicks;
        for (GatewayComparison comparison : List.copyOf(comparisons)) {
            GatewayComparison.Verdict verdict = comparison.onTick();
            if (verdict == GatewayComparison.Verdict.PENDING) {
                continue;
            }
            comparisons.remove(comparison);
            isFinished |= verdict != GatewayComparison.Verdict.CANDIDATE_WORSE;
            if (verdict == GatewayComparison.Verdict.CANDIDATE_FASTER
                    || (verdict == GatewayComparison.Verdict.EQUAL && isReturning)) {
                selected = comparison.candidate;
                break;
            }
            comparison.candidate.close();
        }
        if (isFinished) {
            cancelComparisons();
        } else if (remainingCandidateCount > 0 && (!isComparing() || (tick - comparisonTick) % HEDGE_TICKS == 0)) {
            addCandidate(current);
        }
        if (!isComparing()) {
            nextComparisonTick = tick + backoffTicks;
            backoffTicks = Math.min(2 * backoffTicks, MAX_DELAY_TICKS);
        }
        return selected;
    }
}
