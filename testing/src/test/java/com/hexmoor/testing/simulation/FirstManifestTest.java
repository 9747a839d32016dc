package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.simulation.LogEvent;
import com.hexmoor.server.simulation.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The replicas of a new cluster learn of the first manifest before the store has it. */
class FirstManifestTest {
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new Topology(List.of("USD"), 1, 1, 0)
                    .createCluster(new UUID(0, 1), "hash", new Settings(Map.of("archive_url", "file:/archive"))));

    @Test
    void latePublicationIsNoFailureOfAReplica() {
        cluster.getArchive().setFull(true);
        cluster.getScheduler().schedule(3 * SECOND, () -> cluster.getArchive().setFull(false));

        assertThat(runCluster()).doesNotContain("archive_failed");
        assertThat(ManifestStore.findHead(cluster.getArchive())).isNotNull();
    }

    @Test
    void missingPublicationIsReported() {
        cluster.getArchive().setFull(true);

        assertThat(runCluster()).contains("archive_failed");
    }

    /** Returns the names of the ledger nodes' log events. */
    private List<String> runCluster() {
        cluster.getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.getScheduler().runFor(30 * SECOND);
        return cluster.getLogEvents().stream()
                .filter(event -> event.fields().contains("USD"))
                .map(LogEvent::name)
                .toList();
    }
}
