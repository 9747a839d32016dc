package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides when a newly opened replica counts as a copy of its ledger again. Its disk may be empty or old, and the log
 * may have dropped, or may still drop, whatever the node has ever reported durable. All of that was committed before
 * the replica opened, so it precedes the end of the log on one of any two trusted sequencers that are asked afterwards.
 */
public final class DurabilityTarget {
    public static final long UNKNOWN = Long.MAX_VALUE;

    private final long openNanos;
    private final int majority;
    private final Map<Integer, Long> logEndsBySequencer = new TreeMap<>();
    private long position = UNKNOWN;

    public DurabilityTarget(NodeRuntime runtime) {
        openNanos = runtime.getNanoTime();
        majority = runtime.getCluster().findNodes(Role.SEQUENCER).size() / 2 + 1;
    }

    /** Returns the position through which the replica's history must be durable, or {@link #UNKNOWN}. */
    public long getPosition() {
        return position;
    }

    /** A later reply can lower the target, because an earlier one may include entries that were never committed. */
    public void onLogEnd(int sequencer, long requestNanos, long endPosition) {
        if (requestNanos >= openNanos) {
            logEndsBySequencer.put(sequencer, endPosition);
            logEndsBySequencer.values().stream()
                    .sorted()
                    .skip(majority - 1)
                    .findFirst()
                    .ifPresent(bound -> position = Math.min(position, bound));
        }
    }
}
