package com.hexmoor.server.relay;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.RelayHealth;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.relay.health.LedgerMonitor;
import com.hexmoor.server.relay.log.BatchWindow;
import com.hexmoor.server.relay.peers.Feeds;
import com.hexmoor.server.relay.peers.LedgerPeer;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.SetPublishing;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The ledger nodes that are linked to a relay, and the replicas that they have attached. A relay serves the ledgers that
 * the configuration routes to it, and any other ledger while one of its replicas is attached.
 */
public final class LedgerPeers {
    /** Health is updated at least every 100 ms, so the rest of a longer gap is this relay's own pause. */
    private static final long MAX_UPDATE_GAP_NANOS = 150_000_000;

    private final NodeRuntime runtime;
    private final Feeds feeds;
    private final TreeRole role;
    private final LongSupplier getReceivedPosition;
    private final Consumer<BitSet> onServedLedgersChanged;
    private final Map<Link, LedgerPeer> nodes = new LinkedHashMap<>();

    /** By served ledger. */
    private final Int2ObjectHashMap<LedgerMonitor> monitors = new Int2ObjectHashMap<>();

    private final BitSet assignedLedgers = new BitSet();

    /** Replaced on each change, because the slicer's thread reads it. */
    private BitSet servedLedgers = new BitSet();

    private int lastReplicaNumber = FeedProtocol.NO_SUBJECT;
    private long lastUpdateNanos;

    LedgerPeers(
            NodeRuntime runtime,
            Feeds feeds,
            TreeRole role,
            LongSupplier getReceivedPosition,
            Consumer<BitSet> onServedLedgersChanged) {
        this.onServedLedgersChanged = onServedLedgersChanged;
        this.runtime = runtime;
        this.feeds = feeds;
        this.role = role;
        this.getReceivedPosition = getReceivedPosition;
        updateAssignment();
    }

    Collection<LedgerPeer> getNodes() {
        return nodes.values();
    }

    public BitSet getServedLedgers() {
        return servedLedgers;
    }

    /** Reads the current configuration. */
    void updateAssignment() {
        NodeConfig self = runtime.getSelf();
        List<List<NodeConfig>> routes = new RelayTree(runtime.getCluster()).computeRoutes(self.zone());
        for (int ledger = 0; ledger < routes.size(); ledger++) {
            assignedLedgers.set(ledger, routes.get(ledger).getFirst().index() == self.index());
        }
        assignedLedgers.stream().forEach(this::getOrCreateMonitor);
    }

    LedgerPeer getOrAddNode(Link link) {
        LedgerPeer node = nodes.get(link);
        if (node == null) {
            // The node's earlier links are removed, because a node has one link at a time, and its earlier one must not
            // count as a second replica.
            List.copyOf(nodes.keySet()).stream()
                    .filter(earlier -> earlier.getPeer() == link.getPeer())
                    .forEach(this::removeNode);
            node = new LedgerPeer(link, runtime.getCluster().getPeer(link.getPeer()));
            nodes.put(link, node);
        }
        return node;
    }

    void removeNode(Link link) {
        LedgerPeer node = nodes.remove(link);
        if (node != null) {
            link.close();
            List.copyOf(node.replicas).forEach(this::detachReplica);
        }
    }

    ReplicaPeer getOrAttachReplica(LedgerPeer node, int ledger) {
        ReplicaPeer replica = node.replicasByLedger.get(ledger);
        if (replica == null) {
            replica = new ReplicaPeer(node, ledger, ++lastReplicaNumber);
            node.replicas.add(replica);
            node.replicasByLedger.put(ledger, replica);
            LedgerMonitor monitor = getOrCreateMonitor(ledger);
            monitor.replicas.add(replica);
            node.servedSincePosition = Math.max(node.servedSincePosition, monitor.servedSincePosition);
        }
        return replica;
    }

    void detachReplica(ReplicaPeer replica) {
        setPublishing(replica, false);
        feeds.unsubscribe(replica);
        replica.node.replicas.remove(replica);
        replica.node.replicasByLedger.remove(replica.ledger);
        getOrCreateMonitor(replica.ledger).removeReplica(replica);
    }

    public LedgerMonitor getOrCreateMonitor(int ledger) {
        LedgerMonitor monitor = monitors.get(ledger);
        if (monitor == null) {
            monitor = new LedgerMonitor(runtime, getReceivedPosition.getAsLong());
            monitors.put(ledger, monitor);
            setServed(ledger, true);
        }
        return monitor;
    }

    void onReport(ReplicaPeer replica, ReplicaReport report, BatchWindow window, long nowNanos) {
        getOrCreateMonitor(replica.ledger).onReport(replica, report, window, nowNanos);
    }

    void reportTie(int ledger) {
        LedgerMonitor monitor = monitors.get(ledger);
        if (monitor != null) {
            monitor.divergence.onTiedAnswers();
        }
    }

    List<ReplicaPeer> findReaders(int ledger) {
        LedgerMonitor monitor = monitors.get(ledger);
        return monitor == null ? List.of() : monitor.getReaders();
    }

    /** Turning publishing on, also if it is on, makes the replica restart its publication. */
    void setPublishing(ReplicaPeer replica, boolean publishing) {
        if (replica.hasRestarted) {
            role.endPublication(replica);
        }
        replica.resetPublication(publishing);
        feeds.updateMembership(replica);
        replica.addSection(
                FeedProtocol.SET_PUBLISHING,
                SetPublishing.newBuilder().setIsPublishing(publishing).build());
    }

    void restartPublications() {
        nodes.values().stream()
                .flatMap(node -> node.replicas.stream())
                .filter(replica -> replica.publishing)
                .forEach(replica -> setPublishing(replica, true));
    }

    /** Updates each ledger's lag estimates and publishers, and stops serving the ledgers that need it no longer. */
    RelayHealth updateHealth(BatchWindow window, long nowNanos) {
        discountOwnPause(nowNanos);
        var ledgers = new TreeMap<Integer, ClusterHealth.Ledger>();
        servedLedgers.stream().forEach(ledger -> {
            LedgerMonitor monitor = getOrCreateMonitor(ledger);
            if (monitor.replicas.isEmpty() && !assignedLedgers.get(ledger)) {
                monitors.remove(ledger);
                setServed(ledger, false);
            } else {
                monitor.setSilentZones(role.getSilentZones());
                ledgers.put(ledger, monitor.update(window, role.isIsolated(), nowNanos, this::setPublishing));
            }
        });
        return new RelayHealth(window.getHead().position(), servedLedgers, ledgers);
    }

    /** The reports that the replicas sent during a pause may still be unread, so it does not count as their silence. */
    private void discountOwnPause(long nowNanos) {
        long pauseNanos = nowNanos - lastUpdateNanos - MAX_UPDATE_GAP_NANOS;
        if (pauseNanos > 0) {
            nodes.values().stream()
                    .flatMap(node -> node.replicas.stream())
                    .forEach(replica -> replica.reportNanos = Math.min(nowNanos, replica.reportNanos + pauseNanos));
        }
        lastUpdateNanos = nowNanos;
    }

    private void setServed(int ledger, boolean isServed) {
        servedLedgers = (BitSet) servedLedgers.clone();
        servedLedgers.set(ledger, isServed);
        onServedLedgersChanged.accept(servedLedgers);
    }
}
