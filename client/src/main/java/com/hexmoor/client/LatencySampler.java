package com.hexmoor.client;

import static com.hexmoor.client.GatewayConnector.TICKS_PER_SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a gateway that is persistently faster than the current one by a few milliseconds, which ticks cannot resolve. From
 * time to time it repeats the current connection's probes on a random other gateway. See journal/gateway-selection.md.
 */
final class LatencySampler {
    /** The least gain for a move, as a share of slowGatewayThreshold: 3 ms by default. */
    private static final double MARGIN_SHARE = 0.06;

    /** About 10,000 transfers. It bounds the handshakes by the cluster's throughput, for any number of connections. */
    private static final int MIN_BYTES_PER_COMPARISON = 400_000;

    private static final int MIN_DELAY_TICKS = TICKS_PER_SECOND / 2;
    private static final int MAX_DELAY_TICKS = 20 * TICKS_PER_SECOND;
    private static final int MAX_MOVE_DELAY_TICKS = 600 * TICKS_PER_SECOND;
    private static final int EXCLUSION_TICKS = 600 * TICKS_PER_SECOND;
    private static final int CANDIDATE_TIMEOUT_TICKS = 2 * TICKS_PER_SECOND;

    private final IntSupplier gatewayCount;
    private final IntFunction<GatewayConnection> connect;
    private final int thresholdTicks;
    private final long thresholdNanos;
    private final double marginNanos;
    private final SplittableRandom random;
    private final Map<Integer, Long> exclusionEndTicksByGateway = new HashMap<>();
    private LatencyComparison comparison;
    private @Nullable GatewayConnection candidate;
    private boolean hasOpenPair;
    private boolean isCandidateFaster;
    private long tick;
    private long startTick;
    private long startBytes = MIN_BYTES_PER_COMPARISON;
    private int delayTicks = MIN_DELAY_TICKS;

    /** It grows with each move, because a client whose own load slows a gateway finds every idle one faster. */
    private int moveDelayTicks = 2 * TICKS_PER_SECOND;

    LatencySampler(IntSupplier gatewayCount, IntFunction<GatewayConnection> connect, int thresholdTicks, long seed) {
        this.gatewayCount = gatewayCount;
        this.connect = connect;
        this.thresholdTicks = thresholdTicks;
        thresholdNanos = TimeUnit.MILLISECONDS.toNanos((long) thresholdTicks * GatewayConnector.TICK_MILLIS);
        marginNanos = MARGIN_SHARE * (double) thresholdNanos;
        comparison = new LatencyComparison(marginNanos);
        random = new SplittableRandom(seed);
        scheduleComparison(MIN_DELAY_TICKS);
    }

    boolean isComparing() {
        return candidate != null;
    }

    /** A gateway whose defect a probe does not show is idle, and so seems the fastest. */
    void excludeGateway(int gateway) {
        exclusionEndTicksByGateway.put(gateway, tick + EXCLUSION_TICKS);
    }

    void onTick() {
        tick++;
        if (candidate != null) {
            candidate.onTick();
            if (candidate.isClosed() || candidate.getSilentTicks() >= CANDIDATE_TIMEOUT_TICKS + thresholdTicks) {
                cancelComparison();
            }
        }
    }

    /** Connects to a candidate if that is due, unless the latest probe of current leaves nothing to gain. */
    void startIfDue(GatewayConnection current, long sentBytes) {
        if (candidate == null
                && tick >= startTick
                && sentBytes >= startBytes
                && (double) current.getProbeNanos() > marginNanos) {
            int count = gatewayCount.getAsInt();
            int gateway = (current.gateway + 1 + random.nextInt(count - 1)) % count;
            if (tick >= exclusionEndTicksByGateway.getOrDefault(gateway, 0L)) {
                startBytes = sentBytes + MIN_BYTES_PER_COMPARISON;
                comparison = new LatencyComparison(marginNanos);
                candidate = connect.apply(gateway);
            }
        }
    }

    /** Sends a probe on current, and during a comparison also on the candidate. */
    void sendProbes(GatewayConnection current) {
        finishPair(current);
        current.sendProbe();
        if (candidate != null && !isCandidateFaster && candidate.getWelcome() != null) {
            candidate.sendProbe();
            hasOpenPair = true;
        }
    }

    /** Records the open pair of probes, if any. It must precede each probe of current. */
    void finishPair(GatewayConnection current) {
        if (!hasOpenPair || candidate == null) {
            return;
        }
        hasOpenPair = false;
        // Clamped, so that one pause decides nothing. A candidate that has not answered gets the worst value.
        long candidateNanos = candidate.hasLatestProbeSucceeded() ? candidate.getProbeNanos() : thresholdNanos;
        switch (comparison.addPair(
                Math.min(current.getProbeNanos(), thresholdNanos), Math.min(candidateNanos, thresholdNanos))) {
            case PENDING -> {}
            case CANDIDATE_FASTER -> isCandidateFaster = true;
            case INCONCLUSIVE -> {
                delayTicks = MIN_DELAY_TICKS;
                cancelComparison();
            }
            case CANDIDATE_NOT_FASTER -> cancelComparison();
        }
    }

    /** Returns the candidate once it has proved faster. The caller then owns it. */
    @Nullable
    GatewayConnection takeFasterCandidate() {
        GatewayConnection faster = isCandidateFaster ? candidate : null;
        if (faster != null) {
            clearCandidate();
            scheduleComparison(moveDelayTicks);
            moveDelayTicks = Math.min(4 * moveDelayTicks, MAX_MOVE_DELAY_TICKS);
        }
        return faster;
    }

    void cancelComparison() {
        if (candidate != null) {
            candidate.close();
            clearCandidate();
            scheduleComparison(delayTicks);
            delayTicks = Math.min(2 * delayTicks, MAX_DELAY_TICKS);
        }
    }

    private void clearCandidate() {
        candidate = null;
        hasOpenPair = false;
        isCandidateFaster = false;
    }

    /** The delay is random, so that the clients of a gateway leave one by one, and later ones measure the effect. */
    private void scheduleComparison(int minDelayTicks) {
        startTick = tick + minDelayTicks + random.nextInt(minDelayTicks);
    }
}
