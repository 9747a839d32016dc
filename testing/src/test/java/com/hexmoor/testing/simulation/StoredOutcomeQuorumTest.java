package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** FX transfers while zone 2 has a fault. In most cases USD's replica in zone 0 has also diverged, and answers first. */
class StoredOutcomeQuorumTest {
    private static final String OUTCOME_PROMISE = "the outcome equals serial execution";
    private static final long ACCOUNT = 4_000_000;
    private static final long BALANCE = 1000;
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();

    enum Fault {
        REPLICA_DOWN,
        REPLICA_DELAYED,
        RELAYS_DOWN,
        ZONE_DOWN;

        boolean stopsNode(NodeConfig node) {
            return node.zone() == 2
                    && switch (this) {
                        case REPLICA_DOWN -> node.ledgers().contains(0);
                        case REPLICA_DELAYED -> false;
                        case RELAYS_DOWN -> node.role() == Role.RELAY;
                        case ZONE_DOWN -> true;
                    };
        }
    }

    static List<Arguments> listDivergenceCases() {
        var cases = new ArrayList<Arguments>();
        for (Fault fault : Fault.values()) {
            for (int standbyCount = 0; standbyCount <= 1; standbyCount++) {
                for (int delayMillis : List.of(5, 30, 80, 200)) {
                    cases.add(Arguments.of(fault, standbyCount, 0, delayMillis, 1));
                }
                cases.add(Arguments.of(fault, standbyCount, 2, 30, 1));
                cases.add(Arguments.of(fault, standbyCount, 0, 30, -1));
                cases.add(Arguments.of(fault, standbyCount, 2, 200, -1));
            }
        }
        return cases;
    }

    /** With a positive errorAmount the diverged replica passes an overdraft, and otherwise it fails a valid debit. */
    @ParameterizedTest
    @MethodSource("listDivergenceCases")
    void divergedReplicaDecidesNoFxOutcome(
            Fault fault, int standbyCount, int leafCount, int delayMillis, int errorAmount) {
        var setup = new Setup(fault, standbyCount, leafCount);
        setup.delayCorrectCopies(delayMillis);
        setup.alterBalance(errorAmount);
        boolean isOverdraft = errorAmount > 0;
        Transfer transfer = createFxTransfer(isOverdraft ? BALANCE + 1 : BALANCE);
        Call call = setup.submitOperations(transfer);
        setup.restartNodesLater();
        Call retry = setup.submitOperations(transfer);
        setup.cluster.started.requireFinished(SECOND);

        assertThat(List.of(call.getLastResult().code(), retry.getLastResult().code()))
                .as(OUTCOME_PROMISE)
                .containsOnly(isOverdraft ? ResultCode.INSUFFICIENT_FUNDS : ResultCode.COMMITTED);
        setup.cluster.auditCluster();
    }

    @Test
    void wrongFailureAfterTheOtherZonesVoteIsNotForwarded() {
        var setup = new Setup(Fault.ZONE_DOWN, 0, 0);
        setup.delayMessages(setup.cluster.replicas.getFirst(), 30);
        setup.alterBalance(-1);
        Call call = setup.submitOperations(createFxTransfer(BALANCE));
        setup.restartNodesLater();
        assertThat(call.getLastResult().code()).as(OUTCOME_PROMISE).isEqualTo(ResultCode.COMMITTED);
        setup.cluster.auditCluster();
    }

    @ParameterizedTest
    @EnumSource(names = "REPLICA_DELAYED", mode = EnumSource.Mode.EXCLUDE)
    void stoppedNodesCauseNoVoteTimeout(Fault fault) {
        var setup = new Setup(fault, 0, 0);
        setup.submitOperations(createFxTransfer(BALANCE));
        setup.requireDecided(20 * MILLISECOND);
    }

    @Test
    void rootWithoutItsReplicaVotesAtOnce() {
        var setup = new Setup(Fault.RELAYS_DOWN, 0, 0);
        setup.cluster.replicas.get(1).crash();
        setup.cluster.runFor(2);
        setup.submitOperations(createFxTransfer(BALANCE));
        setup.requireDecided(20 * MILLISECOND);
    }

    @Test
    void pausedSecondVoterDelaysAnOutcomeUntilTheShadowStarts() {
        var setup = new Setup(Fault.ZONE_DOWN, 0, 0);
        setup.cluster.replicas.get(1).pause();
        setup.submitOperations(createFxTransfer(BALANCE));
        setup.requireDecided(700 * MILLISECOND);
    }

    /** Zone 2 lacks its USD replica, so its EUR chain must not continue with the diverged replica's verdict. */
    @Test
    void creditOfADisputedTransferCannotBeSpent() {
        requireUnspentCredit(1);
    }

    @Test
    void creditOfARejectedTransferCannotBeSpent() {
        requireUnspentCredit(0);
    }

    /** The relay of zone 2 takes the diverged replica's publications. */
    @Test
    void overdraftIsRejectedWhileASiblingIs800MillisBehind() {
        requireRejectionWithLaggingSibling(800);
    }

    @Test
    void overdraftIsRejectedWhileASiblingIs300MillisBehind() {
        requireRejectionWithLaggingSibling(300);
    }

    @Test
    void fxOverdraftIsRejectedWithSchedulingByBounds() {
        requireRejectionWithSettings(Map.of("scheduling", "bounds"));
    }

    @Test
    void fxOverdraftIsRejectedWithSchedulingByLocks() {
        requireRejectionWithSettings(Map.of("scheduling", "locks"));
    }

    @Test
    void fxOverdraftIsRejectedWithDefaultSettings() {
        requireRejectionWithSettings(Map.of());
    }

    private static void requireRejectionWithSettings(Map<String, String> settings) {
        var setup = new Setup(Fault.REPLICA_DOWN, new Topology(List.of("USD", "EUR"), 2, 1, 0, 0), settings);
        setup.delayCorrectCopies(30);
        setup.alterBalance(1);
        Call call = setup.submitOperations(createFxTransfer(BALANCE + 1));
        setup.restartNodesLater();
        assertThat(call.getLastResult().code()).as(OUTCOME_PROMISE).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
    }

    private static void requireUnspentCredit(int errorAmount) {
        var setup = new Setup(Fault.REPLICA_DOWN, 0, 0);
        setup.delayCorrectCopies(30);
        setup.alterBalance(errorAmount);
        Call spending = setup.submitOperations(
                createFxTransfer(BALANCE + 1), Transfer.of(TransferId.of(9_000_002), "EUR", ACCOUNT, PAYEE, 1));
        setup.restartNodesLater();
        assertThat(spending.getLastResult().code()).as(OUTCOME_PROMISE).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
    }

    private static void requireRejectionWithLaggingSibling(int lagMillis) {
        var setup = new Setup(Fault.REPLICA_DELAYED, 0, 0);
        setup.delayCorrectCopies(30);
        setup.delayMessages(setup.cluster.replicas.get(2), lagMillis);
        // A relay measures a lag only while the log advances.
        setup.cluster.submitTransfers("EUR", 4000);
        setup.alterBalance(1);
        Call call = setup.submitOperations(Transfer.of(TransferId.of(9_000_002), "USD", ACCOUNT, PAYEE, BALANCE + 1));
        setup.cluster.started.requireFinished(10 * SECOND);
        assertThat(call.getLastResult().code()).as(OUTCOME_PROMISE).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
    }

    private static Transfer createFxTransfer(long usdAmount) {
        return Transfer.of(
                TransferId.of(9_000_001),
                new Leg("USD", ACCOUNT, -usdAmount),
                new Leg("USD", PAYEE, usdAmount),
                new Leg("EUR", PAYER, -1),
                new Leg("EUR", ACCOUNT, 1));
    }

    /** A cluster in which the fault's nodes have stopped. ACCOUNT has BALANCE on USD, and 0 on EUR. */
    private static final class Setup {
        final DamageCluster cluster;
        private final Fault fault;

        Setup(Fault fault, int standbyCount, int leafCount) {
            this(fault, new Topology(List.of("USD", "EUR"), 2, 1, standbyCount, leafCount), Map.of());
        }

        Setup(Fault fault, Topology topology, Map<String, String> settings) {
            this.fault = fault;
            cluster = new DamageCluster(topology, settings);
            cluster.context.findMachines(fault::stopsNode).forEach(SimulatedMachine::crash);
            cluster.runFor(5);
            submitOperations(new AccountOpening("USD", ACCOUNT, BALANCE, 0), new AccountOpening("EUR", ACCOUNT, 0, 0));
            cluster.runFor(2);
        }

        /** Returns the call of the last operation. */
        Call submitOperations(LedgerOperation... operations) {
            Workload workload = cluster.started.workload;
            return workload.submitOperations(workload.getAdmin(), List.of(operations))
                    .getLast();
        }

        void delayCorrectCopies(int delayMillis) {
            cluster.replicas.stream().skip(1).forEach(replica -> delayMessages(replica, delayMillis));
            if (fault == Fault.REPLICA_DELAYED) {
                delayMessages(cluster.replicas.get(2), 400);
            }
        }

        /** Delays the messages from replica to the nodes that host no ledger. */
        void delayMessages(SimulatedMachine replica, int delayMillis) {
            for (SimulatedMachine peer :
                    cluster.context.findMachines(node -> node.ledgers().isEmpty())) {
                cluster.context
                        .getCluster()
                        .getNetwork()
                        .setRouteDelayNanos(
                                replica.getConfig().index(), peer.getConfig().index(), delayMillis * MILLISECOND);
            }
        }

        void alterBalance(int errorAmount) {
            AccountTable table = DivergedReplicaTest.getAccountTable(cluster.replicas.getFirst());
            table.addToBalance(table.find(ACCOUNT), errorAmount);
            table.addToBalance(table.find(PAYER), -errorAmount);
        }

        void restartNodesLater() {
            cluster.runFor(5);
            cluster.context.findMachines(fault::stopsNode).forEach(machine -> machine.start(NodeFactory::createNode));
            cluster.runFor(30);
            cluster.started.requireFinished(SECOND);
        }

        /** Requires every result after durationNanos, and that no replica outside zone 2 has an undecided operation. */
        void requireDecided(long durationNanos) {
            cluster.context.getScheduler().runFor(durationNanos);
            assertThat(cluster.started.workload.isFinished()).isTrue();
            assertThat(cluster.context.findMachines(node -> node.role() == Role.LEDGER && node.zone() != 2))
                    .filteredOn(SimulatedMachine::isActive)
                    .allMatch(machine -> AdoptedOutcomeTest.getEngine(machine).getUndecidedCount() == 0);
        }
    }
}
