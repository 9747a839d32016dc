package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Siblings catch up from one diverged USD replica. */
class DivergencePropagationTest {
    private static final String PROMISE = "the correct state replaces the diverged one";

    @Test
    void twoCopiesOfADivergedReplicaDoNotOutvoteACorrectOne() {
        checkSnapshotCopies(2);
    }

    @Test
    void oneCopyOfADivergedReplicaDoesNotOutvoteACorrectOne() {
        checkSnapshotCopies(1);
    }

    @Test
    void alteredRecordDoesNotSpreadThroughFetchedHistory() {
        checkHistoryFetch(true);
    }

    @Test
    void historyFetchedFromACorrectReplicaOutvotesAnAlteredRecord() {
        checkHistoryFetch(false);
    }

    @Test
    void copyOfACopyOfADivergedReplicaOutvotesNoCorrectOne() {
        DamageCluster cluster = startWithDivergedSurvivor();
        copySnapshot(cluster, cluster.replicas.get(2));
        cluster.replicas.getFirst().crash();
        copySnapshot(cluster, cluster.replicas.get(3));
        cluster.replicas.getFirst().start(NodeFactory::createNode);
        cluster.restartMachine(cluster.replicas.get(2), SimulatedDisk::losePower);
        cluster.runFor(10);
        cluster.replicas.get(1).start(NodeFactory::createNode);
        requireCorrectBalances(cluster);
        requireNoRebuild(cluster, cluster.replicas.get(1));
    }

    @Test
    void copiesOutvoteTheirSourceAfterALaterDivergence() {
        DamageCluster cluster = startWithStandby();
        cluster.replicas.subList(1, 4).forEach(SimulatedMachine::crash);
        cluster.commitTransfers("EUR", 2000);
        for (SimulatedMachine copy : cluster.replicas.subList(1, 3)) {
            cluster.restartWithEmptyDisk(copy);
            cluster.runFor(10);
            assertThat(cluster.findEvents(copy, "snapshot_installed")).hasSize(1);
        }
        alterBalance(cluster.replicas.getFirst(), 1);
        requireCorrectBalances(cluster);
    }

    @Test
    void twoEqualCopiesOutvoteTwoThatDifferFromEachOther() {
        DamageCluster cluster = startWithStandby();
        List<SimulatedMachine> correct = cluster.replicas.subList(2, 4);
        correct.forEach(SimulatedMachine::pause);
        cluster.commitTransfers("EUR", 1);
        alterBalance(cluster.replicas.get(0), 1);
        alterBalance(cluster.replicas.get(1), 2);
        cluster.runFor(1);
        correct.forEach(SimulatedMachine::resume);
        requireCorrectBalances(cluster);
    }

    @Test
    void alteredRecordIsFoundWithoutAThirdCopy() {
        DamageCluster cluster = startWithAlteredRecord();
        requireCorrectBalances(cluster);
        requireNoRebuild(cluster, cluster.replicas.get(1));
    }

    @Test
    void replicaWithFetchedHistoryCertifiesWhileTheThirdIsDown() {
        var cluster = new DamageCluster(Map.of());
        SimulatedMachine lagging = cluster.replicas.getLast();
        cluster.runFor(5);
        lagging.crash();
        cluster.commitTransfers("USD", 10);
        cluster.commitTransfers("EUR", 2000);
        cluster.replicas.get(1).crash();
        lagging.start(NodeFactory::createNode);
        cluster.runFor(20);
        double checkpointCount = CertifiedCheckpointTest.getCheckpointCount(cluster.replicas.getFirst());
        cluster.commitTransfers("USD", 10);
        assertThat(CertifiedCheckpointTest.getCheckpointCount(cluster.replicas.getFirst()))
                .isGreaterThan(checkpointCount);
    }

    @Test
    void inputHashesOfAnotherLogMakeNoReplicaRebuild() {
        var cluster = new DamageCluster(Map.of());
        cluster.commitTransfers("USD", 100);
        cluster.context.findMachines(node -> !node.ledgers().contains(0)).forEach(cluster::restartWithEmptyDisk);
        cluster.runFor(5);
        cluster.submitTransfers("EUR", 1);
        cluster.runFor(60);
        assertThat(findRelays(cluster)).allMatch(relay -> relay.getStatus().position() > 0);
        cluster.replicas.forEach(machine -> requireNoRebuild(cluster, machine));
    }

    @Test
    void relayThatAltersARecordMakesNoCorrectReplicaRebuild() {
        var cluster = new DamageCluster(Map.of());
        cluster.replicas.getLast().crash();
        cluster.runFor(5);
        new Divergence(cluster.context, findRelays(cluster).getFirst()).alterOpening(cluster.started.workload, 0);
        cluster.runFor(5);
        assertThat(cluster.findEvents(cluster.replicas.getFirst(), "input_hash_mismatch"))
                .isNotEmpty();
        assertThat(getBalance(cluster.replicas.getFirst())).isEqualTo(Divergence.OPENING_BALANCE);
        requireNoRebuild(cluster, cluster.replicas.getFirst());
        requireCorrectBalances(cluster);
        requireNoRebuild(cluster, cluster.replicas.get(1));
    }

    @Test
    void fetchedRecordOutvotesNobodyAfterTheRelaysHaveLostTheirDisks() {
        DamageCluster cluster = spreadRecordAfterRelayRestarts(DamageCluster::restartWithEmptyDisk);
        cluster.runFor(60);

        cluster.replicas.subList(1, 3).forEach(machine -> requireNoRebuild(cluster, machine));
    }

    @Test
    void alteredRecordIsFoundAfterTheRelaysHaveRestarted() {
        requireCorrectBalances(
                spreadRecordAfterRelayRestarts((cluster, relay) -> cluster.restartMachine(relay, _ -> {})));
    }

    @Test
    void alteredRecordIsFoundAfterTheRelaysHaveLostTheirDisks() {
        requireCorrectBalances(spreadRecordAfterRelayRestarts(DamageCluster::restartWithEmptyDisk));
    }

    private static void checkSnapshotCopies(int copyCount) {
        DamageCluster cluster = startWithDivergedSurvivor();
        cluster.replicas.subList(2, 2 + copyCount).forEach(copy -> copySnapshot(cluster, copy));
        cluster.replicas.get(1).start(NodeFactory::createNode);
        requireCorrectBalances(cluster);
    }

    private static DamageCluster startWithStandby() {
        var cluster = new DamageCluster(
                1,
                Map.of(
                        "archive_url",
                        "file:/archive",
                        "common_checkpoint_positions",
                        "64",
                        "history_fetch_bytes",
                        "1000"));
        Workload workload = cluster.started.workload;
        workload.submitOperations(
                workload.getAdmin(),
                List.of(new AccountOpening("USD", Divergence.ACCOUNT, Divergence.OPENING_BALANCE, 0)));
        cluster.commitTransfers("USD", 2000);
        return cluster;
    }

    private static DamageCluster startWithDivergedSurvivor() {
        DamageCluster cluster = startWithStandby();
        ReplicaMemory.disableShadow(cluster.replicas.getFirst());
        cluster.replicas.subList(1, 4).forEach(SimulatedMachine::pause);
        // The relays still have the paused replicas' hashes at the current position.
        cluster.submitTransfers("EUR", 1);
        alterBalance(cluster.replicas.getFirst(), 1);
        cluster.submitTransfers("USD", 1);
        cluster.runFor(5);
        cluster.replicas.subList(1, 4).forEach(SimulatedMachine::crash);
        cluster.commitIndependentTransfers("EUR", 2000);
        assertThat(getBalance(cluster.replicas.getFirst())).isEqualTo(Divergence.OPENING_BALANCE + 1);
        return cluster;
    }

    private static void copySnapshot(DamageCluster cluster, SimulatedMachine copy) {
        cluster.commitIndependentTransfers("EUR", 1);
        cluster.restartWithEmptyDisk(copy);
        cluster.runFor(10);
        assertThat(cluster.findEvents(copy, "snapshot_installed")).isNotEmpty();
        assertThat(getBalance(copy)).isEqualTo(Divergence.OPENING_BALANCE);
    }

    /** The first replica has the record, and the last one is down. */
    private static DamageCluster startWithAlteredRecord() {
        var cluster = new DamageCluster(Map.of());
        SimulatedMachine diverged = cluster.replicas.getFirst();
        cluster.replicas.getLast().crash();
        new Divergence(cluster.context, diverged).alterOpening(cluster.started.workload, 0);
        cluster.started.requireFinished(10 * SECOND);
        // The opening leaves the log and the relays' windows.
        cluster.commitTransfers("EUR", 2000);
        assertThat(getBalance(diverged)).isNotEqualTo(Divergence.OPENING_BALANCE);
        return cluster;
    }

    private static DamageCluster spreadRecordAfterRelayRestarts(
            BiConsumer<DamageCluster, SimulatedMachine> restartRelay) {
        DamageCluster cluster = startWithAlteredRecord();
        SimulatedMachine lagging = cluster.replicas.getLast();
        cluster.replicas.get(1).crash();
        findRelays(cluster).forEach(relay -> restartRelay.accept(cluster, relay));
        lagging.start(NodeFactory::createNode);
        cluster.runFor(10);
        cluster.restartMachine(lagging, SimulatedDisk::losePower);
        cluster.runFor(10);
        requireRecordRefused(cluster, lagging);
        cluster.replicas.get(1).start(NodeFactory::createNode);
        return cluster;
    }

    private static void checkHistoryFetch(boolean isSourceDiverged) {
        DamageCluster cluster = startWithAlteredRecord();
        SimulatedMachine diverged = cluster.replicas.getFirst();
        SimulatedMachine lagging = cluster.replicas.getLast();
        SimulatedMachine stopped = isSourceDiverged ? cluster.replicas.get(1) : diverged;
        stopped.crash();
        lagging.start(NodeFactory::createNode);
        if (isSourceDiverged) {
            cluster.runFor(10);
            requireRecordRefused(cluster, lagging);
        } else {
            cluster.waitUntilReady(lagging);
        }
        stopped.start(NodeFactory::createNode);
        requireCorrectBalances(cluster);
    }

    private static void requireCorrectBalances(DamageCluster cluster) {
        cluster.runFor(60);
        assertThat(cluster.replicas.stream()
                        .filter(SimulatedMachine::isActive)
                        .map(DivergencePropagationTest::getBalance))
                .as(PROMISE)
                .containsOnly(Divergence.OPENING_BALANCE);
    }

    static void requireRecordRefused(DamageCluster cluster, SimulatedMachine machine) {
        assertThat(cluster.findEvents(machine, "input_hash_mismatch")).isNotEmpty();
        assertThat(DivergedReplicaTest.getAccountTable(machine).find(Divergence.ACCOUNT))
                .isNegative();
    }

    private static void requireNoRebuild(DamageCluster cluster, SimulatedMachine machine) {
        assertThat(cluster.findEvents(machine, "replica_rebuilding")).isEmpty();
    }

    private static List<SimulatedMachine> findRelays(DamageCluster cluster) {
        return cluster.context.findMachines(node -> node.role() == Role.RELAY);
    }

    static void alterBalance(SimulatedMachine machine, long amount) {
        AccountTable table = DivergedReplicaTest.getAccountTable(machine);
        table.addToBalance(table.find(Divergence.ACCOUNT), amount);
        table.addToBalance(table.find(AccountUniverse.FUNDED_ACCOUNTS.getFirst()), -amount);
    }

    static long getBalance(SimulatedMachine machine) {
        AccountTable table = DivergedReplicaTest.getAccountTable(machine);
        return table.getBalance(table.find(Divergence.ACCOUNT));
    }
}
