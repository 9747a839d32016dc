package com.hexmoor.server.relay.timing;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.messages.FeedProtocol;

/**
 * Chooses how long a relay waits between two rounds of messages. A message costs far more than its bytes, so the wait is
 * in proportion to the messages of the last round. At a high rate it also follows the time that the replicas take to
 * answer: busy machines then get fewer and larger messages, and the wait stays a small part of the latency.
 *
 * <p>Those waits are minimums. While batches arrive steadily they are the clock: each starts a <i>round</i>, in which a peer gets one message.
 */
public final class TickPolicy {
    private static final long MIN_RESULT_INTERVAL_NANOS = 500_000;
    private static final long MAX_LOAD_INTERVAL_NANOS = 4_000_000;

    /** The load interval is at most 1 ms for each 250,000 operations a second. */
    private static final double LOAD_NANOS_PER_RATE = 4;

    private static final long RATE_PERIOD_NANOS = 100_000_000;

    /** Batches that are further apart on average are no clock. */
    private static final long MAX_ROUND_INTERVAL_NANOS = 10_000_000;

    private static final long MIN_HEALTH_INTERVAL_NANOS = 25_000_000;
    private static final long MAX_HEALTH_INTERVAL_NANOS = 100_000_000;
    private static final long HEALTH_INTERVAL_NANOS_PER_RELAY = 2_000_000;

    private final long messageIntervalNanos;

    /** False under locks, where each link of a chain passes the relay, and so would wait for a round of its own. */
    private final boolean usesRounds;

    private int relayCount;
    private long smoothedExecutionNanos;
    private long loadIntervalNanos;
    private long periodStartNanos;
    private long periodOperationCount;
    private long roundStartNanos;
    private long smoothedRoundNanos = 2 * MAX_ROUND_INTERVAL_NANOS;

    public TickPolicy(ClusterConfig cluster) {
        messageIntervalNanos = FeedProtocol.getMessageIntervalNanos(cluster);
        usesRounds = !cluster.settings().get(SettingKeys.SCHEDULING).equals("locks");
        setCluster(cluster);
    }

    public void setCluster(ClusterConfig cluster) {
        relayCount = cluster.findNodes(Role.RELAY).size();
    }

    /** Records the time from a slice to its publication. An outlier counts little. */
    public void recordExecution(long durationNanos) {
        long sampleNanos = Math.min(durationNanos, 4 * MAX_LOAD_INTERVAL_NANOS);
        smoothedExecutionNanos += (sampleNanos - smoothedExecutionNanos) / 256;
    }

    public void recordOperations(long operationCount) {
        periodOperationCount += operationCount;
    }

    /** Records a tick that sends the slices of new batches. */
    public void recordRound(long nowNanos) {
        long sampleNanos = Math.min(nowNanos - roundStartNanos, 2 * MAX_ROUND_INTERVAL_NANOS);
        smoothedRoundNanos += (sampleNanos - smoothedRoundNanos) / 16;
        roundStartNanos = nowNanos;
    }

    /**
     * Returns how long output may wait for the next round, or 0 if batches do not arrive steadily. The time that replicas take
     * to answer bounds it, so that a fast network keeps its latency.
     */
    public long getRoundTimeoutNanos() {
        return !usesRounds || smoothedRoundNanos > MAX_ROUND_INTERVAL_NANOS
                ? 0
                : Math.min(smoothedRoundNanos * 3 / 2, 2 * smoothedExecutionNanos);
    }

    /** Returns the time until which output may wait for the next round. */
    public long getRoundDeadlineNanos() {
        return roundStartNanos + getRoundTimeoutNanos();
    }

    /** Returns how long the first publication of a round waits for the others. */
    public long getAnswerTimeoutNanos() {
        return getRoundTimeoutNanos() / 4;
    }

    public void updateLoad(long nowNanos) {
        if (nowNanos - periodStartNanos >= RATE_PERIOD_NANOS) {
            double operationsPerSecond = 1e9 * periodOperationCount / (nowNanos - periodStartNanos);
            long limitNanos = Math.min(MAX_LOAD_INTERVAL_NANOS, (long) (LOAD_NANOS_PER_RATE * operationsPerSecond));
            loadIntervalNanos = Math.min(smoothedExecutionNanos / 2, limitNanos);
            periodStartNanos = nowNanos;
            periodOperationCount = 0;
        }
    }

    /** Returns the wait after messageCount messages to ledger nodes. */
    public long getFeedIntervalNanos(int messageCount) {
        return Math.max(messageCount * messageIntervalNanos, loadIntervalNanos);
    }

    /** Returns the wait after results to gatewayCount gateways, each of which hears from every relay. */
    public long getGatewayIntervalNanos(int gatewayCount) {
        return getResultIntervalNanos(Math.max(gatewayCount, relayCount));
    }

    /** Returns the wait between a root and a leaf. In a round, the root sends and receives a message for each leaf. */
    public long getTreeIntervalNanos() {
        return getResultIntervalNanos(2 * (relayCount / ClusterConfig.ZONE_COUNT - 1));
    }

    /** Returns the time between a root's votes. It has no minimum, because the replicas' publications already pace them. */
    public long getVoteIntervalNanos() {
        return loadIntervalNanos * 2 / 3;
    }

    /** Returns the time between health reports, idleNanos after the last batch. Each gateway hears from every relay. */
    public long getHealthIntervalNanos(long idleNanos) {
        return idleNanos >= MAX_HEALTH_INTERVAL_NANOS
                ? MAX_HEALTH_INTERVAL_NANOS
                : Math.clamp(
                        relayCount * HEALTH_INTERVAL_NANOS_PER_RELAY,
                        MIN_HEALTH_INTERVAL_NANOS,
                        MAX_HEALTH_INTERVAL_NANOS);
    }

    private long getResultIntervalNanos(int messageCount) {
        return Math.max(
                Math.max(MIN_RESULT_INTERVAL_NANOS, messageCount * messageIntervalNanos), loadIntervalNanos * 2 / 3);
    }
}
