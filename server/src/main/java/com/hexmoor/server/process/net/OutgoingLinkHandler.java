package com.hexmoor.server.process.net;

import com.hexmoor.client.Sockets;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.process.tls.TlsContexts;
import com.hexmoor.server.runtime.Link;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/** Connects to a node, and sends nothing until its certificate names the expected node. */
final class OutgoingLinkHandler extends LinkHandler {
    private final NodeConfig peer;
    private final LinkPurpose purpose;
    private boolean isEstablished;

    OutgoingLinkHandler(Transport transport, EventLoop eventLoop, NodeConfig peer, LinkPurpose purpose) {
        super(transport, Sockets.createChannel(eventLoop), eventLoop, false, Link.MAX_MESSAGE_BYTES);
        this.peer = peer;
        this.purpose = purpose;
    }

    /** Registers the channel on its I/O thread, and connects once address is known. */
    void connect(SslContext tls, CompletableFuture<InetSocketAddress> address) {
        start();
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setRecvByteBufAllocator(Sockets.createReceiveAllocator());
        // The connect timeout is short, because a new attempt follows a healed partition sooner than TCP's exponential
        // retransmission would.
        channel.config().setConnectTimeoutMillis(1500);
        channel.pipeline().addLast(TlsContexts.createHandler(tls, channel), this);
        eventLoop.register(channel);
        address.whenCompleteAsync(
                (resolved, failure) -> {
                    if (failure != null) {
                        fail(String.valueOf(failure.getMessage()));
                    } else if (channel.isOpen()) {
                        channel.connect(resolved).addListener(attempt -> {
                            if (!attempt.isSuccess()) {
                                fail(attempt.cause().toString());
                            }
                        });
                    }
                },
                eventLoop);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
            return;
        }
        if (!handshake.isSuccess()) {
            fail(handshake.cause().toString());
            return;
        }
        NodeConfig actual = authenticatePeer();
        if (actual.index() != peer.index()) {
            fail("node " + actual.id() + " listens at its address");
            return;
        }
        byte[] preamble = purpose.encodePreamble();
        channel.writeAndFlush(
                channel.alloc().directBuffer().writeInt(preamble.length).writeBytes(preamble));
        silentTicks = 0;
        enableWrites();
        transport.reportReachable(peer);
        isEstablished = true;
    }

    @Override
    void onClosed(String reason) {
        if (!isEstablished) {
            transport.reportUnreachable(peer, reason);
        }
    }
}
