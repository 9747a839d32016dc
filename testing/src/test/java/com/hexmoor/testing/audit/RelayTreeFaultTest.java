package com.hexmoor.testing.audit;

import com.hexmoor.server.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes whose ledger nodes reach the root relays only through leaves. */
class RelayTreeFaultTest {
    private static final long CUSTOMER_BALANCE = 1_000_000;

    @Test
    void survivesTheLossOfLeavesAndRoots(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        var topology = new Topology(List.of("USD", "EUR"), 2, 2, 0, 2);
        try (var cluster = new FaultCluster(directory, topology, Map.of("relay_direct_nodes", "0"))) {
            cluster.startAllNodes();
            try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE)) {
                // Every zone loses the leaf of its USD node, so progress needs a move to the other leaf.
                for (List<String> leaves :
                        List.of(List.of("relay-3", "relay-4", "relay-5"), List.of("relay-6", "relay-7", "relay-8"))) {
                    cluster.killNodes(leaves);
                    cluster.waitForProgress(audit);
                    cluster.startAllNodes();
                }

                // A paused leaf closes no link.
                List<String> pausedLeaves = List.of("relay-3", "relay-4", "relay-5");
                cluster.pauseNodes(pausedLeaves);
                cluster.waitForProgress(audit);
                cluster.resumeNodes(pausedLeaves);

                List<String> paused = List.of("relay-0", "relay-4");
                cluster.pauseNodes(paused);
                cluster.waitForProgress(audit);
                cluster.resumeNodes(paused);

                cluster.killNodes(List.of("relay-0", "relay-1", "relay-2"));
                cluster.startAllNodes();
                cluster.waitForProgress(audit);
                cluster.checkGuarantees(audit);
            }
        }
    }
}
