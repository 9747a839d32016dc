package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and transfers on USD while its third replica is down or its siblings are slow, so that no vote on hashes precedes them. */
class ComparedAnswersTest {
    private static final String PROMISE = "a balance equals serial execution";
    private static final String OUTCOME_PROMISE = "an overdraft is rejected";
    private static final String ATOMICITY_PROMISE = "a rejected transfer changes no balance";
    private static final long OVERDRAFT_ID = 9_000_001;
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();

    /** Only a replica with the altered account table has these funds. */
    private static final long OVERDRAFT_AMOUNT = Divergence.OPENING_BALANCE + 1;

    private static final Transfer OVERDRAFT =
            Transfer.of(TransferId.of(OVERDRAFT_ID), "USD", Divergence.ACCOUNT, PAYEE, OVERDRAFT_AMOUNT);
    private static final Transfer FX_OVERDRAFT = Transfer.of(
            TransferId.of(OVERDRAFT_ID),
            new Leg("USD", Divergence.ACCOUNT, -OVERDRAFT_AMOUNT),
            new Leg("USD", PAYEE, OVERDRAFT_AMOUNT),
            new Leg("EUR", PAYER, -1),
            new Leg("EUR", PAYEE, 1));
    private static final Request PAGE = new Request.ListAccounts(Request.LATEST, 0, 0, 100, "");
    private static final Request BALANCE =
            new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(0, Divergence.ACCOUNT)));

    private final DamageCluster cluster = new DamageCluster(Map.of());
    private final SimulatedMachine sibling = cluster.replicas.get(1);

    ComparedAnswersTest() {
        cluster.replicas.getLast().crash();
        cluster.runFor(5);
    }

    @Test
    void differentPagesAndTotalsAreRefused() {
        alterOpening();
        for (Request request : List.of(PAGE, new Request.ReadTotals(Request.LATEST, 0, ""))) {
            assertThat(sendRequest(request))
                    .isInstanceOf(Reply.Failure.class)
                    .asString()
                    .contains("different answers");
        }
    }

    @Test
    void pausedSiblingDoesNotFailAPage() {
        sibling.pause();
        assertThat(sendRequest(PAGE)).isInstanceOf(Reply.Accounts.class);
    }

    @Test
    void siblingThatOnlyTheRelaysHearDoesNotFailAPage() {
        int gatewayIndex = cluster.started.getMachine("gateway-0").getConfig().index();
        cluster.context
                .getCluster()
                .getNetwork()
                .setRouteDelayNanos(sibling.getConfig().index(), gatewayIndex, 60 * SECOND);
        assertThat(sendRequest(PAGE)).isInstanceOf(Reply.Accounts.class);
    }

    @Test
    void divergedReplicaGivesNoWrongBalance() {
        alterOpening();
        var reply = (Reply.Balances) sendRequest(
                new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(0, Divergence.ACCOUNT))));
        assertThat(reply.accounts().getFirst().balance()).as(PROMISE).isEqualTo(Divergence.OPENING_BALANCE);
    }

    @Test
    void balancesThatNoThirdCopyDecidesAreComputedAgain() {
        openAccount();
        alterAccountTable();
        requireCorrectBalance();
    }

    @Test
    void twoCorrectReplicasOutvoteABalanceThatArrivesFirst() {
        startThirdReplica();
        openAccount();
        delayCorrectReplicas();
        alterAccountTable();
        requireCorrectBalance();
    }

    @Test
    void pausedSiblingDoesNotFailABalance() {
        openAccount();
        sibling.pause();
        requireCorrectBalance();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoCorrectZonesOutvoteAnOutcomeThatArrivesFirst(boolean isFx) {
        startThirdReplica();
        openAccount();
        delayCorrectReplicas();
        alterAccountTable();
        Call call = submitOperation(isFx ? FX_OVERDRAFT : OVERDRAFT);
        cluster.started.requireFinished(SECOND);
        assertThat(call.getLastResult().code()).as(OUTCOME_PROMISE).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        cluster.runFor(30);
        assertThat(cluster.context.findMachines(node -> !node.ledgers().isEmpty()))
                .allMatch(machine -> machine.getStatus().ready());
        cluster.auditCluster();
    }

    @Test
    void disputedOutcomeWaitsForTheThirdReplica() {
        requireRejectionAfterDispute(OVERDRAFT);
    }

    @Test
    void disputedFxOutcomeWaitsForTheThirdReplica() {
        requireRejectionAfterDispute(FX_OVERDRAFT);
    }

    /** The diverged replica's relay also feeds the EUR replica of the zone whose relay is down. */
    @Test
    void rejectedFxTransferChangesNoOtherLedgerWhileARelayIsDown() {
        startRelayOutage();
        openAccount();
        List<Long> expectedBalances = readEurPayeeBalances();
        delayCorrectReplicas();
        alterAccountTable();
        Call call = submitOperation(FX_OVERDRAFT);
        cluster.runFor(60);
        // The timing decides whether the client gets the wrong outcome too.
        assertSoftly(softly -> {
            softly.assertThat(call.getLastResult().code()).as(OUTCOME_PROMISE).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
            softly.assertThat(readEurPayeeBalances()).as(ATOMICITY_PROMISE).isEqualTo(expectedBalances);
        });
    }

    @Test
    void overdraftIsRejectedWhileARelayIsDown() {
        requireRejectionsInRelayOutages(OVERDRAFT);
    }

    @Test
    void fxOverdraftIsRejectedWhileARelayIsDown() {
        requireRejectionsInRelayOutages(FX_OVERDRAFT);
    }

    /** The outcome can depend on the schedule, so each of 16 new clusters starts its outage at another time. */
    private static void requireRejectionsInRelayOutages(Transfer overdraft) {
        for (int delaySeconds = 0; delaySeconds < 16; delaySeconds++) {
            new ComparedAnswersTest().requireRejectionInRelayOutage(overdraft, delaySeconds);
        }
    }

    private void requireRejectionInRelayOutage(Transfer overdraft, int delaySeconds) {
        cluster.runFor(delaySeconds);
        startRelayOutage();
        openAccount();
        delayCorrectReplicas();
        alterAccountTable();
        Call call = submitOperation(overdraft);
        cluster.started.requireFinished(60 * SECOND);
        assertThat(call.getLastResult().code())
                .as("%s with delaySeconds=%d", OUTCOME_PROMISE, delaySeconds)
                .isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
    }

    private void startRelayOutage() {
        startThirdReplica();
        cluster.context
                .findMachines(node -> node.role() == Role.RELAY && node.zone() == 2)
                .forEach(SimulatedMachine::crash);
        cluster.runFor(5);
    }

    private List<Long> readEurPayeeBalances() {
        return cluster.context.findMachines(node -> node.ledgers().contains(1)).stream()
                .map(DivergedReplicaTest::getAccountTable)
                .map(table -> table.getBalance(table.find(PAYEE)))
                .toList();
    }

    private void requireRejectionAfterDispute(Transfer overdraft) {
        openAccount();
        delayCorrectReplicas();
        alterAccountTable();
        Call call = submitOperation(overdraft);
        cluster.runFor(5);
        startThirdReplica();
        cluster.started.requireFinished(60 * SECOND);
        assertThat(call.getLastResult().code()).as(OUTCOME_PROMISE).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
    }

    @ParameterizedTest
    @MethodSource("listHistoryRequests")
    void differentHistoriesAreRefused(Request request) {
        openAccount();
        alterAccountTable();
        submitOperation(OVERDRAFT);
        cluster.runFor(1);
        assertThat(sendRequest(request))
                .isInstanceOf(Reply.Failure.class)
                .asString()
                .contains("different answers");
    }

    @ParameterizedTest
    @MethodSource("listHistoryRequests")
    void pausedSiblingDoesNotFailAHistoryRequest(Request request) {
        openAccount();
        executeOperation(OVERDRAFT);
        sibling.pause();
        assertThat(sendRequest(request)).isNotInstanceOf(Reply.Failure.class);
    }

    static List<Request> listHistoryRequests() {
        return List.of(
                new Request.LookupTransfer(Request.LATEST, 0, 0, OVERDRAFT_ID, ""),
                new Request.ReadStatement(Request.LATEST, 0, Divergence.ACCOUNT, 0, Long.MAX_VALUE, "", 100),
                new Request.ReadLog(1, 1000));
    }

    private void requireCorrectBalance() {
        var reply = (Reply.Balances) sendRequest(BALANCE);
        assertThat(reply.accounts().getFirst().balance()).as(PROMISE).isEqualTo(Divergence.OPENING_BALANCE);
    }

    private void startThirdReplica() {
        cluster.replicas.getLast().start(NodeFactory::createNode);
        cluster.runFor(5);
    }

    /** Delays every message of the replicas other than the first by 30 ms. */
    private void delayCorrectReplicas() {
        for (SimulatedMachine replica : cluster.replicas.subList(1, 3)) {
            for (SimulatedMachine peer :
                    cluster.context.findMachines(node -> node.ledgers().isEmpty())) {
                cluster.context
                        .getCluster()
                        .getNetwork()
                        .setRouteDelayNanos(
                                replica.getConfig().index(), peer.getConfig().index(), 30 * SECOND / 1000);
            }
        }
    }

    private void openAccount() {
        executeOperation(new AccountOpening("USD", Divergence.ACCOUNT, Divergence.OPENING_BALANCE, 0));
    }

    private void executeOperation(LedgerOperation operation) {
        submitOperation(operation);
        cluster.started.requireFinished(SECOND);
        cluster.runFor(1);
    }

    private Call submitOperation(LedgerOperation operation) {
        Workload workload = cluster.started.workload;
        return workload.submitOperations(workload.getAdmin(), List.of(operation))
                .getFirst();
    }

    /** Moves an amount between two accounts of the first replica. Its history stays equal to the relays' input. */
    private void alterAccountTable() {
        AccountTable table = DivergedReplicaTest.getAccountTable(cluster.replicas.getFirst());
        table.addToBalance(table.find(Divergence.ACCOUNT), 1);
        table.addToBalance(table.find(PAYER), -1);
    }

    private void alterOpening() {
        new Divergence(cluster.context, cluster.replicas.getFirst()).alterOpening(cluster.started.workload, 0);
        cluster.started.requireFinished(SECOND);
    }

    /** Returns the reply, which must arrive within a second. */
    private Reply sendRequest(Request request) {
        var replies = new ArrayList<Reply>();
        cluster.started.workload.getAdmin().sendRequest(request, replies::add);
        cluster.runFor(1);
        assertThat(replies).hasSize(1);
        return replies.getFirst();
    }
}
