package com.hexmoor.client;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Selects epoll, which has microsecond timers and a choice of congestion control, and NIO where it is unavailable. The
 * nodes use it too.
 */
public final class Sockets {
    private static final boolean HAS_EPOLL = Epoll.isAvailable();

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;

    /** Built into every Linux kernel, and allowed to every user. */
    private static final byte[] RENO = "reno".getBytes(StandardCharsets.US_ASCII);

    private static final RawUnixChannelOption CONGESTION_CONTROL =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, RENO.length);

    private Sockets() {}

    public static String getTransportName() {
        return HAS_EPOLL ? "epoll" : "nio";
    }

    public static IoHandlerFactory createIoHandlerFactory() {
        return HAS_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static Channel createChannel(EventLoop eventLoop) {
        return eventLoop instanceof IoEventLoop loop && loop.isIoType(EpollIoHandler.class)
                ? disablePacing(new EpollSocketChannel())
                : new NioSocketChannel();
    }

    public static ServerChannel createServerChannel() {
        return HAS_EPOLL ? disablePacing(new EpollServerSocketChannel()) : new NioServerSocketChannel();
    }

    /** Returns read buffers that grow, for a busy socket, until one system call reads a whole batch. */
    public static RecvByteBufAllocator createReceiveAllocator() {
        return new AdaptiveRecvByteBufAllocator(2048, 8192, 256 << 10);
    }

    /**
     * Where the system's default is BBR, it spreads each tick's burst over time and all but stops a link for 200 ms
     * every 10 s; see journal/cluster-latency.md. Accepted sockets inherit the choice.
     */
    private static <T extends Channel> T disablePacing(T channel) {
        channel.config()
                .setOption(
                        CONGESTION_CONTROL,
                        ByteBuffer.allocateDirect(RENO.length).put(RENO).flip());
        return channel;
    }
}
