package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Members exchange money under approvals, and hold and resolve it, on real processes, while their gateways and the leader are killed. */
class ApprovalFaultTest {
    private static final long CUSTOMER_BALANCE = 20_000;

    @Test
    void approvalsAndHoldsSurviveKilledGatewaysAndLeaders(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        try (var cluster = new FaultCluster(directory, new Topology(List.of("USD", "EUR"), 1, 2, 0), Map.of())) {
            cluster.startAllNodes();
            try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE)) {
                audit.startApprovals();
                audit.startHolds();
                for (String gateway : cluster.listNodes(node -> node.role() == Role.GATEWAY)) {
                    cluster.waitForProgress(audit);
                    cluster.killNodes(List.of(gateway, cluster.waitForLeader()));
                    cluster.waitForProgress(audit);
                    cluster.startAllNodes();
                }
                AuditReport report = cluster.checkGuarantees(audit);
                assertThat(report.getCheckCount(Promise.APPROVALS)).isPositive();
                assertThat(report.getCheckCount(Promise.HOLDS)).isPositive();
            }
        }
    }
}
