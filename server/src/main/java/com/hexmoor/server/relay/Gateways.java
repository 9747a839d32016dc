package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.ClusterHealth;
import com.hexmoor.server.wire.MessageType;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** The gateways that are subscribed to a relay. A gateway's slot is its node index. */
final class Gateways {
    private static final short NO_SLOT = -1;
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    private final @Nullable GatewayPeer[] bySlot;
    private final List<GatewayPeer> subscribed = new ArrayList<>();
    private final Long2LongHashMap slotsBySession = new Long2LongHashMap(NO_SLOT);
    private final ByteWriter message = new ByteWriter();

    Gateways(int nodeCount) {
        bySlot = new GatewayPeer[nodeCount];
    }

    void subscribe(Link link, long session) {
        GatewayPeer replaced = bySlot[link.getPeer()];
        if (replaced != null) {
            remove(replaced.link());
            // A delayed subscription may replace a newer one, whose gateway then has to subscribe again.
            replaced.link().close();
        }
        var gateway = new GatewayPeer(link, session, new ResultStream());
        bySlot[link.getPeer()] = gateway;
        subscribed.add(gateway);
        slotsBySession.put(session, link.getPeer());
    }

    void remove(Link link) {
        GatewayPeer gateway = findByLink(link);
        if (gateway != null) {
            bySlot[link.getPeer()] = null;
            subscribed.remove(gateway);
            slotsBySession.remove(gateway.session());
        }
    }

    @Nullable
    GatewayPeer findByLink(Link link) {
        GatewayPeer gateway = findBySlot(link.getPeer());
        return gateway != null && gateway.link().equals(link) ? gateway : null;
    }

    @Nullable
    GatewayPeer findBySlot(int slot) {
        return slot == NO_SLOT ? null : bySlot[slot];
    }

    /** Tells the chunk's gateway its position, and returns the gateway's slot. */
    short placeChunk(Batch.Chunk chunk, long firstPosition, long timeMillis) {
        short slot = (short) slotsBySession.get(chunk.session());
        GatewayPeer gateway = findBySlot(slot);
        if (gateway != null) {
            gateway.results().addPlacement(chunk.sequenceNumber(), firstPosition, timeMillis);
        }
        return slot;
    }

    boolean hasResults() {
        for (int index = 0; index < subscribed.size(); index++) {
            if (!subscribed.get(index).results().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the number of messages sent. */
    int sendResults() {
        int sentCount = 0;
        for (GatewayPeer gateway : subscribed) {
            if (!gateway.results().isEmpty()) {
                gateway.results().drainTo(message.clear().writeByte(MessageType.RESULTS));
                send(gateway);
                sentCount++;
            }
        }
        return sentCount;
    }

    void sendHealth(ClusterHealth health) {
        health.encode(message.clear().writeByte(MessageType.HEALTH));
        subscribed.forEach(this::send);
    }

    private void send(GatewayPeer gateway) {
        gateway.link().send(message);
        if (gateway.link().getQueuedBytes() > MAX_QUEUED_BYTES) {
            gateway.link().close();
        }
    }
}
