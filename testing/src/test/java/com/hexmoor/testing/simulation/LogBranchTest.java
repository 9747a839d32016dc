package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log never publishes after an abandoned head, and never uses an abandoned object. A restart on current disks keeps its store. */
class LogBranchTest {
    private static final String FIRST_URL = "file:/archive";
    private static final String SECOND_URL = "file:/second";
    private static final String THIRD_URL = "file:/third";
    private static final String ALL_SEQUENCERS = "sequencer-0,sequencer-1,sequencer-2";
    private static final String PROMISE = "the abandoned store is unchanged";
    private static final long HOUR_MILLIS = 3_600_000;

    /** When the disks were copied, and whether the abandoned log published a manifest after that. */
    enum Rollback {
        STOPPED_COPY,
        RUNNING_COPY,
        RUNNING_COPY_WITHOUT_LATER_MANIFEST
    }

    private final DamageCluster cluster = createCluster();
    private final List<SimulatedMachine> machines =
            List.copyOf(cluster.context.getCluster().getMachines());
    private final List<SimulatedMachine> sequencers =
            cluster.context.findMachines(node -> node.role() == Role.SEQUENCER);
    private final SimulatedArchive firstStore = cluster.context.getCluster().getArchive();
    private final SimulatedArchive secondStore = addStore(SECOND_URL);
    private long nextId = 1_000_000;

    @ParameterizedTest
    @EnumSource
    void electionsDoNotClearARollbackThatWasTrustedDuringAnOutage(Rollback rollback) {
        rollBackDisks(rollback);
        Map<String, byte[]> expectedObjects = Map.copyOf(firstStore.getObjects());

        continueDuringOutage();

        requireRefusalOrUnmixedBackup(rollback, expectedObjects);
        restartInTurn(machines, "archive_url", SECOND_URL);
        requireCompleteBackup(secondStore);
    }

    @Test
    void abandonedStoreWithoutAnyManifestGetsAnUnmixedBackup() {
        rollBackDisks(Rollback.STOPPED_COPY);
        StoredManifests.getObjects(firstStore).clear();

        continueDuringOutage();

        requireCompleteBackup(firstStore);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/tails/", "/history/", "/checkpoints/", "/snapshots/", "/ids/", "/roots/"})
    void noKindOfAbandonedObjectEntersTheBackup(String directory) {
        commitTransfers(300, 1);
        Runnable restoreDisks = copyDisks();
        Map<String, byte[]> oldObjects = Map.copyOf(firstStore.getObjects());
        commitTransfers(800, 2);
        restoreDisks.run();
        firstStore.getObjects().keySet().removeIf(key -> !key.contains(directory));
        assertThat(firstStore.getObjects().keySet()).anyMatch(key -> !oldObjects.containsKey(key));
        firstStore.getObjects().putAll(oldObjects);

        continueDuringOutage();
        restartTogether(machines, "archive_url", FIRST_URL);

        requireCompleteBackup(firstStore);
    }

    @Test
    void returnBeforeTheFirstOperationGetsAnUnmixedBackup() {
        rollBackDisks(Rollback.RUNNING_COPY_WITHOUT_LATER_MANIFEST);
        restartTogether(machines, "archive_url", SECOND_URL);
        cluster.runFor(10);

        // The outage makes each sequencer take the result of the rollback check from its peers.
        firstStore.setFailureProbability(1);
        restartInTurn(machines, "archive_url", FIRST_URL);
        firstStore.setFailureProbability(0);
        cluster.runFor(10);

        commitTransfers(1000, 1);
        requireCompleteBackup(firstStore);
    }

    @Test
    void replicaWithoutACatalogReadsNothingFromAnAbandonedStoreWithoutManifests() {
        rollBackDisks(Rollback.RUNNING_COPY);
        StoredManifests.getObjects(firstStore).clear();

        // With equal lengths, the abandoned store has every segment that the read needs.
        requireNoReadFromTheAbandonedStore(800);
    }

    @Test
    void abandonedRecordsThatAreNewerThanTheRollbackDoNotEnterTheBackup() {
        rollBackDisks(Rollback.RUNNING_COPY_WITHOUT_LATER_MANIFEST);
        shiftClocks(-HOUR_MILLIS);

        continueDuringOutage();

        requireCompleteBackup(firstStore);
    }

    /** The records of secondStore precede the last branch's start, and its only manifests are at the fork. */
    @Test
    void storeOfARevertedRollbackIsRefused() {
        commitTransfers(300, 1);
        Runnable restoreOldDisks = copyDisks();
        restartTogether(machines, "archive_url", FIRST_URL);
        commitTransfers(1000, 1);
        Runnable restoreCurrentDisks = copyDisks();
        restoreOldDisks.run();
        restartTogether(machines, "archive_url", SECOND_URL);
        cluster.runFor(10);
        Map<String, byte[]> forkManifests = Map.copyOf(StoredManifests.getObjects(secondStore));
        assertThat(forkManifests).isNotEmpty();
        commitTransfers(800, 2);
        restoreCurrentDisks.run();
        StoredManifests.replaceObjects(secondStore, forkManifests);
        Map<String, byte[]> expectedObjects = Map.copyOf(secondStore.getObjects());

        restartTogether(machines, "archive_url", SECOND_URL);
        commitTransfers(100, 1);

        requireUnchanged(secondStore, expectedObjects);
    }

    /** As after a reverted rollback, the manifests name a writer branch that the lineage lacks. */
    @Test
    void manifestsOfAReplacedEmptyBranchKeepTheBackup() {
        commitTransfers(300, 1);
        restartTogether(machines, "archive_url", FIRST_URL);
        cluster.runFor(10);
        Map<String, byte[]> oldManifests = Map.copyOf(StoredManifests.getObjects(firstStore));
        restartTogether(machines, "archive_url", FIRST_URL);
        commitTransfers(800, 1);
        machines.forEach(SimulatedMachine::crash);
        StoredManifests.replaceObjects(firstStore, oldManifests);

        restartTogether(machines, "archive_url", FIRST_URL);

        requireCompleteBackup(firstStore);
    }

    @Test
    void abandonedTailOfAnIdleLedgerIsReplaced() {
        rollBackIdleLedger("ledgers/EUR/tails/");

        restartInTurn(machines, "archive_url", FIRST_URL);

        requireCompleteBackup(firstStore);
    }

    @Test
    void abandonedTailOfAnIdleLedgerIsNotRestoredBeforeItsReplacement() {
        rollBackIdleLedger("ledgers/EUR/tails/");

        restartInTurn(cluster.context.findMachines(node -> !node.ledgers().contains(1)), "archive_url", FIRST_URL);
        cluster.runFor(10);

        assertThatThrownBy(() -> restoreCluster(firstStore))
                .hasMessageContainingAll(
                        "the tree of ledger EUR is unreadable", "before archive_url changed or this store was emptied");
        restartInTurn(cluster.context.findMachines(node -> node.ledgers().contains(1)), "archive_url", FIRST_URL);
        requireCompleteBackup(firstStore);
    }

    @Test
    void abandonedSnapshotOfAnIdleLedgerIsNotRestored() {
        rollBackIdleLedger("ledgers/EUR/");

        restartInTurn(machines, "archive_url", FIRST_URL);

        requireCompleteBackup(firstStore);
    }

    /** Continues on secondStore. In firstStore, only the objects with keyPrefix pass the fork, and they have no record after it. */
    private void rollBackIdleLedger(String keyPrefix) {
        commitTransfers(300, 1);
        Runnable restoreDisks = copyDisks();
        var objects = new HashMap<>(firstStore.getObjects());
        commitTransfers(800, 2);
        restoreDisks.run();
        objects.keySet().removeIf(key -> key.startsWith(keyPrefix));
        firstStore.getObjects().keySet().removeIf(key -> !key.startsWith(keyPrefix));
        firstStore.getObjects().putAll(objects);
        restartTogether(machines, "archive_url", SECOND_URL);
        cluster.runFor(10);
        cluster.commitTransfers("EUR", 10);
        commitTransfers(1000, 1);
    }

    @Test
    void damagedManifestsDoNotHideTheAbandonedBranch() {
        rollBackDisks(Rollback.STOPPED_COPY);
        firstStore.setDamagedResponses(StoredManifests::isManifestKey);
        Map<String, byte[]> expectedObjects = Map.copyOf(firstStore.getObjects());

        continueDuringOutage();

        requireUnchanged(expectedObjects);
    }

    @ParameterizedTest
    @EnumSource
    void returnToTheAbandonedStoreKeepsTheTemporaryOne(Rollback rollback) {
        rollBackDisks(rollback);
        Map<String, byte[]> expectedObjects = Map.copyOf(firstStore.getObjects());
        restartTogether(machines, "archive_url", SECOND_URL);
        commitTransfers(1500, 1);

        restartInTurn(machines, "archive_url", FIRST_URL);
        commitTransfers(100, 1);

        requireRefusalOrUnmixedBackup(rollback, expectedObjects);
        assertThat(listMessages().stream()
                        .anyMatch(message -> message.contains("needs the previous archive " + SECOND_URL)))
                .isEqualTo(rollback != Rollback.RUNNING_COPY_WITHOUT_LATER_MANIFEST);

        // The outage makes the replicas try the abandoned store first as the source of their copy.
        SimulatedArchive thirdStore = addStore(THIRD_URL);
        secondStore.setFailureProbability(1);
        restartInTurn(machines, "archive_url", THIRD_URL);
        cluster.runFor(10);
        secondStore.setFailureProbability(0);
        requireCompleteBackup(thirdStore);
    }

    @ParameterizedTest
    @EnumSource
    void replicaThatKeepsTheAbandonedUrlLeavesThatBackupIntact(Rollback rollback) {
        rollBackDisks(rollback);
        Map<String, byte[]> expectedObjects = Map.copyOf(firstStore.getObjects());

        List<LogEntry> abandonedLog = readRestoredLog(firstStore);

        continueWithOneReplicaOnTheFirstStore();

        if (rollback != Rollback.RUNNING_COPY_WITHOUT_LATER_MANIFEST) {
            requireUnchanged(expectedObjects);
        }
        assertThat(readRestoredLog(firstStore)).isEqualTo(abandonedLog);
        restartInTurn(cluster.replicas.subList(0, 1), "archive_url", SECOND_URL);
        requireCompleteBackup(secondStore);
    }

    @ParameterizedTest
    @EnumSource
    void replicaWithoutACatalogReadsNothingFromTheAbandonedStore(Rollback rollback) {
        rollBackDisks(rollback);

        requireNoReadFromTheAbandonedStore(1500);
    }

    private void requireNoReadFromTheAbandonedStore(int transferCount) {
        restartTogether(machines, "archive_url", SECOND_URL);
        commitTransfers(transferCount, 1);
        SimulatedMachine replica = cluster.replicas.getFirst();
        Reply expected = readPastAccounts(replica);
        assertThat(expected).isInstanceOf(Reply.Accounts.class);

        ArchivedConfigurationTest.editSettings(replica, Map.of("archive_url", FIRST_URL));
        cluster.restartMachine(
                replica,
                disk -> disk.listPaths().stream()
                        .filter(path -> path.endsWith("/catalog"))
                        .forEach(path -> disk.truncateFile(path, 0)));
        cluster.waitUntilReady(replica);

        for (int attempt = 0; attempt < 10; attempt++) {
            if (readPastAccounts(replica) instanceof Reply.Accounts actual) {
                assertThat(actual).isEqualTo(expected);
            }
        }
        restartInTurn(List.of(replica), "archive_url", SECOND_URL);
        assertThat(readPastAccounts(replica)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartsOnCurrentDisksKeepTheBackup(boolean restartsLedgerNodes) {
        for (int round = 0; round < 6; round++) {
            boolean hasOutage = round >= 3;
            firstStore.setFailureProbability(hasOutage ? 1 : 0);
            restartTogether(
                    restartsLedgerNodes ? machines : sequencers, "trusted_sequencers", hasOutage ? ALL_SEQUENCERS : "");
            commitTransfers(round % 3 == 1 ? 0 : 300, 1);
        }
        restartInTurn(sequencers, "trusted_sequencers", "");
        firstStore.setFailureProbability(0);

        requireCompleteBackup(firstStore);
    }

    @Test
    void ledgerNodesThatReachTheStoreBeforeTheSequencersKeepTheBackup() {
        commitTransfers(300, 1);
        secondStore.setFailureProbability(1);
        sequencers.forEach(
                machine -> ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", SECOND_URL)));
        restartTogether(sequencers, "trusted_sequencers", ALL_SEQUENCERS);
        commitTransfers(600, 1);

        restartInTurn(sequencers, "trusted_sequencers", "");
        restartInTurn(sequencers, "archive_url", FIRST_URL);

        requireCompleteBackup(firstStore);
    }

    @Test
    void restartDuringTheOperatorsCopyKeepsTheNewStore() {
        Map<String, byte[]> oldManifests = commitAcrossRestart();
        secondStore.getObjects().putAll(firstStore.getObjects());
        StoredManifests.replaceObjects(secondStore, oldManifests);

        restartInTurn(machines, "archive_url", SECOND_URL);

        requireCompleteBackup(secondStore);
    }

    /** With SECOND_URL, the store whose objects are ahead of its manifests is the source of the replicas' copy. */
    @ParameterizedTest
    @ValueSource(strings = {FIRST_URL, SECOND_URL})
    void ledgerObjectsBeforeTheFirstStateOfTheirBranchKeepTheBackup(String url) {
        Map<String, byte[]> oldManifests = commitAcrossRestart();
        machines.forEach(SimulatedMachine::crash);
        StoredManifests.replaceObjects(firstStore, oldManifests);

        restartTogether(machines, "archive_url", url);

        requireCompleteBackup(url.equals(FIRST_URL) ? firstStore : secondStore);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownRecordsKeepTheBackupWhateverTheClocks(boolean hasOldManifests) {
        Map<String, byte[]> oldManifests = commitAcrossRestart();
        for (long shiftMillis : List.of(-HOUR_MILLIS, 2 * HOUR_MILLIS, -HOUR_MILLIS)) {
            machines.forEach(SimulatedMachine::crash);
            shiftClocks(shiftMillis);
            restartTogether(machines, "archive_url", FIRST_URL);
            cluster.runFor(5);
            // Another leader than the one that has started the branch appends its first batch.
            restartInTurn(sequencers, "archive_url", FIRST_URL);
            commitTransfers(200, 1);

            StoredManifests.replaceObjects(firstStore, hasOldManifests ? oldManifests : Map.of());
            cluster.runFor(5);

            assertThat(listMessages()).isEmpty();
        }
        requireCompleteBackup(firstStore);
    }

    /** Another ledger's tail has valid checksums, so only the hash in the tree tells it from the original. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alteredTailKeepsTheBackup(boolean hasValidChecksums) {
        Map<String, byte[]> oldManifests = commitAcrossRestart();
        byte[] altered =
                firstStore.readAll(findLastTailKey(hasValidChecksums ? 1 : 0)).clone();
        if (!hasValidChecksums) {
            altered[altered.length / 2] ^= 1;
        }
        cluster.replicas.forEach(SimulatedMachine::crash);
        firstStore.getObjects().put(findLastTailKey(0), altered);

        StoredManifests.replaceObjects(firstStore, oldManifests);
        cluster.runFor(5);

        assertThat(SimulatedRestores.readBackup(firstStore).manifest().getPosition())
                .isGreaterThan(1100);
        restartTogether(cluster.replicas, "archive_url", FIRST_URL);
        requireCompleteBackup(firstStore);
    }

    private String findLastTailKey(int ledger) {
        return SimulatedRestores.loadTree(firstStore, ledger)
                .findLast(EntryKind.TAIL)
                .objects()
                .getFirst()
                .key();
    }

    @Test
    void restoredClusterWithoutManifestsKeepsItsBackup() {
        commitAcrossRestart();
        long restoredPosition = cluster.started.getDecidedPosition();
        SimulationContext restored = restoreCluster(firstStore);
        SimulatedArchive store = restored.getCluster().getArchive();
        var workload = new Workload(restored);
        // The source of the restore gets records after restoredPosition, which precede the restored log's first batch.
        commitTransfers(300, 2);

        for (int round = 0; round < 2; round++) {
            store.getObjects().keySet().removeIf(StoredManifests::isManifestKey);
            RestoredBackupTest.commitOperations(restored, workload, createTransfers(200, 1));
        }

        assertThat(SimulatedRestores.findPosition(store)).isEqualTo(restoredPosition + 400);
    }

    @Test
    void delayedManifestsOfEarlierBranchesKeepTheBackup() {
        var delayedWrites = new HashMap<String, byte[]>();
        for (int transferCount : List.of(0, 300, 0, 300)) {
            StoredManifests.getObjects(firstStore).forEach(delayedWrites::putIfAbsent);
            restartTogether(machines, "archive_url", FIRST_URL);
            commitTransfers(transferCount, 1);
        }

        firstStore.getObjects().putAll(delayedWrites);

        requireCompleteBackup(firstStore);
    }

    @Test
    void returnToAnEarlierStoreAfterRestartsKeepsTheBackup() {
        commitTransfers(300, 1);
        machines.forEach(SimulatedMachine::crash);
        continueWithOneReplicaOnTheFirstStore();

        restartInTurn(machines.reversed(), "archive_url", FIRST_URL);

        requireCompleteBackup(firstStore);
    }

    @Test
    void rollbackOfARestartWithoutOperationsKeepsTheBackup() {
        commitTransfers(300, 1);
        Runnable restoreDisks = copyDisks();
        restartTogether(machines, "archive_url", FIRST_URL);
        cluster.runFor(10);

        restoreDisks.run();
        restartTogether(machines, "archive_url", FIRST_URL);

        requireCompleteBackup(firstStore);
    }

    @Test
    void restoredClusterKeepsItsBackupAcrossRestarts() {
        restartTogether(machines, "archive_url", FIRST_URL);
        commitTransfers(300, 1);
        long restoredPosition = cluster.started.getDecidedPosition();
        SimulationContext restored = restoreCluster(firstStore);
        var workload = new Workload(restored);

        for (int round = 0; round < 3; round++) {
            restartTogether(restored.getCluster().getMachines(), "trusted_sequencers", "");
            RestoredBackupTest.commitOperations(restored, workload, createTransfers(200, 1));
        }

        assertThat(SimulatedRestores.findPosition(restored.getCluster().getArchive()))
                .isEqualTo(restoredPosition + 600);
    }

    private static DamageCluster createCluster() {
        var settings = new HashMap<>(RestoredBackupTest.SETTINGS);
        settings.put("history_local_bytes", "1");
        return new DamageCluster(settings);
    }

    private SimulatedArchive addStore(String url) {
        var store = new SimulatedArchive(cluster.context.getScheduler().getRandom());
        cluster.context.getCluster().addStore(url, store);
        return store;
    }

    /** Returns the action that stops every machine and gives it the copy of its disk. */
    private Runnable copyDisks() {
        List<SimulatedDisk> disks =
                machines.stream().map(machine -> machine.getDisk().copy()).toList();
        return () -> {
            for (int index = 0; index < machines.size(); index++) {
                machines.get(index).crash();
                machines.get(index).setDisk(disks.get(index));
            }
        };
    }

    /** Leaves every machine stopped, with a disk that lacks the last 800 transfers of firstStore. */
    private void rollBackDisks(Rollback rollback) {
        commitTransfers(300, 1);
        Runnable restoreDisks = copyDisks();
        Map<String, byte[]> oldManifests = Map.copyOf(StoredManifests.getObjects(firstStore));
        if (rollback == Rollback.STOPPED_COPY) {
            restartTogether(machines, "archive_url", FIRST_URL);
        }
        long firstId = nextId;
        commitTransfers(800, 2);
        // Equal ids give both logs records of equal sizes, and so equal segment boundaries.
        nextId = firstId;
        restoreDisks.run();
        if (rollback == Rollback.RUNNING_COPY_WITHOUT_LATER_MANIFEST) {
            StoredManifests.replaceObjects(firstStore, oldManifests);
        }
    }

    /** Commits transfers before and after a restart of the sequencers, and returns the manifests from before it. */
    private Map<String, byte[]> commitAcrossRestart() {
        commitTransfers(300, 1);
        Map<String, byte[]> oldManifests = Map.copyOf(StoredManifests.getObjects(firstStore));
        restartTogether(sequencers, "archive_url", FIRST_URL);
        commitTransfers(800, 1);
        return oldManifests;
    }

    private void shiftClocks(long shiftMillis) {
        machines.forEach(machine ->
                cluster.context.getClockCheck().setClockOffset(machine, machine.getClockOffsetMillis() + shiftMillis));
    }

    private void continueDuringOutage() {
        firstStore.setFailureProbability(1);
        restartTogether(machines, "trusted_sequencers", ALL_SEQUENCERS);
        commitTransfers(1000, 1);
        restartInTurn(sequencers, "trusted_sequencers", "");
        firstStore.setFailureProbability(0);
        commitTransfers(100, 1);
    }

    private void continueWithOneReplicaOnTheFirstStore() {
        SimulatedMachine replica = cluster.replicas.getFirst();
        replica.start(NodeFactory::createNode);
        restartTogether(
                machines.stream().filter(machine -> !machine.equals(replica)).toList(), "archive_url", SECOND_URL);
        commitTransfers(1000, 1);
    }

    private static void restartTogether(List<SimulatedMachine> selected, String setting, String value) {
        selected.forEach(SimulatedMachine::crash);
        for (SimulatedMachine machine : selected) {
            ArchivedConfigurationTest.editSettings(machine, Map.of(setting, value));
            machine.start(NodeFactory::createNode);
        }
    }

    private void restartInTurn(List<SimulatedMachine> selected, String setting, String value) {
        for (SimulatedMachine machine : selected) {
            restartTogether(List.of(machine), setting, value);
            cluster.waitUntilReady(machine);
            cluster.runFor(3);
        }
    }

    private List<LedgerOperation> createTransfers(int transferCount, long amount) {
        return Stream.<LedgerOperation>generate(() -> Transfer.of(
                        TransferId.of(nextId++),
                        "USD",
                        AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                        AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                        amount))
                .limit(transferCount)
                .toList();
    }

    private void commitTransfers(int transferCount, long amount) {
        RestoredBackupTest.commitOperations(
                cluster.context, cluster.started.workload, createTransfers(transferCount, amount));
    }

    private Reply readPastAccounts(SimulatedMachine replica) {
        return sendRequest(
                cluster.context,
                cluster.started.workload,
                new Request.ListAccounts(500, 0, 0, 100, replica.getConfig().id()));
    }

    private static Reply sendRequest(SimulationContext context, Workload workload, Request request) {
        List<Reply> replies = new ArrayList<>();
        workload.getAdmin().sendRequest(request, replies::add);
        context.requireProgress("the accounts are read", 60 * SECOND, () -> !replies.isEmpty(), () -> "");
        context.getScheduler().runFor(SECOND);
        return replies.getFirst();
    }

    private SimulationContext restoreCluster(SimulatedArchive store) {
        SimulationContext restored = SimulatedRestores.restoreCluster(cluster.context, store);
        restored.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        restored.getScheduler().runFor(10 * SECOND);
        return restored;
    }

    private void requireUnchanged(Map<String, byte[]> expectedObjects) {
        requireUnchanged(firstStore, expectedObjects);
    }

    private static void requireUnchanged(SimulatedArchive store, Map<String, byte[]> expectedObjects) {
        assertThat(store.getObjects().keySet()).as(PROMISE).hasSameElementsAs(expectedObjects.keySet());
        assertThat(store.getObjects()).as(PROMISE).containsAllEntriesOf(expectedObjects);
    }

    /** Commits more transfers, and requires that a restore from store has the cluster's whole log. */
    private void requireCompleteBackup(SimulatedArchive store) {
        commitTransfers(100, 1);
        cluster.runFor(70);
        assertThat(listMessages()).isEmpty();
        List<LogEntry> expected = new FinalAudit(cluster.context, cluster.started.workload.getAdmin()).readLog();
        assertThat(readRestoredLog(store)).isEqualTo(expected);
    }

    private List<LogEntry> readRestoredLog(SimulatedArchive store) {
        SimulationContext restored = restoreCluster(store);
        return new FinalAudit(restored, new Workload(restored).getAdmin()).readLog();
    }

    /** Without a later manifest, the head of firstStore is in the continued log's lineage, so that log uses the store. */
    private void requireRefusalOrUnmixedBackup(Rollback rollback, Map<String, byte[]> expectedObjects) {
        if (rollback == Rollback.RUNNING_COPY_WITHOUT_LATER_MANIFEST) {
            requireCompleteBackup(firstStore);
        } else {
            requireUnchanged(expectedObjects);
            assertThat(listMessages()).anyMatch(message -> message.contains("another history"));
        }
    }

    private List<String> listMessages() {
        return machines.stream()
                .map(SimulatedMachine::getStatus)
                .flatMap(status -> Stream.concat(status.problems().stream(), status.warnings().stream()))
                .toList();
    }
}
