package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.Ping;
import com.hexmoor.server.schema.Pong;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.List;

/**
 * Finds a leader whose machine or network is slow, but not slow enough to lose an election. Every transfer crosses the
 * leader four times, so it gives way if its followers reach each other much faster than it reaches either. The pings
 * have their own links, where no log entries queue ahead of them.
 */
final class RoundTripMonitor {
    private static final long PING_INTERVAL_NANOS = 50_000_000;
    private static final int SAMPLE_COUNT = 5;
    private static final long UNKNOWN = 0;

    /** A healthy leader is busier than its followers, and so somewhat slower; see journal/sequencing-latency.md. */
    private static final double SLOWDOWN_FACTOR = 1.25;

    private static final long SLOWDOWN_MARGIN_NANOS = 1_000_000;
    /** A leader gives way after MIN_SLOW_PINGS if it exceeds its limit by this much, and after MAX_SLOW_PINGS if barely. */
    private static final double SEVERE_EXCESS_NANOS = 25_000_000;

    private static final int MIN_SLOW_PINGS = 4;
    private static final int MAX_SLOW_PINGS = 80;

    /** The number of fast pings, beyond the first SAMPLE_COUNT, after which no evidence of slowness remains. */
    private static final int RECOVERY_PINGS = 16;

    private static final long MIN_BACKOFF_NANOS = 60_000_000_000L;
    private static final long MAX_BACKOFF_NANOS = 60 * MIN_BACKOFF_NANOS;

    private static final class Peer {
        final int index;
        final long[] samples = new long[SAMPLE_COUNT];
        int nextSample;
        long medianNanos = UNKNOWN;

        /** The peer's median round trip to the third sequencer. */
        long reportedNanos = UNKNOWN;

        Peer(int index) {
            this.index = index;
        }

        void addSample(long roundTripNanos) {
            samples[nextSample] = roundTripNanos;
            nextSample = (nextSample + 1) % SAMPLE_COUNT;
            long[] sorted = samples.clone();
            Arrays.sort(sorted);
            medianNanos = sorted[SAMPLE_COUNT / 2];
        }
    }

    private final NodeRuntime runtime;
    private final PeerLinks links;
    private final List<Peer> peers;
    private long nextPingNanos;
    private long pingedPosition;
    private int fastPingCount;

    /** At 1, the leader gives way. */
    private double slownessEvidence;

    private long nextTransferNanos;
    private long backoffNanos = MIN_BACKOFF_NANOS;

    RoundTripMonitor(NodeRuntime runtime) {
        this.runtime = runtime;
        links = new PeerLinks(runtime);
        peers = runtime.getCluster().findNodes(Role.SEQUENCER).stream()
                .filter(node -> node.index() != runtime.getSelf().index())
                .map(node -> new Peer(node.index()))
                .toList();
        for (Peer peer : peers) {
            runtime.registerMetric(
                    "hexmoor_sequencer_round_trip_seconds",
                    "The median round trip to a peer under load, or 0.",
                    () -> peer.medianNanos / 1e9,
                    "peer",
                    runtime.getCluster().nodes().get(peer.index).id());
        }
    }

    void onPing(Link link, ByteReader message) {
        Peer third = peers.get(1 - findSlot(link));
        Ping ping = SchemaMessages.parseBody(Ping.parser(), message);
        link.send(SchemaMessages.encodeMessage(Pong.newBuilder()
                .setPingNanos(ping.getSendNanos())
                .setRoundTripNanos(third.medianNanos)
                .build()));
    }

    void onPong(Link link, ByteReader message) {
        Peer peer = peers.get(findSlot(link));
        Pong pong = SchemaMessages.parseBody(Pong.parser(), message);
        peer.addSample(Math.max(1, runtime.getNanoTime() - pong.getPingNanos()));
        peer.reportedNanos = pong.getRoundTripNanos();
    }

    /** Pings the peers while the committed position advances, and returns whether to transfer the leadership now. */
    boolean checkLeader(boolean isLeader, long position, long nowNanos) {
        if (position == pingedPosition || nowNanos < nextPingNanos) {
            return false;
        }
        pingedPosition = position;
        nextPingNanos = nowNanos + PING_INTERVAL_NANOS;
        ByteWriter ping = SchemaMessages.encodeMessage(
                Ping.newBuilder().setSendNanos(nowNanos).build());
        peers.forEach(peer -> links.getLink(peer.index).send(ping));

        long ownNanos = Math.min(peers.getFirst().medianNanos, peers.getLast().medianNanos);
        long followersNanos = Math.min(peers.getFirst().reportedNanos, peers.getLast().reportedNanos);
        long excessNanos = ownNanos - Math.round(SLOWDOWN_FACTOR * followersNanos) - SLOWDOWN_MARGIN_NANOS;
        double severity = excessNanos / SEVERE_EXCESS_NANOS;
        boolean isSlow = isLeader && followersNanos != UNKNOWN && excessNanos > 0;
        fastPingCount = isSlow ? 0 : Math.min(fastPingCount + 1, SAMPLE_COUNT);
        // Consecutive medians share their samples, so a short run of fast ones is mostly noise.
        double change = isSlow
                ? Math.clamp(severity * severity / MIN_SLOW_PINGS, 1.0 / MAX_SLOW_PINGS, 1.0 / MIN_SLOW_PINGS)
                : -1.0 / (fastPingCount < SAMPLE_COUNT ? MAX_SLOW_PINGS : RECOVERY_PINGS);
        slownessEvidence = Math.clamp(slownessEvidence + change, 0, 1);
        if (slownessEvidence < 1 || nowNanos < nextTransferNanos) {
            return false;
        }
        // Under a load that would slow any leader, the transfers become rare.
        nextTransferNanos = nowNanos + backoffNanos;
        backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
        runtime.log(
                Level.WARNING,
                "leader_slow",
                "round_trip_micros",
                ownNanos / 1000,
                "followers_round_trip_micros",
                followersNanos / 1000);
        return true;
    }

    private int findSlot(Link link) {
        return peers.getFirst().index == link.getPeer() ? 0 : 1;
    }
}
