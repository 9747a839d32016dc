package com.hexmoor.server.gateway.admission;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.AccountQuotas;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** How many more accounts each ledger may get, under the logged quotas of all nodes that host it, running or not. */
final class OpeningLimits {
    /** This many accounts take 100 KiB, which fit in a node's fixed overhead. Fewer would refuse a single large frame of openings. */
    private static final long MIN_RESERVE_COUNT = 2000;

    private final long[] freeCounts;
    private final long[] reserveCounts;

    OpeningLimits(ClusterConfig cluster, AccountQuotas quotas, IntToLongFunction getAccountCount) {
        freeCounts = new long[cluster.ledgers().size()];
        Arrays.fill(freeCounts, Long.MAX_VALUE);
        reserveCounts = freeCounts.clone();
        for (NodeConfig node : cluster.nodes()) {
            if (quotas.getQuota(node.index()) > 0) {
                addNode(cluster, node, quotas.getQuota(node.index()), getAccountCount);
            }
        }
    }

    /** Returns at most 0 if a node of ledger has reached its quota. */
    long getFreeCount(int ledger) {
        return freeCounts[ledger];
    }

    /**
     * Returns how many openings all gateways together may have admitted that the account counts do not reflect yet. Half of the free
     * accounts rarely overshoots a quota, and the reserve bounds that however stale a gateway's counts are.
     */
    long getMaxUnreportedCount(int ledger) {
        return Math.min(Math.ceilDiv(freeCounts[ledger], 2), reserveCounts[ledger]);
    }

    private void addNode(ClusterConfig cluster, NodeConfig node, long quota, IntToLongFunction getAccountCount) {
        long reserveCount = quota / AccountQuotas.RESERVE_DIVISOR;
        var ledgers = node.ledgers();
        if (ledgers.stream().mapToLong(getAccountCount::applyAsLong).sum() > quota + reserveCount) {
            // The target of a move refuses a ledger that does not fit, so that move must not stop any openings.
            ledgers = ledgers.stream()
                    .filter(ledger -> !cluster.layout().isMoveTarget(node.index(), ledger))
                    .toList();
        }
        long freeCount =
                quota - ledgers.stream().mapToLong(getAccountCount::applyAsLong).sum();
        for (int ledger : ledgers) {
            freeCounts[ledger] = Math.min(freeCounts[ledger], freeCount);
            reserveCounts[ledger] = Math.min(reserveCounts[ledger], Math.max(MIN_RESERVE_COUNT, reserveCount));
        }
    }
}
