package com.hexmoor.testing.audit;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes that run every slice on worker threads, whose data races the simulator cannot produce. */
class WorkerFaultTest {
    private static final long CUSTOMER_BALANCE = 20_000;
    private static final int RATE = 5000;

    @ParameterizedTest
    @ValueSource(strings = {"3", "5"})
    void workersAgreeWithSerialExecutionAcrossRestarts(
            String workerCount, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        var topology = new Topology(List.of("USD", "EUR"), 1, 2, 0);
        try (var cluster =
                new FaultCluster(directory, topology, Map.of("workers", workerCount, "parallel_threshold", "1"))) {
            cluster.startAllNodes();
            try (Audit audit = cluster.startAuditAtRate(CUSTOMER_BALANCE, RATE)) {
                List<String> ledgerNodes = cluster.listNodes(node -> node.role() == Role.LEDGER);
                for (List<String> killed : List.of(ledgerNodes.subList(0, 1), ledgerNodes.subList(1, 3), ledgerNodes)) {
                    cluster.killNodes(killed);
                    cluster.startAllNodes();
                    cluster.waitForProgress(audit);
                }
                cluster.checkGuarantees(audit);
            }
        }
    }
}
