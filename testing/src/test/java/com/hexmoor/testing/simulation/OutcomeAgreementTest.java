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
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An outcome needs two computations, however long the second takes. Where a replica diverges, it is USD's in zone 0. */
class OutcomeAgreementTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR", "GBP");
    private static final long ACCOUNT = 4_000_000;
    private static final long BALANCE = 1000;
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();

    @ParameterizedTest
    @CsvSource({"600, 0, 0", "600, 1, 0", "600, 1, 2", "1500, 0, 0", "1500, 1, 2"})
    void delayOfTheCorrectCopiesCommitsNoOverdraft(int delayMillis, int standbyCount, int leafCount) {
        var setup = new Setup(standbyCount, leafCount);
        setup.delayCorrectCopies(delayMillis);
        setup.alterBalance(2 * BALANCE + 2);
        List<Call> calls = setup.submitOperations(List.of(
                setup.createFxTransfer("USD", "EUR", BALANCE + 1),
                Transfer.of(setup.createId(), "USD", ACCOUNT, PAYEE, BALANCE + 1)));
        setup.requireRejections(calls);
    }

    /** Zone 2 lacks its USD replica, and hears the diverged one first. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 10", "2, 0", "2, 10"})
    void retryGetsNoOutcomeOfOneComputation(int leafCount, int retryDelayMillis) {
        var setup = new Setup(0, leafCount);
        setup.crashNodes(node -> node.id().equals("ledger-usd-2"));
        setup.cluster.runFor(3);
        setup.delayCorrectCopies(80);
        setup.alterBalance(1);
        List<Transfer> overdraft = List.of(setup.createFxTransfer("USD", "EUR", BALANCE + 1));
        var calls = new ArrayList<>(setup.submitOperations(overdraft));
        setup.cluster.context.getScheduler().runFor(retryDelayMillis * MILLISECOND);
        calls.addAll(setup.submitOperations(overdraft));
        setup.requireRejections(calls);
    }

    /** Zones 1 and 2 each have a replica that reports, but is too far behind to be its root's only publisher. */
    @Test
    void retryGetsNoOutcomeOfOneComputationThroughALaggingZone() {
        var setup = new Setup(0, 0);
        setup.delayCorrectCopies(30);
        setup.delayNodes(node -> node.id().matches("ledger-usd-2|ledger-eur-1"), 800);
        // A relay measures a lag only while the log advances.
        setup.cluster.submitTransfers("GBP", 4000);
        setup.alterBalance(1);
        Transfer overdraft = setup.createFxTransfer("USD", "EUR", BALANCE + 1);
        setup.requireRejections(
                List.of(setup.submitOperations(List.of(overdraft, overdraft)).getLast()));
    }

    /** The relays crash with all reads, so the replicas must fetch them. */
    @Test
    void manyFetchedVerdictsEachNeedASecondComputation() {
        var setup = new Setup(0, 0);
        setup.delayCorrectCopies(3000);
        // The relays have the correct copies' hashes at the current position, so they would order a rebuild at once.
        setup.submitOperations(List.of(setup.createFxTransfer("EUR", "GBP", 1)));
        setup.cluster.context.getScheduler().runFor(120 * MILLISECOND);
        setup.alterBalance(600 * (BALANCE + 1));
        List<Call> calls = setup.submitOperations(IntStream.range(0, 600)
                .mapToObj(_ -> setup.createFxTransfer("USD", "EUR", BALANCE + 1))
                .toList());
        setup.cluster.context.getScheduler().runFor(150 * MILLISECOND);
        setup.crashNodes(node -> node.role() == Role.RELAY);
        assertThat(AdoptedOutcomeTest.getEngine(setup.cluster.replicas.getFirst())
                        .getUndecidedCount())
                .isEqualTo(600);
        setup.requireRejections(calls);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 3", "2, 0", "2, 3"})
    void onlyRootTakesNoVerdictFromItsOwnReplicaAlone(int leafCount, int outageSeconds) {
        var setup = new Setup(0, leafCount);
        setup.crashNodes(node -> node.role() == Role.RELAY && node.zone() != 0);
        setup.cluster.runFor(outageSeconds);
        setup.delayCorrectCopies(80);
        setup.alterBalance(1);
        setup.requireRejections(setup.submitOperations(
                List.of(setup.createFxTransfer("USD", "EUR", BALANCE + 1), setup.createFxTransfer("EUR", "GBP", 1))));
    }

    /** Each transfer spends the credit of the one before it, so an exchange for each would take over 1,200 ms. */
    @ParameterizedTest
    @CsvSource({
        "none, 0",
        "ledger-usd-2, 0",
        ".*-2, 0",
        "ledger-usd-0|ledger-eur-1|ledger-gbp-2, 0",
        "ledger-usd-0|ledger-eur-1|ledger-gbp-2, 2",
        "ledger-usd-0|ledger-eur-1|ledger-gbp-2|relay-2, 0",
        "relay-[12], 0",
        "relay-[12], 2",
        "relay-[12]|ledger-usd-0, 0"
    })
    void chainTakesOneExchange(String crashedIdPattern, int leafCount) {
        var setup = new Setup(1, leafCount);
        setup.cluster.context.getCluster().getNetwork().setMeanLatencyNanos(2 * MILLISECOND);
        setup.crashNodes(node -> node.id().matches(crashedIdPattern));
        assertThat(setup.crashedMachines.isEmpty()).isEqualTo(crashedIdPattern.equals("none"));
        setup.cluster.runFor(5);
        List<Call> calls = setup.submitOperations(IntStream.range(0, 300)
                .mapToObj(
                        index -> setup.createFxTransfer(LEDGERS.get(index % 3), LEDGERS.get((index + 1) % 3), BALANCE))
                .toList());
        setup.cluster.started.requireFinished(100 * MILLISECOND);
        assertThat(calls).allMatch(call -> call.getLastResult().isCommitted());
    }

    /** A cluster in which ACCOUNT has BALANCE on USD, and 0 on the other ledgers. */
    private static final class Setup {
        final DamageCluster cluster;
        List<SimulatedMachine> crashedMachines = List.of();
        private long lastId = 9_000_000;

        Setup(int standbyCount, int leafCount) {
            cluster = new DamageCluster(
                    new Topology(LEDGERS, LEDGERS.size(), 1, standbyCount, leafCount),
                    Map.of("relay_window_positions", "65536", "log_segment_bytes", "1048576"));
            submitOperations(LEDGERS.stream()
                    .map(code -> new AccountOpening(code, ACCOUNT, code.equals("USD") ? BALANCE : 0, 0))
                    .toList());
            cluster.runFor(2);
        }

        TransferId createId() {
            return TransferId.of(++lastId);
        }

        Transfer createFxTransfer(String source, String target, long amount) {
            return Transfer.of(
                    createId(),
                    new Leg(source, ACCOUNT, -amount),
                    new Leg(source, PAYER, amount),
                    new Leg(target, PAYER, -amount),
                    new Leg(target, ACCOUNT, amount));
        }

        List<Call> submitOperations(List<? extends LedgerOperation> operations) {
            Workload workload = cluster.started.workload;
            return workload.submitOperations(workload.getAdmin(), List.copyOf(operations));
        }

        void crashNodes(Predicate<NodeConfig> isSelected) {
            crashedMachines = cluster.context.findMachines(isSelected);
            crashedMachines.forEach(SimulatedMachine::crash);
        }

        void delayCorrectCopies(int delayMillis) {
            delayNodes(node -> node.ledgers().contains(0) && !node.id().equals("ledger-usd-0"), delayMillis);
        }

        /** Delays everything that the selected nodes send. */
        void delayNodes(Predicate<NodeConfig> isSelected, int delayMillis) {
            for (SimulatedMachine copy : cluster.context.findMachines(isSelected)) {
                for (SimulatedMachine peer : cluster.context.findMachines(node -> !node.equals(copy.getConfig()))) {
                    cluster.context
                            .getCluster()
                            .getNetwork()
                            .setRouteDelayNanos(
                                    copy.getConfig().index(), peer.getConfig().index(), delayMillis * MILLISECOND);
                }
            }
        }

        void alterBalance(long errorAmount) {
            AccountTable table = DivergedReplicaTest.getAccountTable(cluster.replicas.getFirst());
            table.addToBalance(table.find(ACCOUNT), errorAmount);
            table.addToBalance(table.find(PAYEE), -errorAmount);
        }

        /** Ends the faults after 5 s, and requires that every call is rejected and that all replicas equal serial execution. */
        void requireRejections(List<Call> calls) {
            cluster.runFor(5);
            delayNodes(_ -> true, 0);
            crashedMachines.forEach(machine -> machine.start(NodeFactory::createNode));
            cluster.runFor(30);
            cluster.started.requireFinished(SECOND);
            assertThat(calls.stream().map(call -> call.getLastResult().code()).distinct())
                    .containsExactly(ResultCode.INSUFFICIENT_FUNDS);
            cluster.auditCluster();
        }
    }
}
