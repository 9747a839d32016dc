package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.cluster.ArchivedCheckpoints;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One USD replica stores an altered record, and a sibling requests it before either has sealed its segment. */
class UnconfirmedSegmentsTest {
    private final DamageCluster cluster = new DamageCluster(Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "1000",
            "common_checkpoint_positions", "64"));
    private final SimulatedMachine correct = cluster.replicas.get(1);

    /** The replica with the lower index uploads first. */
    @ParameterizedTest
    @CsvSource({"0, 2", "2, 0"})
    void copyAndItsSourceConfirmNoAlteredSegment(int sourceIndex, int copyIndex) {
        SimulatedMachine source = cluster.replicas.get(sourceIndex);
        SimulatedMachine copy = cluster.replicas.get(copyIndex);
        long alteredPosition = spreadAlteredRecord(source, copy);
        cluster.runFor(70);

        assertThat(List.of(source, copy)).allMatch(machine -> getArchivedPosition(machine) < alteredPosition);
        assertThat(source.getStatus().warnings())
                .anyMatch(warning -> warning.contains("wait for a second replica's confirmation"));

        correct.start(NodeFactory::createNode);
        cluster.runFor(60);
        assertThat(cluster.replicas).allMatch(machine -> getArchivedPosition(machine) > alteredPosition);
        cluster.auditCluster();
    }

    @Test
    void copyAndItsSourceConfirmNoCommonCheckpoint() {
        long alteredPosition = spreadAlteredRecord(cluster.replicas.getFirst(), cluster.replicas.getLast());
        cluster.runFor(30);
        var checkpoints = new ArchivedCheckpoints(
                        cluster.context.getCluster().getArchive(),
                        cluster.context.getCluster().getConfig().clusterId())
                .openLedger("USD");
        assertThat(checkpoints.findAtOrBefore(Long.MAX_VALUE)).isLessThan(alteredPosition);
    }

    /** Returns the position of the record. The third replica is down afterwards. */
    private long spreadAlteredRecord(SimulatedMachine source, SimulatedMachine copy) {
        cluster.runFor(5);
        copy.crash();
        // The correct replica must confirm nothing after this point.
        cluster.context.getCluster().getArchive().setFull(true);
        new Divergence(cluster.context, source).alterOpening(cluster.started.workload, 0);
        cluster.runFor(1);
        long alteredPosition = source.getStatus().position();
        // The two replicas would end their tie within 10 s.
        cluster.submitTransfers("USD", 500);
        cluster.submitTransfers("EUR", 2000);
        cluster.runFor(1);
        correct.crash();
        cluster.context.getCluster().getArchive().setFull(false);
        cluster.runFor(4);
        cluster.context.findMachines(node -> node.role() == Role.RELAY).forEach(cluster::restartWithEmptyDisk);
        copy.start(NodeFactory::createNode);
        cluster.runFor(10);
        DivergencePropagationTest.requireRecordRefused(cluster, copy);
        return alteredPosition;
    }

    private static long getArchivedPosition(SimulatedMachine machine) {
        return (long) machine.getRunningProcess().sumMetric("hexmoor_replica_archived_position");
    }
}
