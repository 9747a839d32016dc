package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.storage.AccountTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads of USD while its third replica is down or its siblings are slow, so that no vote on hashes precedes them. */
class ComparedAnswersTest {
    private static final String PROMISE = "a balance equals serial execution";
    private static final String OUTCOME_PROMISE = "an overdraft is rejected";
    private static final long OVERDRAFT_ID = 9_000_001;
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
    void balancesThatNoThirdCopyDecidesAreRefused() {
        openAccount();
        alterAccountTable();
        var replies = new ArrayList<Reply>();
        cluster.started.workload.getAdmin().sendRequest(BALANCE, replies::add);
        cluster.waitUntil("the read has ended", () -> !replies.isEmpty());
        assertThat(replies).singleElement().isInstanceOf(Reply.Failure.class);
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

    @Test
    @ExpectedFailure(OUTCOME_PROMISE)
    void divergedReplicaGivesNoWrongOutcome() {
        startThirdReplica();
        openAccount();
        delayCorrectReplicas();
        alterAccountTable();
        submitOverdraft();
        assertThat(cluster.started.workload.getCalls().getLast().getLastResult().isCommitted())
                .as(OUTCOME_PROMISE)
                .isFalse();
    }

    @ParameterizedTest
    @MethodSource("listHistoryRequests")
    void differentHistoriesAreRefused(Request request) {
        openAccount();
        alterAccountTable();
        submitOverdraft();
        assertThat(sendRequest(request))
                .isInstanceOf(Reply.Failure.class)
                .asString()
                .contains("different answers");
    }

    @ParameterizedTest
    @MethodSource("listHistoryRequests")
    void pausedSiblingDoesNotFailAHistoryRequest(Request request) {
        openAccount();
        submitOverdraft();
        sibling.pause();
        assertThat(sendRequest(request)).isNotInstanceOf(Reply.Failure.class);
    }

    static List<Request> listHistoryRequests() {
        return List.of(
                new Request.LookupTransfer(Request.LATEST, 0, 0, OVERDRAFT_ID, ""),
                new Request.ReadStatement(Request.LATEST, 0, Divergence.ACCOUNT, 0, Long.MAX_VALUE, "", 100),
                new Request.ReadLog(1, 1000));
    }

    /** Only a replica with the altered account table commits it. */
    private void submitOverdraft() {
        long payee = AccountUniverse.FUNDED_ACCOUNTS.getLast();
        executeOperation(Transfer.of(
                TransferId.of(OVERDRAFT_ID), "USD", Divergence.ACCOUNT, payee, Divergence.OPENING_BALANCE + 1));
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
        Workload workload = cluster.started.workload;
        workload.submitOperations(workload.getAdmin(), List.of(operation));
        cluster.started.requireFinished(SECOND);
        cluster.runFor(1);
    }

    /** Moves an amount between two accounts of the first replica. Its history stays equal to the relays' input. */
    private void alterAccountTable() {
        AccountTable table = DivergedReplicaTest.getAccountTable(cluster.replicas.getFirst());
        table.addToBalance(table.find(Divergence.ACCOUNT), 1);
        table.addToBalance(table.find(AccountUniverse.FUNDED_ACCOUNTS.getFirst()), -1);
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
