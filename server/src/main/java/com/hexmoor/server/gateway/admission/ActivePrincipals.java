package com.hexmoor.server.gateway.admission;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.ActivePrincipal;

/** Knows whether several principals use the cluster. Each gateway tells the others of at most two in a second. */
public final class ActivePrincipals {
    private static final long REFRESH_INTERVAL_NANOS = 1_000_000_000;
    private static final long IDLE_TIMEOUT_NANOS = 10_000_000_000L;

    private static final class Activity {
        long principal = -1;
        long timeNanos = -IDLE_TIMEOUT_NANOS;
    }

    private final NodeRuntime runtime;
    private final PeerLinks peerLinks;

    // Of two different principals.
    private final Activity first = new Activity();
    private final Activity second = new Activity();

    public ActivePrincipals(NodeRuntime runtime, PeerLinks peerLinks) {
        this.runtime = runtime;
        this.peerLinks = peerLinks;
    }

    boolean hasSeveralPrincipals(long nowNanos) {
        return nowNanos - Math.min(first.timeNanos, second.timeNanos) < IDLE_TIMEOUT_NANOS;
    }

    /** Notes a submission or a request on this gateway. */
    public void onClientCall(long principal, long nowNanos) {
        if (recordActivity(principal, nowNanos)) {
            ByteWriter message = SchemaMessages.encodeMessage(
                    ActivePrincipal.newBuilder().setPrincipal(principal).build());
            for (NodeConfig gateway : runtime.getCluster().findNodes(Role.GATEWAY)) {
                if (gateway.index() != runtime.getSelf().index()) {
                    peerLinks.getLink(gateway.index()).send(message);
                }
            }
        }
    }

    /** Handles an ACTIVE_PRINCIPAL message after its type byte. */
    public void onMessage(ByteReader message) {
        recordActivity(
                SchemaMessages.parseBody(ActivePrincipal.parser(), message).getPrincipal(), runtime.getNanoTime());
    }

    /** Returns false if the last refresh interval already has this principal, or two others. */
    private boolean recordActivity(long principal, long nowNanos) {
        boolean usesFirst =
                principal == first.principal || (principal != second.principal && first.timeNanos < second.timeNanos);
        Activity activity = usesFirst ? first : second;
        if (nowNanos - activity.timeNanos < REFRESH_INTERVAL_NANOS) {
            return false;
        }
        activity.principal = principal;
        activity.timeNanos = nowNanos;
        return true;
    }
}
