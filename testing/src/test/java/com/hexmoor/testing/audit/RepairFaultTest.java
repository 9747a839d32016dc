package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.cluster.StatusClient;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.monitoring.ClusterStatus;
import com.hexmoor.server.monitoring.ClusterStatus.NodeReport;
import com.hexmoor.server.monitoring.RepairReport;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real spare processes take roles under load. */
class RepairFaultTest {
    private static final long CUSTOMER_BALANCE = 1_000_000;

    /** The delay is the default, so no slow node is replaced. A drain, and a ledger without a majority, do not wait for it. */
    @Test
    void sparesTakeTheWorkOfDrainedAndDeadNodes(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        var topology = new Topology(List.of("USD", "EUR"), 1, 2, 0).withSparesPerZone(1);
        try (var cluster = new FaultCluster(directory, topology, Map.of())) {
            cluster.startAllNodes();
            try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE)) {
                cluster.changeCluster("cluster", "repair", "--pause");
                cluster.changeCluster("cluster", "drain", "gateway-0");
                cluster.changeCluster("cluster", "drain", "relay-1");
                cluster.changeCluster("cluster", "repair", "--resume");
                cluster.waitUntil(
                        "the spares serve",
                        () -> isReady(cluster, "spare-0", "gateway") && isReady(cluster, "spare-1", "relay"));

                cluster.killNodes(List.of("ledger-0-2", "ledger-0-1"));
                cluster.waitUntil(
                        "the replicas have moved",
                        () -> findReport(cluster, "ledger-0-2").role().equals(ClusterStatus.REPLACED_ROLE));
                cluster.waitForProgress(audit);

                // With two replicas down again, another repair would start.
                cluster.startNode("ledger-0-1");
                cluster.waitUntil("a replica has returned", () -> isReady(cluster, "ledger-0-1", "ledger"));

                // This directory's cluster.toml still lists the node as a spare.
                cluster.killNodes(List.of("spare-2"));
                cluster.startNode("ledger-0-2");
                cluster.startNode("spare-2");
                cluster.waitUntil("the substitute has restarted", () -> isReady(cluster, "spare-2", "ledger"));
                cluster.checkGuarantees(audit);
                assertThat(findReport(cluster, "spare-2").ledgers()).containsExactly("USD", "EUR");
                assertThat(findReport(cluster, "ledger-0-2").replicas()).isEmpty();
                assertThat(StatusClient.fetchStatus(directory).repairs())
                        .containsExactly(
                                new RepairReport("relay-1", "relay", 1, 1, RepairReport.DRAINED, "spare-1"),
                                new RepairReport("gateway-0", "gateway", 0, 0, RepairReport.DRAINED, "spare-0"),
                                new RepairReport("ledger-0-2", "ledger", 2, 2, RepairReport.REPLACED, "spare-2"));
            }
        }
    }

    private static boolean isReady(FaultCluster cluster, String id, String role) {
        NodeReport report = findReport(cluster, id);
        return report.role().equals(role) && report.ready() && report.position() > 0;
    }

    private static NodeReport findReport(FaultCluster cluster, String id) {
        return cluster.fetchReports().stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElseThrow();
    }
}
