package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

        SimulatedArchive archive = restored.getCluster().getArchive();
        assertThat(SimulatedRestores.loadTree(archive, 0).getLastPosition(EntryKind.CHECKPOINT))
                .isGreaterThan(restoredPosition);
        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(restoredPosition + 1500);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1500})
    void copyNeedsNoListingOfTheOldArchive(int laterCount) {
        commitOperations(old.context, old.started.workload, createTransfers(2400));
        List<String> expectedKeys = oldArchive.getObjects().keySet().stream()
                .filter(key -> key.matches("ledgers/USD/(ids/.*|history/.*segment)"))
                .toList();
        assertThat(expectedKeys).anyMatch(key -> key.endsWith(".segment")).anyMatch(key -> key.endsWith(".partition"));
        oldArchive.setListingDamage(name -> "p" + name);
        SimulationContext restored = restoreCluster();
        SimulatedArchive target = restored.getCluster().getArchive();
        startWithoutOldArchive(restored);
        commitOperations(restored, new Workload(restored), createTransfers(laterCount));
        oldArchive.setFailureProbability(0);

        assertThat(SimulatedRestores.copyHistory(oldArchive, target)).isEmpty();
        assertThat(target.getObjects().keySet()).containsAll(expectedKeys);
    }

    /** The damage raises the positions and numbers in each name, or hides it. */
    @ParameterizedTest
    @ValueSource(strings = {"1", "p"})
    void damagedListingsDoNotChangeThePosition(String replacement) {
        commitOperations(old.context, old.started.workload, createTransfers(500));
        oldArchive.setListingDamage(name -> name.replaceAll("\\b0", replacement));

        assertThat(SimulatedRestores.findPosition(oldArchive)).isEqualTo(old.started.getDecidedPosition());
    }

    /** The sequencers publish to an emptied store at once, but only replicas return their ledgers' objects. */
    @Test
    void restoreFromAnEmptiedStoreNamesTheCauseUntilItIsFilled() {
        commitOperations(old.context, old.started.workload, createTransfers(500));
        old.replicas.forEach(SimulatedMachine::pause);
        oldArchive.getObjects().clear();
        old.runFor(10);

        assertThatThrownBy(() -> SimulatedRestores.findPosition(oldArchive))
                .hasMessageContaining(
                        "the objects of USD were uploaded before archive_url changed or this store was emptied");

        old.replicas.forEach(SimulatedMachine::resume);
        old.runFor(10);
        assertThat(SimulatedRestores.findPosition(oldArchive)).isEqualTo(old.started.getDecidedPosition());
    }

    @Test
    void copyNeedsNoSnapshot() {
        commitOperations(old.context, old.started.workload, createTransfers(2400));
        SimulatedArchive target = restoreCluster().getCluster().getArchive();
        for (SimulatedArchive store : List.of(oldArchive, target)) {
            assertThat(store.getObjects().keySet().removeIf(key -> key.contains("/snapshots/")))
                    .isTrue();
        }

        assertThat(SimulatedRestores.copyHistory(oldArchive, target)).isEmpty();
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
        LedgerTree tree = SimulatedRestores.loadTree(oldArchive, 0);
        assertThat(tree.getLastPosition(EntryKind.SNAPSHOT)).isEqualTo(2048);
        String key = Objects.requireNonNull(tree.findSegmentAt(1500))
                .objects()
                .getFirst()
                .key();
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
            if (key.matches("ledgers/USD/checkpoints/.*800-.*\\.accounts")) {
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
        assertThat(SimulatedRestores.loadTree(restored.getCluster().getArchive(), 0)
                        .getLastPosition(EntryKind.SNAPSHOT))
                .isEqualTo(2048);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newStoreKeepsTheStateOfTheRestoresCopy(boolean isCopied) {
        SimulationContext restored = restoreCluster();
        SimulatedArchive previousStore = restored.getCluster().getArchive();
        if (isCopied) {
            SimulatedRestores.copyHistory(oldArchive, previousStore);
        }
        startWithoutOldArchive(restored);
        oldArchive.setFailureProbability(0);
        SimulatedArchive newStore = new SimulatedArchive(restored.getScheduler().getRandom());
        restored.getCluster().addStore("file:/new", newStore);

        restartWithNewStore(restored, restored.getCluster().getMachines());

        assertThat(listOldArchiveWarnings(restored))
                .hasSize(isCopied ? 0 : 1)
                .allMatch(warning -> warning.contains("file:/old"));
        assertThat(SimulatedRestores.readBackup(newStore).manifest().getOrigin())
                .isEqualTo(
                        SimulatedRestores.readBackup(previousStore).manifest().getOrigin());
    }

    @Test
    void newStoreRebuildsAPartitionThatItsOwnSnapshotLists() {
        commitOperations(old.context, old.started.workload, createTransfers(2400));
        SimulationContext restored = restoreCluster();
        startWithoutOldArchive(restored);
        oldArchive.setFailureProbability(0);
        SimulatedArchive newStore = new SimulatedArchive(restored.getScheduler().getRandom());
        restored.getCluster().addStore("file:/new", newStore);
        restartWithNewStore(restored, restored.getCluster().getMachines());
        commitOperations(restored, new Workload(restored), createTransfers(1500));

        String partitionKey = Objects.requireNonNull(oldArchive.getObjects().ceilingKey("ledgers/USD/ids/"));
        assertThat(partitionKey).endsWith(".partition");
        newStore.delete(partitionKey);
        byte[] expected = oldArchive.getObjects().remove(partitionKey);

        assertThat(SimulatedRestores.copyHistory(oldArchive, newStore)).isEmpty();

        assertThat(newStore.getObjects().get(partitionKey)).isEqualTo(expected);
    }

    /** Neither a repeat nor a conflict claims an id, unless the conflict is only on the other ledger. */
    @Test
    void rebuiltPartitionsWithRepeatsAndConflictsHaveTheOriginalBytes() {
        long payer = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
        long payee = AccountUniverse.FUNDED_ACCOUNTS.getLast();
        var operations = new ArrayList<LedgerOperation>();
        for (int round = 0; round < 30; round++) {
            List<LedgerOperation> fresh = createTransfers(20);
            TransferId euroId = TransferId.of(nextId++);
            operations.addAll(fresh);
            operations.add(fresh.getFirst());
            operations.add(Transfer.of(((Transfer) fresh.getLast()).id(), "USD", payer, payee, 2));
            operations.add(Transfer.of(euroId, "EUR", payer, payee, 1));
            operations.add(Transfer.of(
                    euroId,
                    new Leg("USD", payer, -1),
                    new Leg("USD", payee, 1),
                    new Leg("EUR", payer, -1),
                    new Leg("EUR", payee, 1)));
        }
        operations.addAll(createTransfers(1700));
        commitOperations(old.context, old.started.workload, operations);
        assertThat(new FinalAudit(old.context, old.started.workload.getAdmin()).readLog())
                .anyMatch(entry -> entry.result().duplicate())
                .filteredOn(entry -> entry.result().code() == ResultCode.ID_CONFLICT)
                .hasSize(60);
        SimulatedArchive newStore = restoreCluster().getCluster().getArchive();
        Map<String, byte[]> expected = oldArchive.getObjects().keySet().stream()
                .filter(key -> key.startsWith("ledgers/USD/ids/") && key.endsWith(".partition"))
                .limit(5)
                .collect(Collectors.toMap(key -> key, oldArchive::readAll));
        assertThat(expected).hasSize(5);
        expected.keySet().forEach(oldArchive.getObjects()::remove);
        expected.keySet().forEach(newStore::delete);

        assertThat(SimulatedRestores.copyHistory(oldArchive, newStore)).isEmpty();

        expected.forEach(
                (key, bytes) -> assertThat(newStore.getObjects().get(key)).isEqualTo(bytes));
    }

    /** The restore writes only to the previous store, and ends before the last replica of USD restarts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatEndsDuringAStoreChangeKeepsTheWarningUntilItIsResumed(boolean hasOperatorCopiedObjects) {
        commitOperations(old.context, old.started.workload, createTransfers(2200));
        SimulationContext restored = restoreCluster();
        SimulatedArchive previousStore = restored.getCluster().getArchive();

        startWithoutOldArchive(restored);
        oldArchive.setFailureProbability(0);
        SimulatedArchive newStore = new SimulatedArchive(restored.getScheduler().getRandom());
        if (hasOperatorCopiedObjects) {
            newStore.getObjects().putAll(previousStore.getObjects());
        }
        restored.getCluster().addStore("file:/new", newStore);
        SimulatedMachine lastReplica =
                restored.findMachines(node -> node.ledgers().contains(0)).getLast();

        restartWithNewStore(
                restored,
                restored.getCluster().getMachines().stream()
                        .filter(machine -> !machine.equals(lastReplica))
                        .toList());
        assertThat(SimulatedRestores.copyHistory(oldArchive, previousStore)).isEmpty();
        restartWithNewStore(restored, List.of(lastReplica));

        assertThat(listOldArchiveWarnings(restored)).singleElement().asString().contains("file:/old");

        assertThat(SimulatedRestores.copyHistory(oldArchive, newStore)).isEmpty();
        restored.getScheduler().runFor(5 * SECOND);
        assertThat(listOldArchiveWarnings(restored)).isEmpty();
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
        assertThat(restored.getCluster().getArchive().getObjects().put(ManifestStore.formatKey(1), new byte[20]))
                .isNotNull();

        startWithoutOldArchive(restored);
    }

    @Test
    void snapshotBeforeALostLedgersEndIsKept() {
        old.commitTransfers("USD", 1500);
        old.commitTransfers("USD", 10);
        // Only a ledger with an operation that the archive lacks holds the position back.
        oldArchive.setFailureProbability(1);
        old.commitTransfers("EUR", 1);
        old.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::crash);
        oldArchive.setFailureProbability(0);
        for (int round = 0; round < 4; round++) {
            old.commitTransfers("USD", 1024);
        }

        assertThat(SimulatedRestores.loadTree(restoreCluster().getCluster().getArchive(), 0)
                        .findLast(EntryKind.SNAPSHOT))
                .isNotNull();
        assertThat(SimulatedRestores.loadTree(oldArchive, 0).streamEntries(EntryKind.SNAPSHOT))
                .hasSize(3);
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
        return SimulatedRestores.restoreCluster(old.context, oldArchive);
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
