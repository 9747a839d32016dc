package com.hexmoor.server.relay.gateways;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.RelayHealth;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.relay.limits.LinkQueues;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** The gateways that are subscribed to a relay. */
public final class Gateways {
    private static final int NO_NODE = -1;

    private final List<GatewayPeer> subscribed = new ArrayList<>();
    private final Long2LongHashMap nodesBySession = new Long2LongHashMap(NO_NODE);
    private final ByteWriter message = new ByteWriter();
    private final long maxQueuedBytes;
    private @Nullable GatewayPeer[] byNode = {};
    private boolean hasUrgentResults;

    public Gateways(long maxQueuedBytes) {
        this.maxQueuedBytes = maxQueuedBytes;
    }

    public void subscribe(Link link, long session) {
        byNode = Arrays.copyOf(byNode, Math.max(byNode.length, link.getPeer() + 1));
        GatewayPeer replaced = byNode[link.getPeer()];
        if (replaced != null) {
            remove(replaced.link);
            // The replaced link is closed, because a delayed subscription may replace a newer one, whose gateway then
            // has to subscribe again.
            replaced.link.close();
        }
        var gateway = new GatewayPeer(link, session);
        byNode[link.getPeer()] = gateway;
        subscribed.add(gateway);
        nodesBySession.put(session, link.getPeer());
    }

    public void remove(Link link) {
        GatewayPeer gateway = findByNode(link.getPeer());
        if (gateway != null && gateway.link.equals(link)) {
            byNode[link.getPeer()] = null;
            subscribed.remove(gateway);
            nodesBySession.remove(gateway.session);
        }
    }

    /** Returns the stream to which the caller adds a result for the gateway with index node, if it is subscribed. */
    @Nullable
    ResultStream findResults(int node, boolean isConfirmed) {
        GatewayPeer gateway = findByNode(node);
        if (gateway == null) {
            return null;
        }
        gateway.hasUrgentResults = true;
        hasUrgentResults = true;
        return isConfirmed ? gateway.confirmedResults : gateway.results;
    }

    /** Like {@link #findResults(int, boolean)}, but only while link is the gateway's subscription. */
    public @Nullable ResultStream findResults(Link link) {
        GatewayPeer gateway = findByNode(link.getPeer());
        return gateway != null && gateway.link.equals(link) ? findResults(link.getPeer(), false) : null;
    }

    /** Tells the chunk's gateway its position, and returns the gateway's node index, or a negative number. */
    int placeChunk(Batch.Chunk chunk, long firstPosition, long timeMillis) {
        int node = (int) nodesBySession.get(chunk.session());
        GatewayPeer gateway = findByNode(node);
        if (gateway != null) {
            gateway.results.addPlacement(chunk.sequenceNumber(), firstPosition, timeMillis);
        }
        return node;
    }

    public boolean hasUrgentResults() {
        return hasUrgentResults;
    }

    /** Returns the number of gateways to which it sent. */
    public int sendUrgentResults() {
        int sentCount = 0;
        for (GatewayPeer gateway : subscribed) {
            if (gateway.hasUrgentResults) {
                sendResults(gateway);
                sentCount++;
            }
        }
        hasUrgentResults = false;
        return sentCount;
    }

    /** Sends every gateway health and all of its results, which share a packet. */
    public void sendHealth(RelayHealth health, NodeRuntime runtime) {
        health.encodeMessages(
                runtime.getMaxMessageBytes(), part -> subscribed.forEach(gateway -> gateway.link.send(part)));
        subscribed.forEach(this::sendResults);
        hasUrgentResults = false;
        LinkQueues.enforceLimit(subscribed, gateway -> gateway.link, maxQueuedBytes);
    }

    /** The first stream has the placements, which must precede the outcomes. */
    private void sendResults(GatewayPeer gateway) {
        sendStream(gateway.link, MessageType.RESULTS, gateway.results);
        sendStream(gateway.link, MessageType.CONFIRMED_RESULTS, gateway.confirmedResults);
        gateway.hasUrgentResults = false;
    }

    private void sendStream(Link link, MessageType type, ResultStream results) {
        if (!results.isEmpty()) {
            results.splitIntoParts(
                    link.getMaxMessageBytes() - 1,
                    part -> link.send(type.startMessage(message.clear()).writeBytes(part)));
            results.clear();
        }
    }

    private @Nullable GatewayPeer findByNode(int node) {
        return node >= 0 && node < byNode.length ? byNode[node] : null;
    }
}
