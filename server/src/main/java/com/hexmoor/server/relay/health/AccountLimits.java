package com.hexmoor.server.relay.health;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** Keeps each node's last account counts, because a node that is down must later hold the accounts opened since. */
public final class AccountLimits {
    private final Int2ObjectHashMap<NodeCounts> countsByNode = new Int2ObjectHashMap<>();

    /** The highest count that any replica has reported. Accounts are never deleted. */
    private final Long2LongHashMap maxCountByLedger = new Long2LongHashMap(-1);

    private static final class NodeCounts {
        final Long2LongHashMap countByLedger = new Long2LongHashMap(-1);
        long freeCount;
        /** The ledgers that the node hosted when it reported freeCount. */
        List<Integer> ledgers = List.of();

        List<Integer> listRemovedLedgers(NodeConfig node) {
            return ledgers.equals(node.ledgers())
                    ? List.of()
                    : ledgers.stream()
                            .filter(ledger -> !node.ledgers().contains(ledger))
                            .toList();
        }
    }

    public void onReport(ClusterConfig cluster, int nodeIndex, int ledger, long accountCount, long freeCount) {
        NodeConfig node = cluster.nodes().get(nodeIndex);
        NodeCounts counts = countsByNode.computeIfAbsent(node.index(), (int _) -> new NodeCounts());
        for (int removedLedger : counts.listRemovedLedgers(node)) {
            counts.countByLedger.remove(removedLedger);
        }
        counts.ledgers = node.ledgers();
        counts.freeCount = freeCount;
        long maxCount = Math.max(accountCount, maxCountByLedger.get(ledger));
        maxCountByLedger.put(ledger, maxCount);
        // The target of a move reserves all accounts before it has them.
        counts.countByLedger.put(ledger, cluster.layout().isMoveTarget(nodeIndex, ledger) ? maxCount : accountCount);
    }

    /**
     * Returns an upper bound of the accounts that node can add after it has caught up, or Long.MAX_VALUE if it has never
     * reported. It is exact if this relay serves all of the node's ledgers.
     */
    public long estimateFreeCount(ClusterConfig cluster, NodeConfig node) {
        NodeCounts counts = countsByNode.get(node.index());
        if (counts == null) {
            return Long.MAX_VALUE;
        }
        long freeCount = counts.freeCount;
        for (int ledger : counts.listRemovedLedgers(node)) {
            // A ledger that another leaf serves may have freed any number of accounts.
            if (!counts.countByLedger.containsKey(ledger)) {
                return Long.MAX_VALUE;
            }
            freeCount += counts.countByLedger.get(ledger);
        }
        for (int ledger : node.ledgers()) {
            // The target of a move has already subtracted the accounts that it has reserved.
            if (!cluster.layout().isMoveTarget(node.index(), ledger)) {
                freeCount -= maxCountByLedger.getOrDefault(ledger, 0) - counts.countByLedger.getOrDefault(ledger, 0);
            }
        }
        return Math.max(0, freeCount);
    }
}
