package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A root relay's leaves. It presents each ledger node behind one as a link of its own. */
final class Leaves {
    private static final class Leaf {
        final Trunk trunk;
        final Map<Long, Channel> channels = new LinkedHashMap<>();
        long lastChannel;

        Leaf(Link link) {
            trunk = new Trunk(link);
        }
    }

    private final class Channel implements Link {
        private final Leaf leaf;
        private final long number;
        private final int peer;
        private boolean open = true;

        Channel(Leaf leaf, long number, int peer) {
            this.leaf = leaf;
            this.number = number;
            this.peer = peer;
        }

        @Override
        public int getPeer() {
            return peer;
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            if (open) {
                leaf.trunk.addMessage(number, peer, bytes, offset, length);
            }
        }

        @Override
        public long getQueuedBytes() {
            return leaf.trunk.link.getQueuedBytes();
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public void close() {
            if (open) {
                open = false;
                leaf.channels.remove(number);
                leaf.trunk.addClose(number, peer);
                closedChannels.add(this);
            }
        }
    }

    private final Node receiver;
    private final Map<Link, Leaf> leaves = new LinkedHashMap<>();
    private final ArrayDeque<Channel> closedChannels = new ArrayDeque<>();

    /** receiver gets the messages and closings of the ledger nodes' links. */
    Leaves(Node receiver) {
        this.receiver = receiver;
    }

    /** Returns the index of the node at the other end of the socket that carries link. */
    static int getNextHop(Link link) {
        return link instanceof Channel channel ? channel.leaf.trunk.link.getPeer() : link.getPeer();
    }

    void onMultiplexed(Link link, ByteReader items) {
        Leaf leaf = leaves.computeIfAbsent(link, Leaf::new);
        Trunk.decodeItems(items, (number, peer, message) -> {
            if (number > leaf.lastChannel) {
                leaf.lastChannel = number;
                leaf.channels.put(number, new Channel(leaf, number, peer));
            }
            Channel channel = leaf.channels.get(number);
            if (channel != null && message.hasRemaining()) {
                receiver.onMessage(channel, message);
            } else if (channel != null) {
                channel.close();
            }
        });
    }

    void onClosed(Link link) {
        Leaf leaf = leaves.remove(link);
        if (leaf != null) {
            List.copyOf(leaf.channels.values()).forEach(Channel::close);
        }
    }

    /** Reports the closed links, and sends each leaf its output as one message. */
    void flush() {
        while (!closedChannels.isEmpty()) {
            receiver.onClosed(closedChannels.remove());
        }
        leaves.values().forEach(leaf -> leaf.trunk.flush());
    }
}
