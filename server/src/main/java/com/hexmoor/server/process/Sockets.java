package com.hexmoor.server.process;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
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

/** Selects epoll, whose timers have microsecond resolution, and NIO where it is unavailable. */
final class Sockets {
    private static final boolean HAS_EPOLL = Epoll.isAvailable();

    private Sockets() {}

    static String getTransportName() {
        return HAS_EPOLL ? "epoll" : "nio";
    }

    static IoHandlerFactory createIoHandlerFactory() {
        return HAS_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    static Channel createChannel() {
        return HAS_EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    static ServerChannel createServerChannel() {
        return HAS_EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    /** Returns read buffers that grow, for a busy socket, until one system call reads a whole batch. */
    static RecvByteBufAllocator createReceiveAllocator() {
        return new AdaptiveRecvByteBufAllocator(2048, 8192, 256 << 10);
    }
}
