package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.storage.AccountTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Siblings catch up from one diverged USD replica. Each expected failure is followed by its control. */
class DivergencePropagationTest {
    private static final String PROMISE = "the correct state replaces the diverged one";

    @Test
    @ExpectedFailure(PROMISE)
    void twoCopiesOfADivergedReplicaDoNotOutvoteACorrectOne() {
        checkSnapshotCopies(2);
    }

    @Test
    void oneCopyOfADivergedReplicaDoesNotOutvoteACorrectOne() {
        checkSnapshotCopies(1);
    }

    @Test
    @ExpectedFailure(PROMISE)
    void alteredRecordDoesNotSpreadThroughFetchedHistory() {
        checkHistoryFetch(true);
    }

    @Test
    void historyFetchedFromACorrectReplicaOutvotesAnAlteredRecord() {
        checkHistoryFetch(false);
    }

    private static void checkSnapshotCopies(int copyCount) {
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
        cluster.replicas.subList(1, 4).forEach(SimulatedMachine::pause);
        // The relays still have the paused replicas' hashes at the current position.
        cluster.submitTransfers("EUR", 1);
        AccountTable table = DivergedReplicaTest.getAccountTable(cluster.replicas.getFirst());
        table.addToBalance(table.find(Divergence.ACCOUNT), 1);
        cluster.commitTransfers("USD", 1);
        cluster.replicas.subList(1, 4).forEach(SimulatedMachine::crash);
        cluster.commitTransfers("EUR", 2000);

        for (SimulatedMachine copy : cluster.replicas.subList(2, 2 + copyCount)) {
            cluster.commitTransfers("EUR", 1);
            cluster.restartWithEmptyDisk(copy);
            cluster.runFor(10);
            assertThat(getBalance(copy)).isEqualTo(Divergence.OPENING_BALANCE + 1);
        }
        cluster.replicas.get(1).start(NodeFactory::createNode);
        requireCorrectBalances(cluster);
    }

    private static void checkHistoryFetch(boolean isSourceDiverged) {
        var cluster = new DamageCluster(Map.of());
        SimulatedMachine diverged = cluster.replicas.getFirst();
        SimulatedMachine lagging = cluster.replicas.getLast();
        lagging.crash();
        new Divergence(cluster.context, diverged).alterOpening(cluster.started.workload, 0);
        cluster.started.requireFinished(10 * SECOND);
        // The opening leaves the log and the relays' windows.
        cluster.commitTransfers("EUR", 2000);
        assertThat(getBalance(diverged)).isNotEqualTo(Divergence.OPENING_BALANCE);

        SimulatedMachine stopped = isSourceDiverged ? cluster.replicas.get(1) : diverged;
        stopped.crash();
        lagging.start(NodeFactory::createNode);
        cluster.waitUntilReady(lagging);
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

    private static long getBalance(SimulatedMachine machine) {
        AccountTable table = DivergedReplicaTest.getAccountTable(machine);
        return table.getBalance(table.find(Divergence.ACCOUNT));
    }
}
