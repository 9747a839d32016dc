package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nodes do not compare hash_secret, so no answer may depend on its being equal or unchanged. */
class HashSecretTest {
    private final DamageCluster cluster = new DamageCluster(Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "500",
            "history_local_bytes", "1",
            "id_partition_positions", "512"));

    @Test
    void retriesAreDuplicatesWithDifferentAndChangedSecrets() {
        SimulatedMachine first = cluster.replicas.getFirst();
        ArchivedConfigurationTest.editSettings(first, Map.of("hash_secret", "a".repeat(64)));
        cluster.restartWithEmptyDisk(first);
        cluster.waitUntilReady(first);
        assertThat(cluster.findEvents(first, "snapshot_installed")).isEmpty();
        cluster.commitTransfers("USD", 3000);
        cluster.runFor(15);
        var operations = cluster.started.workload.listRetryableOperations();
        assertThat(operations).hasSizeGreaterThanOrEqualTo(3000);

        for (SimulatedMachine replica : cluster.replicas.reversed()) {
            String secret = "%064x".formatted(replica.getConfig().index());
            ArchivedConfigurationTest.editSettings(replica, Map.of("hash_secret", secret));
            replica.crash();
            replica.start(NodeFactory::createNode);
            cluster.waitUntilReady(replica);
        }
        SimulatedMachine last = cluster.replicas.getLast();
        cluster.restartWithEmptyDisk(last);
        cluster.waitUntilReady(last);
        assertThat(cluster.findEvents(last, "snapshot_installed")).isNotEmpty();

        Workload workload = cluster.started.workload;
        for (SimulatedMachine paused : cluster.replicas) {
            paused.pause();
            var retries = workload.submitOperations(workload.getAdmin(), operations);
            cluster.started.requireFinished(30 * SECOND);
            assertThat(retries).allMatch(call -> call.getLastResult().duplicate());
            paused.resume();
            cluster.runFor(15);
        }
        cluster.auditCluster();
    }
}
