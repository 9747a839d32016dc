package com.hexmoor.server.rpc;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.ForwardedLink;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the computations of a ledger to ask, and sends to them over bounded links. It never chooses its own node.
 *
 * <p>A caller that awaits replies starts a {@link ReplicaCall}, which this class hedges and times out. A caller that repeats its
 * request in rounds uses {@link #sendToAll}. Either passes the answers to a {@link Quorum}.
 */
public final class ReplicaClient {
    private static final long MIN_CHECK_INTERVAL_NANOS = 3_000_000;
    private static final long PREFERENCE_NANOS = 10_000_000_000L;

    /** A computation, reached directly or through its zone's relay. */
    public record Route(int peer, boolean isForwarded) {}

    /** What a node learns from its relays. */
    public interface Relays {
        /** For a node that gets no health reports. */
        Relays NONE = _ -> List.of();

        /** Returns the computations of ledger that report to a relay. */
        List<Integer> findLiveNodes(int ledger);

        /** Returns the link to the relay that serves ledger in zone, or null if there is none. */
        default @Nullable Link findRelayLink(int zone, int ledger) {
            return null;
        }
    }

    private static final class LedgerRoutes {
        /** The replicas by zone, starting with this node's, then the standbys, and then the shadows. */
        List<Integer> peers = List.of();

        /** The most recently preferred route comes first. */
        final List<Route> preferredRoutes = new ArrayList<>();

        long preferenceEndNanos;

        final Map<Integer, Long> exclusionEndNanosByPeer = new HashMap<>();
    }

    private final NodeRuntime runtime;
    private final PeerLinks links;
    private final Relays relays;
    private final long maxQueuedBytes;
    private final Int2ObjectHashMap<LedgerRoutes> routesByLedger = new Int2ObjectHashMap<>();
    private final Set<ReplicaCall> calls = new LinkedHashSet<>();
    private final Long2ObjectHashMap<ReplicaCall.Attempt> attemptsByRequestId = new Long2ObjectHashMap<>();

    /** The configuration from which the peers in routesByLedger were computed. */
    private ClusterConfig cluster;

    private long lastRequestId;
    private long nextCheckNanos = Long.MAX_VALUE;

    /** A link with more than maxQueuedBytes unsent gets no further request. */
    public ReplicaClient(NodeRuntime runtime, PeerLinks links, Relays relays, long maxQueuedBytes) {
        this.runtime = runtime;
        this.links = links;
        this.relays = relays;
        this.maxQueuedBytes = maxQueuedBytes;
        cluster = runtime.getCluster();
    }

    /** Creates the client of a node that gets no health reports. */
    public ReplicaClient(NodeRuntime runtime, PeerLinks links, long maxQueuedBytes) {
        this(runtime, links, Relays.NONE, maxQueuedBytes);
    }

    /** Returns the replicas of ledger, starting with this node's zone, and then its standbys. */
    public List<Integer> listReplicas(int ledger) {
        return getRoutes(ledger).peers.stream()
                .filter(peer -> !NodeConfig.isShadow(peer))
                .toList();
    }

    /** Returns {@link #listReplicas}. A shadow runs because only its own node's copy answers, so that is its only sibling. */
    public List<Integer> listSiblings(int ledger) {
        int self = runtime.getSelf().index();
        return NodeConfig.isShadow(self) ? List.of(NodeConfig.toNodeIndex(self)) : listReplicas(ledger);
    }

    /** Returns {@link #listReplicas} and then the shadows, which drop messages unless they run. */
    public List<Integer> listComputations(int ledger) {
        return getRoutes(ledger).peers;
    }

    /** Returns the routes to the live computations of ledger: the preferred ones, and then the direct ones by distance. */
    public List<Route> rankLiveRoutes(int ledger) {
        List<Integer> livePeers = relays.findLiveNodes(ledger);
        return rankRoutes(ledger, livePeers::contains);
    }

    /** Returns {@link #rankLiveRoutes}, and then the routes to the replicas that no relay hears. */
    public List<Route> rankAllRoutes(int ledger) {
        List<Route> routes = rankLiveRoutes(ledger);
        routes.addAll(rankRoutes(ledger, peer -> !isLive(ledger, peer) && !NodeConfig.isShadow(peer)));
        return routes;
    }

    /** Ranks route first for ledger, until PREFERENCE_NANOS have passed without another call of this method. */
    public void preferRoute(int ledger, Route route) {
        LedgerRoutes routes = getRoutes(ledger);
        routes.preferredRoutes.remove(route);
        routes.preferredRoutes.addFirst(route);
        if (routes.preferredRoutes.size() > Quorum.REQUIRED_COUNT) {
            routes.preferredRoutes.removeLast();
        }
        routes.preferenceEndNanos = runtime.getNanoTime() + PREFERENCE_NANOS;
    }

    /** Makes {@link #isExcluded} hold for durationNanos, which replaces any earlier exclusion of peer. */
    public void excludePeer(int ledger, int peer, long durationNanos) {
        getRoutes(ledger).exclusionEndNanosByPeer.put(peer, runtime.getNanoTime() + durationNanos);
    }

    public boolean isExcluded(int ledger, int peer) {
        return runtime.getNanoTime() < getRoutes(ledger).exclusionEndNanosByPeer.getOrDefault(peer, Long.MIN_VALUE);
    }

    /** Sends message to peer, and returns false if the link is closed or congested. */
    public boolean trySend(int peer, ByteWriter message) {
        Link link = links.getLink(peer);
        boolean isWritable = isWritable(link);
        if (isWritable) {
            MessageFragments.sendMessage(link, message);
        }
        return isWritable;
    }

    /** Sends message to each of peers whose link can take it. */
    public void sendToAll(List<Integer> peers, ByteWriter message) {
        peers.forEach(peer -> trySend(peer, message));
    }

    /** Returns the link for route to a computation of ledger, or null if it is closed or congested. */
    public @Nullable Link findLink(int ledger, Route route) {
        Link link = route.isForwarded
                ? relays.findRelayLink(runtime.getCluster().getPeer(route.peer).zone(), ledger)
                : links.getLink(route.peer);
        if (link == null || !isWritable(link)) {
            return null;
        }
        return route.isForwarded ? new ForwardedLink(link, route.peer) : link;
    }

    /** Sends the first requests of call, whose callbacks may run before this method returns. */
    public void startCall(ReplicaCall call) {
        calls.add(call);
        advanceCall(call, runtime.getNanoTime());
    }

    /** Passes message, which starts with a varint request id, to its call. Returns false if its attempt has ended. */
    public boolean onReply(ByteReader message) {
        ReplicaCall.Attempt attempt = attemptsByRequestId.get(message.readVarint());
        if (attempt != null) {
            long nowNanos = runtime.getNanoTime();
            attempt.call.handleReply(attempt, message, nowNanos);
            advanceCall(attempt.call, nowNanos);
        }
        return attempt != null;
    }

    /** Handles closed links, hedges and timeouts, and returns when to call again. */
    public long doWork(long nowNanos) {
        if (nowNanos >= nextCheckNanos) {
            nextCheckNanos = Long.MAX_VALUE;
            for (ReplicaCall call : List.copyOf(calls)) {
                if (nowNanos >= call.nextCheckNanos) {
                    call.advance(nowNanos);
                }
                nextCheckNanos = Math.min(nextCheckNanos, call.nextCheckNanos);
            }
            nextCheckNanos = Math.max(nextCheckNanos, nowNanos + MIN_CHECK_INTERVAL_NANOS);
        }
        return calls.isEmpty() ? Long.MAX_VALUE : nextCheckNanos;
    }

    boolean isLive(int ledger, int peer) {
        return relays.findLiveNodes(ledger).contains(peer);
    }

    /** The ids start at a random value, because a relay can forward a reply that was meant for this node's previous process. */
    long createRequestId() {
        lastRequestId = lastRequestId == 0 ? runtime.getRandom().nextLong(1, 1L << 55) : lastRequestId + 1;
        return lastRequestId;
    }

    void addAttempt(ReplicaCall.Attempt attempt) {
        attemptsByRequestId.put(attempt.getRequestId(), attempt);
    }

    void removeAttempt(ReplicaCall.Attempt attempt) {
        attemptsByRequestId.remove(attempt.getRequestId());
    }

    void removeCall(ReplicaCall call) {
        calls.remove(call);
    }

    private void advanceCall(ReplicaCall call, long nowNanos) {
        call.advance(nowNanos);
        nextCheckNanos = Math.min(nextCheckNanos, call.nextCheckNanos);
    }

    private boolean isWritable(Link link) {
        return link.isOpen() && link.getQueuedBytes() <= maxQueuedBytes;
    }

    private List<Route> rankRoutes(int ledger, IntPredicate includesPeer) {
        LedgerRoutes routes = getRoutes(ledger);
        var ranked = new ArrayList<>(routes.preferredRoutes);
        ranked.removeIf(route -> !routes.peers.contains(route.peer) || !includesPeer.test(route.peer));
        for (int peer : routes.peers) {
            var route = new Route(peer, false);
            if (includesPeer.test(peer) && !ranked.contains(route)) {
                ranked.add(route);
            }
        }
        return ranked;
    }

    @SuppressWarnings("ReferenceEquality") // A change replaces the configuration, and equals would compare every node.
    private LedgerRoutes getRoutes(int ledger) {
        if (cluster != runtime.getCluster()) {
            cluster = runtime.getCluster();
            routesByLedger.values().forEach(routes -> routes.peers = List.of());
        }
        LedgerRoutes routes = routesByLedger.computeIfAbsent(ledger, _ -> new LedgerRoutes());
        if (routes.peers.isEmpty()) {
            NodeConfig self = runtime.getSelf();
            routes.peers = cluster.findComputations(ledger).stream()
                    .filter(node -> node.index() != self.index())
                    .sorted(Comparator.comparing((NodeConfig node) -> NodeConfig.isShadow(node.index()))
                            .thenComparing(node -> node.role() == Role.STANDBY)
                            .thenComparingInt(
                                    node -> Math.floorMod(node.zone() - self.zone(), ClusterConfig.ZONE_COUNT)))
                    .map(NodeConfig::index)
                    .toList();
        }
        if (runtime.getNanoTime() >= routes.preferenceEndNanos) {
            routes.preferredRoutes.clear();
        }
        return routes;
    }
}
