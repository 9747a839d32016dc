package com.hexmoor.cli.bench;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The connections that carry a run's load, spread evenly over the gateways. Each group shares one I/O thread. */
final class ConnectionPool implements AutoCloseable {
    private static final int MAX_CONCURRENT_HANDSHAKES = 64;
    /** Seconds of transfers at any thread's rate. Beyond it the sender blocks, which counts as latency. */
    private static final long MAX_PENDING_BYTES = 256 << 20;

    private final List<ClientConfig> targets;
    private final Duration timeout;
    private final EventLoopGroup eventLoops;
    private final List<List<HexmoorClient>> groups = new ArrayList<>();

    /** Consecutive connections use consecutive targets. */
    ConnectionPool(List<ClientConfig> targets, Duration timeout, int groupCount) {
        this.targets = targets;
        this.timeout = timeout;
        eventLoops = new MultiThreadIoEventLoopGroup(
                groupCount, new DefaultThreadFactory("load-io", true), Sockets.createIoHandlerFactory());
        while (groups.size() < groupCount) {
            groups.add(new ArrayList<>());
        }
    }

    /** Returns the fewest connections of each instance that give all threads, and all gateways, equally many. */
    static int countBalancedConnections(int threadCount, int instanceCount, int gatewayCount) {
        int connectionCount = threadCount;
        while (connectionCount * instanceCount % gatewayCount != 0) {
            connectionCount += threadCount;
        }
        return connectionCount;
    }

    /** Returns the connections by group. Consecutive connections prefer consecutive gateways, from firstGateway. */
    List<List<HexmoorClient>> openConnections(int connectionCount, int firstGateway) {
        // A refusal is a measurement, so it is reported at once and not retried.
        ClientOptions options = ClientOptions.DEFAULTS
                .withTimeout(timeout)
                .withRetryRefusals(false)
                .withMaxPendingBytes(MAX_PENDING_BYTES);
        List<CompletableFuture<HexmoorClient>> pending = new ArrayList<>();
        for (int index = 0; index < connectionCount; index++) {
            if (index >= MAX_CONCURRENT_HANDSHAKES) {
                HexmoorClient.await(pending.get(index - MAX_CONCURRENT_HANDSHAKES));
            }
            // The event loops take turns, as the groups do.
            EventLoop eventLoop = eventLoops.next();
            ClientConfig config = targets.get((firstGateway + index) % targets.size());
            pending.add(
                    HexmoorClient.connectAsync(config, options.withPreferredGateway(firstGateway + index), eventLoop));
        }
        for (int index = 0; index < connectionCount; index++) {
            groups.get(index % groups.size()).add(HexmoorClient.await(pending.get(index)));
        }
        return groups;
    }

    @Override
    public void close() {
        groups.forEach(group -> group.forEach(HexmoorClient::close));
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
