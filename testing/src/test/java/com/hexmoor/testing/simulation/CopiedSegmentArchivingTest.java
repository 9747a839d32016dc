package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CopiedSegmentArchivingTest {
    @Test
    void threeEqualReplicasArchiveWhileTheStandbyIsDown() {
        var cluster = new DamageCluster(1, Map.of("archive_url", "file:/archive", "archive_interval_millis", "1000"));
        cluster.replicas.getLast().crash();
        for (SimulatedMachine copy : cluster.replicas.subList(1, 3)) {
            cluster.commitTransfers("USD", 5);
            cluster.runFor(5);
            cluster.restartWithEmptyDisk(copy);
            cluster.waitUntilReady(copy);
        }
        cluster.commitTransfers("USD", 4000);
        cluster.runFor(30);
        assertThat(cluster.replicas.subList(0, 3))
                .allMatch(machine -> machine.getRunningProcess().sumMetric("hexmoor_replica_archived_position") > 0);
    }
}
