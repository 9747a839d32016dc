package com.hexmoor.server.gateway.admission;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lets the ledgers of a node share their heap allowances. Each keeps half of its own, and the other halves form the node's pool, so
 * the total never exceeds the sum of the allowances. Each gateway uses an equal part of both.
 */
final class HeapAllowancePools {
    private final LedgerAdmission[] gates;
    private final int gatewayCount;
    /** By ledger: the distinct sets of ledgers on the nodes that host it. */
    private final LedgerAdmission[][][] poolsByLedger;

    HeapAllowancePools(ClusterConfig cluster, LedgerAdmission[] gates) {
        this.gates = gates;
        gatewayCount = cluster.findNodes(Role.GATEWAY).size();
        List<List<Integer>> hostedLedgers = cluster.findNodes(Role.LEDGER).stream()
                .map(NodeConfig::ledgers)
                .distinct()
                .toList();
        List<LedgerAdmission[]> pools = hostedLedgers.stream()
                .map(hosted -> hosted.stream().map(ledger -> gates[ledger]).toArray(LedgerAdmission[]::new))
                .toList();
        poolsByLedger = IntStream.range(0, gates.length)
                .mapToObj(ledger -> IntStream.range(0, pools.size())
                        .filter(index -> hostedLedgers.get(index).contains(ledger))
                        .mapToObj(pools::get)
                        .toArray(LedgerAdmission[][]::new))
                .toArray(LedgerAdmission[][][]::new);
    }

    /** Returns whether ledger may take another operation. Apart from expiries, no ledger is charged more than maxUnansweredBytes and its expiredBytes. */
    boolean hasAllowance(int ledger, long maxUnansweredBytes) {
        if (computePooledBytes(gates[ledger], maxUnansweredBytes) == 0) {
            return true;
        }
        for (LedgerAdmission[] pool : poolsByLedger[ledger]) {
            long freeBytes = 0;
            for (LedgerAdmission gate : pool) {
                if (gate.allowance.isKnown()) {
                    freeBytes += gate.allowance.byteCount() / 2 - computePooledBytes(gate, maxUnansweredBytes);
                }
            }
            if (freeBytes < 0) {
                return false;
            }
        }
        return poolsByLedger[ledger].length > 0;
    }

    /** Returns what gate uses beyond the half of its allowance that it keeps, as if every gateway used as much. */
    private long computePooledBytes(LedgerAdmission gate, long maxUnansweredBytes) {
        long usedBytes = (gate.unreportedExpiryBytes.getCount()
                        + gate.expiredBytes
                        + Math.min(gate.unreportedBytes.getCount() - gate.expiredBytes, maxUnansweredBytes))
                * gatewayCount;
        return Math.max(0, usedBytes - gate.allowance.byteCount() / 2);
    }
}
