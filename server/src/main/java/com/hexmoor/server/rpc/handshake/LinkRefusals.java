package com.hexmoor.server.rpc.handshake;

import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Closes the links of incompatible peers, and reports the recent ones. */
final class LinkRefusals {
    /** How long the status shows a refused link, and the least time between two log events for it. */
    private static final long INTERVAL_NANOS = 10_000_000_000L;

    private record Refusal(String reason, long loggedNanos, long latestNanos) {}

    private final NodeRuntime runtime;
    private final Map<Integer, Refusal> refusalsByPeer = new TreeMap<>();

    LinkRefusals(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    void refuseLink(Link link, String reason) {
        long nowNanos = runtime.getNanoTime();
        Refusal earlier = refusalsByPeer.get(link.getPeer());
        long loggedNanos = earlier == null ? nowNanos - INTERVAL_NANOS : earlier.loggedNanos;
        if (nowNanos - loggedNanos >= INTERVAL_NANOS) {
            loggedNanos = nowNanos;
            runtime.log(Level.ERROR, "link_refused", "peer", getNodeId(link.getPeer()), "cause", reason);
        }
        refusalsByPeer.put(link.getPeer(), new Refusal(reason, loggedNanos, nowNanos));
        link.close();
    }

    void removeRefusal(int peer) {
        refusalsByPeer.remove(peer);
    }

    List<String> listProblems() {
        refusalsByPeer.values().removeIf(refusal -> runtime.getNanoTime() - refusal.latestNanos > INTERVAL_NANOS);
        return refusalsByPeer.entrySet().stream()
                .map(entry -> "it refuses links with " + getNodeId(entry.getKey()) + ": " + entry.getValue().reason)
                .toList();
    }

    private String getNodeId(int nodeIndex) {
        return runtime.getCluster().nodes().get(nodeIndex).id();
    }
}
