package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.testing.simulation.DivergencePropagationTest.alterBalance;
import static com.hexmoor.testing.simulation.DivergencePropagationTest.getBalance;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** USD, EUR and GBP each have three replicas on nodes of their own. */
class CertifiedCheckpointTest {
    private final DamageCluster cluster = new DamageCluster(
            new Topology(List.of("USD", "EUR", "GBP"), 3, 1, 0, 0), Map.of("history_fetch_bytes", "1000"));
    private final Workload workload = cluster.started.workload;
    private final SimulatedMachine first = cluster.replicas.getFirst();
    private final List<SimulatedMachine> siblings = cluster.replicas.subList(1, 3);

    @BeforeEach
    void openAccount() {
        workload.submitOperations(
                workload.getAdmin(),
                List.of(new AccountOpening("USD", Divergence.ACCOUNT, Divergence.OPENING_BALANCE, 0)));
        cluster.commitTransfers("USD", 100);
    }

    @Test
    void divergedReplicaRestartsAloneWithTheCertifiedState() {
        siblings.getLast().crash();
        cluster.commitTransfers("EUR", 1);
        double checkpointCount = getCheckpointCount(first);
        alterBalance(first, 1);
        cluster.submitTransfers("USD", 10);
        cluster.runFor(3);
        assertThat(getBalance(first)).isEqualTo(Divergence.OPENING_BALANCE + 1);
        assertThat(getCheckpointCount(first)).isEqualTo(checkpointCount);

        cluster.context.findMachines(_ -> true).forEach(SimulatedMachine::losePower);
        first.start(NodeFactory::createNode);
        cluster.runFor(2);

        assertThat(getBalance(first)).isEqualTo(Divergence.OPENING_BALANCE);
    }

    @Test
    void tieOfTwoReplicasEndsWithoutAnOperatorOrARebuild() {
        siblings.getLast().crash();
        cluster.commitTransfers("EUR", 1);
        alterBalance(first, 1);
        cluster.runFor(20);

        for (SimulatedMachine machine : List.of(first, siblings.getFirst())) {
            assertThat(cluster.findEvents(machine, "replica_recomputing")).hasSize(1);
            assertThat(cluster.findEvents(machine, "replica_rebuilding")).isEmpty();
            assertThat(getBalance(machine)).isEqualTo(Divergence.OPENING_BALANCE);
        }
    }

    @Test
    void busyLedgerCertifiesWhileTransfersWaitForALostLedger() {
        cluster.context.findMachines(node -> node.ledgers().contains(2)).forEach(SimulatedMachine::pause);
        submitExchanges("GBP");
        cluster.runFor(3);
        assertThat(first.getStatus().replicas().getFirst().waitingCount()).isPositive();
        double checkpointCount = getCheckpointCount(first);

        for (int step = 0; step < 2000; step++) {
            submitExchanges("EUR");
            cluster.context.getScheduler().runFor(3 * MILLISECOND);
        }

        assertThat(first.getStatus().replicas().getFirst().waitingCount()).isPositive();
        assertThat(getCheckpointCount(first)).isGreaterThanOrEqualTo(checkpointCount + 3);
    }

    /** The debits exceed the balance, so their checks wait in a queue. One replica has loaded those from its checkpoint. */
    @Test
    void ledgerCertifiesWhileChecksAndAnUpdateWaitInAQueue() {
        cluster.context.findMachines(node -> node.ledgers().contains(2)).forEach(SimulatedMachine::pause);
        long payer = Divergence.ACCOUNT;
        long payee = AccountUniverse.FUNDED_ACCOUNTS.getLast();
        long amount = Divergence.OPENING_BALANCE / 3 * 2;
        workload.submitOperations(
                workload.getAdmin(),
                List.of(
                        Transfer.of(
                                TransferId.of(9_000_001),
                                new Leg("USD", payer, -amount),
                                new Leg("USD", payee, amount),
                                new Leg("GBP", payee, -1),
                                new Leg("GBP", AccountUniverse.FUNDED_ACCOUNTS.getFirst(), 1)),
                        Transfer.of(TransferId.of(9_000_002), "USD", payer, payee, amount),
                        new AccountUpdate(TransferId.of(9_000_003), "USD", payer, 5L, AccountState.CLOSED),
                        Transfer.of(TransferId.of(9_000_004), "USD", payer, payee, amount)));
        cluster.runFor(3);
        siblings.getLast().crash();
        cluster.restartMachine(first, _ -> {});
        cluster.runFor(3);
        double checkpointCount = getCheckpointCount(first);

        cluster.submitTransfers("USD", 10);
        cluster.runFor(5);

        assertThat(first.getStatus().replicas().getFirst().waitingCount()).isGreaterThanOrEqualTo(4);
        assertThat(getCheckpointCount(first)).isGreaterThan(checkpointCount);
    }

    /** EUR rejects the transfer, which USD's own checks cannot show. The copy gets it in a snapshot, or in fetched history. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyDoesNotInheritItsOnlySourcesWrongFxOutcome(boolean isDiskEmpty) {
        cluster.commitTransfers("USD", 8000);
        SimulatedMachine copy = siblings.getLast();
        List<SimulatedMachine> eurReplicas =
                cluster.context.findMachines(node -> node.ledgers().contains(1));
        long payee = AccountUniverse.FUNDED_ACCOUNTS.getLast();
        copy.crash();
        eurReplicas.forEach(SimulatedMachine::pause);
        workload.submitOperations(
                workload.getAdmin(),
                List.of(Transfer.of(
                        TransferId.of(9_000_001),
                        new Leg("USD", Divergence.ACCOUNT, -5),
                        new Leg("USD", payee, 5),
                        new Leg("EUR", Divergence.ACCOUNT, -5),
                        new Leg("EUR", payee, 5))));
        cluster.runFor(3);
        siblings.getFirst().crash();
        commitOldestUndecided(AdoptedOutcomeTest.getEngine(first));
        cluster.submitTransfers("GBP", 2000);
        cluster.runFor(5);

        if (isDiskEmpty) {
            cluster.restartWithEmptyDisk(copy);
        } else {
            copy.start(NodeFactory::createNode);
        }
        cluster.runFor(10);
        assertThat(cluster.findEvents(copy, "snapshot_installed")).hasSize(isDiskEmpty ? 1 : 0);
        assertThat(copy.getStatus().replicas().getFirst().waitingCount()).isEqualTo(1);

        eurReplicas.forEach(SimulatedMachine::resume);
        cluster.runFor(60);
        assertThat(Stream.of(first, copy).map(DivergencePropagationTest::getBalance))
                .containsOnly(Divergence.OPENING_BALANCE);
    }

    private static void commitOldestUndecided(LedgerEngine engine) {
        var results = new ResultStream();
        results.addOutcome(engine.getOldestUndecided().position, Outcome.COMMITTED, 0, 0);
        var message = new ByteWriter();
        results.drainTo(message);
        engine.applyResults(new ByteReader(message.toByteArray()));
    }

    private void submitExchanges(String otherCode) {
        workload.submitOperations(
                workload.getAdmin(),
                Stream.<LedgerOperation>generate(() -> workload.getGenerator()
                                .createPairTransfer(List.of("USD", otherCode), AccountUniverse.FUNDED_ACCOUNTS))
                        .limit(3)
                        .toList());
    }

    static double getCheckpointCount(SimulatedMachine machine) {
        return machine.getRunningProcess().sumMetric("hexmoor_replica_checkpoints_total");
    }
}
