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

/** Members settle and follow their events on real processes, while their gateways, the leader and a replica of each ledger are killed. */
class EventFaultTest {
    private static final long CUSTOMER_BALANCE = 20_000;

    @Test
    void eventsSurviveKilledGatewaysLeadersAndReplicas(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        var topology = new Topology(List.of("USD", "EUR"), 1, 2, 0);
        try (var cluster = new FaultCluster(directory, topology, Map.of("gateway_event_ring_bytes", "100000"))) {
            cluster.startAllNodes();
            try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE)) {
                audit.startApprovals();
                audit.startEvents();
                audit.startDelegation();
                audit.startAccess();
                List<String> gateways = cluster.listNodes(node -> node.role() == Role.GATEWAY);
                List<String> replicas = cluster.listNodes(node -> node.role() == Role.LEDGER);
                for (int index = 0; index < gateways.size(); index++) {
                    cluster.waitForProgress(audit);
                    cluster.killNodes(List.of(gateways.get(index), cluster.waitForLeader(), replicas.get(index)));
                    cluster.waitForProgress(audit);
                    cluster.startAllNodes();
                }
                AuditReport report = cluster.checkGuarantees(audit);
                assertThat(report.getCheckCount(Promise.EVENTS)).isPositive();
                assertThat(report.getCheckCount(Promise.DELEGATION)).isPositive();
                assertThat(report.getCheckCount(Promise.ACCESS)).isPositive();
            }
        }
    }
}
