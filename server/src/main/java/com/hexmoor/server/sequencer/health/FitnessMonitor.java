package com.hexmoor.server.sequencer.health;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.LeaderFitness;
import com.hexmoor.server.schema.Ping;
import com.hexmoor.server.schema.Pong;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how well this sequencer would serve clients as the leader, and exchanges that {@link LeaderFitness} with the other
 * voters. The pings have their own links, where no log entries queue ahead of them.
 */
final class FitnessMonitor {
    private static final int PING_SAMPLE_COUNT = 20;
    private static final int GATEWAY_SAMPLE_COUNT = 10;
    private static final long GATEWAY_INTERVAL_NANOS = 100_000_000;
    private static final long REPORT_LIFETIME_NANOS = 1_000_000_000;

    /** A mean round trip counts only above this, because the pauses of any busy machine raise it. */
    static final long MEAN_ALLOWANCE_NANOS = 10_000_000;

    private static final long UNREACHABLE_NANOS = 10_000_000_000L;

    private static final class Peer {
        final RoundTripSamples samples = new RoundTripSamples(PING_SAMPLE_COUNT);
        Pong pong = Pong.getDefaultInstance();

        long computeRoundTripNanos() {
            return Math.max(samples.computeRecentMedian(), samples.computeMean() - MEAN_ALLOWANCE_NANOS);
        }

        boolean isAnswering(long nowNanos) {
            return pong.getPingNanos() != 0 && nowNanos - pong.getPingNanos() < REPORT_LIFETIME_NANOS;
        }
    }

    private final NodeRuntime runtime;
    private final PeerLinks links;

    /** The other voters, by node index. */
    private final Map<Integer, Peer> peers = new TreeMap<>();

    private final Map<Link, NodeProbe> gateways = new LinkedHashMap<>();

    /** By node index. They outlast a link, whose first sample alone would make a slow gateway look fast. */
    private final Map<Integer, RoundTripSamples> gatewaySamples = new TreeMap<>();

    private @Nullable LeaderFitness offeredFitness;
    private long nextGatewayProbeNanos;

    FitnessMonitor(NodeRuntime runtime) {
        this.runtime = runtime;
        links = new PeerLinks(runtime);
        updatePeers();
    }

    void onPing(Link link, ByteReader message) {
        Peer peer = peers.get(link.getPeer());
        Pong.Builder pong = Pong.newBuilder()
                .setPingNanos(SchemaMessages.parseBody(Ping.parser(), message).getSendNanos())
                .setRoundTripNanos(peer == null ? 0 : peer.computeRoundTripNanos());
        if (offeredFitness != null) {
            pong.setFitness(offeredFitness);
        }
        link.send(SchemaMessages.encodeMessage(pong.build()));
    }

    void onPong(Link link, ByteReader message) {
        Peer peer = peers.get(link.getPeer());
        if (peer != null) {
            peer.pong = SchemaMessages.parseBody(Pong.parser(), message);
            peer.samples.addSample(runtime.getNanoTime() - peer.pong.getPingNanos());
        }
    }

    void onGatewayReply(Link link) {
        NodeProbe probe = gateways.get(link);
        if (probe != null) {
            probe.onReply(runtime.getNanoTime());
        }
    }

    /** Pings the other voters, and probes the links that the gateways have opened. */
    void sendProbes(Collection<Link> gatewayLinks, long nowNanos) {
        updatePeers();
        ByteWriter ping = SchemaMessages.encodeMessage(
                Ping.newBuilder().setSendNanos(nowNanos).build());
        peers.keySet().forEach(peer -> links.getLink(peer).send(ping));
        if (nowNanos >= nextGatewayProbeNanos) {
            nextGatewayProbeNanos = nowNanos + GATEWAY_INTERVAL_NANOS;
            gateways.keySet().retainAll(gatewayLinks);
            gatewayLinks.forEach(link -> gateways.computeIfAbsent(
                            link,
                            _ -> new NodeProbe(
                                    link,
                                    gatewaySamples.computeIfAbsent(
                                            link.getPeer(), _ -> new RoundTripSamples(GATEWAY_SAMPLE_COUNT))))
                    .sendRequest(nowNanos));
        }
    }

    /** Returns this node's fitness, which its next pongs carry if it could take the leadership. */
    LeaderFitness updateFitness(LeaderHandover.LocalState state, long nowNanos) {
        List<NodeProbe> answering = gateways.values().stream()
                .filter(probe -> probe.isAnswering(nowNanos))
                .toList();
        long gatewayNanos = (long) answering.stream()
                .mapToLong(probe -> probe.samples.computeMean())
                .average()
                .orElse(0);
        LeaderFitness fitness = LeaderFitness.newBuilder()
                .setGatewayCount(
                        state.hasReplicaReports()
                                ? (int) answering.stream()
                                        .map(probe -> probe.link.getPeer())
                                        .distinct()
                                        .count()
                                : 0)
                .setIsNearDiskReserve(state.isNearDiskReserve())
                .setMajorityNanos(computeMajorityRoundTrip(nowNanos))
                .setGatewayNanos(gatewayNanos)
                .build();
        boolean isLeaving = runtime.getCluster()
                .layout()
                .sequencerChange()
                .leaving()
                .contains(runtime.getSelf().index());
        offeredFitness = state.canLead() && !isLeaving ? fitness : null;
        return fitness;
    }

    /** Returns the recent offers of the other voters, by node index. */
    Map<Integer, LeaderFitness> listOffers(long nowNanos) {
        var offers = new TreeMap<Integer, LeaderFitness>();
        peers.forEach((index, peer) -> {
            if (peer.isAnswering(nowNanos) && peer.pong.hasFitness()) {
                offers.put(index, peer.pong.getFitness());
            }
        });
        return offers;
    }

    /** Each round trip is the longer of both sides' measurements, because a node that lacks CPU pings only while it runs. */
    private long computeMajorityRoundTrip(long nowNanos) {
        return peers.values().stream()
                .mapToLong(peer -> peer.isAnswering(nowNanos)
                        ? Math.max(peer.computeRoundTripNanos(), peer.pong.getRoundTripNanos())
                        : UNREACHABLE_NANOS)
                .sorted()
                .skip((peers.size() - 1) / 2)
                .findFirst()
                .orElse(0);
    }

    private void updatePeers() {
        Layout layout = runtime.getCluster().layout();
        for (int index : List.copyOf(peers.keySet())) {
            if (layout.isRemoved(index)) {
                peers.remove(index);
                runtime.removeMetrics("peer", layout.nodes().get(index).id());
            }
        }
        for (NodeConfig voter : layout.findVoters()) {
            if (voter.index() != runtime.getSelf().index() && !peers.containsKey(voter.index())) {
                var peer = new Peer();
                peers.put(voter.index(), peer);
                runtime.registerMetric(
                        "hexmoor_sequencer_round_trip_seconds",
                        "The median round trip to a peer, or 0.",
                        () -> peer.samples.computeRecentMedian() / 1e9,
                        "peer",
                        voter.id());
            }
        }
    }
}
