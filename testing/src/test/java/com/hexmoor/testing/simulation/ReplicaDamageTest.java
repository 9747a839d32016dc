package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of one replica that have valid checksums, but are stale, cut short, missing or another ledger's. */
class ReplicaDamageTest {
    private static final String JOURNAL = "ledgers/USD/history-1/journal";
    private static final String CATALOG = "ledgers/USD/history-1/catalog";
    private static final String FIRST_SEGMENT = "ledgers/USD/history-1/0000000000000000.segment";

    /** The undecided record is in the journal, or in the active segment. */
    @ParameterizedTest
    @ValueSource(ints = {0, 70})
    void journalThatLacksAnAppliedOutcomeIsRefused(int laterTransferCount) {
        var cluster = new DamageCluster(Map.of());
        SimulatedMachine machine = cluster.replicas.getFirst();
        byte[] stale = readFileWhileUndecided(cluster, JOURNAL, laterTransferCount);
        cluster.restartMachine(machine, disk -> disk.replaceFile(JOURNAL, stale));
        cluster.waitUntilReady(machine);
        assertThat(cluster.findEvents(machine, "replica_rebuilding"))
                .singleElement()
                .asString()
                .contains("lacks the outcome");
        cluster.auditCluster();
    }

    @Test
    void staleSealedSegmentIsRepairedWhenAQueryReadsIt() {
        var cluster = new DamageCluster(Map.of());
        SimulatedMachine machine = rollBackFirstSegment(cluster);
        cluster.requestEarlyAccounts(machine);
        cluster.runFor(5);
        assertThat(cluster.findEvents(machine, "replica_rebuilding")).isEmpty();
        requireEqualFiles(cluster, FIRST_SEGMENT);
    }

    @Test
    void staleSealedSegmentIsNotCopied() {
        var cluster = new DamageCluster(Map.of());
        rollBackFirstSegment(cluster);
        requireIntactCopy(cluster);
    }

    @Test
    void missingSealedSegmentIsRepairedAndNotOmittedFromACopy() {
        var cluster = new DamageCluster(Map.of());
        cluster.commitTransfers("USD", 1000);
        cluster.restartMachine(cluster.replicas.getFirst(), disk -> disk.loseFile(FIRST_SEGMENT));
        requireIntactCopy(cluster);
    }

    @Test
    void sealedSegmentWithAnUnreadableSectorIsRepaired() {
        var cluster = new DamageCluster(Map.of());
        cluster.commitTransfers("USD", 1000);
        cluster.replicas.getFirst().getDisk().makeSectorUnreadable(FIRST_SEGMENT, 1000);
        requireIntactCopy(cluster);
    }

    @Test
    void replicaIsNotReadyUntilItsDamagedSegmentIsRepaired() {
        var cluster = new DamageCluster(Map.of("history_scrub_pause_millis", "1000"));
        cluster.commitTransfers("USD", 1000);
        SimulatedMachine machine = cluster.replicas.getFirst();
        cluster.replicas.subList(1, 3).forEach(SimulatedMachine::pause);
        machine.getDisk().flipBit(FIRST_SEGMENT, 1000, 0);
        cluster.runFor(5);
        assertThat(machine.getStatus().ready()).isFalse();
        cluster.replicas.subList(1, 3).forEach(SimulatedMachine::resume);
        cluster.waitUntilReady(machine);
        requireEqualFiles(cluster, FIRST_SEGMENT);
    }

    /** Each segment of EUR spans more positions, so it seems to hold those that a reader of USD asks for. */
    @ParameterizedTest
    @CsvSource({FIRST_SEGMENT + ", false", FIRST_SEGMENT + ", true", CATALOG + ", false"})
    void historyFileOfAnotherLedgerIsReplaced(String path, boolean losesCatalog) {
        var cluster = new DamageCluster(Map.of("history_scrub_pause_millis", "1000"));
        for (int round = 0; round < 20; round++) {
            cluster.submitTransfers("USD", 50);
            cluster.submitTransfers("EUR", 20);
        }
        cluster.runFor(5);
        if (losesCatalog) {
            cluster.replicas.getFirst().getDisk().loseFile(CATALOG);
        }
        SimulatedMachine machine = misplaceFile(cluster, path);
        cluster.runFor(5);
        assertThat(cluster.findEvents(machine, "replica_rebuilding")).isEmpty();
        assertThat(machine.getStatus().problems()).isEmpty();
        // The first entry of the catalog, and the start of the first block.
        assertThat(machine.getDisk().readFile(path))
                .startsWith(Arrays.copyOf(cluster.replicas.getLast().getDisk().readFile(path), 40));
        cluster.auditCluster();
    }

    /** Nothing else identifies a history that has no segment yet. */
    @Test
    void journalOfAnotherLedgerIsRefused() {
        var cluster = new DamageCluster(Map.of("history_segment_bytes", "1048576"));
        cluster.commitTransfers("EUR", 5);
        SimulatedMachine machine = misplaceFile(cluster, JOURNAL);
        assertThat(cluster.findEvents(machine, "replica_rebuilding"))
                .singleElement()
                .asString()
                .contains("another ledger");
        cluster.auditCluster();
    }

    @ParameterizedTest
    @ValueSource(strings = {"base", "backfill"})
    void backfillContinuesWithoutOneOfItsFiles(String name) {
        var cluster = new DamageCluster(Map.of("archive_url", "file:/archive", "archive_interval_millis", "200"));
        cluster.commitTransfers("USD", 3000);
        cluster.commitTransfers("USD", 1);
        SimulatedMachine machine = cluster.replicas.getFirst();
        long expectedCount = countSegments(machine);
        cluster.restartWithEmptyDisk(machine);
        cluster.waitUntil(
                "a snapshot is installed",
                () -> !cluster.findEvents(machine, "snapshot_installed").isEmpty());
        assertThat(countSegments(machine)).isLessThan(expectedCount / 2);
        cluster.restartMachine(machine, disk -> disk.loseFile("ledgers/USD/history-2/" + name));
        cluster.waitUntilReady(machine);
        assertThat(countSegments(machine)).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"USD, USD", "USD, EUR", "EUR, USD"})
    void replicaOfAnotherLogDoesNotAppendItsSiblingsHistory(String oldLedger, String newLedger) {
        requireOtherLogRefused(oldLedger, newLedger, 1 << 20);
    }

    /** Both logs use the archive, so it fails while the first runs. */
    @Test
    void replicaOfAnotherLogDoesNotAppendItsSiblingsArchivedHistory() {
        var cluster = new DamageCluster(Map.of(
                "snapshot_min_lag_bytes", "100000000",
                "archive_url", "file:/archive",
                "archive_interval_millis", "500",
                "history_local_bytes", "1"));
        cluster.runFor(2);
        var archive = cluster.context.getCluster().getArchive();
        archive.setFailureProbability(1);
        cluster.context.getScheduler().schedule(8 * SECOND, () -> archive.setFailureProbability(0));

        requireOtherLogRefused(cluster, "USD", _ -> {
            cluster.commitTransfers("USD", 1000);
            cluster.waitUntil(
                    "the siblings have deleted their first segment",
                    () -> cluster.replicas.stream().skip(1).allMatch(sibling -> countSegments(sibling) <= 1));
        });
    }

    /** A sequencer skips dropped segments that lack the ledger, and no longer has their checksums. */
    @Test
    void replicaOfAnotherLogDoesNotSkipADroppedLogSegment() {
        requireOtherLogRefused("USD", "EUR", 4096);
    }

    /** The last USD operation of the new log is at or after the replica's, so only the batch times differ. No sibling runs. */
    @ParameterizedTest
    @CsvSource({"USD", "EUR"})
    void replicaOfAnotherLogDoesNotSkipDroppedOperationsOfItsLedger(String oldLedger) {
        requireOtherLogRefused(oldLedger, 4096, cluster -> {
            cluster.commitTransfers("USD", 10);
            cluster.commitTransfers("EUR", 1000);
            cluster.replicas.forEach(SimulatedMachine::crash);
        });
    }

    @Test
    void replicaOfAnotherLogWithoutALocalRecordDoesNotSkipDroppedOperations() {
        requireOtherLogRefusedWithoutALocalRecord(false);
    }

    @Test
    void replicaOfAnotherLogWithoutALocalRecordOrACatalogDoesNotSkipDroppedOperations() {
        requireOtherLogRefusedWithoutALocalRecord(true);
    }

    private static void requireOtherLogRefusedWithoutALocalRecord(boolean losesCatalog) {
        var cluster = new DamageCluster(Map.of(
                "snapshot_min_lag_bytes", "100000000",
                "archive_url", "file:/archive",
                "archive_interval_millis", "500",
                "history_local_bytes", "1"));
        SimulatedMachine machine = cluster.replicas.getFirst();
        for (int count = 0;
                machine.getDisk().listPaths().stream().noneMatch(path -> path.endsWith(".marks"));
                count++) {
            assertThat(count).as("the transfers until a segment is full").isLessThan(1000);
            cluster.submitTransfers("USD", 1);
            cluster.runFor(2);
        }
        cluster.waitUntil("the only segment is deleted", () -> countSegments(machine) == 0);
        var archive = cluster.context.getCluster().getArchive();
        archive.setFailureProbability(1);
        cluster.context.getScheduler().schedule(8 * SECOND, () -> archive.setFailureProbability(0));

        requireOtherLogRefused(cluster, "EUR", _ -> {
            cluster.commitTransfers("USD", 10);
            cluster.commitTransfers("EUR", 1000);
            cluster.replicas.forEach(SimulatedMachine::crash);
            if (losesCatalog) {
                machine.getDisk().loseFile(CATALOG);
            }
        });
    }

    private static void requireOtherLogRefused(String oldLedger, String newLedger, int logSegmentBytes) {
        requireOtherLogRefused(oldLedger, logSegmentBytes, cluster -> cluster.commitTransfers(newLedger, 1000));
    }

    /** Every other node returns on an old disk, and the log then continues past the first replica's position. */
    private static void requireOtherLogRefused(
            String oldLedger, int logSegmentBytes, Consumer<DamageCluster> continueLog) {
        var cluster = new DamageCluster(
                Map.of("snapshot_min_lag_bytes", "100000000", "log_segment_bytes", Integer.toString(logSegmentBytes)));
        requireOtherLogRefused(cluster, oldLedger, continueLog);
    }

    private static void requireOtherLogRefused(
            DamageCluster cluster, String oldLedger, Consumer<DamageCluster> continueLog) {
        SimulatedMachine machine = cluster.replicas.getFirst();
        List<SimulatedMachine> others = cluster.context.findMachines(
                node -> node.index() != machine.getConfig().index());
        List<SimulatedDisk> oldDisks =
                others.stream().map(other -> other.getDisk().copy()).toList();
        cluster.commitTransfers(oldLedger, 10);
        List<NodeStatus.Replica> expected = machine.getStatus().replicas();
        cluster.context.getCluster().getMachines().forEach(SimulatedMachine::crash);
        for (int index = 0; index < others.size(); index++) {
            others.get(index).setDisk(oldDisks.get(index));
            others.get(index).start(NodeFactory::createNode);
        }
        cluster.runFor(10);
        continueLog.accept(cluster);
        machine.start(NodeFactory::createNode);
        cluster.runFor(10);
        assertThat(machine.getStatus().replicas())
                .as("the state of the other log")
                .isEqualTo(expected);
        assertThat(machine.getStatus().ready()).isFalse();
    }

    @Test
    void snapshotKeepsFewFilesOpenOnBothSides() {
        var cluster = new DamageCluster(Map.of());
        cluster.commitTransfers("USD", 20_000);
        SimulatedMachine machine = cluster.replicas.getFirst();
        assertThat(countSegments(machine)).isGreaterThan(100);
        cluster.restartWithEmptyDisk(machine);
        cluster.waitUntil("a snapshot is installed", () -> {
            cluster.replicas.forEach(
                    replica -> assertThat(replica.getDisk().countOpenFiles()).isLessThan(100));
            return !cluster.findEvents(machine, "snapshot_installed").isEmpty();
        });
    }

    @Test
    void journalWithACatalogsContentStopsNoNode() {
        requireNoFailureWithJournalFrom(CATALOG);
    }

    @Test
    void journalWithASegmentsContentStopsNoNode() {
        requireNoFailureWithJournalFrom(FIRST_SEGMENT);
    }

    private static void requireNoFailureWithJournalFrom(String sourcePath) {
        var cluster = new DamageCluster(Map.of());
        cluster.commitTransfers("USD", 500);
        SimulatedMachine machine = cluster.replicas.getFirst();
        var failures = new ArrayList<String>();
        machine.setFailureHandler(failure -> failures.add(failure.toString()));

        cluster.restartMachine(machine, disk -> disk.replaceFile(JOURNAL, disk.readFile(sourcePath)));
        cluster.runFor(10);

        assertThat(failures).isEmpty();
        cluster.auditCluster();
    }

    /** Returns the content of path while an FX transfer waits for EUR. It is then decided and checkpointed, with no later input. */
    private static byte[] readFileWhileUndecided(DamageCluster cluster, String path, int laterTransferCount) {
        List<SimulatedMachine> otherLedger =
                cluster.context.findMachines(node -> node.ledgers().contains(1));
        otherLedger.forEach(SimulatedMachine::pause);
        cluster.started.submitTransfers(1);
        cluster.submitTransfers("USD", laterTransferCount);
        cluster.runFor(1);
        // Without a gateway, no retry advances the position.
        SimulatedMachine gateway = cluster.started.getMachine("gateway-0");
        gateway.crash();
        cluster.runFor(3);
        byte[] content = cluster.replicas.getFirst().getDisk().readFile(path);
        otherLedger.forEach(SimulatedMachine::resume);
        cluster.runFor(5);
        assertThat(cluster.replicas.getFirst().getDisk().readFile(path)).isNotEqualTo(content);
        gateway.start(NodeFactory::createNode);
        return content;
    }

    private static SimulatedMachine rollBackFirstSegment(DamageCluster cluster) {
        SimulatedMachine machine = cluster.replicas.getFirst();
        byte[] stale = readFileWhileUndecided(cluster, FIRST_SEGMENT, 300);
        cluster.restartMachine(machine, disk -> disk.replaceFile(FIRST_SEGMENT, stale));
        cluster.waitUntilReady(machine);
        cluster.runFor(10);
        return machine;
    }

    private static SimulatedMachine misplaceFile(DamageCluster cluster, String path) {
        SimulatedMachine machine = cluster.replicas.getFirst();
        byte[] foreign = cluster.started.getMachine("ledger-eur-0").getDisk().readFile(path.replace("USD", "EUR"));
        cluster.restartMachine(machine, disk -> disk.replaceFile(path, foreign));
        cluster.waitUntilReady(machine);
        return machine;
    }

    /** Empties the second replica while the damaged one is its only source. */
    private static void requireIntactCopy(DamageCluster cluster) {
        cluster.commitTransfers("USD", 2000);
        SimulatedMachine intact = cluster.replicas.getLast();
        intact.pause();
        cluster.restartWithEmptyDisk(cluster.replicas.get(1));
        cluster.runFor(10);
        intact.resume();
        cluster.runFor(10);
        requireEqualFiles(cluster, FIRST_SEGMENT);
        assertThat(cluster.replicas)
                .allMatch(replica ->
                        cluster.findEvents(replica, "replica_rebuilding").isEmpty());
    }

    /** Compares path in any generation of each replica. */
    private static void requireEqualFiles(DamageCluster cluster, String path) {
        byte[] expected = cluster.replicas.getLast().getDisk().readFile(path);
        for (SimulatedMachine replica : cluster.replicas) {
            assertThat(replica.getDisk().listPaths())
                    .filteredOn(candidate -> candidate.matches(path.replace("-1/", "-[0-9]+/")))
                    .singleElement()
                    .satisfies(found ->
                            assertThat(replica.getDisk().readFile(found)).isEqualTo(expected));
        }
        cluster.auditCluster();
    }

    private static long countSegments(SimulatedMachine machine) {
        return machine.getDisk().listPaths().stream()
                .filter(path -> path.endsWith(".segment"))
                .count();
    }
}
