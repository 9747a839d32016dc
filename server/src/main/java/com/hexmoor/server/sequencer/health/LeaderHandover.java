package com.hexmoor.server.sequencer.health;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.LeaderFitness;
import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Decides when a leader hands its role to a voter that would serve clients better. Every voter compares its {@link LeaderFitness}
 * with the best offer, so a node that is also worse as a follower knows that leading was not the cause. Otherwise its handovers
 * become rare, since any leader would be as slow under that load. See journal/leader-handover.md.
 */
public final class LeaderHandover {
    /**
     * What the sequencer knows without a measurement.
     *
     * @param canLead whether it is trusted, is current and has disk space
     * @param hasReplicaReports whether the replicas have reported, without which a leader admits nothing
     */
    public record LocalState(boolean isLeader, boolean canLead, boolean hasReplicaReports, boolean isNearDiskReserve) {}

    private static final long BUSY_INTERVAL_NANOS = 50_000_000;
    private static final long IDLE_INTERVAL_NANOS = 200_000_000;

    /** A healthy leader is busier than its followers, and so somewhat slower; see journal/sequencing-latency.md. */
    private static final double SLOWDOWN_FACTOR = 1.25;

    private static final long SLOWDOWN_MARGIN_NANOS = 1_000_000;

    /** A leader hands over after MIN_SLOW_CHECKS if it exceeds its limit by this much, and after MAX_SLOW_CHECKS if barely. */
    private static final double SEVERE_EXCESS_NANOS = 25_000_000;

    private static final int MIN_SLOW_CHECKS = 4;
    private static final int MAX_SLOW_CHECKS = 80;

    /** Consecutive medians share their samples, so fewer fast checks in a row are mostly noise. */
    private static final int MIN_FAST_CHECKS = 5;

    /** The number of further fast checks after which no evidence of slowness remains. */
    private static final int RECOVERY_CHECKS = 16;

    /** The voters notice the same failure of a gateway at different times, within this long. */
    private static final long MIN_OUTRANKED_NANOS = 1_000_000_000;

    /** By then the samples from before a handover have expired. */
    private static final long MIN_FOLLOWER_NANOS = 3_000_000_000L;

    private static final long RETRY_NANOS = 1_000_000_000;
    private static final long MIN_BACKOFF_NANOS = 60_000_000_000L;
    private static final long MAX_BACKOFF_NANOS = 60 * MIN_BACKOFF_NANOS;

    /** Orders by all but the round trips, the best first. */
    private static final Comparator<LeaderFitness> RANK_ORDER = Comparator.comparingInt(LeaderFitness::getGatewayCount)
            .reversed()
            .thenComparing(LeaderFitness::getIsNearDiskReserve);

    private final NodeRuntime runtime;
    private final FitnessMonitor monitor;
    private final LoadAllowance allowance = new LoadAllowance();
    private long checkNanos;
    private long nextCheckNanos;
    private long checkedPosition;
    private long busyUntilNanos;
    private int fastCheckCount;

    /** At 1, a leader hands over. */
    private double slownessEvidence;

    /** The last check at which no offer ranked higher. */
    private long topRankNanos;

    private long lastLeaderNanos;
    private boolean isHandingOver;
    private long nextHandoverNanos;
    private long backoffNanos = MIN_BACKOFF_NANOS;

    public LeaderHandover(NodeRuntime runtime) {
        this.runtime = runtime;
        monitor = new FitnessMonitor(runtime);
    }

    public void onPing(Link link, ByteReader message) {
        monitor.onPing(link, message);
    }

    public void onPong(Link link, ByteReader message) {
        monitor.onPong(link, message);
    }

    /** Handles a CLOCK message from any link. */
    public void onProbeReply(Link link) {
        monitor.onGatewayReply(link);
    }

    /** Returns when to call {@link #findSuccessor} next, which is sooner while the committed position advances. */
    public long getNextCheckNanos() {
        return nextCheckNanos;
    }

    /** Sends the probes, and returns the node index of the voter to which this leader should transfer its role now. */
    public OptionalInt findSuccessor(LocalState state, Collection<Link> gatewayLinks, long position, long nowNanos) {
        if (checkedPosition > 0) {
            allowance.recordCheck(
                    state.isLeader(), position - checkedPosition, nowNanos - checkNanos, nowNanos - nextCheckNanos);
        }
        busyUntilNanos = position == checkedPosition ? busyUntilNanos : nowNanos + 2 * IDLE_INTERVAL_NANOS;
        boolean isBusy = nowNanos < busyUntilNanos;
        nextCheckNanos = nowNanos + NodeProbe.drawInterval(runtime, isBusy ? BUSY_INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
        monitor.sendProbes(gatewayLinks, nowNanos);
        LeaderFitness own = monitor.updateFitness(state, nowNanos);
        Map.Entry<Integer, LeaderFitness> best = monitor.listOffers(nowNanos).entrySet().stream()
                .min(Map.Entry.comparingByValue(
                        RANK_ORDER.thenComparingLong(offer -> offer.getMajorityNanos() + offer.getGatewayNanos())))
                .orElse(Map.entry(runtime.getSelf().index(), own));
        int rankOrder = RANK_ORDER.compare(best.getValue(), own);
        // A pause of this node is no evidence that it was outranked meanwhile.
        topRankNanos =
                rankOrder < 0 ? topRankNanos + Math.max(0, nowNanos - checkNanos - 2 * IDLE_INTERVAL_NANOS) : nowNanos;
        updateEvidence(
                rankOrder == 0 && isBusy ? computeExcessNanos(own, best.getValue()) - allowance.computeNanos() : 0);
        checkNanos = nowNanos;
        checkedPosition = position;

        boolean isWorse = nowNanos - topRankNanos >= MIN_OUTRANKED_NANOS || slownessEvidence >= 1;
        if (!state.isLeader()) {
            updateBackoff(isWorse, nowNanos);
            return OptionalInt.empty();
        }
        lastLeaderNanos = nowNanos;
        if (!isWorse || nowNanos < nextHandoverNanos) {
            isHandingOver &= nowNanos < nextHandoverNanos;
            return OptionalInt.empty();
        }
        isHandingOver = true;
        nextHandoverNanos = nowNanos + RETRY_NANOS;
        logHandover(own, best.getKey(), best.getValue());
        return OptionalInt.of(best.getKey());
    }

    /** Returns by how much own is slower than offer, beyond the differences between healthy voters. */
    private static long computeExcessNanos(LeaderFitness own, LeaderFitness offer) {
        long limitNanos = Math.round(SLOWDOWN_FACTOR * offer.getMajorityNanos()) + SLOWDOWN_MARGIN_NANOS;
        return own.getMajorityNanos()
                - limitNanos
                + computeGatewayExcessNanos(own, offer)
                - computeGatewayExcessNanos(offer, own);
    }

    /** A slow gateway makes every voter's mean high and noisy, so only what exceeds twice the other's counts. */
    private static long computeGatewayExcessNanos(LeaderFitness fitness, LeaderFitness other) {
        return Math.max(
                0, fitness.getGatewayNanos() - 2 * other.getGatewayNanos() - FitnessMonitor.MEAN_ALLOWANCE_NANOS);
    }

    private void updateEvidence(long excessNanos) {
        double severity = excessNanos / SEVERE_EXCESS_NANOS;
        fastCheckCount = excessNanos > 0 ? 0 : Math.min(fastCheckCount + 1, MIN_FAST_CHECKS);
        double change = excessNanos > 0
                ? Math.clamp(severity * severity / MIN_SLOW_CHECKS, 1.0 / MAX_SLOW_CHECKS, 1.0 / MIN_SLOW_CHECKS)
                : -1.0 / (fastCheckCount < MIN_FAST_CHECKS ? MAX_SLOW_CHECKS : RECOVERY_CHECKS);
        slownessEvidence = Math.clamp(slownessEvidence + change, 0, 1);
    }

    private void updateBackoff(boolean isWorse, long nowNanos) {
        if (isHandingOver) {
            isHandingOver = false;
            nextHandoverNanos = nowNanos + backoffNanos;
            backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
        } else if (isWorse && nowNanos - lastLeaderNanos >= MIN_FOLLOWER_NANOS) {
            nextHandoverNanos = 0;
            backoffNanos = MIN_BACKOFF_NANOS;
        }
    }

    private void logHandover(LeaderFitness own, int successor, LeaderFitness offer) {
        runtime.log(
                Level.WARNING,
                "leader_slow",
                "majority_micros",
                own.getMajorityNanos() / 1000,
                "gateway_micros",
                own.getGatewayNanos() / 1000,
                "load_allowance_micros",
                allowance.computeNanos() / 1000,
                "gateway_count",
                own.getGatewayCount(),
                "is_near_disk_reserve",
                own.getIsNearDiskReserve(),
                "successor",
                runtime.getCluster().getPeer(successor).id(),
                "successor_majority_micros",
                offer.getMajorityNanos() / 1000,
                "successor_gateway_micros",
                offer.getGatewayNanos() / 1000,
                "successor_gateway_count",
                offer.getGatewayCount());
    }
}
