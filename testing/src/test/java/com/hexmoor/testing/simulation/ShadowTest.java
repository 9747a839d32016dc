package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** USD loses every copy but one: a replica if the cluster has no standby, and otherwise the standby. */
class ShadowTest {
    private static final long ACCOUNT = 4_000_000;
    private static final long BALANCE = 100;
    private static final long ERROR_AMOUNT = 1 << 20;
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lastCopyFinishesItsTransfersAndAnswersReads(int standbyCount) {
        DamageCluster cluster = createCluster(standbyCount);
        SimulatedMachine lastCopy = cluster.replicas.getLast();
        listSiblings(cluster).forEach(SimulatedMachine::pause);
        assertThat(executeOperations(cluster, createExchange(60), createEuroPayment(150)))
                .containsExactly(ResultCode.COMMITTED, ResultCode.COMMITTED);
        assertThat(readBalance(cluster)).isEqualTo(BALANCE - 60);

        cluster.restartMachine(lastCopy, SimulatedDisk::losePower);
        assertThat(readBalance(cluster)).isEqualTo(BALANCE - 60);
        assertThat(cluster.findEvents(lastCopy, "shadow_started")).hasSize(2);

        resumeAndAudit(cluster);
        assertThat(cluster.findEvents(lastCopy, "shadow_stopped")).hasSize(1);
        assertThat(lastCopy.getDisk().listPaths())
                .noneMatch(path ->
                        path.startsWith("shadow/ledgers/") && lastCopy.getDisk().getSize(path) > 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void divergedLastCopyRecoversWithoutASibling(int standbyCount) {
        DamageCluster cluster = createCluster(standbyCount);
        listSiblings(cluster).forEach(SimulatedMachine::pause);
        // The relays still have the siblings' hashes at the current position.
        executeOperations(cluster, Transfer.of(TransferId.of(9_000_003), "EUR", PAYER, PAYEE, 1));
        cluster.context.getScheduler().runFor(SECOND / 20);
        raiseBalance(ReplicaMemory.findReplica(cluster.replicas.getLast(), 0).orElseThrow());
        assertThat(executeOperations(cluster, createExchange(500), createEuroPayment(150), createReverseExchange(150)))
                .containsOnly(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(readBalance(cluster)).isEqualTo(BALANCE);
        resumeAndAudit(cluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void divergenceOfEitherComputationChangesNoRead(boolean isShadowDiverged) {
        DamageCluster cluster = createCluster(1);
        SimulatedMachine lastCopy = cluster.replicas.getLast();
        listSiblings(cluster).forEach(SimulatedMachine::pause);
        cluster.runFor(10);
        raiseBalance((isShadowDiverged ? ReplicaMemory.findShadow(lastCopy, 0) : ReplicaMemory.findReplica(lastCopy, 0))
                .orElseThrow());
        assertThat(readBalance(cluster)).isEqualTo(BALANCE);
        resumeAndAudit(cluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoStandbysNeedNoShadow(boolean isAddedLater) {
        DamageCluster cluster = createCluster(isAddedLater ? 1 : 2);
        if (isAddedLater) {
            changeLayout(cluster, layout -> LayoutChanges.addNode(layout, "standby-1", Role.STANDBY, 1, "host", 5000));
            changeLayout(cluster, layout -> LayoutChanges.addStandbys(layout, List.of("USD"), "standby-1"));
        }
        cluster.replicas.subList(0, 3).forEach(SimulatedMachine::pause);
        assertThat(executeOperations(cluster, createExchange(60))).containsExactly(ResultCode.COMMITTED);
        assertThat(readBalance(cluster)).isEqualTo(BALANCE - 60);
        cluster.runFor(10);
        assertThat(cluster.replicas)
                .allMatch(
                        machine -> cluster.findEvents(machine, "shadow_started").isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesThatStartOneByOneNeedNoShadow(boolean restartsEveryNode) {
        DamageCluster cluster = createCluster(2);
        List<SimulatedMachine> machines =
                restartsEveryNode ? cluster.context.findMachines(_ -> true) : cluster.replicas;
        machines.forEach(SimulatedMachine::crash);
        machines.stream()
                .filter(machine -> !cluster.replicas.contains(machine))
                .forEach(machine -> machine.start(NodeFactory::createNode));
        for (SimulatedMachine machine : cluster.replicas) {
            machine.start(NodeFactory::createNode);
            cluster.runFor(10);
        }
        assertThat(readBalance(cluster)).isEqualTo(BALANCE);
        assertThat(cluster.context.getCluster().getLogEvents())
                .noneMatch(event -> event.name().equals("shadow_started"));
    }

    @Test
    void onlyCopyThatReturnsStartsItsShadowAfterTheGrace() {
        DamageCluster cluster = createCluster(1);
        SimulatedMachine lastCopy = cluster.replicas.getLast();
        cluster.replicas.forEach(SimulatedMachine::crash);
        lastCopy.start(NodeFactory::createNode);
        cluster.runFor(31);
        assertThat(cluster.findEvents(lastCopy, "shadow_started")).hasSize(1);

        cluster.restartMachine(lastCopy, _ -> {});
        cluster.runFor(3);
        assertThat(cluster.findEvents(lastCopy, "shadow_started")).hasSize(2);
        assertThat(readBalance(cluster)).isEqualTo(BALANCE);
    }

    @Test
    @ExpectedFailure("a healed cluster answers reads")
    void shadowOfAShortHistoryNeedsNoOtherLedgerForCheckpointedTransfers() {
        var cluster = new DamageCluster(Map.of("snapshot_min_lag_bytes", "4194304", "log_lagging_bytes", "10000000"));
        executeOperations(
                cluster,
                new AccountOpening("USD", ACCOUNT, BALANCE, 0),
                new AccountOpening("EUR", ACCOUNT, BALANCE, 0),
                createExchange(60));
        cluster.runFor(35);
        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::crash);
        listSiblings(cluster).forEach(SimulatedMachine::crash);
        cluster.runFor(10);
        assertThat(readBalance(cluster)).isEqualTo(BALANCE - 60);
    }

    private static DamageCluster createCluster(int standbyCount) {
        var cluster = new DamageCluster(
                new Topology(List.of("USD", "EUR"), 2, 1, standbyCount, 0, Math.max(1, standbyCount)),
                Map.of("archive_url", "file:/archive"));
        executeOperations(
                cluster,
                new AccountOpening("USD", ACCOUNT, BALANCE, 0),
                new AccountOpening("EUR", ACCOUNT, BALANCE, 0));
        cluster.commitTransfers("USD", 2000);
        return cluster;
    }

    private static void changeLayout(DamageCluster cluster, UnaryOperator<Layout> change) {
        Layout next = change.apply(cluster.context.getCluster().getConfig().layout());
        new FinalAudit(cluster.context, cluster.started.workload.getAdmin())
                .sendRequests(List.of(new Request.ChangeLayout(next.toBytes())));
        cluster.runFor(10);
    }

    private static List<SimulatedMachine> listSiblings(DamageCluster cluster) {
        return cluster.replicas.subList(0, cluster.replicas.size() - 1);
    }

    private static void raiseBalance(ReplicaMemory memory) {
        assertThat(memory.moveAmount(AccountUniverse.PROBE_ACCOUNTS.getFirst(), ACCOUNT, ERROR_AMOUNT))
                .isTrue();
    }

    /** Sells amount of the account's USD for EUR. */
    private static Transfer createExchange(long amount) {
        return Transfer.of(
                TransferId.of(9_100_000 + amount),
                new Leg("USD", ACCOUNT, -amount),
                new Leg("USD", PAYEE, amount),
                new Leg("EUR", PAYER, -amount),
                new Leg("EUR", ACCOUNT, amount));
    }

    private static Transfer createReverseExchange(long amount) {
        return createExchange(-amount);
    }

    private static Transfer createEuroPayment(long amount) {
        return Transfer.of(TransferId.of(9_000_002), "EUR", ACCOUNT, PAYEE, amount);
    }

    private static List<ResultCode> executeOperations(DamageCluster cluster, LedgerOperation... operations) {
        Workload workload = cluster.started.workload;
        List<Call> calls = workload.submitOperations(workload.getAdmin(), List.of(operations));
        cluster.started.requireFinished(10 * SECOND);
        return calls.stream().map(call -> call.getLastResult().code()).toList();
    }

    /** Reads the account's USD through a relay and by a query, which must agree. */
    private static long readBalance(DamageCluster cluster) {
        var audit = new FinalAudit(cluster.context, cluster.started.workload.getAdmin());
        var balances = (Reply.Balances) audit.sendRequests(
                        List.of(new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(0, ACCOUNT)))))
                .getFirst();
        var page = (Reply.Accounts)
                audit.sendRequests(List.of(new Request.ListAccounts(Request.LATEST, 0, ACCOUNT, 1, "")))
                        .getFirst();
        long balance = balances.accounts().getFirst().balance();
        assertThat(page.accounts().getFirst().balance()).isEqualTo(balance);
        return balance;
    }

    private static void resumeAndAudit(DamageCluster cluster) {
        listSiblings(cluster).forEach(SimulatedMachine::resume);
        cluster.runFor(30);
        cluster.auditCluster();
    }
}
