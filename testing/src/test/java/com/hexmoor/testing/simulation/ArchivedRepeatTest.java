package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LogEntry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArchivedRepeatTest {
    @Test
    void aFrameThatOverflowsItsQueueStillStartsLookups() {
        var cluster = new StartedCluster(Map.of(
                "gateway_lookup_retries", "0",
                "gateway_grace_operations", "40",
                "gateway_min_operations_in_flight", "40"));
        cluster.submitTransfers(200);
        cluster.requireFinished(30 * SECOND);
    }

    /** The burst of retries exceeds the relay's window, so the gateway must fetch their outcomes from replicas. */
    @Test
    void gatewayFetchesOutcomesOfRepeatsWithArchivedOriginals() {
        var cluster = new StartedCluster(Map.of(
                "archive_url", "file:/archive",
                "archive_interval_millis", "500",
                "history_segment_bytes", "4096",
                "history_local_bytes", "0",
                "checkpoint_interval_millis", "500",
                "relay_window_positions", "32"));
        for (int round = 0; round < 20; round++) {
            cluster.submitTransfers(100);
            cluster.context.getScheduler().runFor(SECOND);
        }
        cluster.context.getScheduler().runFor(5 * SECOND);
        assertThat(cluster.getMachine("ledger-usd-0").getDisk().listPaths())
                .filteredOn(path -> path.endsWith(".segment"))
                .hasSizeLessThan(3);
        var audit = new FinalAudit(cluster.context, cluster.workload.getAdmin());
        List<LogEntry> archived = audit.readLog().subList(300, 600);

        cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                archived.stream().map(LogEntry::operation).toList());

        cluster.requireFinished(2 * SECOND);
        audit.auditCluster();
    }
}
