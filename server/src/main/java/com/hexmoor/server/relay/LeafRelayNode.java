package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.RelayTree;
import com.hexmoor.server.runtime.CoalescedMessage;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.wire.FeedProtocol;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A relay between its zone's root relay and some of the ledger nodes. It passes their messages unread, so that the root
 * exchanges one message with it in place of one with each node.
 */
public final class LeafRelayNode implements Node {
    private static final long IDLE_INTERVAL_NANOS = 200_000_000;

    /** A tick's replies arrive over milliseconds, and reach the root in a few messages. */
    private static final int MAX_MESSAGES_PER_FLUSH = 16;

    private final PeerLinks links;
    private final NodeConfig root;
    private final long messageIntervalNanos;
    private final Map<Link, Long> channelsByLink = new HashMap<>();
    private final Map<Long, Link> linksByChannel = new LinkedHashMap<>();
    private Trunk trunk;
    private boolean hasHeardRoot;
    private long lastChannel;
    private long nextFlushNanos;

    /** The messages for ledger nodes in the root's last tick. */
    private int tickMessageCount;

    public LeafRelayNode(NodeRuntime runtime) {
        links = new PeerLinks(runtime);
        root = new RelayTree(runtime.getCluster()).getRoot(runtime.getSelf().zone());
        messageIntervalNanos = FeedProtocol.getMessageIntervalNanos(runtime.getCluster());
        trunk = openTrunk();
        runtime.registerMetric("hexmoor_relay_leaf_links", "Ledger nodes on this leaf.", linksByChannel::size);
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        if (link.equals(trunk.link)) {
            hasHeardRoot = true;
            tickMessageCount = 0;
            message.readByte();
            Trunk.decodeItems(message, this::sendToNode);
        } else if (trunk.link.isOpen()) {
            long channel = getOrOpenChannel(link);
            trunk.addMessage(channel, link.getPeer(), message.getArray(), message.getOffset(), message.getRemaining());
        } else {
            link.close();
        }
    }

    @Override
    public void onClosed(Link link) {
        Long channel = channelsByLink.remove(link);
        if (channel != null) {
            linksByChannel.remove(channel);
            trunk.addClose(channel, link.getPeer());
        }
    }

    @Override
    public long doWork(long nowNanos) {
        if (!trunk.link.isOpen()) {
            // A link must deliver a prefix of its messages, and some may be lost with the trunk.
            linksByChannel.values().forEach(Link::close);
            linksByChannel.clear();
            channelsByLink.clear();
            trunk = openTrunk();
        }
        if (trunk.hasOutput()) {
            if (nowNanos < nextFlushNanos) {
                return nextFlushNanos;
            }
            // Replies to a small tick wait no longer than the root's next tick does.
            int messageCount = Math.min(MAX_MESSAGES_PER_FLUSH, TickCost.LEAF_WEIGHT * tickMessageCount);
            nextFlushNanos = nowNanos + messageCount * messageIntervalNanos;
            trunk.flush();
        }
        return nowNanos + IDLE_INTERVAL_NANOS;
    }

    @Override
    public NodeStatus getStatus() {
        boolean ready = hasHeardRoot && trunk.link.isOpen();
        return new NodeStatus(ready, false, 0, List.of(), ready ? List.of() : List.of("it waits for " + root.id()));
    }

    private Trunk openTrunk() {
        hasHeardRoot = false;
        return new Trunk(links.getLink(root.index()));
    }

    private long getOrOpenChannel(Link link) {
        Long channel = channelsByLink.get(link);
        if (channel == null) {
            channel = ++lastChannel;
            channelsByLink.put(link, channel);
            linksByChannel.put(channel, link);
        }
        return channel;
    }

    private void sendToNode(long channel, int peer, ByteReader message) {
        tickMessageCount++;
        Link link = linksByChannel.get(channel);
        if (link == null) {
            return;
        }
        if (message.hasRemaining() && link.getQueuedBytes() <= CoalescedMessage.MAX_QUEUED_BYTES) {
            link.send(message.getArray(), message.getOffset(), message.getRemaining());
        } else {
            link.close();
        }
    }
}
