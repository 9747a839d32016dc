package com.hexmoor.server.process.net;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.runtime.Link;
import io.netty.channel.Channel;
import java.util.function.Function;

/** A connection to the node port. TLS has required a certificate before the first frame arrives. */
final class AcceptedNodeHandler extends LinkHandler {
    private final Function<LinkPurpose, ManagedLink.Listener> listeners;

    AcceptedNodeHandler(Transport transport, Channel channel, Function<LinkPurpose, ManagedLink.Listener> listeners) {
        super(transport, channel, channel.eventLoop(), true, Link.MAX_MESSAGE_BYTES);
        this.listeners = listeners;
    }

    @Override
    void onFirstFrame(byte[] frame) {
        NodeConfig peer = authenticatePeer();
        createLink(peer.index(), listeners.apply(LinkPurpose.decodePreamble(frame)), true);
        ConnectionTable.setOwner(channel, peer.id());
        enableWrites();
    }

    @Override
    void onClosed(String reason) {
        if (!hasLink()) {
            transport.reportRefused(channel, reason);
        }
    }
}
