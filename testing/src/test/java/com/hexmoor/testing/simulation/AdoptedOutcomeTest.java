package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

/**
 * EUR rejects an FX transfer, but one USD replica records it as committed, as after an error in the outcome that it has
 * received. USD's own checks pass, so a sibling that takes the outcome from that replica cannot detect the error.
 */
class AdoptedOutcomeTest {
    private static final String PROMISE = "the correct replica keeps its state";
    private static final String REJECTION_PROMISE = "the restarted replica records the rejection";
    private static final long ACCOUNT = 4_000_000;
    private static final long BALANCE = 1000;
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final Transfer FX_OVERDRAFT = Transfer.of(
            TransferId.of(9_000_001),
            new Leg("USD", ACCOUNT, -500),
            new Leg("USD", PAYEE, 500),
            new Leg("EUR", ACCOUNT, -2 * BALANCE),
            new Leg("EUR", PAYEE, 2 * BALANCE));

    private DamageCluster cluster;
    private SimulatedMachine diverged;
    private SimulatedMachine correct;
    private SimulatedMachine lagging;

    AdoptedOutcomeTest() {
        setCluster(new DamageCluster(Map.of()));
    }

    @Test
    void outcomeFromAFetchedHistoryOutvotesNoCorrectReplica() {
        recordWrongOutcome(false);
        advanceLog();
        catchUpFrom(diverged, correct);
        requireCorrectState();
    }

    @Test
    void outcomeFetchedFromACorrectReplicaOutvotesTheWrongOne() {
        recordWrongOutcome(false);
        advanceLog();
        catchUpFrom(correct, diverged);
        requireCorrectState();
        assertThat(cluster.replicas).allMatch(machine -> getBalance(machine) == BALANCE);
    }

    @Test
    void outcomeRequestedFromASiblingOutvotesNoCorrectReplica() {
        recordWrongOutcome(true);
        catchUpFrom(diverged, correct);
        requireCorrectState();
    }

    @Test
    void outcomeThroughARelayOutvotesNoCorrectReplica() {
        requireCorrectStateAfterPublication(FX_OVERDRAFT, Outcome.COMMITTED);
    }

    @Test
    void outcomeThroughALeafOutvotesNoCorrectReplica() {
        setCluster(new DamageCluster(new Topology(List.of("USD", "EUR"), 2, 1, 0, 2), Map.of()));
        requireCorrectStateAfterPublication(FX_OVERDRAFT, Outcome.COMMITTED);
    }

    @Test
    void idConflictThroughARelayOutvotesNoCorrectReplica() {
        requireCorrectStateAfterPublication(FX_OVERDRAFT, Outcome.ID_CONFLICT);
    }

    @Test
    void outcomeThroughAThirdLedgerReachesNoCorrectReplica() {
        setCluster(new DamageCluster(new Topology(List.of("USD", "EUR", "GBP"), 3, 1, 0, 0), Map.of()));
        requireCorrectStateAfterPublication(
                Transfer.of(
                        FX_OVERDRAFT.id(),
                        new Leg("USD", ACCOUNT, -500),
                        new Leg("USD", PAYEE, 500),
                        new Leg("EUR", ACCOUNT, -2 * BALANCE),
                        new Leg("EUR", PAYEE, 2 * BALANCE),
                        new Leg("GBP", AccountUniverse.FUNDED_ACCOUNTS.getFirst(), -1),
                        new Leg("GBP", PAYEE, 1)),
                Outcome.COMMITTED);
    }

    /** The diverged replica publishes wrongOutcome while EUR is paused. */
    private void requireCorrectStateAfterPublication(Transfer overdraft, int wrongOutcome) {
        openAccounts();
        List<SimulatedMachine> otherLedger = findOtherLedger();
        otherLedger.forEach(SimulatedMachine::pause);
        submitOverdraft(overdraft);
        correct.crash();
        cluster.runFor(5);
        applyWrongOutcome(wrongOutcome);
        cluster.runFor(5);
        // The correct replica takes the outcome from EUR.
        List.of(diverged, lagging).forEach(SimulatedMachine::pause);
        otherLedger.forEach(SimulatedMachine::resume);
        correct.start(NodeFactory::createNode);
        cluster.runFor(10);
        assertThat(getBalance(correct)).as(REJECTION_PROMISE).isEqualTo(BALANCE);
        List.of(diverged, lagging).forEach(SimulatedMachine::resume);
        cluster.runFor(60);
        requireCorrectState();
    }

    /** The lagging replica stops before it has an outcome; isTransferReceived says whether it has the transfer. */
    private void recordWrongOutcome(boolean isTransferReceived) {
        openAccounts();
        List<SimulatedMachine> otherLedger = findOtherLedger();
        List<SimulatedMachine> relays = cluster.context.findMachines(node -> node.role() == Role.RELAY);
        if (!isTransferReceived) {
            lagging.crash();
        }
        otherLedger.forEach(SimulatedMachine::pause);
        submitOverdraft(FX_OVERDRAFT);
        cluster.replicas.stream().skip(1).filter(SimulatedMachine::isActive).forEach(SimulatedMachine::crash);
        relays.forEach(SimulatedMachine::crash);
        applyWrongOutcome(Outcome.COMMITTED);
        cluster.runFor(5);
        diverged.crash();
        otherLedger.forEach(SimulatedMachine::resume);
        relays.forEach(relay -> relay.start(NodeFactory::createNode));
        correct.start(NodeFactory::createNode);
        cluster.runFor(10);
        assertThat(getBalance(correct)).isEqualTo(BALANCE);
    }

    private void setCluster(DamageCluster newCluster) {
        cluster = newCluster;
        diverged = newCluster.replicas.getFirst();
        correct = newCluster.replicas.get(1);
        lagging = newCluster.replicas.getLast();
    }

    private void openAccounts() {
        Workload workload = cluster.started.workload;
        workload.submitOperations(
                workload.getAdmin(),
                List.of(
                        new AccountOpening("USD", ACCOUNT, BALANCE, 0),
                        new AccountOpening("EUR", ACCOUNT, BALANCE, 0)));
        cluster.runFor(5);
    }

    private List<SimulatedMachine> findOtherLedger() {
        return cluster.context.findMachines(node -> node.ledgers().contains(1));
    }

    private void submitOverdraft(Transfer overdraft) {
        Workload workload = cluster.started.workload;
        workload.submitOperations(workload.getAdmin(), List.of(overdraft));
        cluster.runFor(2);
    }

    private void applyWrongOutcome(int outcome) {
        LedgerEngine engine = getEngine(diverged);
        var results = new ResultStream();
        results.addOutcome(engine.getOldestUndecided().position, outcome, 0, 0);
        var message = new ByteWriter();
        results.drainTo(message);
        engine.applyResults(new ByteReader(message.toByteArray()));
    }

    /** The transfer leaves the log and the relays' windows. */
    private void advanceLog() {
        cluster.submitTransfers("EUR", 2000);
        cluster.runFor(5);
    }

    private void catchUpFrom(SimulatedMachine source, SimulatedMachine stopped) {
        correct.crash();
        source.start(NodeFactory::createNode);
        cluster.waitUntilReady(source);
        lagging.start(NodeFactory::createNode);
        cluster.waitUntilReady(lagging);
        cluster.runFor(30);
        assertThat(getBalance(lagging)).as(REJECTION_PROMISE).isEqualTo(BALANCE);
        stopped.start(NodeFactory::createNode);
        cluster.runFor(60);
    }

    private void requireCorrectState() {
        assertThat(cluster.findEvents(correct, "replica_rebuilding"))
                .as(PROMISE)
                .isEmpty();
        assertThat(getBalance(correct)).isEqualTo(BALANCE);
    }

    private static long getBalance(SimulatedMachine machine) {
        AccountTable table = DivergedReplicaTest.getAccountTable(machine);
        return table.getBalance(table.find(ACCOUNT));
    }

    static LedgerEngine getEngine(SimulatedMachine machine) {
        FieldSupport fields = FieldSupport.extraction();
        List<?> hosts = fields.fieldValue("membership.node.hosts", List.class, machine.getRunningProcess());
        return fields.fieldValue("replica.engine", LedgerEngine.class, hosts.getFirst());
    }
}
