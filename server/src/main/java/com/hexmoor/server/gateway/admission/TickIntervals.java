package com.hexmoor.server.gateway.admission;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * Chooses how long output is coalesced: for a small share of the present latency. That is short on an idle cluster, and
 * grows when the machines run out of CPU, much of which goes to messages. See journal/gateway-ticks.md.
 */
public final class TickIntervals {
    private static final int LATENCY_DIVISOR = 12;
    private static final long MIN_NANOS = 250_000;
    private static final long MAX_NANOS = 4_000_000;

    /** Bounds the message rate of the leader and of each relay, which hear from every gateway. */
    private static final long MIN_NANOS_PER_GATEWAY = 200_000;

    /** Bounds the gateway's own message rate, because each relay gets a copy of a large chunk. */
    private static final long MIN_NANOS_PER_RELAY = 120_000;

    private final AdmissionWindow window;
    private final long fixedNanos;
    private final long minClusterNanos;
    private long clusterTickEndNanos;

    public TickIntervals(NodeRuntime runtime, GatewaySettings settings, AdmissionWindow window) {
        this.window = window;
        fixedNanos = settings.fixedTickNanos();
        minClusterNanos = Math.max(
                MIN_NANOS_PER_GATEWAY
                        * runtime.getCluster().findNodes(Role.GATEWAY).size(),
                MIN_NANOS_PER_RELAY * runtime.getCluster().findNodes(Role.RELAY).size());
    }

    /** Returns the end of the current tick of chunks and balance reads, which thus share a wakeup and their packets. */
    public long findClusterTickEnd(long nowNanos) {
        if (nowNanos >= clusterTickEndNanos) {
            clusterTickEndNanos = nowNanos + getClusterNanos();
        }
        return clusterTickEndNanos;
    }

    /** Returns the end of the current tick of results and replies, which is the cluster's if it has the same length. */
    public long findClientTickEnd(long nowNanos) {
        return getClientNanos() < getClusterNanos() ? nowNanos + getClientNanos() : findClusterTickEnd(nowNanos);
    }

    private long getClusterNanos() {
        return fixedNanos >= 0 ? fixedNanos : Math.max(minClusterNanos, getClientNanos());
    }

    /** Returns the interval of results and replies. */
    long getClientNanos() {
        return fixedNanos >= 0
                ? fixedNanos
                : Math.clamp(window.getMeanLatencyNanos() / LATENCY_DIVISOR, MIN_NANOS, MAX_NANOS);
    }
}
