package com.hexmoor.server.replica;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.RelayTree;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.replica.recovery.Fragments;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.storage.DiskReserve;
import com.hexmoor.server.wire.FeedProtocol;
import com.hexmoor.server.wire.MessageType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A ledger or standby node. It hosts replicas, and connects them to the relays, the sequencers and each other. */
public final class LedgerNode implements Node {
    private static final long RECONNECT_INTERVAL_NANOS = 100_000_000;
    private static final long HOUSEKEEPING_INTERVAL_NANOS = 1_000_000_000;

    private final NodeRuntime runtime;
    private final NodeServices services;
    private final Fragments fragments = new Fragments();
    private final List<ReplicaHost> hosts = new ArrayList<>();
    private final @Nullable ReplicaHost[] hostsByLedger;
    private final List<NodeConfig> sequencers;

    /** In order of preference. */
    private final List<RelayConnection> relays = new ArrayList<>();

    private final long startNanos;
    private final long diskReserveBytes;
    private long freeDiskBytes = Long.MAX_VALUE;
    private long nextHousekeepingNanos;
    private long lastWorkNanos;
    private long lastReportNanos;
    private long reportedProgress;

    public LedgerNode(NodeRuntime runtime) {
        this.runtime = runtime;
        services = NodeServices.create(runtime);
        sequencers = runtime.getCluster().findNodes(Role.SEQUENCER);
        diskReserveBytes = DiskReserve.getBytes(runtime);
        hostsByLedger = new ReplicaHost[runtime.getCluster().ledgers().size()];

        NodeConfig self = runtime.getSelf();
        for (int ledger : self.ledgers()) {
            var host = new ReplicaHost(runtime, ledger, services);
            hosts.add(host);
            hostsByLedger[ledger] = host;
        }
        startNanos = runtime.getNanoTime();
        // The nodes of a zone differ in their second choice, to share its load between the other two relays.
        int direction = self.index() % 2 == 0 ? 1 : -1;
        var tree = new RelayTree(runtime.getCluster());
        tree.findRoots().stream()
                .sorted(Comparator.comparingInt(relay -> Math.floorMod(direction * (relay.zone() - self.zone()), 3)))
                .forEach(relay -> relays.add(new RelayConnection(runtime, tree.findRoutes(self, relay.zone()), 0)));
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        long nowNanos = runtime.getNanoTime();
        int type = message.readByte();
        if (type == MessageType.FEED) {
            for (RelayConnection relay : relays) {
                if (relay.link.equals(link)) {
                    onFeed(relay, message, nowNanos);
                }
            }
            return;
        }
        switch (type) {
            case MessageType.FRAGMENT -> {
                ByteReader whole = fragments.addFragment(link, message);
                if (whole != null) {
                    onMessage(link, whole);
                }
            }
            case MessageType.LOG_END -> {
                long requestNanos = message.readVarint();
                long endPosition = message.readVarint();
                hosts.forEach(host -> host.onLogEnd(link.getPeer(), requestNanos, endPosition));
            }
            default -> getHost(message.readVarintAsInt()).onMessage(link, type, message, nowNanos);
        }
    }

    @Override
    public void onClosed(Link link) {
        // doWork, which follows, finds the other users of link.
        fragments.onClosed(link);
    }

    @Override
    public long doWork(long nowNanos) {
        long deadline = reconnectRelays(nowNanos);
        if (nowNanos >= nextHousekeepingNanos) {
            nextHousekeepingNanos = nowNanos + HOUSEKEEPING_INTERVAL_NANOS;
            freeDiskBytes = runtime.getDisk().getFreeBytes();
            sendDurablePositions();
        }
        RelayConnection preferredRelay = chooseRelay(nowNanos);
        for (int index = 0; index < hosts.size(); index++) {
            // Between the two thresholds, gateways refuse new work while the sequenced work finishes.
            boolean diskLow = freeDiskBytes < diskReserveBytes;
            boolean diskFull = freeDiskBytes < diskReserveBytes / 4;
            deadline = Math.min(deadline, hosts.get(index).doWork(nowNanos, preferredRelay, diskLow, diskFull));
        }
        deadline = Math.min(deadline, services.transfers().doWork(nowNanos));
        deadline = Math.min(deadline, addReports(runtime.getNanoTime()));
        relays.forEach(RelayConnection::flush);
        return Math.min(deadline, nextHousekeepingNanos);
    }

    @Override
    public NodeStatus getStatus() {
        var problems = new ArrayList<String>();
        long nowNanos = runtime.getNanoTime();
        hosts.forEach(host -> host.addProblems(problems, nowNanos));
        if (chooseRelay(nowNanos) == null) {
            problems.add("it waits for a relay that follows the log");
        }
        if (freeDiskBytes < diskReserveBytes) {
            problems.add("its disk is nearly full: free_bytes=" + freeDiskBytes + ", reserve=" + diskReserveBytes);
        }
        return new NodeStatus(
                freeDiskBytes >= diskReserveBytes && hosts.stream().allMatch(ReplicaHost::isReady),
                false,
                hosts.stream()
                        .mapToLong(host -> host.getReplica().getExecutedPosition())
                        .min()
                        .orElse(0),
                hosts.stream().map(ReplicaHost::getStatus).toList(),
                problems);
    }

    private void onFeed(RelayConnection relay, ByteReader message, long nowNanos) {
        relay.windowStart = message.readVarint();
        relay.onHeard(message.readBoolean(), nowNanos);
        while (message.hasRemaining()) {
            int kind = message.readByte();
            ReplicaHost host = getHost(message.readVarintAsInt());
            host.run(replica -> host.feed.onSection(replica, relay, kind, message, nowNanos));
        }
    }

    /** Returns the first relay that has been live for a while, or else any live one. */
    private @Nullable RelayConnection chooseRelay(long nowNanos) {
        long settlingNanos = FeedProtocol.getSilenceTimeoutNanos(runtime.getCluster());
        if (nowNanos - startNanos < 2 * settlingNanos && relays.getFirst().link.isOpen()) {
            // At start, another zone's relay may merely be the first to answer.
            return relays.getFirst().isLive(nowNanos) ? relays.getFirst() : null;
        }
        RelayConnection chosen = null;
        for (RelayConnection relay : relays) {
            if (relay.getLiveNanos(nowNanos) >= settlingNanos) {
                return relay;
            }
            chosen = chosen == null && relay.isLive(nowNanos) ? relay : chosen;
        }
        return chosen;
    }

    private long reconnectRelays(long nowNanos) {
        long deadline = Long.MAX_VALUE;
        // After this node's own pause, the relays' messages may still be unread.
        boolean wasPaused = nowNanos - lastWorkNanos > FeedProtocol.getSilenceTimeoutNanos(runtime.getCluster());
        lastWorkNanos = nowNanos;
        for (int index = 0; index < relays.size(); index++) {
            RelayConnection relay = relays.get(index);
            if (wasPaused) {
                relay.restartSilenceTimer(nowNanos);
            }
            relay.closeIfSilent(nowNanos);
            if (!relay.link.isOpen()) {
                if (nowNanos >= relay.createdNanos + RECONNECT_INTERVAL_NANOS) {
                    relays.set(index, relay.reconnect(runtime));
                    lastReportNanos = 0;
                } else {
                    deadline = Math.min(deadline, relay.createdNanos + RECONNECT_INTERVAL_NANOS);
                }
            }
        }
        return deadline;
    }

    /** Reports often while the replicas advance, and only as a heartbeat otherwise. */
    private long addReports(long nowNanos) {
        long progress = 0;
        for (int index = 0; index < hosts.size(); index++) {
            progress += hosts.get(index).getReplica().getExecutedPosition();
        }
        long busyIntervalNanos = FeedProtocol.getReportIntervalNanos(runtime.getCluster());
        long idleIntervalNanos = FeedProtocol.getHeartbeatIntervalNanos(runtime.getCluster());
        long dueNanos = lastReportNanos + (progress == reportedProgress ? idleIntervalNanos : busyIntervalNanos);
        if (nowNanos < dueNanos && lastReportNanos != 0) {
            return dueNanos;
        }
        lastReportNanos = nowNanos;
        reportedProgress = progress;
        for (ReplicaHost host : hosts) {
            var report = host.createReport(freeDiskBytes >= diskReserveBytes);
            relays.forEach(relay -> report.encode(relay.addSection(FeedProtocol.REPORT, host.ledger)));
        }
        return nowNanos + idleIntervalNanos;
    }

    private void sendDurablePositions() {
        var message = new ByteWriter().writeByte(MessageType.DURABLE_POSITIONS).writeVarint(hosts.size());
        hosts.forEach(host ->
                message.writeVarint(host.ledger).writeVarint(host.getReplica().getDurablePosition()));
        sendToSequencers(message);
        if (!hosts.stream().allMatch(ReplicaHost::isDurable)) {
            sendToSequencers(
                    new ByteWriter().writeByte(MessageType.FETCH_LOG_END).writeVarint(runtime.getNanoTime()));
        }
    }

    private void sendToSequencers(ByteWriter message) {
        sequencers.forEach(
                sequencer -> services.peers().getLink(sequencer.index()).send(message));
    }

    private ReplicaHost getHost(int ledger) {
        ReplicaHost host = ledger < hostsByLedger.length ? hostsByLedger[ledger] : null;
        if (host == null) {
            throw new IllegalStateException("a peer addressed ledger index=" + ledger
                    + ", which this node's configuration does not place here");
        }
        return host;
    }
}
