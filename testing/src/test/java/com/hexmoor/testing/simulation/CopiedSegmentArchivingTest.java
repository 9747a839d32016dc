package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopiedSegmentArchivingTest {
    private static final Map<String, String> SETTINGS =
            Map.of("archive_url", "file:/archive", "archive_interval_millis", "1000");

    @Test
    void threeEqualReplicasArchiveWhileTheStandbyIsDown() {
        var cluster = new DamageCluster(1, SETTINGS);
        cluster.replicas.getLast().crash();
        for (SimulatedMachine copy : cluster.replicas.subList(1, 3)) {
            cluster.commitTransfers("USD", 5);
            cluster.runFor(5);
            cluster.restartWithEmptyDisk(copy);
            cluster.waitUntilReady(copy);
        }
        requireArchiving(cluster, cluster.replicas.subList(0, 3));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void survivorsArchiveAfterARollingRestart(int standbyNodeCount) {
        var cluster = new DamageCluster(standbyNodeCount, SETTINGS);
        for (SimulatedMachine machine : cluster.replicas) {
            machine.crash();
            cluster.commitTransfers("USD", 2);
            startWithCatchUp(cluster, machine);
        }
        cluster.runFor(2);

        cluster.replicas.getFirst().crash();
        requireArchiving(cluster, cluster.replicas.subList(1, cluster.replicas.size()));
    }

    @Test
    void survivorsArchiveAfterADiskReplacement() {
        var cluster = new DamageCluster(SETTINGS);
        cluster.commitTransfers("USD", 4000);
        SimulatedMachine copy = cluster.replicas.getLast();
        cluster.restartWithEmptyDisk(copy);
        cluster.waitUntilReady(copy);
        cluster.runFor(2);
        cluster.replicas.getFirst().crash();
        requireArchiving(cluster, cluster.replicas.subList(1, 3));
    }

    @Test
    void replicaThatFetchedFromItsOnlySiblingConfirmsItsSegments() {
        var cluster = new DamageCluster(SETTINGS);
        List<SimulatedMachine> survivors = cluster.replicas.subList(1, 3);
        cluster.replicas.subList(0, 2).forEach(SimulatedMachine::crash);
        cluster.commitTransfers("USD", 2);
        startWithCatchUp(cluster, survivors.getFirst());

        requireArchiving(cluster, survivors);
        assertThat(survivors).allMatch(machine -> machine.getStatus().warnings().isEmpty());
        assertThat(survivors).allMatch(machine -> getConfirmationWaitSeconds(machine) == 0);
    }

    /** No state hash covers a reference, so the source keeps its wrong record. */
    @Test
    void alteredActiveSegmentIsNeitherCopiedNorArchived() {
        var cluster = new DamageCluster(SETTINGS);
        SimulatedMachine source = cluster.replicas.getFirst();
        SimulatedMachine copy = cluster.replicas.get(1);
        SimulatedMachine correct = cluster.replicas.getLast();
        String reference = "invoice 4711";
        copy.crash();
        source.getRunningProcess().setMessageInterceptor(message -> {
            int offset = new String(message.getArray(), StandardCharsets.ISO_8859_1).indexOf(reference);
            if (offset >= 0) {
                byte[] bytes = message.getArray();
                cluster.context.getScheduler().schedule(0, () -> bytes[offset] ^= 2);
            }
        });
        Transfer transfer = Transfer.of(
                        TransferId.of(9_000_001),
                        "USD",
                        AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                        AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                        1)
                .withReference(reference);
        cluster.started.workload.submitOperations(cluster.started.workload.getAdmin(), List.of(transfer));
        cluster.runFor(5);
        correct.crash();
        cluster.commitTransfers("EUR", 2000);
        copy.start(NodeFactory::createNode);
        cluster.runFor(10);
        correct.start(NodeFactory::createNode);
        cluster.runFor(40);
        assertThat(cluster.findEvents(copy, "input_hash_mismatch")).isNotEmpty();

        correct.crash();
        cluster.commitTransfers("USD", 500);
        cluster.runFor(30);
        assertThat(List.of(source, copy)).allMatch(machine -> getArchivedPosition(machine) == 0);
    }

    /** The transfers on EUR move the relays' windows, so that machine fetches its missing records from a sibling. */
    private static void startWithCatchUp(DamageCluster cluster, SimulatedMachine machine) {
        cluster.commitIndependentTransfers("EUR", 2000);
        machine.start(NodeFactory::createNode);
        cluster.waitUntilReady(machine);
    }

    private static void requireArchiving(DamageCluster cluster, List<SimulatedMachine> machines) {
        long startPosition = machines.getFirst().getStatus().position();
        cluster.commitTransfers("USD", 4000);
        cluster.runFor(30);
        for (SimulatedMachine machine : machines) {
            assertThat(getArchivedPosition(machine)).isGreaterThan(startPosition);
        }
    }

    private static double getConfirmationWaitSeconds(SimulatedMachine machine) {
        return machine.getRunningProcess().sumMetric("hexmoor_replica_archive_confirmation_wait_seconds");
    }

    private static long getArchivedPosition(SimulatedMachine machine) {
        return (long) machine.getRunningProcess().sumMetric("hexmoor_replica_archived_position");
    }
}
