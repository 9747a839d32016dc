package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.chunks.ChunkCache;
import com.hexmoor.server.chunks.MessageAssembler;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.FeedProtocol;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.MessageType;
import java.lang.System.Logger.Level;
import java.util.List;

/**
 * A zone's root relay. It slices committed batches for the replicas, carries their reads to each other, and returns
 * outcomes to the gateways. It keeps no durable state and decides nothing that the replicas would not.
 *
 * <p>Output goes out in ticks. A tick follows its cause at once on an idle relay; under load, the next tick waits in
 * proportion to the messages that the last one sent, which caps the message rate.
 */
public final class RelayNode implements Node {
    private static final long MIN_TICK_NANOS = 1_000_000;

    /** A tick that sends nothing still visits every node, so it may not follow every report. */
    private static final long SCAN_INTERVAL_NANOS_PER_NODE = 2000;

    private static final long MIN_PROGRESS_INTERVAL_NANOS = 10_000_000;
    private static final long BUSY_HEALTH_INTERVAL_NANOS = 25_000_000;
    private static final long IDLE_HEALTH_INTERVAL_NANOS = 100_000_000;
    private static final long MAX_PEER_LEAD_NANOS = 60_000_000;
    private static final long EXPIRY_INTERVAL_NANOS = 1_000_000_000;

    private final NodeRuntime runtime;
    private final LogSubscription log;
    private final MessageAssembler assembler;
    private final Gateways gateways;
    private final PeerRelays peerRelays;
    private final Leaves leaves = new Leaves(this);
    private final BackgroundQueue slicer;
    private final long messageIntervalNanos;
    private Zone zone;

    /** Whether zone follows the log; until the first batch arrives, it is a placeholder at the log's start. */
    private boolean following;

    private long nextTickNanos;
    private long tickNanos = MIN_TICK_NANOS;
    private long nextResultsNanos;
    private long lastHealthNanos;
    private long nextExpiryNanos;
    private long tickCount;

    public RelayNode(NodeRuntime runtime) {
        this.runtime = runtime;
        log = new LogSubscription(runtime);
        assembler = new MessageAssembler(runtime, new ChunkCache(runtime), this::routeMessage);
        gateways = new Gateways(runtime.getCluster().nodes().size());
        slicer = runtime.createBackgroundQueue("slicer");
        peerRelays = new PeerRelays(runtime);
        messageIntervalNanos = FeedProtocol.getMessageIntervalNanos(runtime.getCluster());
        zone = new Zone(runtime, gateways, slicer, LogCursor.START);
        runtime.registerMetric("hexmoor_relay_position", "The last position sliced.", this::getPosition);
        runtime.registerMetric("hexmoor_relay_ticks_total", "Ticks that sent slices or reads.", () -> tickCount);
        runtime.registerMetric(
                "hexmoor_relay_waiting_transfers",
                "Operations whose reads are incomplete.",
                () -> zone.evaluator.graph.getUndecidedCount());
        runtime.registerMetric(
                "hexmoor_relay_deferred_reads_total", "Chain links evaluated.", () -> zone.evaluator.linkCount);
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        assembler.onMessage(link, message);
    }

    private void routeMessage(Link link, ByteReader message) {
        long nowNanos = runtime.getNanoTime();
        int type = message.readByte();
        switch (type) {
            case MessageType.BATCHES -> {
                long committedPosition = message.readVarint();
                if (log.onHeard(link, committedPosition, nowNanos)) {
                    onBatches(committedPosition, message, nowNanos);
                }
            }
            case MessageType.BATCHES_UNAVAILABLE -> {
                if (log.onUnavailable(link)) {
                    skipToNewest("the sequencer cannot continue from the relay's position");
                }
            }
            case MessageType.PUBLICATION -> zone.onPublication(link, message, nowNanos);
            case MessageType.MULTIPLEXED -> leaves.onMultiplexed(link, message);
            case MessageType.SHARED_OUTCOMES -> peerRelays.onSharedOutcomes(message, nowNanos);
            case MessageType.SUBSCRIBE_RESULTS -> gateways.subscribe(link, message.readLong());
            case MessageType.READ_BALANCES -> {
                GatewayPeer gateway = gateways.findByLink(link);
                if (gateway != null) {
                    zone.balances.addRequest(gateway, message);
                }
            }
            default -> throw new IllegalStateException("unexpected message type=" + type);
        }
    }

    @Override
    public void onClosed(Link link) {
        assembler.onClosed(link);
        gateways.remove(link);
        leaves.onClosed(link);
        zone.removeNode(link);
        lastHealthNanos = 0;
    }

    @Override
    public long doWork(long nowNanos) {
        if (peerRelays.getLeadNanos(zone.getReceivedCursor().position(), nowNanos) > MAX_PEER_LEAD_NANOS) {
            log.leaveSlowSequencer(nowNanos);
        }
        long deadline = log.doWork(following ? zone.getReceivedCursor().position() : LogSubscription.NEWEST, nowNanos);
        deadline = Math.min(deadline, assembler.doWork(nowNanos));
        if (following && zone.advance()) {
            deadline = nowNanos;
        }
        peerRelays.applyThrough(getPosition(), zone.evaluator);
        deadline = Math.min(deadline, Math.min(maintainGraph(nowNanos), sendHealth(nowNanos)));
        deadline = Math.min(deadline, Math.min(sendResults(nowNanos), sendFeeds(nowNanos)));
        leaves.flush();
        return deadline;
    }

    @Override
    public NodeStatus getStatus() {
        boolean live = isLive(runtime.getNanoTime());
        List<String> problems = live ? List.of() : List.of("it waits for a sequencer that is in contact with a leader");
        return new NodeStatus(live, false, getPosition(), List.of(), problems);
    }

    private long getPosition() {
        return zone.window.getHead().position();
    }

    private boolean isLive(long nowNanos) {
        return following && log.isLive(nowNanos);
    }

    private void onBatches(long committedPosition, ByteReader message, long nowNanos) {
        while (message.hasRemaining()) {
            int offset = message.getOffset();
            Batch batch = Batch.decode(message);
            if (!following) {
                following = true;
                if (!batch.start().equals(zone.getReceivedCursor())) {
                    zone.close();
                    zone = new Zone(runtime, gateways, slicer, batch.start());
                }
            }
            // A new subscription may overlap the one that it replaces.
            if (batch.end().position() > zone.getReceivedCursor().position()) {
                if (!batch.start().equals(zone.getReceivedCursor())) {
                    skipToNewest("a batch does not continue the relay's position");
                    return;
                }
                zone.addBatch(batch, message.getArray(), offset, message.getOffset() - offset, nowNanos);
            }
        }
        if (following && committedPosition - getPosition() > Math.max(zone.windowPositions, 1 << 16)) {
            skipToNewest("the relay is too far behind the log");
        }
    }

    /** Gives up the present run of the log. Replicas fetch the gap from their siblings or the sequencers. */
    private void skipToNewest(String reason) {
        runtime.log(Level.WARNING, "relay_skipping", "position", getPosition(), "reason", reason);
        following = false;
        log.restart();
    }

    private long maintainGraph(long nowNanos) {
        if (nowNanos >= nextExpiryNanos) {
            nextExpiryNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
            zone.evaluator.graph.drain();
            zone.evaluator.forgetExpired();
        }
        return zone.evaluator.graph.rescanIfDue(nowNanos);
    }

    private long sendHealth(long nowNanos) {
        boolean busy = nowNanos - zone.window.getHeadNanos() < IDLE_HEALTH_INTERVAL_NANOS;
        long intervalNanos = busy ? BUSY_HEALTH_INTERVAL_NANOS : IDLE_HEALTH_INTERVAL_NANOS;
        if (lastHealthNanos == 0 || nowNanos >= lastHealthNanos + intervalNanos) {
            lastHealthNanos = nowNanos;
            gateways.sendHealth(zone.updateHealth(nowNanos));
        }
        return lastHealthNanos + intervalNanos;
    }

    private long sendResults(long nowNanos) {
        if (!gateways.hasResults()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextResultsNanos) {
            return nextResultsNanos;
        }
        nextResultsNanos = nowNanos + Math.max(MIN_TICK_NANOS, 2L * gateways.sendResults() * messageIntervalNanos);
        return Long.MAX_VALUE;
    }

    private long sendFeeds(long nowNanos) {
        if (nowNanos < nextTickNanos) {
            return nextTickNanos;
        }
        long progressIntervalNanos = Math.max(MIN_PROGRESS_INTERVAL_NANOS, 4 * tickNanos);
        int sentCount = zone.sendFeeds(isLive(nowNanos), progressIntervalNanos, nowNanos);
        peerRelays.send(getPosition(), zone.evaluator);
        if (sentCount > 0) {
            tickNanos = Math.max(MIN_TICK_NANOS, sentCount * messageIntervalNanos);
            tickCount++;
        }
        nextTickNanos = nowNanos
                + (sentCount > 0 ? tickNanos : runtime.getCluster().nodes().size() * SCAN_INTERVAL_NANOS_PER_NODE);
        if (gateways.hasResults()) {
            return Math.max(nowNanos, nextResultsNanos);
        }
        // A node that had no operations in the last batch has yet to be told of it.
        return nowNanos - zone.window.getHeadNanos() <= progressIntervalNanos
                ? nowNanos + progressIntervalNanos
                : Long.MAX_VALUE;
    }
}
