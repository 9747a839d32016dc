package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.ClusterHealth;
import com.hexmoor.server.wire.FeedProtocol;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.MessageType;
import com.hexmoor.server.wire.ReplicaReport;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A relay's exchange with the ledger nodes, over one unbroken run of the log. */
final class Zone {
    /** A node with this much unread is paused or slow; it catches up from its siblings instead. */
    private static final long MAX_QUEUED_BYTES = 32 << 20;

    private static final long MAX_HELD_BYTES = 16 << 20;
    private static final int MAX_SPARE_BATCHES = 32;

    final BatchWindow window;
    final Evaluator evaluator;
    final BalanceRouter balances;
    final int windowPositions;

    private final ClusterConfig cluster;
    private final Feeds feeds;
    private final List<LedgerMonitor> monitors = new ArrayList<>();
    private final Map<Link, LedgerPeer> nodes = new LinkedHashMap<>();
    private final List<ReplicaPeer> holding = new ArrayList<>();
    private final ByteWriter message = new ByteWriter();
    private final long heartbeatIntervalNanos;
    private final BackgroundQueue slicer;
    private final List<SlicedBatch> spareBatches = new ArrayList<>();
    private final TickCost tickCost;
    private LogCursor receivedCursor;
    private boolean closed;

    Zone(NodeRuntime runtime, Gateways gateways, BackgroundQueue slicer, LogCursor start) {
        this.slicer = slicer;
        receivedCursor = start;
        cluster = runtime.getCluster();
        tickCost = new TickCost(cluster.nodes().size());
        windowPositions = getWindowPositions(runtime);
        window = new BatchWindow(start, (int) Math.min(runtime.getMemoryBytes() / 16, windowPositions * 32L));
        feeds = new Feeds(cluster.ledgers().size());
        boolean evaluates =
                !cluster.settings().getString("relay_evaluation", "on").equals("off");
        evaluator = new Evaluator(feeds, gateways, window, windowPositions, evaluates);
        balances = new BalanceRouter(Math.max(windowPositions / 16, 256));
        cluster.ledgers()
                .forEach(code -> monitors.add(
                        new LedgerMonitor(cluster, runtime.getSelf().zone())));
        heartbeatIntervalNanos = FeedProtocol.getHeartbeatIntervalNanos(cluster);
    }

    private static int getWindowPositions(NodeRuntime runtime) {
        long defaultPositions = Math.min(runtime.getMemoryBytes() / 64, 1 << 22);
        return Integer.highestOneBit(
                runtime.getCluster().settings().getInt("relay_window_positions", (int) defaultPositions));
    }

    /** Returns the end of the batches added so far, which the window's head reaches a moment later. */
    LogCursor getReceivedCursor() {
        return receivedCursor;
    }

    /** Adds the batch that starts at the received cursor, and whose encoding is byteCount bytes at offset. */
    void addBatch(Batch batch, byte[] bytes, int offset, int byteCount, long nowNanos) {
        receivedCursor = batch.end();
        long ringOffset = window.reserve(byteCount, nowNanos);
        SlicedBatch sliced = spareBatches.isEmpty() ? new SlicedBatch(monitors.size()) : spareBatches.removeLast();
        boolean packsLayouts = evaluator.needsLayouts(batch);
        slicer.execute(
                () -> {
                    window.copyBytes(ringOffset, bytes, offset, byteCount);
                    sliced.split(batch, packsLayouts);
                },
                () -> {
                    if (!closed) {
                        evaluator.addBatch(batch, sliced, ringOffset - offset);
                        window.add(batch, ringOffset, byteCount, nowNanos);
                    }
                    if (spareBatches.size() < MAX_SPARE_BATCHES) {
                        spareBatches.add(sliced);
                    }
                });
    }

    void onPublication(Link link, ByteReader in, long nowNanos) {
        LedgerPeer node = nodes.get(link);
        if (node == null) {
            node = new LedgerPeer(link, cluster.nodes().get(link.getPeer()));
            // A node has one link at a time, and its earlier one must not count as a second replica.
            List.copyOf(nodes.keySet()).stream()
                    .filter(earlier -> earlier.getPeer() == link.getPeer())
                    .forEach(this::removeNode);
            nodes.put(link, node);
            node.replicas.forEach(
                    replica -> monitors.get(replica.ledger).replicas.add(replica));
        }
        while (in.hasRemaining()) {
            int kind = in.readByte();
            ReplicaPeer replica = node.getReplica(in.readVarintAsInt());
            switch (kind) {
                case FeedProtocol.PUBLISH ->
                    onResults(
                            replica, new ReplicaPeer.Publication(in.readVarint(), in.readBoolean(), in.readSection()));
                case FeedProtocol.BALANCES -> ResultStream.decode(in.readSection(), balances);
                case FeedProtocol.REPORT ->
                    monitors.get(replica.ledger).onReport(replica, ReplicaReport.decode(in), window, nowNanos);
                case FeedProtocol.SUBSCRIBE -> feeds.subscribe(replica, in.readVarint(), LogCursor.decode(in));
                case FeedProtocol.UNSUBSCRIBE -> feeds.unsubscribe(replica);
                default -> throw new IllegalStateException("unknown publication section kind=" + kind);
            }
        }
    }

    void removeNode(Link link) {
        LedgerPeer node = nodes.remove(link);
        if (node != null) {
            link.close();
            for (ReplicaPeer replica : node.replicas) {
                feeds.unsubscribe(replica);
                setPublishing(replica, false);
                monitors.get(replica.ledger).replicas.remove(replica);
            }
        }
    }

    void close() {
        closed = true;
        nodes.keySet().forEach(Link::close);
    }

    /** Continues whatever waited for the relay to advance, and returns whether more can be done at once. */
    boolean advance() {
        holding.removeIf(this::applyHeldPublications);
        return feeds.backfill(window, evaluator::findOutcome);
    }

    ClusterHealth updateHealth(long nowNanos) {
        var ledgers = new ArrayList<ClusterHealth.Ledger>();
        monitors.forEach(monitor -> ledgers.add(monitor.update(window, nowNanos, this::setPublishing)));
        return new ClusterHealth(window.getHead().position(), ledgers);
    }

    /**
     * Sends each node one message if it has output, if it has not been told of the head for progressIntervalNanos, or
     * as a heartbeat. Returns the {@link TickCost} of the messages that were not heartbeats.
     */
    int sendFeeds(boolean live, long progressIntervalNanos, long nowNanos) {
        LogCursor head = window.getHead();
        balances.dispatch(head.position(), ledger -> monitors.get(ledger).getReader());
        for (LedgerPeer node : nodes.values()) {
            long silenceNanos = nowNanos - node.sentNanos;
            boolean needed = node.hasOutput() || (silenceNanos >= progressIntervalNanos && node.isBehind(head));
            if (needed || silenceNanos >= heartbeatIntervalNanos || live != node.sentLive) {
                message.clear().writeByte(MessageType.FEED).writeVarint(window.getStartPosition());
                node.drainTo(head, message.writeBoolean(live));
                node.link.send(message);
                node.sentNanos = nowNanos;
                node.sentLive = live;
                if (needed) {
                    tickCost.addMessage(Leaves.getNextHop(node.link));
                }
                if (node.link.getQueuedBytes() > MAX_QUEUED_BYTES) {
                    node.link.close();
                }
            }
        }
        return tickCost.takeMessageCount();
    }

    private void onResults(ReplicaPeer replica, ReplicaPeer.Publication publication) {
        if (!replica.publishing) {
            return;
        }
        replica.heldPublications.add(publication);
        replica.heldBytes += publication.results().getRemaining() + 64;
        if (!applyHeldPublications(replica)) {
            if (!holding.contains(replica)) {
                holding.add(replica);
            }
            if (replica.heldBytes > MAX_HELD_BYTES) {
                setPublishing(replica, false);
            }
        }
    }

    /** Returns whether none remains. */
    private boolean applyHeldPublications(ReplicaPeer replica) {
        while (!replica.heldPublications.isEmpty()
                && replica.heldPublications.element().position()
                        <= window.getHead().position()) {
            ReplicaPeer.Publication publication = replica.heldPublications.remove();
            replica.heldBytes -= publication.results().getRemaining() + 64;
            if (publication.restarts()) {
                evaluator.discardChains(replica);
                replica.synchronizedChains = true;
            }
            if (replica.synchronizedChains) {
                evaluator.applyPublication(replica, publication.results());
            }
        }
        return replica.heldPublications.isEmpty();
    }

    private void setPublishing(ReplicaPeer replica, boolean publishing) {
        replica.publishing = publishing;
        replica.synchronizedChains = false;
        replica.heldPublications.clear();
        replica.heldBytes = 0;
        evaluator.discardChains(replica);
        replica.addSection(FeedProtocol.SET_PUBLISHING).writeBoolean(publishing);
    }
}
