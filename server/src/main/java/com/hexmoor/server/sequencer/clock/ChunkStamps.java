package com.hexmoor.server.sequencer.clock;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Confirms times of the {@link GroupClock} by the wall-clock stamps of gateways' chunks, which saves the round trip of
 * {@link ClockRounds}. A confirmed time is right if either the group's time or the gateways' clocks are: it is ahead of
 * neither, and behind neither by more than 2 ms and three quarters of a round trip between sequencers.
 * Each stamp is first corrected by its gateway's {@link StampOffset}. See journal/chunk-stamps.md.
 */
public final class ChunkStamps {
    /** The minimum time of a chunk that only a round can confirm. */
    public static final long UNCONFIRMABLE = Long.MAX_VALUE;

    private final NodeRuntime runtime;
    private final GroupClock clock;
    private final List<? extends PeerClock> peerClocks;
    private final GatewayClockReader gatewayClocks;

    /** Whether no peer has another clock than this node's, so that a round proves no more than any stamp. */
    private final boolean isSingleHost;

    /** By the gateway's node index. */
    private final Map<Integer, StampOffset> offsets = new HashMap<>();

    private long confirmedEpochMillis = GroupClock.UNKNOWN_TIME;

    public ChunkStamps(
            NodeRuntime runtime,
            GroupClock clock,
            List<? extends PeerClock> peerClocks,
            GatewayClockReader gatewayClocks) {
        this.runtime = runtime;
        this.clock = clock;
        this.peerClocks = peerClocks;
        this.gatewayClocks = gatewayClocks;
        isSingleHost = runtime.getCluster().findNodes(Role.SEQUENCER).stream()
                .allMatch(node -> node.host().equals(runtime.getSelf().host()));
    }

    /** Returns a time that has passed by the group's clock and by a gateway's in another zone. */
    public long getConfirmedEpochMillis() {
        return confirmedEpochMillis;
    }

    /** Handles a chunk that the node with index gateway sent at stampMillis, and returns the lowest time that its batch may have. */
    public long addStamp(int gateway, long stampMillis) {
        NodeConfig sender = runtime.getCluster().getPeer(gateway);
        if (!isSingleHost && sender.host().equals(runtime.getSelf().host())) {
            // A suspension of this machine stops the gateway's clock too.
            return UNCONFIRMABLE;
        }
        long generation = 0;
        long roundTripNanos = Long.MAX_VALUE;
        for (PeerClock peerClock : peerClocks) {
            generation = Math.max(generation, peerClock.getGeneration());
            roundTripNanos = Math.min(roundTripNanos, peerClock.getRoundTripNanos());
        }
        long groupMillis = clock.getCurrentEpochMillis(generation);
        if (groupMillis == GroupClock.UNKNOWN_TIME) {
            return UNCONFIRMABLE;
        }
        // A stamp from another region is half a round trip old at best, so that alone would leave no margin for
        // queueing.
        long toleranceMillis = GroupClock.ROUNDING_ERROR_MILLIS + 3 * roundTripNanos / 4_000_000;
        StampOffset offset = offsets.computeIfAbsent(gateway, _ -> new StampOffset());
        long correctedMillis = offset.correctStamp(stampMillis);
        if (correctedMillis >= groupMillis - toleranceMillis && correctedMillis <= groupMillis + toleranceMillis) {
            offset.discardSamples();
            // The clocks of one zone may be slewed together, so only another zone's shows that a time has passed.
            if (sender.zone() != runtime.getSelf().zone()) {
                confirmedEpochMillis = Math.max(confirmedEpochMillis, Math.min(correctedMillis + 1, groupMillis));
            }
        }
        return Math.max(correctedMillis, groupMillis) - toleranceMillis;
    }

    /** Reports that a round which started after the arrival of such a chunk has confirmed roundEpochMillis. */
    public void recordRound(int gateway, long stampMillis, long roundEpochMillis) {
        StampOffset offset = offsets.get(gateway);
        if (offset == null) {
            return;
        }
        offset.addSample(stampMillis, roundEpochMillis);
        if (offset.needsReading()) {
            gatewayClocks.requestTime(gateway, epochMillis -> offset.addReading(epochMillis, roundEpochMillis));
        }
    }

    /** Forgets the confirmed time, because the group's time may step back. */
    public void reset() {
        confirmedEpochMillis = GroupClock.UNKNOWN_TIME;
        offsets.clear();
    }
}
