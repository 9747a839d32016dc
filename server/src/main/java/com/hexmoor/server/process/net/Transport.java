package com.hexmoor.server.process.net;

import com.hexmoor.client.Sockets;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.process.NodeLoop;
import com.hexmoor.server.process.tls.NodeKeys;
import com.hexmoor.server.process.tls.TlsContexts;
import com.hexmoor.server.process.tls.TlsReloader;
import com.hexmoor.server.runtime.Link;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Owns a process's I/O threads, and opens its listening and outgoing sockets. */
public final class Transport {
    private static final long REFUSAL_LOG_INTERVAL_NANOS = 10_000_000_000L;

    private volatile ClusterConfig cluster;
    private final NodeConfig self;
    private final NodeLoop loop;
    private final EventLog log;
    private final TlsReloader tls;
    private final ConnectionLimits limits;
    private final List<Channel> clientListeners = new CopyOnWriteArrayList<>();
    private final AddressBook addresses;
    private final Consumer<Throwable> onFatalError;
    private final EventLoopGroup ioThreads;
    private final InboundThrottle throttle;
    private final long timeoutTicks;
    private final TrafficCounters counters = new TrafficCounters();
    private final Set<Integer> unreachablePeers = ConcurrentHashMap.newKeySet();
    private volatile long nextRefusalLogNanos;

    /** @param ioThreadCount 0 to serve all sockets on the node thread */
    public Transport(
            ClusterFiles files,
            ClusterConfig cluster,
            NodeConfig self,
            int ioThreadCount,
            EventLog log,
            Consumer<Throwable> onFatalError)
            throws SSLException {
        this.cluster = cluster;
        this.self = self;
        this.log = log;
        this.onFatalError = onFatalError;
        Settings settings = cluster.settings();
        tls = new TlsReloader(files, cluster, self, log);
        limits = ConnectionLimits.createForThisProcess(settings);
        addresses = new AddressBook(files.getClusterFile(), cluster, log);
        throttle = new InboundThrottle(settings.getLong(
                SettingKeys.INBOUND_BUFFER_BYTES,
                Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32)));
        timeoutTicks = Math.max(3, settings.get(SettingKeys.LINK_TIMEOUT_MILLIS) / LinkHandler.TICK_MILLIS);
        loop = new NodeLoop(onFatalError);
        ioThreads = ioThreadCount == 0
                ? loop.getEventLoop()
                : new MultiThreadIoEventLoopGroup(
                        ioThreadCount, new DefaultThreadFactory("io", true), Sockets.createIoHandlerFactory());
    }

    /** Starts a link to the node with index peer. Node thread only. */
    public Link connect(int peer, LinkPurpose purpose, ManagedLink.Listener listener) {
        NodeConfig node = cluster.nodes().get(peer);
        EventLoop eventLoop = ioThreads.next();
        var handler = new OutgoingLinkHandler(this, eventLoop, node, purpose);
        Link link = handler.createLink(peer, listener, false);
        CompletableFuture<InetSocketAddress> address = addresses.resolve(node);
        if (eventLoop.inEventLoop()) {
            handler.connect(tls.getContexts().toNodes(), address);
        } else {
            eventLoop.execute(() -> handler.connect(tls.getContexts().toNodes(), address));
        }
        return link;
    }

    public void listenForNodes(Function<LinkPurpose, ManagedLink.Listener> listeners) {
        var connections = new ConnectionTable(
                limits.getMaxNodePortCount(cluster.nodes().size()), limits.getMaxUnauthenticatedCount());
        listen(
                self.port(),
                TlsContexts::fromNodes,
                connections,
                channel -> startLink(new AcceptedNodeHandler(this, channel, listeners)));
    }

    public void listenForClients(ConnectionTable connections, BufferBudget budget, ManagedLink.Listener listener) {
        clientListeners.add(listen(
                self.clientPort(),
                TlsContexts::fromClients,
                connections,
                channel -> startLink(new AcceptedClientHandler(this, channel, listener, budget))));
    }

    /** Serves plain HTTP if this node listens only on loopback, and HTTPS otherwise. */
    public void listenForHttp(ConnectionTable connections, Consumer<Channel> initializer) {
        clientListeners.add(
                listen(self.httpPort(), self.isLoopback() ? null : TlsContexts::fromClients, connections, initializer));
    }

    /** Closes the listeners of the HTTP port and the client port. Their connections stay open. */
    public void closeClientListeners() {
        clientListeners.forEach(Channel::close);
    }

    /** Closes every socket and ends the threads. */
    public void close() throws InterruptedException {
        loop.stop();
        ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }

    public ClusterConfig getCluster() {
        return cluster;
    }

    public void setCluster(ClusterConfig changed) {
        cluster = changed;
    }

    /** Returns the last valid content of cluster.toml. It blocks, and is thread-safe. */
    public ClusterConfig readClusterFile() {
        return addresses.reloadIfChanged();
    }

    public NodeLoop getLoop() {
        return loop;
    }

    public NodeKeys getKeys() {
        return tls.getContexts().keys();
    }

    /** See {@link TlsReloader#reloadKeys}. */
    public void reloadKeys() {
        tls.reloadKeys();
    }

    public ConnectionLimits getLimits() {
        return limits;
    }

    public InboundThrottle getThrottle() {
        return throttle;
    }

    public TrafficCounters getCounters() {
        return counters;
    }

    long getTimeoutTicks() {
        return timeoutTicks;
    }

    /** Returns the simulated delay of a message from the node with index peer, or from a client. */
    long getSimulatedDelayMicros(int peer) {
        boolean isDelayed = peer != Link.CLIENT
                && self.isLoopback()
                && cluster.nodes().get(peer).site() != self.site();
        return isDelayed ? 500L * cluster.settings().get(SettingKeys.SIMULATED_ROUND_TRIP_MILLIS) : 0;
    }

    void reportFatalError(Throwable failure) {
        onFatalError.accept(failure);
    }

    void reportReachable(NodeConfig peer) {
        if (unreachablePeers.remove(peer.index())) {
            log.log(Level.INFO, "peer_reachable", "peer", peer.id());
        }
    }

    void reportUnreachable(NodeConfig peer, String reason) {
        if (unreachablePeers.add(peer.index())) {
            log.log(Level.WARNING, "peer_unreachable", "peer", peer.id(), "cause", reason);
        }
    }

    void reportRefused(Channel channel, String reason) {
        counters.refusedConnections.increment();
        long nowNanos = NodeLoop.getNanoTime();
        if (nowNanos >= nextRefusalLogNanos) {
            nextRefusalLogNanos = nowNanos + REFUSAL_LOG_INTERVAL_NANOS;
            log.log(Level.WARNING, "connection_refused", "address", channel.remoteAddress(), "cause", reason);
        }
    }

    private static void startLink(LinkHandler handler) {
        handler.channel.pipeline().addLast(handler);
        handler.start();
    }

    private Channel listen(
            int port,
            @Nullable Function<TlsContexts, SslContext> selectContext,
            ConnectionTable connections,
            Consumer<Channel> initializer) {
        var address = self.isLoopback() ? new InetSocketAddress(self.host(), port) : new InetSocketAddress(port);
        ChannelFuture binding = new ServerBootstrap()
                .group(ioThreads)
                .channelFactory((ChannelFactory<ServerChannel>) Sockets::createServerChannel)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, Sockets.createReceiveAllocator())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Channel replaced = connections.addChannel(channel);
                        if (replaced != null) {
                            reportRefused(replaced, "port " + port + " is at its connection limit");
                            replaced.close();
                        }
                        SslContext context = selectContext == null ? null : selectContext.apply(tls.getContexts());
                        // Only the JDK's engine needs the compactor, because the native engine keeps an incomplete
                        // record in its own buffer.
                        if (context instanceof JdkSslContext) {
                            RemainderCompactor.addDecoder(
                                    channel.pipeline(), TlsContexts.createHandler(context, channel));
                        } else if (context != null) {
                            channel.pipeline().addLast(TlsContexts.createHandler(context, channel));
                        }
                        initializer.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IllegalStateException(
                    "cannot listen on port " + port + ": " + binding.cause().getMessage(), binding.cause());
        }
        return binding.channel();
    }
}
