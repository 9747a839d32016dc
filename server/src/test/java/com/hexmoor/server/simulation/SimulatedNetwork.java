package com.hexmoor.server.simulation;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Connections between simulated processes and clients. As with TCP, packet loss shows as delay, as a blocked route or
 * as a reset, never as a gap in a stream. Addresses are node indexes, or {@link Link#CLIENT} for all clients.
 */
public final class SimulatedNetwork {
    private static final long KEEPALIVE_INTERVAL_NANOS = 500 * Scheduler.MILLISECOND;
    private static final long SILENCE_TIMEOUT_NANOS = 3 * Scheduler.SECOND;

    /** Receives the addresses of each message when it is sent. */
    @FunctionalInterface
    public interface SendListener {
        void onSend(int source, int target);
    }

    private record Route(int source, int target) {}

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final List<SimulatedLink> links = new ArrayList<>();
    private final Map<Route, Long> routeDelayNanos = new HashMap<>();
    private final Map<Route, Long> routeBacklogBytes = new HashMap<>();
    private SendListener sendListener = (_, _) -> {};
    private int[][] blockCounts = {};
    private long[] extraLatencyNanos = {};
    private long meanLatencyNanos = 200 * Scheduler.MICROSECOND;
    private long socketBufferBytes = 64 << 10;
    private int maxMessageBytes = Link.MAX_MESSAGE_BYTES;

    SimulatedNetwork(SimulatedCluster cluster, Scheduler scheduler, int nodeCount) {
        this.cluster = cluster;
        this.scheduler = scheduler;
        setNodeCount(nodeCount);
        scheduler.schedule(KEEPALIVE_INTERVAL_NANOS, this::checkKeepalives);
    }

    /** Opens a link that the node sees as a client's. */
    public Link connectClient(int nodeIndex, Consumer<ByteReader> onMessage, Runnable onClosed) {
        return connect(new ClientOwner(onMessage, onClosed), nodeIndex);
    }

    public void setSendListener(SendListener sendListener) {
        this.sendListener = sendListener;
    }

    SendListener getSendListener() {
        return sendListener;
    }

    public long getMeanLatencyNanos() {
        return meanLatencyNanos;
    }

    public void setMeanLatencyNanos(long meanLatencyNanos) {
        this.meanLatencyNanos = meanLatencyNanos;
    }

    /** Adds a mean delay to everything that address sends or receives. */
    public void setExtraLatencyNanos(int address, long latencyNanos) {
        extraLatencyNanos[address + 1] = latencyNanos;
    }

    /** Adds a constant delay to what source sends to target, as a standing queue does. */
    public void setRouteDelayNanos(int source, int target, long delayNanos) {
        routeDelayNanos.put(new Route(source, target), delayNanos);
    }

    /**
     * Adds backlogBytes to {@link Link#getQueuedBytes} of the links from source to target. Simulated traffic alone is too
     * small to reach the senders' queue limits.
     */
    public void setRouteBacklogBytes(int source, int target, long backlogBytes) {
        routeBacklogBytes.put(new Route(source, target), backlogBytes);
    }

    /** Sets how many bytes may be in flight before {@link Link#getQueuedBytes} counts them. */
    public void setSocketBufferBytes(long socketBufferBytes) {
        this.socketBufferBytes = socketBufferBytes;
    }

    public int getMaxMessageBytes() {
        return maxMessageBytes;
    }

    /** Sets the size limit of a message between nodes. Call it before any node starts. */
    public void setMaxMessageBytes(int maxMessageBytes) {
        this.maxMessageBytes = maxMessageBytes;
    }

    /** Holds back everything from source to target, until a matching {@link #unblock}. */
    public void block(int source, int target) {
        blockCounts[source + 1][target + 1]++;
    }

    public void unblock(int source, int target) {
        if (isBlocked(source, target) && --blockCounts[source + 1][target + 1] == 0) {
            links.forEach(SimulatedLink::scheduleDelivery);
        }
    }

    /** Blocks both directions between address and every other address. */
    public void isolate(int address) {
        for (int other = Link.CLIENT; other < blockCounts.length - 1; other++) {
            block(address, other);
            block(other, address);
        }
    }

    /** Unblocks every route. */
    public void heal() {
        for (int[] row : blockCounts) {
            Arrays.fill(row, 0);
        }
        links.forEach(SimulatedLink::scheduleDelivery);
    }

    /** Resets each open link end of address with the given probability. */
    public void resetLinks(int address, double probability) {
        for (SimulatedLink link : links) {
            if (link.getOwner().getAddress() == address && scheduler.getRandom().nextDouble() < probability) {
                link.close();
            }
        }
    }

    void setNodeCount(int nodeCount) {
        var grown = new int[nodeCount + 1][];
        Arrays.setAll(
                grown, row -> Arrays.copyOf(row < blockCounts.length ? blockCounts[row] : new int[0], nodeCount + 1));
        blockCounts = grown;
        extraLatencyNanos = Arrays.copyOf(extraLatencyNanos, nodeCount + 1);
    }

    SimulatedLink connect(LinkOwner owner, int peer) {
        var link = new SimulatedLink(this, scheduler, owner, peer);
        links.add(link);
        scheduler.schedule(drawLatency(owner.getAddress(), peer), () -> {
            if (!isBlocked(owner.getAddress(), peer) && cluster.getMachine(peer).getProcess() == null) {
                link.close();
            }
        });
        return link;
    }

    /** Pairs link with a new end in its peer's current process, if that is running. */
    void accept(SimulatedLink link) {
        SimulatedProcess process = cluster.getMachine(link.getPeer()).getProcess();
        if (process != null) {
            var accepted =
                    new SimulatedLink(this, scheduler, process, link.getOwner().getAddress());
            accepted.pairWith(link);
            links.add(accepted);
        }
    }

    /** Ends the links of a dead process; its peers find out at once only if notifiesPeers. */
    void disconnect(SimulatedProcess process, boolean notifiesPeers) {
        for (SimulatedLink link : links) {
            if (link.getOwner().equals(process)) {
                if (notifiesPeers) {
                    link.close();
                } else {
                    link.abandon();
                }
            }
        }
    }

    boolean isBlocked(int source, int target) {
        return blockCounts[source + 1][target + 1] > 0;
    }

    long drawLatency(int source, int target) {
        long meanNanos = meanLatencyNanos + extraLatencyNanos[source + 1] + extraLatencyNanos[target + 1];
        return meanNanos / 2
                + scheduler.drawDelay(meanNanos / 2)
                + routeDelayNanos.getOrDefault(new Route(source, target), 0L);
    }

    long getRouteBacklogBytes(int source, int target) {
        return routeBacklogBytes.getOrDefault(new Route(source, target), 0L);
    }

    long getSocketBufferBytes() {
        return socketBufferBytes;
    }

    String getName(int address) {
        return address == Link.CLIENT
                ? "client"
                : cluster.getMachine(address).getConfig().id();
    }

    private void checkKeepalives() {
        links.removeIf(SimulatedLink::isFinished);
        links.forEach(link -> link.checkKeepalive(SILENCE_TIMEOUT_NANOS));
        scheduler.schedule(KEEPALIVE_INTERVAL_NANOS, this::checkKeepalives);
    }

    private record ClientOwner(Consumer<ByteReader> messageHandler, Runnable closeHandler) implements LinkOwner {
        @Override
        public int getAddress() {
            return Link.CLIENT;
        }

        @Override
        public boolean isActive() {
            return true;
        }

        @Override
        public void dispatch(Runnable action) {
            action.run();
        }

        @Override
        public void onMessage(Link link, ByteReader message) {
            messageHandler.accept(message);
        }

        @Override
        public void onClosed(Link link) {
            closeHandler.run();
        }
    }
}
