package com.hexmoor.server.replica;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.runtime.CoalescedMessage;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.wire.FeedProtocol;
import com.hexmoor.server.wire.MessageType;
import java.util.List;

/** A ledger node's link to one relay, and what the relay last said. A new link gets a new instance. */
final class RelayConnection {
    private final List<NodeConfig> routes;
    private final int routeIndex;

    /** Whether the root has answered on this route, and has not gone silent since. */
    private boolean routeWorks;

    final Link link;
    final long createdNanos;
    long windowStart;

    private final CoalescedMessage message;
    private final long silenceTimeoutNanos;
    private long silentSinceNanos;
    private long liveSinceNanos;
    private long liveUntilNanos;

    /** Connects through the relay at routeIndex of routes, which all lead to one root. */
    RelayConnection(NodeRuntime runtime, List<NodeConfig> routes, int routeIndex) {
        this.routes = routes;
        this.routeIndex = routeIndex;
        link = runtime.connect(routes.get(routeIndex).index());
        message = new CoalescedMessage(link, MessageType.PUBLICATION);
        createdNanos = runtime.getNanoTime();
        silenceTimeoutNanos = FeedProtocol.getSilenceTimeoutNanos(runtime.getCluster());
    }

    /** Returns the successor of this closed connection: by the next route unless this one worked. */
    RelayConnection reconnect(NodeRuntime runtime) {
        return new RelayConnection(runtime, routes, routeWorks ? 0 : (routeIndex + 1) % routes.size());
    }

    /** Records a message whose header says whether the relay is following the log. */
    void onHeard(boolean live, long nowNanos) {
        routeWorks = true;
        restartSilenceTimer(nowNanos);
        if (!isLive(nowNanos)) {
            liveSinceNanos = nowNanos;
        }
        liveUntilNanos = live ? nowNanos + silenceTimeoutNanos : 0;
    }

    void restartSilenceTimer(long nowNanos) {
        silentSinceNanos = nowNanos;
    }

    /**
     * Closes the link if its leaf may be paused and there is another. A route on which the root has yet to answer gets
     * the whole link timeout, so a slow or paused root makes a node move only once.
     */
    void closeIfSilent(long nowNanos) {
        if (routeWorks && routes.size() > 1 && nowNanos - silentSinceNanos > 2 * silenceTimeoutNanos) {
            routeWorks = false;
            link.close();
        }
    }

    boolean isLive(long nowNanos) {
        return nowNanos < liveUntilNanos && link.isOpen();
    }

    /** Returns for how long the relay has been live, or -1. */
    long getLiveNanos(long nowNanos) {
        return isLive(nowNanos) ? nowNanos - liveSinceNanos : -1;
    }

    /** Starts a section of the next message, and returns the writer for its body. */
    ByteWriter addSection(int kind, int ledger) {
        return message.getWriter().writeByte(kind).writeVarint(ledger);
    }

    void flush() {
        message.flush();
    }
}
