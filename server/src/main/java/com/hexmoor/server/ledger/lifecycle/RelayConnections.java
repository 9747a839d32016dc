package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.HeapAllowance;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.SectionWriter;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FeedReport;
import com.hexmoor.server.schema.LastCopyNotice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A ledger node's links to the relays. Each replica is attached to one relay of every zone: the one that the
 * configuration routes its ledger to or, while that one is silent, a substitute. When a replica changes its relay, it
 * stays attached to the old one until the new one has served it for a while. While its leaf hears no majority, it is
 * attached to the root too, which is on the route of every sibling, whatever that one's configuration.
 */
public final class RelayConnections {
    private static final long RECONNECT_INTERVAL_NANOS = 100_000_000;
    private static final long ROUTING_INTERVAL_NANOS = 100_000_000;

    /** The relays of one zone for one ledger, by node index. */
    private static final class Route {
        List<Integer> candidates = List.of();

        /** The relay in use comes first. */
        final List<Integer> attached = new ArrayList<>();

        long changedNanos;
        long rootNeededUntilNanos = Long.MIN_VALUE;
    }

    /** Receives a section for an attached ledger. */
    @FunctionalInterface
    public interface SectionHandler {
        void onSection(RelayConnection relay, int kind, int ledger, ByteReader body);
    }

    private final NodeRuntime runtime;
    private final long startNanos;
    private final Int2ObjectHashMap<RelayConnection> connections = new Int2ObjectHashMap<>();

    /** By hosted ledger: a route for each zone, in order of preference. */
    private final Map<Integer, List<Route>> routes = new LinkedHashMap<>();

    private long settlingNanos;
    private long lastWorkNanos;
    private long nextRoutingNanos;
    private long lastReportNanos;
    private long reportedProgress;

    public RelayConnections(NodeRuntime runtime) {
        this.runtime = runtime;
        startNanos = runtime.getNanoTime();
        lastWorkNanos = startNanos;
        updateConfiguration();
    }

    /** Reads the node's ledgers and their routes from the current configuration. */
    public void updateConfiguration() {
        NodeConfig self = runtime.getSelf();
        settlingNanos = FeedProtocol.getSilenceTimeoutNanos(runtime.getCluster());
        for (int ledger : List.copyOf(routes.keySet())) {
            if (!self.ledgers().contains(ledger)) {
                getRoutes(ledger).forEach(route -> route.attached.forEach(relay -> detachReplica(ledger, relay)));
                routes.remove(ledger);
            }
        }
        // The nodes of a zone differ in their second choice, to share its load between the other two zones.
        int direction = self.index() % 2 == 0 ? 1 : -1;
        for (int rank = 0; rank < ClusterConfig.ZONE_COUNT; rank++) {
            int zone = Math.floorMod(self.zone() + direction * rank, ClusterConfig.ZONE_COUNT);
            List<List<NodeConfig>> relaysByLedger = new RelayTree(runtime.getCluster()).computeRoutes(zone);
            for (int ledger : self.ledgers()) {
                Route route = routes.computeIfAbsent(ledger, _ -> List.of(new Route(), new Route(), new Route()))
                        .get(rank);
                route.candidates = relaysByLedger.get(ledger).stream()
                        .map(NodeConfig::index)
                        .toList();
                updateRoute(ledger, route, runtime.getNanoTime());
            }
        }
    }

    /** Handles a FEED message after its type. */
    public void onFeed(Link link, ByteReader message, long nowNanos, SectionHandler handler) {
        RelayConnection relay = connections.get(link.getPeer());
        if (relay != null && relay.link.equals(link)) {
            SectionWriter.decodeSections(message, (kind, ledger, body) -> {
                if (kind == FeedProtocol.STATUS) {
                    relay.onStatus(body, nowNanos);
                    while (body.hasRemaining()) {
                        getRoutes(body.readVarintAsInt()).stream()
                                .filter(route -> route.attached.getFirst() == link.getPeer())
                                .forEach(route -> route.rootNeededUntilNanos = nowNanos + 2 * settlingNanos);
                    }
                } else if (kind == FeedProtocol.LAST_COPY) {
                    boolean isLastCopy = SchemaMessages.parseBody(LastCopyNotice.parser(), body)
                            .getIsLastCopy();
                    relay.lastCopyLedgers.set(ledger, isLastCopy && relay.attachedLedgers.get(ledger));
                } else if (relay.attachedLedgers.get(ledger)) {
                    handler.onSection(relay, kind, ledger, body);
                }
            });
        }
    }

    /** Reconnects and changes relays, and returns the time at which to call again at the latest. */
    public long doWork(long nowNanos) {
        // The silence of every relay is measured from now, because after this node's own pause, the relays' messages
        // may still be unread.
        if (nowNanos - lastWorkNanos > settlingNanos) {
            connections.values().forEach(relay -> relay.silentSinceNanos = nowNanos);
        }
        lastWorkNanos = nowNanos;
        if (nowNanos >= nextRoutingNanos) {
            nextRoutingNanos = nowNanos + ROUTING_INTERVAL_NANOS;
            routes.forEach((ledger, zones) -> zones.forEach(route -> updateRoute(ledger, route, nowNanos)));
        }
        long deadlineNanos = Long.MAX_VALUE;
        for (Map.Entry<Integer, RelayConnection> entry : connections.entrySet()) {
            RelayConnection relay = entry.getValue();
            long dueNanos = relay.link.isOpen() ? Long.MAX_VALUE : relay.createdNanos + RECONNECT_INTERVAL_NANOS;
            if (nowNanos >= dueNanos) {
                var successor = new RelayConnection(runtime, entry.getKey());
                successor.attachedLedgers.or(relay.attachedLedgers);
                successor.silentSinceNanos = relay.silentSinceNanos;
                entry.setValue(successor);
                lastReportNanos = 0;
            } else {
                deadlineNanos = Math.min(deadlineNanos, dueNanos);
            }
        }
        return deadlineNanos;
    }

    /** Returns the relay that should feed ledger: the first that has been live for a while, or else any live one. */
    public @Nullable RelayConnection chooseRelay(int ledger, long nowNanos) {
        RelayConnection chosen = null;
        for (Route route : getRoutes(ledger)) {
            for (int index = 0; index < route.attached.size(); index++) {
                RelayConnection relay = getConnection(route.attached.get(index));
                if (nowNanos - startNanos < 2 * settlingNanos
                        && relay.link.isOpen()
                        && route.equals(getRoutes(ledger).getFirst())) {
                    // At start, another zone's relay may merely be the first to answer.
                    return relay.isLive(nowNanos) ? relay : null;
                }
                if (relay.isStable(nowNanos)) {
                    return relay;
                }
                chosen = chosen == null && relay.isLive(nowNanos) ? relay : chosen;
            }
        }
        return chosen;
    }

    /** Returns whether some zone hears no other copy of ledger, and fewer than two zones hear one. */
    public boolean isLastCopy(int ledger, long nowNanos) {
        // Without a sequencer leader no relay is live, but reads with a position still need a second computation.
        boolean hasLiveRelay = chooseRelay(ledger, nowNanos) != null;
        int liveZoneCount = 0;
        int siblingZoneCount = 0;
        for (Route route : getRoutes(ledger)) {
            List<RelayConnection> liveRelays = route.attached.stream()
                    .map(this::getConnection)
                    .filter(relay -> hasLiveRelay ? relay.isLive(nowNanos) : relay.isReporting(nowNanos))
                    .toList();
            liveZoneCount += liveRelays.isEmpty() ? 0 : 1;
            siblingZoneCount += liveRelays.stream().allMatch(relay -> relay.lastCopyLedgers.get(ledger)) ? 0 : 1;
        }
        return siblingZoneCount < Math.min(2, liveZoneCount);
    }

    public boolean hasRelayForEveryLedger(long nowNanos) {
        return routes.keySet().stream().allMatch(ledger -> chooseRelay(ledger, nowNanos) != null);
    }

    /**
     * Reports often while progress changes, and only as a heartbeat otherwise. Returns when the next report is due.
     *
     * @param progress the sum of the replicas' executed positions
     */
    public long addReportsIfDue(
            long progress,
            IntFunction<ReplicaReport> createReport,
            IntFunction<HeapAllowance> computeAllowance,
            long nowNanos) {
        long busyIntervalNanos = FeedProtocol.getReportIntervalNanos(runtime.getCluster());
        long idleIntervalNanos = FeedProtocol.getHeartbeatIntervalNanos(runtime.getCluster());
        long dueNanos = lastReportNanos + (progress == reportedProgress ? idleIntervalNanos : busyIntervalNanos);
        if (nowNanos < dueNanos && lastReportNanos != 0) {
            return dueNanos;
        }
        lastReportNanos = nowNanos;
        reportedProgress = progress;
        var report = new ByteWriter();
        routes.forEach((ledger, zones) -> {
            FeedReport body = FeedReport.newBuilder()
                    .setReport(createReport.apply(ledger).toProto(runtime.getMaxMessageBytes() / 2))
                    .setAllowance(computeAllowance.apply(ledger).toProto())
                    .build();
            SchemaMessages.appendBody(body, report.clear());
            for (Route route : zones) {
                for (int relay : route.attached) {
                    getConnection(relay)
                            .output
                            .addSection(FeedProtocol.REPORT, ledger, report.getLength())
                            .writeBytes(report);
                }
            }
        });
        return nowNanos + idleIntervalNanos;
    }

    public void flush(long nowNanos) {
        for (RelayConnection relay : connections.values()) {
            relay.flush(nowNanos);
        }
    }

    private List<Route> getRoutes(int ledger) {
        return routes.getOrDefault(ledger, List.of());
    }

    private RelayConnection getConnection(int relay) {
        return Objects.requireNonNull(connections.get(relay));
    }

    /** Attaches to the candidates up to the first that is not silent. The silent ones are thereby heard if they return. */
    private void updateRoute(int ledger, Route route, long nowNanos) {
        int neededCount = 0;
        RelayConnection current;
        do {
            current = attachReplica(ledger, route, route.candidates.get(neededCount++), nowNanos);
        } while (neededCount < route.candidates.size() && nowNanos - current.silentSinceNanos > 2 * settlingNanos);
        int currentIndex = route.attached.indexOf(current.link.getPeer());
        if (currentIndex != 0) {
            Collections.swap(route.attached, 0, currentIndex);
            route.changedNanos = nowNanos;
        }
        if (nowNanos < route.rootNeededUntilNanos) {
            attachReplica(ledger, route, route.candidates.getLast(), nowNanos);
        } else if (route.attached.size() > neededCount
                && Math.min(current.getLiveNanos(nowNanos), nowNanos - route.changedNanos) >= 2 * settlingNanos) {
            List<Integer> needed = route.candidates.subList(0, neededCount);
            route.attached.stream()
                    .filter(relay -> !needed.contains(relay))
                    .forEach(relay -> detachReplica(ledger, relay));
            route.attached.retainAll(needed);
        }
    }

    /** A replica's first report attaches it on the relay's side. */
    private RelayConnection attachReplica(int ledger, Route route, int relayIndex, long nowNanos) {
        if (!route.attached.contains(relayIndex)) {
            connections
                    .computeIfAbsent(relayIndex, _ -> new RelayConnection(runtime, relayIndex))
                    .attachedLedgers
                    .set(ledger);
            route.attached.add(relayIndex);
            route.changedNanos = nowNanos;
            lastReportNanos = 0;
        }
        return getConnection(relayIndex);
    }

    private void detachReplica(int ledger, int relayIndex) {
        RelayConnection relay = getConnection(relayIndex);
        relay.attachedLedgers.clear(ledger);
        relay.lastCopyLedgers.clear(ledger);
        relay.addSection(FeedProtocol.DETACH, ledger);
        if (relay.attachedLedgers.isEmpty()) {
            relay.link.close();
            connections.remove(relayIndex);
        }
    }
}
