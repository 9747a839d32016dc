package com.hexmoor.server.relay;

import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.relay.limits.LinkQueues;
import com.hexmoor.server.relay.log.BatchWindow;
import com.hexmoor.server.relay.peers.LedgerPeer;
import com.hexmoor.server.relay.timing.StageTimes;
import com.hexmoor.server.relay.timing.TickPolicy;
import com.hexmoor.server.runtime.NodeRuntime;

/** Decides when each ledger node gets its output. An idle relay sends at once. */
final class FeedSender {
    /** A tick without a batch waits at least this long, so that results usually share the message of the next slice. */
    private static final long MIN_RESULT_TICK_NANOS = 1_000_000;

    /** A tick that sends nothing still visits every node, so it may not follow every report. */
    private static final long SCAN_INTERVAL_NANOS_PER_NODE = 2000;

    /** How often a standby gets its slices, and how often a node that has no operations is told of the head. */
    private static final long MIN_PROGRESS_INTERVAL_NANOS = 10_000_000;

    long tickCount;

    private final NodeRuntime runtime;
    private final LedgerPeers peers;
    private final BatchWindow window;
    private final BalanceRouter balances;
    private final UnansweredRounds rounds;
    private final TickPolicy ticks;
    private final StageTimes stages;
    private final long maxQueuedBytes;
    private long sentPosition;
    private long nextSliceTickNanos;
    private long nextResultTickNanos;
    private long progressIntervalNanos = MIN_PROGRESS_INTERVAL_NANOS;

    FeedSender(
            RelayContext context,
            LedgerPeers peers,
            BatchWindow window,
            BalanceRouter balances,
            UnansweredRounds rounds) {
        runtime = context.runtime();
        ticks = context.ticks();
        stages = context.stages();
        maxQueuedBytes = context.limits().queuedBytes();
        this.peers = peers;
        this.window = window;
        this.balances = balances;
        this.rounds = rounds;
    }

    /** Returns the time at which to call again at the latest, heartbeats aside. */
    long sendIfDue(boolean live, long evictedPosition, long nowNanos) {
        LogCursor head = window.getHead();
        boolean hasBatch = head.position() > sentPosition;
        long dueNanos = hasBatch ? nextSliceTickNanos : Math.max(nextResultTickNanos, ticks.getRoundDeadlineNanos());
        if (nowNanos < dueNanos) {
            return dueNanos;
        }
        if (hasBatch) {
            sentPosition = head.position();
            ticks.recordRound(nowNanos);
            rounds.addRound(sentPosition);
        }
        stages.onFeedTick(nowNanos);
        long deadlineNanos = balances.onTick(head, nowNanos);
        if (!live) {
            balances.dispatchBeyondHead(head);
        }
        long heartbeatIntervalNanos = FeedProtocol.getHeartbeatIntervalNanos(runtime.getCluster());
        int messageCount = 0;
        for (LedgerPeer node : peers.getNodes()) {
            boolean hasOutput = node.hasOutput();
            boolean isUrgent = hasOutput && !node.isPassiveStandby();
            long nodeDueNanos = node.sentNanos
                    + (hasOutput || node.isBehind(head) ? progressIntervalNanos : heartbeatIntervalNanos);
            if (isUrgent || nowNanos >= nodeDueNanos || live != node.sentLive) {
                node.sendOutput(window, live, evictedPosition, nowNanos);
                messageCount += isUrgent ? 1 : 0;
            } else {
                deadlineNanos = Math.min(deadlineNanos, nodeDueNanos);
            }
        }
        LinkQueues.enforceLimit(peers.getNodes(), node -> node.link, maxQueuedBytes);
        scheduleNextTick(messageCount, hasBatch, nowNanos);
        return deadlineNanos;
    }

    private void scheduleNextTick(int messageCount, boolean hadBatch, long nowNanos) {
        if (messageCount == 0) {
            nextResultTickNanos = nowNanos + peers.getNodes().size() * SCAN_INTERVAL_NANOS_PER_NODE;
            return;
        }
        tickCount++;
        long intervalNanos = ticks.getFeedIntervalNanos(messageCount);
        progressIntervalNanos =
                Math.max(MIN_PROGRESS_INTERVAL_NANOS, Math.max(4 * intervalNanos, 2 * ticks.getRoundTimeoutNanos()));
        nextResultTickNanos = nowNanos + Math.max(intervalNanos, MIN_RESULT_TICK_NANOS);
        if (hadBatch) {
            nextSliceTickNanos = nowNanos + intervalNanos;
            nextResultTickNanos += MIN_RESULT_TICK_NANOS;
        }
    }
}
