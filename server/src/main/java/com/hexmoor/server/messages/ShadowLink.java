package com.hexmoor.server.messages;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.runtime.Link;

/**
 * A link of which one end or both belong to a node's shadow. It is the only user of connection, whose peer is the node.
 *
 * @param isLocalShadow whether this end belongs to this node's shadow
 */
public record ShadowLink(Link connection, boolean isLocalShadow, boolean isPeerShadow) implements Link {
    /** Returns the connection between two nodes that carries link. */
    public static Link getConnection(Link link) {
        return link instanceof ShadowLink shadowLink ? shadowLink.connection : link;
    }

    /** Returns whether a message that arrives on link is for this node's shadow. */
    public static boolean endsAtLocalShadow(Link link) {
        Link direct = link instanceof ForwardedLink forwarded ? forwarded.carrier() : link;
        return direct instanceof ShadowLink shadowLink && shadowLink.isLocalShadow;
    }

    @Override
    public int getPeer() {
        return connection.getPeer() + (isPeerShadow ? NodeConfig.SHADOW_INDEX_OFFSET : 0);
    }

    @Override
    public int getMaxMessageBytes() {
        return connection.getMaxMessageBytes();
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        connection.send(bytes, offset, length);
    }

    @Override
    public long getQueuedBytes() {
        return connection.getQueuedBytes();
    }

    @Override
    public boolean isOpen() {
        return connection.isOpen();
    }

    @Override
    public void close() {
        connection.close();
    }
}
