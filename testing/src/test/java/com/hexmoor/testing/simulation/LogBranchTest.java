package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.replica.backup.ClusterBackup;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.sequencer.ArchivedState;
import com.hexmoor.server.sequencer.LogLineage;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store whose log a rollback has abandoned is refused for good, and a restart on current disks keeps its store. */
class LogBranchTest {
    private static final String FIRST_URL = "file:/archive";
    private static final String SECOND_URL = "file:/second";
    private static final String THIRD_URL = "file:/third";
    private static final String ALL_SEQUENCERS = "sequencer-0,sequencer-1,sequencer-2";
    private static final String PROMISE = "the abandoned store is unchanged";

    /** When the disks were copied, and whether the abandoned log uploaded a state after that. */
    enum Rollback {
        STOPPED_COPY,
        RUNNING_COPY,
        RUNNING_COPY_WITHOUT_LATER_STATE
    }

    private final DamageCluster cluster = createCluster();
    private final List<SimulatedMachine> machines =
            List.copyOf(cluster.context.getCluster().getMachines());
    private final List<SimulatedMachine> sequencers =
            cluster.context.findMachines(node -> node.role() == Role.SEQUENCER);
    private final SimulatedArchive firstStore = cluster.context.getCluster().getArchive();
    private final SimulatedArchive secondStore = addStore(SECOND_URL);
    private long nextId = 1_000_000;

    @Test
    @ExpectedFailure(PROMISE)
    void electionsDoNotClearARollbackWithoutALaterState() {
        electionsDoNotClearARollbackThatWasTrustedDuringAnOutage(Rollback.RUNNING_COPY_WITHOUT_LATER_STATE);
    }

    @ParameterizedTest
    @EnumSource(names = {"STOPPED_COPY", "RUNNING_COPY"})
    void electionsDoNotClearARollbackThatWasTrustedDuringAnOutage(Rollback rollback) {
        rollBackDisks(rollback);
        Map<String, byte[]> expectedObjects = Map.copyOf(firstStore.getObjects());

        continueDuringOutage();

        requireUnchanged(expectedObjects);
        assertThat(listMessages()).anyMatch(message -> message.contains("another history"));
        restartInTurn(machines, "archive_url", SECOND_URL);
        requireCompleteBackup(secondStore);
    }

    @Test
    @ExpectedFailure(PROMISE)
    void abandonedStoreWithoutAnyStateIsRefused() {
        rollBackDisks(Rollback.STOPPED_COPY);
        firstStore.getObjects().keySet().removeIf(key -> key.startsWith(ArchivedState.KEY));
        Map<String, byte[]> expectedObjects = Map.copyOf(firstStore.getObjects());

        continueDuringOutage();

        requireUnchanged(expectedObjects);
    }

    @Test
    void abandonedStoreIsRefusedAfterARollingUpgrade() throws ReflectiveOperationException {
        var nodes = new ArrayList<Node>();
        for (SimulatedMachine sequencer : sequencers) {
            sequencer.crash();
            sequencer.start(runtime -> {
                nodes.add(NodeFactory.createNode(runtime));
                return nodes.getLast();
            });
            cluster.waitUntilReady(sequencer);
            cluster.runFor(3);
        }
        // The followers of an earlier build's leader have no lineage. Rewritten disks would need a joint restart.
        for (Node node : nodes) {
            Object state = getField(node, "committedState").get(node);
            getField(state, "lineage").set(state, LogLineage.EMPTY);
        }
        restartInTurn(
                sequencers.stream()
                        .filter(machine -> machine.getStatus().leader())
                        .toList(),
                "archive_url",
                FIRST_URL);
        getStates(firstStore).clear();

        returnToTheAbandonedStoreKeepsTheTemporaryOne(Rollback.RUNNING_COPY);
    }

    @Test
    void damagedStatesDoNotHideTheAbandonedBranch() {
        rollBackDisks(Rollback.STOPPED_COPY);
        firstStore.setDamagedResponses(key -> key.startsWith(ArchivedState.KEY));
        Map<String, byte[]> expectedObjects = Map.copyOf(firstStore.getObjects());

        continueDuringOutage();

        requireUnchanged(expectedObjects);
    }

    @Test
    @ExpectedFailure(PROMISE)
    void abandonedStoreWithoutALaterStateIsRefused() {
        returnToTheAbandonedStoreKeepsTheTemporaryOne(Rollback.RUNNING_COPY_WITHOUT_LATER_STATE);
    }

    @ParameterizedTest
    @EnumSource(names = {"STOPPED_COPY", "RUNNING_COPY"})
    void returnToTheAbandonedStoreKeepsTheTemporaryOne(Rollback rollback) {
        rollBackDisks(rollback);
        Map<String, byte[]> expectedObjects = Map.copyOf(firstStore.getObjects());
        restartTogether(machines, "archive_url", SECOND_URL);
        commitTransfers(1500, 1);

        restartInTurn(machines, "archive_url", FIRST_URL);
        commitTransfers(100, 1);

        requireUnchanged(expectedObjects);
        assertThat(listMessages())
                .anyMatch(message -> message.contains("another history"))
                .anyMatch(message -> message.contains("needs the previous archive " + SECOND_URL));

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
    void replicaThatKeepsTheAbandonedUrlWritesNothing(Rollback rollback) {
        rollBackDisks(rollback);
        Map<String, byte[]> expectedObjects = Map.copyOf(firstStore.getObjects());

        continueWithOneReplicaOnTheFirstStore();

        requireUnchanged(expectedObjects);
        restartInTurn(cluster.replicas.subList(0, 1), "archive_url", SECOND_URL);
        requireCompleteBackup(secondStore);
    }

    @ParameterizedTest
    @EnumSource
    void replicaWithoutACatalogReadsNothingFromTheAbandonedStore(Rollback rollback) {
        rollBackDisks(rollback);
        restartTogether(machines, "archive_url", SECOND_URL);
        commitTransfers(1500, 1);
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
        Map<String, byte[]> oldStates = commitAcrossRestart();
        secondStore.getObjects().putAll(firstStore.getObjects());
        replaceStates(secondStore, oldStates);

        restartInTurn(machines, "archive_url", SECOND_URL);

        requireCompleteBackup(secondStore);
    }

    /** With SECOND_URL, the store whose objects are ahead of its states is the source of the replicas' copy. */
    @ParameterizedTest
    @ValueSource(strings = {FIRST_URL, SECOND_URL})
    void ledgerObjectsBeforeTheFirstStateOfTheirBranchKeepTheBackup(String url) {
        Map<String, byte[]> oldStates = commitAcrossRestart();
        machines.forEach(SimulatedMachine::crash);
        replaceStates(firstStore, oldStates);

        restartTogether(machines, "archive_url", url);

        requireCompleteBackup(url.equals(FIRST_URL) ? firstStore : secondStore);
    }

    @Test
    void delayedStatesOfEarlierBranchesKeepTheBackup() {
        var delayedWrites = new HashMap<String, byte[]>();
        for (int transferCount : List.of(0, 300, 0, 300)) {
            getStates(firstStore).forEach(delayedWrites::putIfAbsent);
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

        assertThat(new ClusterBackup(restored.getCluster().getArchive()).getPosition())
                .isEqualTo(restoredPosition + 600);
    }

    private static DamageCluster createCluster() {
        var settings = new HashMap<>(RestoredBackupTest.SETTINGS);
        settings.put("history_local_bytes", "1");
        return new DamageCluster(settings);
    }

    private static Field getField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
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
        Map<String, byte[]> oldStates = Map.copyOf(getStates(firstStore));
        if (rollback == Rollback.STOPPED_COPY) {
            restartTogether(machines, "archive_url", FIRST_URL);
        }
        long firstId = nextId;
        commitTransfers(800, 2);
        // Equal ids give both logs records of equal sizes, and so equal segment boundaries.
        nextId = firstId;
        restoreDisks.run();
        if (rollback == Rollback.RUNNING_COPY_WITHOUT_LATER_STATE) {
            replaceStates(firstStore, oldStates);
        }
    }

    /** Commits transfers before and after a restart of the sequencers, and returns the states from before it. */
    private Map<String, byte[]> commitAcrossRestart() {
        commitTransfers(300, 1);
        Map<String, byte[]> oldStates = Map.copyOf(getStates(firstStore));
        restartTogether(sequencers, "archive_url", FIRST_URL);
        commitTransfers(800, 1);
        return oldStates;
    }

    private static Map<String, byte[]> getStates(SimulatedArchive store) {
        return store.getObjects().subMap("cluster/", "cluster0");
    }

    private static void replaceStates(SimulatedArchive store, Map<String, byte[]> states) {
        getStates(store).clear();
        getStates(store).putAll(states);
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
        List<Reply> replies = new ArrayList<>();
        cluster.started
                .workload
                .getAdmin()
                .sendRequest(
                        new Request.ListAccounts(
                                500, 0, 0, 100, replica.getConfig().id()),
                        replies::add);
        cluster.waitUntil("the accounts are read", () -> !replies.isEmpty());
        cluster.runFor(1);
        return replies.getFirst();
    }

    private SimulationContext restoreCluster(SimulatedArchive store) {
        SimulationContext restored =
                SimulatedRestores.restoreCluster(cluster.context, new ClusterBackup(store), (_, _) -> true);
        restored.getCluster().setRestoreSource(store);
        restored.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.runFor(10);
        return restored;
    }

    private void requireUnchanged(Map<String, byte[]> expectedObjects) {
        assertThat(firstStore.getObjects().keySet()).as(PROMISE).hasSameElementsAs(expectedObjects.keySet());
        assertThat(firstStore.getObjects()).as(PROMISE).containsAllEntriesOf(expectedObjects);
    }

    /** Commits more transfers, and requires that a restore from store has the cluster's whole log. */
    private void requireCompleteBackup(SimulatedArchive store) {
        commitTransfers(100, 1);
        cluster.runFor(70);
        assertThat(listMessages()).isEmpty();
        List<LogEntry> expected = new FinalAudit(cluster.context, cluster.started.workload.getAdmin()).readLog();
        SimulationContext restored = restoreCluster(store);
        assertThat(new FinalAudit(restored, new Workload(restored).getAdmin()).readLog())
                .isEqualTo(expected);
    }

    private List<String> listMessages() {
        return machines.stream()
                .map(SimulatedMachine::getStatus)
                .flatMap(status -> Stream.concat(status.problems().stream(), status.warnings().stream()))
                .toList();
    }
}
