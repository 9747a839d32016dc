package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An FX transfer stays undecided on USD, because EUR has no running copy. */
class UndecidedHistoryTest {
    private final DamageCluster cluster = new DamageCluster(Map.of(
            "archive_url",
            "file:/archive",
            "archive_interval_millis",
            "500",
            "history_local_bytes",
            "1",
            "id_partition_positions",
            "256",
            "log_lagging_bytes",
            "10000000"));
    private final SimulatedArchive store = cluster.context.getCluster().getArchive();

    @Test
    void earlierSegmentsLeaveTheDiskAfterARestart() {
        store.setFailureProbability(1);
        cluster.commitTransfers("USD", 1500);
        stallTransfer();
        cluster.commitIndependentTransfers("USD", 100);
        cluster.replicas.forEach(replica -> cluster.restartMachine(replica, _ -> {}));

        store.setFailureProbability(0);
        cluster.runFor(30);

        assertThat(cluster.replicas)
                .allSatisfy(replica -> assertThat(listSegments(replica)).hasSizeLessThan(4));
    }

    @Test
    @ExpectedFailure("the local segments")
    void laterSegmentsLeaveTheDisk() {
        stallTransfer();
        cluster.commitIndependentTransfers("USD", 1500);
        cluster.runFor(30);

        assertThat(listSegments(cluster.replicas.getFirst()))
                .as("the local segments")
                .hasSizeLessThan(4);
    }

    private void stallTransfer() {
        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::crash);
        cluster.started.submitTransfers(1);
        cluster.runFor(1);
        assertThat(cluster.replicas)
                .allMatch(replica -> replica.getStatus().replicas().getFirst().waitingCount() == 1);
    }

    private static List<String> listSegments(SimulatedMachine replica) {
        return replica.getDisk().listPaths().stream()
                .filter(path -> path.endsWith(".segment"))
                .toList();
    }
}
