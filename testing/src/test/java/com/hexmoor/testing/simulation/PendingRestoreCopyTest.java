package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.backup.HistoryCopy;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restored cluster runs before restore has copied the objects that it inherits. */
class PendingRestoreCopyTest {
    private static final String NEW_URL = "file:/new";

    private final DamageCluster old = new DamageCluster(Map.of(
            "archive_url",
            "file:/archive",
            "archive_interval_millis",
            "200",
            "common_checkpoint_positions",
            "256",
            "id_partition_positions",
            "128",
            "history_local_bytes",
            "1",
            "history_scrub_pause_millis",
            "5000"));
    private final SimulatedArchive oldArchive = old.context.getCluster().getArchive();
    private SimulationContext restored;
    private SimulatedArchive store;
    private List<String> inheritedKeys;
    private long nextId = 1_000_000;

    @BeforeEach
    void startRestoredCluster() {
        commitTransfers(old.context, old.started.workload, 2200);
        inheritedKeys = listSegmentKeys(oldArchive);
        restored = SimulatedRestores.restoreCluster(old.context, oldArchive);
        store = restored.getCluster().getArchive();
        restored.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        runFor(20);
    }

    @Test
    void scrubReportsAMissingSegmentOnlyOnceItsCopyHasEnded() {
        assertThat(store.getObjects().keySet()).doesNotContain(inheritedKeys.getFirst());
        assertThat(listMessages()).noneMatch(text -> text.contains("damaged"));
        assertThat(SimulatedRestores.copyHistory(oldArchive, store)).isEmpty();
        runFor(20);
        assertThat(listMessages()).isEmpty();

        store.delete(inheritedKeys.getFirst());
        runFor(20);
        assertThat(listMessages()).anyMatch(text -> text.contains("damaged"));
    }

    @Test
    void unreadableCheckpointIsNamedAndCopiedLater() {
        String key = SimulatedRestores.loadTree(oldArchive, 0)
                .streamEntries(EntryKind.CHECKPOINT)
                .findFirst()
                .orElseThrow()
                .objects()
                .getFirst()
                .key();
        oldArchive.setReadListener(readKey -> {
            if (readKey.equals(key)) {
                throw new ArchiveException(ArchiveException.Kind.MISSING, key, new IOException("Input/output error"));
            }
        });
        assertThat(SimulatedRestores.copyHistory(oldArchive, store)).containsExactly(key);

        oldArchive.setReadListener(_ -> {});
        assertThat(SimulatedRestores.copyHistory(oldArchive, store)).isEmpty();
        assertThat(store.getObjects()).containsKey(key);
    }

    @Test
    void lossOfALaterSegmentIsReported() {
        commitTransfers(restored, new Workload(restored), 1500);
        runFor(20);
        assertThat(listMessages()).noneMatch(text -> text.contains("damaged"));

        store.delete(listSegmentKeys(store).get(inheritedKeys.size() + 1));
        runFor(20);
        assertThat(listMessages()).anyMatch(text -> text.contains("damaged"));
    }

    /** The operator's copy has the id of the previous store, so the sequencers cannot tell the two apart. */
    @Test
    void replicasCopyWhatTheRestoreHasWrittenToThePreviousStore() {
        SimulatedArchive newStore = addStore();
        newStore.getObjects().putAll(store.getObjects());
        moveAllButOneSequencer();
        assertThat(SimulatedRestores.copyHistory(oldArchive, store)).isEmpty();
        runFor(20);

        assertThat(newStore.getObjects().keySet()).containsAll(inheritedKeys);
        assertThat(listMessages()).noneMatch(text -> text.contains("previous archive") || text.contains("old archive"));
    }

    @Test
    void copyToAStoreThatNoReplicaUsesEndsNoRestore() {
        SimulatedArchive newStore = addStore();
        moveAllButOneSequencer();
        HistoryCopy.recordCompletion(store);
        runFor(20);
        assertThat(listMessages()).anyMatch(text -> text.contains("old archive"));

        assertThat(SimulatedRestores.copyHistory(oldArchive, newStore)).isEmpty();
        runFor(20);
        assertThat(listMessages()).noneMatch(text -> text.contains("previous archive") || text.contains("old archive"));
    }

    /** The head has the tree with which replicas replace one that they cannot read. It lacks the inherited segments. */
    @Test
    void copyIncludesTheObjectsOfATreeThatWasLost() {
        restored = SimulatedRestores.restoreCluster(old.context, oldArchive);
        store = restored.getCluster().getArchive();
        Manifest.Builder manifest = ManifestStore.readManifest(store, Manifests.FIRST_NUMBER).toBuilder();
        ObjectRef lostRoot = ObjectRef.fromProto(manifest.getRoots(0).getRoot());
        LedgerTree lostTree = SimulatedRestores.loadTree(store, 0);
        LedgerTree parent = LedgerTree.createLost("USD", lostRoot);
        LedgerTree replacement = parent.toBuilder().build(lostTree.getEnd(), lostTree.getBranch(), parent);
        replacement.writeNodes(store);
        manifest.setNumber(manifest.getNumber() + 1)
                .setRoots(
                        0,
                        manifest.getRoots(0).toBuilder()
                                .setRoot(replacement.getRoot().toProto()));
        assertThat(ManifestStore.publish(store, manifest.build())).isTrue();
        var hiddenObjects = new HashMap<>(store.getObjects());
        hiddenObjects.keySet().removeIf(key -> !key.startsWith(lostRoot.key()));
        store.getObjects().keySet().removeAll(hiddenObjects.keySet());
        oldArchive.getObjects().keySet().removeAll(hiddenObjects.keySet());

        assertThat(SimulatedRestores.copyHistory(oldArchive, store)).containsExactly(lostRoot.key());
        store.getObjects().putAll(hiddenObjects);
        assertThat(SimulatedRestores.copyHistory(oldArchive, store)).isEmpty();
        assertThat(store.getObjects().keySet()).containsAll(inheritedKeys);
    }

    private SimulatedArchive addStore() {
        var newStore = new SimulatedArchive(restored.getScheduler().getRandom());
        restored.getCluster().addStore(NEW_URL, newStore);
        return newStore;
    }

    private void moveAllButOneSequencer() {
        for (SimulatedMachine machine : restored.findMachines(node -> !node.id().equals("sequencer-0"))) {
            ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", NEW_URL));
            machine.crash();
            machine.start(NodeFactory::createNode);
            runFor(3);
        }
        runFor(20);
    }

    private void commitTransfers(SimulationContext context, Workload workload, int transferCount) {
        RestoredBackupTest.commitOperations(
                context, workload, RestoredBackupTest.createTransfers(transferCount, () -> TransferId.of(nextId++)));
    }

    private void runFor(int seconds) {
        restored.getScheduler().runFor(seconds * SECOND);
    }

    private static List<String> listSegmentKeys(SimulatedArchive archive) {
        return SimulatedRestores.loadTree(archive, 0)
                .streamEntries(EntryKind.SEGMENT)
                .map(entry -> entry.objects().getFirst().key())
                .toList();
    }

    private List<String> listMessages() {
        return restored.getCluster().getMachines().stream()
                .map(SimulatedMachine::getStatus)
                .flatMap(status -> Stream.concat(status.problems().stream(), status.warnings().stream()))
                .toList();
    }
}
