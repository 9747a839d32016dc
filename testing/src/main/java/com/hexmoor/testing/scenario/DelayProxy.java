package com.hexmoor.testing.scenario;

import com.hexmoor.client.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Forwards loopback TCP connections, and delays each direction by half a round trip. It uses the nodes' sockets, whose
 * timers are precise and whose congestion control adds no delay.
 */
final class DelayProxy implements AutoCloseable {
    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(
            Math.max(1, Runtime.getRuntime().availableProcessors() / 5), Sockets.createIoHandlerFactory());
    private volatile long delayNanos;

    void setRoundTripMillis(double roundTripMillis) {
        delayNanos = (long) (roundTripMillis * 1e6 / 2);
    }

    /** Returns a new port that forwards to targetPort. */
    int addRoute(int targetPort) {
        Channel server = new ServerBootstrap()
                .group(threads)
                .channelFactory(Sockets::createServerChannel)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel accepted) {
                        connectTarget(accepted, targetPort);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) server.localAddress()).getPort();
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void connectTarget(Channel accepted, int targetPort) {
        var connection = new Bootstrap()
                .group(accepted.eventLoop())
                .channelFactory(() -> Sockets.createChannel(accepted.eventLoop()))
                .handler(new Forwarder(accepted))
                .connect(InetAddress.getLoopbackAddress(), targetPort);
        accepted.pipeline().addLast(new Forwarder(connection.channel()));
        connection.addListener(attempt -> {
            if (attempt.isSuccess()) {
                accepted.config().setAutoRead(true);
            } else {
                accepted.close();
            }
        });
    }

    private final class Forwarder extends ChannelInboundHandlerAdapter {
        private final Channel destination;
        private final ArrayDeque<Runnable> pendingActions = new ArrayDeque<>();

        Forwarder(Channel destination) {
            this.destination = destination;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            scheduleInOrder(() -> destination.writeAndFlush(bytes));
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            destination.config().setAutoRead(context.channel().isWritable());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            scheduleInOrder(destination::close);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        /** Each timer runs the oldest action, so a lowered delay cannot reorder the stream. */
        private void scheduleInOrder(Runnable action) {
            pendingActions.add(action);
            destination.eventLoop().schedule(() -> pendingActions.remove().run(), delayNanos, TimeUnit.NANOSECONDS);
        }
    }
}
