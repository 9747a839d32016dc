package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Rebuilds whose earlier files are the ledger's last copy, because the log has dropped its start. */
class LastCopyTest {
    private static final String ACTIVE_SEGMENT = "ledgers/USD/history-1/0000000000000000.segment";

    private final DamageCluster cluster = new DamageCluster(Map.of("history_segment_bytes", "131072"));

    @Test
    void replicasThatAllRebuildReturnToTheirEarlierFiles() {
        cluster.commitTransfers("USD", 2000);
        startRebuilds(cluster.replicas);
        cluster.auditCluster();
        cluster.commitTransfers("USD", 100);
        cluster.replicas.forEach(replica -> cluster.restartMachine(replica, SimulatedDisk::losePower));
        cluster.auditCluster();
    }

    @Test
    void restartedRebuildReturnsToTheEarlierFiles() {
        cluster.commitTransfers("USD", 2000);
        startRebuilds(cluster.replicas);
        cluster.replicas.forEach(replica -> cluster.restartMachine(replica, SimulatedDisk::losePower));
        cluster.auditCluster();
    }

    /** The earlier files may have diverged. */
    @Test
    void rebuildWaitsForASiblingThatMayHaveTheLedger() {
        cluster.commitTransfers("USD", 2000);
        cluster.replicas.getLast().pause();
        startRebuilds(cluster.replicas.subList(0, 2));
        cluster.runFor(30);
        cluster.replicas.getLast().resume();
        cluster.auditCluster();
        assertThat(cluster.replicas)
                .allMatch(replica ->
                        cluster.findEvents(replica, "rebuild_abandoned").isEmpty());
    }

    @Test
    void onlyCopySurvivesTheLossOfItsGenerationMarker() {
        cluster.commitTransfers("USD", 2000);
        cluster.restartMachine(cluster.replicas.getFirst(), disk -> disk.loseFile("ledgers/USD/generation-1"));
        cluster.replicas.subList(1, 3).forEach(cluster::restartWithEmptyDisk);
        cluster.auditCluster();
    }

    @Test
    void generationWithoutAMarkerIsDeletedAfterTheRebuild() {
        cluster.commitTransfers("USD", 2000);
        SimulatedMachine machine = cluster.replicas.getFirst();
        cluster.replicas.subList(1, 3).forEach(SimulatedMachine::pause);
        cluster.restartMachine(machine, disk -> disk.loseFile("ledgers/USD/generation-1"));
        cluster.runFor(10);
        assertThat(machine.getDisk().listPaths()).contains(ACTIVE_SEGMENT);
        cluster.replicas.subList(1, 3).forEach(SimulatedMachine::resume);
        cluster.waitUntilReady(machine);
        cluster.runFor(2);
        assertThat(machine.getDisk().listPaths())
                .noneMatch(path -> path.startsWith("ledgers/") && path.contains("-1/"));
        cluster.waitUntil(
                "the shadow's generation is deleted too",
                () -> machine.getDisk().listPaths().stream().noneMatch(path -> path.contains("-1/")));
    }

    /** One read fails on each machine, which leaves its files intact. */
    private void startRebuilds(List<SimulatedMachine> machines) {
        for (SimulatedMachine machine : machines) {
            machine.getDisk().flipBit(ACTIVE_SEGMENT, 100, 0);
            cluster.requestEarlyAccounts(machine);
        }
        cluster.waitUntil(
                "each machine rebuilds",
                () -> machines.stream()
                        .noneMatch(machine -> cluster.findEvents(machine, "replica_rebuilding")
                                .isEmpty()));
        machines.forEach(machine -> machine.getDisk().flipBit(ACTIVE_SEGMENT, 100, 0));
    }
}
