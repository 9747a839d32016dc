package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator copies the archive's objects to another store, and then changes archive_url in a rolling restart. */
class ArchiveUrlChangeTest {
    private static final String NEW_URL = "file:/new";

    private final DamageCluster cluster = new DamageCluster(Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "500",
            "history_local_bytes", "1",
            "id_partition_positions", "128"));
    private final SimulatedArchive oldStore = cluster.context.getCluster().getArchive();
    private final SimulatedArchive newStore =
            new SimulatedArchive(cluster.context.getScheduler().getRandom());
    private long nextId = 1_000_000;

    @BeforeEach
    void commitTransfersAroundTheCopy() {
        cluster.context.getCluster().addStore(NEW_URL, newStore);
        commitTransfers(500);
        copyObjects();
        commitTransfers(1000);
    }

    @Test
    void newStoreGetsTheObjectsThatWereArchivedAfterTheCopy() {
        changeUrl(200);

        assertThat(newStore.getObjects().keySet()).containsAll(listSealedKeys());
        assertThat(listProblemsAndWarnings()).isEmpty();
        oldStore.getObjects().clear();
        cluster.auditCluster();
    }

    /** Two zones of USD upload to the new store and all of EUR to the previous one, and sequencers publish to both. */
    @Test
    void restoreDuringTheChangeAsksForTheObjectsOfBothStores() {
        changeUrl(
                cluster.context.findMachines(node -> node.zone() < 2
                        && (node.role() == Role.SEQUENCER || node.ledgers().contains(0))),
                NEW_URL,
                100);

        assertThat(List.of(oldStore, newStore))
                .allSatisfy(store -> assertThatThrownBy(() -> SimulatedRestores.findPosition(store))
                        .hasMessageContaining("copy those that the new store lacks from the previous one"));

        oldStore.getObjects().forEach(newStore.getObjects()::putIfAbsent);
        assertThat(SimulatedRestores.findPosition(newStore)).isEqualTo(cluster.started.getDecidedPosition());
    }

    @Test
    void statusNamesAnUnavailablePreviousStoreAcrossRestarts() {
        oldStore.setFailureProbability(1);
        changeUrl(0);
        changeUrl(0);
        assertThat(listProblemsAndWarnings())
                .anyMatch(text -> text.startsWith("USD needs the previous archive file:/archive"));

        oldStore.setFailureProbability(0);
        cluster.runFor(10);

        assertThat(newStore.getObjects().keySet()).containsAll(listSealedKeys());
        assertThat(listProblemsAndWarnings()).noneMatch(text -> text.contains("previous archive"));
    }

    @Test
    void movedStoreNeedsNoPreviousOne() {
        copyObjects();
        oldStore.setFailureProbability(1);

        changeUrl(0);

        assertThat(listProblemsAndWarnings()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void truncatedCopiesAreReplaced(boolean isPreviousStoreDown) {
        copyObjects();
        List<String> keys = listSealedKeys();
        keys.forEach(key -> newStore.getObjects().put(key, Arrays.copyOf(oldStore.readAll(key), 50)));
        oldStore.setFailureProbability(isPreviousStoreDown ? 1 : 0);

        changeUrl(0);
        assertThat(listProblemsAndWarnings().stream().anyMatch(text -> text.contains("previous archive")))
                .isEqualTo(isPreviousStoreDown);
        oldStore.setFailureProbability(0);
        cluster.runFor(10);

        assertThat(keys).allMatch(key -> Arrays.equals(newStore.readAll(key), oldStore.readAll(key)));
        assertThat(listProblemsAndWarnings()).noneMatch(text -> text.contains("previous archive"));
    }

    @Test
    void lossOfANewSegmentIsReportedWhileTheCopyIsPending() {
        copyObjects();
        newStore.delete(findSegmentKey(1));
        oldStore.setFailureProbability(1);
        changeUrl(0);
        commitTransfers(1000);
        cluster.runFor(10);
        assertThat(listProblemsAndWarnings()).noneMatch(text -> text.contains("damaged"));

        newStore.getObjects().keySet().removeIf(key -> key.contains(".segment"));
        cluster.runFor(70);

        assertThat(listProblemsAndWarnings()).anyMatch(text -> text.contains("damaged"));
    }

    @Test
    void partlyMovedStoreIsStillNeeded() {
        cluster.context.getCluster().getMachines().forEach(SimulatedMachine::crash);
        String movedKey = findSegmentKey(5);
        byte[] content = oldStore.getObjects().remove(movedKey);
        for (SimulatedMachine machine : cluster.context.getCluster().getMachines()) {
            ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", NEW_URL));
            machine.start(NodeFactory::createNode);
        }
        cluster.runFor(30);
        assertThat(listProblemsAndWarnings()).anyMatch(text -> text.contains("previous archive"));

        newStore.getObjects().put(movedKey, content);
        cluster.runFor(10);
        assertThat(listProblemsAndWarnings()).noneMatch(text -> text.contains("previous archive"));
    }

    /** Another volume receives each upload of one segment, and is replaced by the store before the pass continues. */
    @Test
    void uploadToAnotherVolumeDoesNotReleaseThePreviousStore() {
        newStore.getObjects().clear();
        String key = findSegmentKey(5);
        newStore.setWriteListener(writtenKey -> {
            if (writtenKey.equals(key)) {
                byte[] storeId = newStore.getObjects().remove(StoreId.KEY);
                StoreId.readOrCreate(newStore, 4711);
                cluster.context.getScheduler().schedule(0, () -> {
                    newStore.getObjects().remove(key);
                    newStore.getObjects().put(StoreId.KEY, storeId);
                });
            }
        });
        changeUrl(0);
        assertThat(newStore.getObjects().keySet()).doesNotContain(key);
        assertThat(listProblemsAndWarnings()).anyMatch(text -> text.contains("previous archive"));

        newStore.setWriteListener(_ -> {});
        cluster.runFor(10);
        assertThat(newStore.getObjects().keySet()).containsAll(listSealedKeys());
        assertThat(listProblemsAndWarnings()).noneMatch(text -> text.contains("previous archive"));
    }

    @Test
    void previousStoreOfAnotherLogIsNeitherCopiedNorReleased() {
        cluster.context.getCluster().getMachines().forEach(SimulatedMachine::crash);
        String foreignKey = findSegmentKey(5);
        byte[] ownContent = oldStore.getObjects().put(foreignKey, oldStore.readAll(findSegmentKey(4)));
        for (SimulatedMachine machine : cluster.context.getCluster().getMachines()) {
            ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", NEW_URL));
            machine.start(NodeFactory::createNode);
        }
        cluster.runFor(30);
        assertThat(listProblemsAndWarnings()).anyMatch(text -> text.contains("previous archive"));
        assertThat(newStore.getObjects().keySet()).doesNotContain(foreignKey);

        oldStore.getObjects().put(foreignKey, ownContent);
        cluster.runFor(10);
        assertThat(newStore.getObjects().keySet()).containsAll(listSealedKeys());
        assertThat(listProblemsAndWarnings()).noneMatch(text -> text.contains("previous archive"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0000000000000005-.*\\.segment", ".*\\.partition", ".*-.*\\.summary", "00000000/"})
    void damagedListingsOfThePreviousStoreHideNoObject(String namePattern) {
        Set<String> expected = oldStore.getObjects().keySet().stream()
                .filter(key -> key.matches("ledgers/USD/history/.*5-.*\\.segment.*"))
                .collect(Collectors.toCollection(TreeSet::new));
        cluster.context.getCluster().getMachines().forEach(SimulatedMachine::crash);
        oldStore.setListingDamage(name -> name.matches(namePattern) ? "p" + name.substring(1) : name);
        for (SimulatedMachine machine : cluster.context.getCluster().getMachines()) {
            ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", NEW_URL));
            machine.start(NodeFactory::createNode);
        }
        cluster.runFor(70);

        assertThat(listProblemsAndWarnings()).noneMatch(text -> text.contains("previous archive"));
        expected.addAll(listSealedKeys());
        // A partition that was sealed after the last checkpoint is no part of the index until it is sealed again.
        String newestPartitionKey = listSealedKeys().stream()
                .filter(key -> key.endsWith(".partition"))
                .toList()
                .getLast();
        assertThat(expected)
                .filteredOn(key -> !newStore.getObjects().containsKey(key))
                .isSubsetOf(newestPartitionKey);
        oldStore.getObjects().clear();
        commitTransfers(200);
        cluster.runFor(10);
        assertThat(newStore.getObjects().keySet()).containsAll(expected);
        cluster.auditCluster();
    }

    /** Until its restart, a replica can follow the continued log while its store has the abandoned one. */
    @Test
    void checkpointOfAnotherLogIsNotCopied() {
        DamageCluster other = new DamageCluster(RestoredBackupTest.SETTINGS);
        other.commitTransfers("USD", 300);
        SimulatedArchive otherStore = other.context.getCluster().getArchive();
        String key = SimulatedRestores.loadTree(otherStore, 0)
                .findLast(EntryKind.CHECKPOINT)
                .objects()
                .getFirst()
                .key();
        oldStore.getObjects().put(key, otherStore.readAll(key));

        changeUrl(0);

        assertThat(newStore.getObjects().keySet()).containsAll(listSealedKeys()).doesNotContain(key);
    }

    @Test
    void objectsAfterTheReplicasPositionsAreNotCopied() {
        String key = "ledgers/USD/history/00000000/0000000000000fff.segment";
        oldStore.getObjects().put(key, new byte[100]);

        changeUrl(0);

        assertThat(newStore.getObjects().keySet()).doesNotContain(key);
    }

    @ParameterizedTest
    @ValueSource(strings = {"LEDGER", "SEQUENCER"})
    void ledgerNodesReportAStoreThatTheLeaderDoesNotUse(Role restartedRole) {
        copyObjects();
        changeUrl(cluster.context.findMachines(node -> node.role() == restartedRole), NEW_URL, 0);
        commitTransfers(10);
        cluster.runFor(60);
        assertThat(cluster.context.findMachines(node -> node.role() == Role.LEDGER))
                .isNotEmpty()
                .allSatisfy(machine ->
                        assertThat(machine.getStatus().problems()).anyMatch(text -> text.contains("different stores")));

        changeUrl(cluster.context.findMachines(node -> node.role() != restartedRole), NEW_URL, 0);
        assertThat(listProblemsAndWarnings()).isEmpty();
    }

    @Test
    void rollingRestartReportsOnlyTheProblemsThatItsRunbookQuotes() throws IOException {
        String runbook = Files.readString(Path.of(System.getProperty("hexmoor.checkout"), "docs/operations.md"))
                .split("### A rolling restart", -1)[1]
                .split("###", -1)[0];
        newStore.getObjects().clear();
        for (int zone : List.of(0, 1, 2)) {
            changeUrl(cluster.context.findMachines(node -> node.zone() == zone), NEW_URL, 10);

            assertThat(listProblemsAndWarnings())
                    .allMatch(text -> Stream.of(
                                    "different stores",
                                    "needs the previous archive",
                                    "wait for a second replica's confirmation")
                            .anyMatch(phrase -> text.contains(phrase) && runbook.contains(phrase)));
        }
        assertThat(listProblemsAndWarnings()).isEmpty();
    }

    @Test
    void twoUrlsOfOneStoreCauseNoProblem() {
        cluster.context.getCluster().addStore("file:/alias", oldStore);
        changeUrl(cluster.context.findMachines(node -> node.role() == Role.LEDGER), "file:/alias", 0);
        for (int round = 0; round < 20; round++) {
            commitTransfers(10);
            assertThat(listProblemsAndWarnings()).isEmpty();
        }
    }

    @Test
    void objectsThatAwaitTheirCopyDoNotCountAsDamaged() {
        newStore.getObjects().clear();
        oldStore.setFailureProbability(1);
        changeUrl(0);
        oldStore.setFailureProbability(0);
        cluster.runFor(70);
        assertThat(newStore.getObjects().keySet()).containsAll(listSealedKeys());
        assertThat(listProblemsAndWarnings()).isEmpty();

        newStore.getObjects().keySet().removeIf(key -> key.endsWith(".partition"));
        cluster.runFor(100);
        assertThat(listProblemsAndWarnings()).anyMatch(text -> text.contains("damaged"));
    }

    private void changeUrl(int transfersPerRestart) {
        changeUrl(cluster.context.getCluster().getMachines(), NEW_URL, transfersPerRestart);
    }

    private void changeUrl(List<SimulatedMachine> machines, String url, int transfersPerRestart) {
        for (SimulatedMachine machine : machines) {
            ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", url));
            cluster.restartMachine(machine, _ -> {});
            cluster.waitUntilReady(machine);
            commitTransfers(transfersPerRestart);
        }
        cluster.runFor(70);
    }

    private String findSegmentKey(long number) {
        return SimulatedRestores.loadTree(oldStore, 0)
                .findEntry(EntryKind.SEGMENT, number)
                .objects()
                .getFirst()
                .key();
    }

    private void copyObjects() {
        oldStore.getObjects().forEach((key, content) -> newStore.getObjects().put(key, content.clone()));
    }

    private void commitTransfers(int transferCount) {
        RestoredBackupTest.commitOperations(
                cluster.context,
                cluster.started.workload,
                RestoredBackupTest.createTransfers(transferCount, () -> TransferId.of(nextId++)));
    }

    private List<String> listSealedKeys() {
        return oldStore.getObjects().keySet().stream()
                .filter(key -> key.matches("ledgers/USD/(history|ids)/.*\\.(segment|partition)"))
                .toList();
    }

    private List<String> listProblemsAndWarnings() {
        return cluster.context.getCluster().getMachines().stream()
                .map(SimulatedMachine::getStatus)
                .flatMap(status -> Stream.concat(status.problems().stream(), status.warnings().stream()))
                .toList();
    }
}
