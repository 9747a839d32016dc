package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The manifests of a running cluster, and what they let the nodes delete. */
class ManifestTest {
    private static final String FIRST_SEGMENT = "0000000000000000.segment";

    private final DamageCluster cluster = new DamageCluster(Map.of(
            "archive_url",
            "file:/archive",
            "archive_interval_millis",
            "500",
            "history_local_bytes",
            "1",
            "id_partition_positions",
            "512",
            "log_lagging_bytes",
            "1000000"));
    private final SimulatedArchive store = cluster.context.getCluster().getArchive();

    @Test
    void manifestsFormOneChainAcrossElectionsAndStopWhenIdle() {
        for (SimulatedMachine sequencer : cluster.context.findMachines(node -> node.role() == Role.SEQUENCER)) {
            cluster.submitTransfers("USD", 300);
            cluster.restartMachine(sequencer, _ -> {});
            cluster.commitTransfers("EUR", 100);
        }
        Manifest head = StoredManifests.readHead(store);
        cluster.runFor(30);

        assertThat(StoredManifests.readHead(store)).isEqualTo(head);
        assertThat(Manifests.getRestorablePosition(head)).isEqualTo(cluster.started.getDecidedPosition());
        for (long number = head.getNumber(); number > Manifests.FIRST_NUMBER; number--) {
            assertThat(new Sha256(ManifestStore.readManifest(store, number).getParentHash()))
                    .isEqualTo(Manifests.computeHash(ManifestStore.readManifest(store, number - 1)));
        }
    }

    @Test
    void garbageIsDeletedOnlyAfterTheGracePeriod() {
        cluster.commitTransfers("USD", 30);
        List<String> oldKeys = listTreeKeys();
        cluster.commitTransfers("USD", 500);
        cluster.runFor(13);
        assertThat(store.getObjects().keySet()).containsAll(oldKeys);

        for (int second = 0; second < 150; second++) {
            cluster.submitTransfers("USD", 5);
            cluster.runFor(1);
        }
        cluster.runFor(45);

        assertThat(store.getObjects().keySet()).containsAll(listTreeKeys());
        assertThat(store.getObjects().keySet())
                .filteredOn(key -> key.matches("ledgers/USD/(roots|tree|tails)/[^.]*"))
                .isSubsetOf(listTreeKeys());
        assertThat(StoredManifests.readHead(store).getNumber()).isGreaterThan(150);
        assertThat(ManifestStore.listNumbers(store)).hasSize(65);
        assertThat(SimulatedRestores.findPosition(store)).isEqualTo(cluster.started.getDecidedPosition());
    }

    @Test
    void lostLedgerDoesNotStopAnotherFromArchivingAndFreeingItsDisk() {
        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::crash);
        cluster.commitTransfers("USD", 1500);
        cluster.runFor(15);

        assertThat(Manifests.getRestorablePosition(StoredManifests.readHead(store)))
                .isEqualTo(cluster.started.getMachine("sequencer-0").getStatus().position());
        assertThat(cluster.replicas)
                .flatMap(replica -> replica.getDisk().listPaths())
                .noneMatch(path -> path.endsWith(FIRST_SEGMENT));
        assertThat(countLogSegments()).isLessThan(4);
    }

    @Test
    void logKeepsOperationsUntilTheyAreArchived() {
        store.setFailureProbability(1);
        cluster.commitTransfers("USD", 10_000);
        assertThat(countLogSegments()).isGreaterThan(6);

        store.setFailureProbability(0);
        cluster.runFor(30);

        assertThat(countLogSegments()).isLessThan(4);
    }

    private List<String> listTreeKeys() {
        return SimulatedRestores.loadTree(store, 0)
                .streamObjects()
                .map(ObjectRef::key)
                .toList();
    }

    private long countLogSegments() {
        return cluster.started.getMachine("sequencer-0").getDisk().listPaths().stream()
                .filter(path -> path.startsWith("log/segment-"))
                .count();
    }
}
