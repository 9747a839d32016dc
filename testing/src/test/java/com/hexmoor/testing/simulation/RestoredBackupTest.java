package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.backup.ClusterBackup;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.ledger.archive.RestoredArchive;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.sequencer.archive.ArchivedState;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore's image, and a restored cluster whose nodes cannot reach the old archive. */
class RestoredBackupTest {
    static final Map<String, String> SETTINGS = Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "200",
            "common_checkpoint_positions", "256",
            "id_partition_positions", "128");

    private final DamageCluster old = new DamageCluster(SETTINGS);
    private final SimulatedArchive oldArchive = old.context.getCluster().getArchive();
    private long nextId = 1_000_000;

    @Test
    void backupAdvancesWithoutTheOldArchive() {
        commitOperations(old.context, old.started.workload, createTransfers(2200));
        long restoredPosition = old.started.getDecidedPosition();
        SimulationContext restored = restoreCluster();
        startWithoutOldArchive(restored);

        commitOperations(restored, new Workload(restored), createTransfers(1500));

        var archive = new RestoredArchive(restored.getCluster().getArchive(), _ -> oldArchive);
        assertThat(new CommonCheckpoints(archive, "USD").findAtOrBefore(Long.MAX_VALUE))
                .isGreaterThan(restoredPosition);
        oldArchive.setFailureProbability(0);
        assertThat(new ClusterBackup(archive).getPosition()).isEqualTo(restoredPosition + 1500);
    }

    /** With many later transfers the duplicate is in a segment, and with one in a tail. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 400})
    void duplicateWithAnOldOriginalIsLoadedWithoutTheOldArchive(int laterCount) {
        List<LedgerOperation> transfers = createTransfers(2200);
        commitOperations(old.context, old.started.workload, transfers);
        commitOperations(old.context, old.started.workload, transfers.subList(0, 2));
        commitOperations(old.context, old.started.workload, createTransfers(laterCount));
        List<LogEntry> expected = new FinalAudit(old.context, old.started.workload.getAdmin()).readLog();
        assertThat(expected.get(expected.size() - laterCount - 1).result().duplicate())
                .isTrue();
        SimulationContext restored = restoreCluster();

        startWithoutOldArchive(restored);

        assertThat(restored.findMachines(node -> node.ledgers().contains(0)))
                .map(machine -> machine.getStatus().replicas().getFirst().position())
                .containsOnly((long) expected.size());
        oldArchive.setFailureProbability(0);
        assertThat(new FinalAudit(restored, new Workload(restored).getAdmin()).readLog())
                .isEqualTo(expected);
    }

    @Test
    void snapshotAtTheRestoredPositionNeedsNoEarlierSegment() {
        List<LedgerOperation> transfers = createTransfers(Math.toIntExact(2048 - old.started.getDecidedPosition()));
        commitOperations(old.context, old.started.workload, transfers);
        old.runFor(10);
        assertThat(oldArchive.list("ledgers/USD/snapshots/", "", 10).getLast()).startsWith("%016x".formatted(2048));
        String key = new ArchivedHistory(oldArchive, "USD")
                .getSegmentKey(new ArchivedHistory(oldArchive, "USD").countSegments(1500));
        byte[] segment = oldArchive.getObjects().remove(key);

        assertThatCode(this::restoreCluster).doesNotThrowAnyException();
        SimulationContext restored = restoreCluster();
        oldArchive.getObjects().put(key, segment);
        startWithoutOldArchive(restored);
        oldArchive.setFailureProbability(0);

        var workload = new Workload(restored);
        commitOperations(restored, workload, createTransfers(300));
        commitOperations(restored, workload, List.of(transfers.getLast()));
        List<LogEntry> log = new FinalAudit(restored, workload.getAdmin()).readLog();
        // A retry that a lookup answers gets no log entry.
        long lookedUpCount = restored.getCluster().getMachines().stream()
                .mapToLong(SimulatedMachine::countLookupDuplicates)
                .sum();
        assertThat(log.size() + lookedUpCount).isEqualTo(2349);
        assertThat(log.stream().filter(entry -> !entry.result().duplicate()).count())
                .isEqualTo(2348);
        assertThat(workload.getCalls().getLast().getLastResult()).satisfies(result -> {
            assertThat(result.duplicate()).isTrue();
            assertThat(result.position()).isEqualTo(2048);
        });
    }

    /** An outage delays the snapshot until its files have the old log's checksum at the restored position. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6})
    void clusterContinuesFromASnapshotWithTheOldLogsLastMark(int outageSeconds) {
        commitOperations(
                old.context,
                old.started.workload,
                createTransfers(Math.toIntExact(2047 - old.started.getDecidedPosition())));
        oldArchive.setWriteListener(key -> {
            if (key.matches("ledgers/USD/checkpoints/.*800\\.accounts")) {
                oldArchive.setFailureProbability(1);
            }
        });
        old.started.workload.submitOperations(old.started.workload.getAdmin(), createTransfers(1));
        old.runFor(outageSeconds);
        oldArchive.setWriteListener(_ -> {});
        oldArchive.setFailureProbability(0);
        old.runFor(30);
        List<LogEntry> expected = new FinalAudit(old.context, old.started.workload.getAdmin()).readLog();

        SimulationContext restored = restoreCluster();
        SnapshotManifest manifest = SnapshotManifest.decode(Objects.requireNonNull(
                ChecksummedObjects.read(restored.getCluster().getArchive(), "ledgers/USD/restore/snapshot/manifest")));
        assertThat(manifest.endPosition()).isEqualTo(2048);
        startWithoutOldArchive(restored);
        oldArchive.setFailureProbability(0);
        // One replica then loads its own files at that position, and another gets it from a sibling.
        List<SimulatedMachine> replicas =
                restored.findMachines(node -> node.ledgers().contains(0));
        replicas.subList(0, 2).forEach(SimulatedMachine::crash);
        replicas.get(1).setDisk(new SimulatedDisk(restored.getRandom().source()));
        replicas.subList(0, 2).forEach(machine -> machine.start(NodeFactory::createNode));
        restored.getScheduler().runFor(20 * SECOND);
        Workload workload = new Workload(restored);
        commitOperations(restored, workload, createTransfers(300));

        assertThat(replicas)
                .map(machine -> machine.getStatus().replicas().getFirst().position())
                .containsOnly(2348L);
        List<LogEntry> log = new FinalAudit(restored, workload.getAdmin()).readLog();
        assertThat(log).hasSize(2348);
        assertThat(log.subList(0, 2048)).isEqualTo(expected);
    }

    @Test
    void objectsThatTheOldArchivesListingsOmitAreCopiedByName() {
        commitOperations(old.context, old.started.workload, createTransfers(2400));
        SimulatedArchive target = restoreCluster().getCluster().getArchive();
        RestoreSource source = Objects.requireNonNull(RestoreSource.read(target));
        List<String> expected = source.listKeys(oldArchive)
                .filter(key -> key.matches(".*/history/.*|.*/ids/.*1-0000000000000080-.*\\.partition"))
                .toList();
        assertThat(expected).anyMatch(key -> key.endsWith(".segment")).anyMatch(key -> key.endsWith(".partition"));

        assertThat(ClusterBackup.copyUnlistedObjects(source, oldArchive, target))
                .isEmpty();

        assertThat(target.getObjects().keySet()).containsAll(expected);
    }

    /** The copy by name alone has the effect of listings that omit every object. */
    @ParameterizedTest
    @CsvSource({"false, 100, false", "false, 100, true", "true, 100, false", "true, 1500, false", "true, 1500, true"})
    void copyIncludesIdFilesThatTheSnapshotDoesNotListAsArchived(
            boolean isEarlierBuild, int laterCount, boolean isOpenPartitionLost) {
        commitOperations(old.context, old.started.workload, createTransfers(1500));
        // The snapshot at position 2048 must have an unarchived partition, whenever its checkpoint is taken.
        oldArchive.setFull(true);
        commitOperations(old.context, old.started.workload, createTransfers(500));
        oldArchive.setFull(false);
        commitOperations(old.context, old.started.workload, createTransfers(400));
        List<String> expectedKeys = oldArchive.getObjects().keySet().stream()
                .filter(key -> key.matches("ledgers/USD/ids/.*\\.(partition|summary)"))
                .toList();
        SimulationContext restored = restoreCluster();
        SimulatedArchive target = restored.getCluster().getArchive();
        String openPartition = ".*0781-0000000000000800-.*\\.partition";
        assertThat(target.list("ledgers/USD/restore/snapshot/", "", 1000))
                .anyMatch(name -> name.endsWith(".partition"))
                .noneMatch(name -> name.matches(openPartition));
        if (isEarlierBuild) {
            SimulatedRestores.inheritIdsThroughSnapshotEnd(target);
        }
        startWithoutOldArchive(restored);
        oldArchive.setFailureProbability(0);
        commitOperations(restored, new Workload(restored), createTransfers(laterCount));
        if (isOpenPartitionLost) {
            assertThat(oldArchive.getObjects().keySet().removeIf(key -> key.matches(openPartition)))
                    .isTrue();
        }

        assertThat(ClusterBackup.copyUnlistedObjects(
                        Objects.requireNonNull(RestoreSource.read(target)), oldArchive, target))
                // After 100 transfers, no snapshot lists USD's open partition yet. EUR is idle, and seals none.
                .isEqualTo(
                        !isEarlierBuild
                                ? List.of()
                                : laterCount == 100
                                        ? List.of("ledgers/USD/ids/", "ledgers/EUR/ids/")
                                        : List.of("ledgers/EUR/ids/"));

        assertThat(expectedKeys)
                .filteredOn(key -> !target.getObjects().containsKey(key))
                .isEmpty();
    }

    @Test
    void damagedListingDoesNotRaiseTheEndPosition() {
        commitOperations(old.context, old.started.workload, createTransfers(10));
        oldArchive.setListingDamage(name -> name.replaceFirst("^([0-9a-f]{16})-0([0-9a-f]{15})$", "$1-1$2"));
        old.runFor(2);
        oldArchive.setListingDamage(name -> name);

        assertThat(new ArchivedHistory(oldArchive, "USD").findExtent(0).listedPosition())
                .isEqualTo(old.started.getDecidedPosition());
    }

    /** The estimate decides which snapshots are deleted. The damage raises the end of each tail, or hides it. */
    @ParameterizedTest
    @ValueSource(strings = {"$1-1$2", "$1-p$2"})
    void damagedListingDoesNotChangeTheEstimatedPosition(String replacement) {
        old.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::crash);
        old.runFor(2);
        old.submitTransfers("USD", 100);
        old.runFor(5);
        long expected = ClusterBackup.estimatePosition(oldArchive);
        assertThat(expected)
                .isPositive()
                .isLessThan(ArchivedState.read(oldArchive).position());
        String lastKey = oldArchive.getObjects().lowerKey("ledgers/EUR/tails0");
        var isDamaged = new AtomicBoolean(true);
        oldArchive.setListingDamage(name -> lastKey.endsWith("/" + name) && isDamaged.getAndSet(false)
                ? name.replaceFirst("^([0-9a-f]{16})-0([0-9a-f]{15})$", replacement)
                : name);

        assertThat(ClusterBackup.estimatePosition(oldArchive)).isEqualTo(expected);
        assertThat(isDamaged).isFalse();
    }

    @Test
    void damagedListingOfTheSegmentsCostsFewRequests() {
        commitOperations(old.context, old.started.workload, createTransfers(500));
        var history = new ArchivedHistory(oldArchive, "USD");
        long expectedCount = history.countSegments(1000);
        var isDamaged = new AtomicBoolean(true);
        oldArchive.setListingDamage(
                name -> name.equals("%016x.segment".formatted(expectedCount - 1)) && isDamaged.getAndSet(false)
                        ? "0000000000010000.segment"
                        : name);
        long callCount = oldArchive.getCallCount();

        assertThat(history.countSegments(1000)).isEqualTo(expectedCount);
        assertThat(isDamaged).isFalse();
        assertThat(oldArchive.getCallCount() - callCount).isLessThan(100);
    }

    /** A paused replica can overwrite the record with an older one. */
    @Test
    void outdatedLostOrDamagedEndPositionIsRewrittenOnAnIdleCluster() {
        String key = "ledgers/USD/end-position";
        commitOperations(old.context, old.started.workload, createTransfers(10));
        byte[] outdated = oldArchive.readAll(key);
        commitOperations(old.context, old.started.workload, createTransfers(10));
        byte[] expected = oldArchive.readAll(key);
        assertThat(expected).isNotEqualTo(outdated);

        for (Runnable damageRecord : List.<Runnable>of(
                () -> oldArchive.getObjects().put(key, outdated),
                () -> oldArchive.getObjects().put(key, new byte[20]),
                () -> oldArchive.delete(key))) {
            damageRecord.run();
            old.runFor(1);
            assertThat(oldArchive.readAll(key)).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newStoreKeepsTheStateOfTheRestoresCopy(boolean isCopied) {
        SimulationContext restored = restoreCluster();
        SimulatedArchive previousStore = restored.getCluster().getArchive();
        if (isCopied) {
            Objects.requireNonNull(RestoreSource.read(previousStore)).completeCopy(previousStore);
        }
        startWithoutOldArchive(restored);
        oldArchive.setFailureProbability(0);
        SimulatedArchive newStore = new SimulatedArchive(restored.getScheduler().getRandom());
        restored.getCluster().addStore("file:/new", newStore);

        restartWithNewStore(restored, restored.getCluster().getMachines());

        assertThat(listOldArchiveWarnings(restored))
                .hasSize(isCopied ? 0 : 1)
                .allMatch(warning -> warning.contains("file:/old"));
        assertThat(RestoreSource.read(newStore)).isEqualTo(RestoreSource.read(previousStore));
    }

    @Test
    void copyNeedsNoHistoryJournalInTheImage() {
        commitOperations(old.context, old.started.workload, createTransfers(2400));
        SimulatedArchive target = restoreCluster().getCluster().getArchive();
        assertThat(target.getObjects().remove("ledgers/USD/restore/snapshot/history-journal"))
                .isNotNull();

        assertThat(ClusterBackup.copyUnlistedObjects(
                        Objects.requireNonNull(RestoreSource.read(target)), oldArchive, target))
                .isEmpty();
    }

    @Test
    void newStoreWithoutTheImageRebuildsAPartitionThatItsOwnSnapshotLists() {
        commitOperations(old.context, old.started.workload, createTransfers(2400));
        SimulationContext restored = restoreCluster();
        startWithoutOldArchive(restored);
        oldArchive.setFailureProbability(0);
        SimulatedArchive newStore = new SimulatedArchive(restored.getScheduler().getRandom());
        restored.getCluster().addStore("file:/new", new RestoredArchive(newStore, _ -> oldArchive));
        restartWithNewStore(restored, restored.getCluster().getMachines());
        commitOperations(restored, new Workload(restored), createTransfers(1500));
        assertThat(newStore.getObjects().keySet()).noneMatch(key -> key.contains("/restore/"));
        String partitionKey = Objects.requireNonNull(oldArchive.getObjects().ceilingKey("ledgers/USD/ids/"));
        assertThat(partitionKey)
                .endsWith(".partition")
                .isNotIn(newStore.getObjects().keySet());
        byte[] expected = oldArchive.getObjects().remove(partitionKey);

        assertThat(ClusterBackup.copyUnlistedObjects(
                        Objects.requireNonNull(RestoreSource.read(newStore)), oldArchive, newStore))
                .isEmpty();

        assertThat(newStore.getObjects().get(partitionKey)).isEqualTo(expected);
    }

    /** The restore writes only to the previous store, and ends before the last replica of USD restarts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatEndsDuringAStoreChangeIsNotCompleteInTheNewStore(boolean hasOperatorCopiedObjects) {
        commitOperations(old.context, old.started.workload, createTransfers(2200));
        SimulationContext restored = restoreCluster();
        SimulatedArchive previousStore = restored.getCluster().getArchive();
        RestoreSource source = Objects.requireNonNull(RestoreSource.read(previousStore));
        startWithoutOldArchive(restored);
        oldArchive.setFailureProbability(0);
        SimulatedArchive newStore = new SimulatedArchive(restored.getScheduler().getRandom());
        if (hasOperatorCopiedObjects) {
            newStore.getObjects().putAll(previousStore.getObjects());
        }
        restored.getCluster().addStore("file:/new", new RestoredArchive(newStore, _ -> oldArchive));
        SimulatedMachine lastReplica =
                restored.findMachines(node -> node.ledgers().contains(0)).getLast();

        restartWithNewStore(
                restored,
                restored.getCluster().getMachines().stream()
                        .filter(machine -> !machine.equals(lastReplica))
                        .toList());
        assertThat(source.listKeys(oldArchive))
                .allMatch(key -> RestoreSource.copyObject(key, source.findLedger(key), oldArchive, previousStore));
        source.completeCopy(previousStore);
        restartWithNewStore(restored, List.of(lastReplica));

        assertThat(source.listMissingSegments(newStore, source.ledgers().getFirst()))
                .isNotEmpty();
        assertThat(RestoreSource.read(newStore)).isEqualTo(source);
        assertThat(listOldArchiveWarnings(restored)).singleElement().asString().contains("file:/old");
    }

    private static void restartWithNewStore(SimulationContext restored, List<SimulatedMachine> machines) {
        for (SimulatedMachine machine : machines) {
            ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", "file:/new"));
            machine.crash();
            machine.start(NodeFactory::createNode);
            restored.getScheduler().runFor(5 * SECOND);
        }
        restored.getScheduler().runFor(20 * SECOND);
    }

    private static List<String> listOldArchiveWarnings(SimulationContext restored) {
        return restored.getCluster().getMachines().stream()
                .flatMap(machine -> machine.getStatus().warnings().stream())
                .filter(warning -> warning.contains("old archive"))
                .toList();
    }

    @Test
    void loneReplicaServesReadsBeforeTheFirstNewOperation() {
        SimulationContext restored = restoreCluster();
        startWithoutOldArchive(restored);
        int survivingSlot =
                restored.getCluster().getConfig().findReplicas(0).getFirst().getReplicaSlot();
        restored.findMachines(node -> node.role().hostsReplicas() && node.getReplicaSlot() != survivingSlot)
                .forEach(SimulatedMachine::crash);
        for (SimulatedMachine sequencer : restored.findMachines(node -> node.role() == Role.SEQUENCER)) {
            sequencer.crash();
            sequencer.start(NodeFactory::createNode);
            restored.getScheduler().runFor(10 * SECOND);
        }

        var replies = new ArrayList<Reply>();
        var account = new Request.AccountKey(0, AccountUniverse.FUNDED_ACCOUNTS.getFirst());
        new Workload(restored)
                .getAdmin()
                .sendRequestWithRetries(new Request.ReadBalances(Request.LATEST, List.of(account)), replies::add);
        restored.getScheduler().runFor(10 * SECOND);

        assertThat(replies).singleElement().isInstanceOf(Reply.Balances.class);
    }

    @Test
    void clusterStartsWithOneCopyOfItsTokens() {
        SimulationContext restored = restoreCluster();
        assertThat(restored.getCluster().getArchive().getObjects().put("cluster/restored-state", new byte[20]))
                .isNotNull();

        startWithoutOldArchive(restored);
    }

    @Test
    void snapshotBeforeALostLedgersEndIsKept() {
        old.commitTransfers("USD", 1500);
        old.commitTransfers("USD", 10);
        old.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::crash);
        for (int round = 0; round < 4; round++) {
            old.commitTransfers("USD", 1024);
        }

        assertThat(restoreCluster().getCluster().getArchive().getObjects().keySet())
                .contains("ledgers/USD/restore/snapshot/manifest");
        assertThat(oldArchive.list("ledgers/USD/snapshots/", "", 10)).hasSize(3);
    }

    @Test
    void duplicateInAVersion2TailIsLoadedWithoutTheOldArchive() {
        checkVersion2Tails(1);
    }

    @Test
    void duplicateInAVersion2TailIsLoadedWithTheOldArchive() {
        checkVersion2Tails(0);
    }

    @Test
    void duplicateOfARandomIdInAVersion2TailIsLoadedWithoutTheOldArchive() {
        var random = new SplittableRandom(3);
        checkVersion2Tails(1, createTransfers(2200, () -> TransferId.of(random.nextLong(1, Long.MAX_VALUE))));
    }

    private void checkVersion2Tails(double oldArchiveFailureProbability) {
        checkVersion2Tails(oldArchiveFailureProbability, createTransfers(2200));
    }

    private void checkVersion2Tails(double oldArchiveFailureProbability, List<LedgerOperation> transfers) {
        commitOperations(old.context, old.started.workload, transfers);
        commitOperations(old.context, old.started.workload, transfers.subList(0, 2));
        commitOperations(old.context, old.started.workload, createTransfers(1));
        SimulatedRestores.convertTailsToVersion2(oldArchive);

        SimulationContext restored = restoreCluster();
        oldArchive.setFailureProbability(oldArchiveFailureProbability);
        restored.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        restored.getScheduler().runFor(20 * SECOND);
        assertThat(restored.findMachines(node -> node.ledgers().contains(0)))
                .flatMap(machine -> machine.getStatus().replicas())
                .map(replica -> replica.position())
                .as("the restored replicas' positions")
                .containsOnly(old.started.getDecidedPosition());
    }

    private List<LedgerOperation> createTransfers(int transferCount) {
        return createTransfers(transferCount, () -> TransferId.of(nextId++));
    }

    static List<LedgerOperation> createTransfers(int transferCount, Supplier<TransferId> ids) {
        return Stream.<LedgerOperation>generate(() -> Transfer.of(
                        ids.get(),
                        "USD",
                        AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                        AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                        1))
                .limit(transferCount)
                .toList();
    }

    static void commitOperations(SimulationContext context, Workload workload, List<LedgerOperation> operations) {
        operations.stream().gather(Gatherers.windowFixed(100)).forEach(batch -> {
            workload.submitOperations(workload.getAdmin(), batch);
            context.getScheduler().runFor(SECOND / 2);
        });
        context.requireProgress(
                "every operation finishes", 30 * SECOND, workload::isFinished, workload::describeUnfinished);
        context.getScheduler().runFor(5 * SECOND);
    }

    private SimulationContext restoreCluster() {
        return SimulatedRestores.restoreCluster(old.context, new ClusterBackup(oldArchive), (_, _) -> false);
    }

    private void startWithoutOldArchive(SimulationContext restored) {
        oldArchive.setFailureProbability(1);
        List<SimulatedMachine> machines = restored.getCluster().getMachines();
        machines.forEach(machine -> machine.start(NodeFactory::createNode));
        restored.getScheduler().runFor(20 * SECOND);
        assertThat(machines)
                .allSatisfy(machine -> assertThat(machine.getStatus().ready())
                        .as("%s", machine.getStatus().problems())
                        .isTrue());
    }
}
