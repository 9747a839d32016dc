package com.hexmoor.server.process.net;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.runtime.Link;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Function;

/** A connection to the node port. TLS has required a certificate before the first frame arrives. */
final class AcceptedNodeHandler extends LinkHandler {
    private final Function<LinkPurpose, ManagedLink.Listener> listeners;

    /** A peer that tests an address, and a TCP health check, close without sending anything. */
    private boolean hasReceivedBytes;

    AcceptedNodeHandler(Transport transport, Channel channel, Function<LinkPurpose, ManagedLink.Listener> listeners) {
        super(transport, channel, channel.eventLoop(), true, Link.MAX_MESSAGE_BYTES);
        this.listeners = listeners;
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                hasReceivedBytes = true;
                context.fireChannelRead(bytes);
                context.pipeline().remove(this);
            }
        });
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
        if (!hasLink() && hasReceivedBytes) {
            transport.reportRefused(channel, reason);
        }
    }
}
