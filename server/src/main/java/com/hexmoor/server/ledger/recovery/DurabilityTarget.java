package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides when a newly opened replica counts as a copy of its ledger again. Its disk may be empty or old, and the log
 * may have dropped, or may still drop, whatever the node has ever reported durable. All of that was committed before
 * the replica opened, so it precedes the end of the log on one of any majority of trusted voters that are asked afterwards.
 */
public final class DurabilityTarget {
    public static final long UNKNOWN = Long.MAX_VALUE;

    private final NodeRuntime runtime;
    private final Map<Integer, Long> logEndsBySequencer = new TreeMap<>();
    private List<NodeConfig> voters;

    /** Earlier requests predate the replica, or the current voters. */
    private long minRequestNanos;

    private long position = UNKNOWN;

    public DurabilityTarget(NodeRuntime runtime) {
        this.runtime = runtime;
        minRequestNanos = runtime.getNanoTime();
        voters = runtime.getCluster().layout().findVoters();
    }

    /** Returns the position through which the replica's history must be durable, or {@link #UNKNOWN}. */
    public long getPosition() {
        return position;
    }

    /** A later reply can lower the target, because an earlier one may include entries that were never committed. */
    public void onLogEnd(int sequencer, long requestNanos, long endPosition) {
        List<NodeConfig> currentVoters = runtime.getCluster().layout().findVoters();
        if (!currentVoters.equals(voters)) {
            voters = currentVoters;
            minRequestNanos = runtime.getNanoTime();
            logEndsBySequencer.clear();
        }
        if (requestNanos >= minRequestNanos && voters.stream().anyMatch(voter -> voter.index() == sequencer)) {
            logEndsBySequencer.put(sequencer, endPosition);
            logEndsBySequencer.values().stream()
                    .sorted()
                    .skip(voters.size() / 2)
                    .findFirst()
                    .ifPresent(bound -> position = Math.min(position, bound));
        }
    }
}
