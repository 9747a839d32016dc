package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.client.ReplyMapper;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Status;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The USD replica that the gateway prefers has diverged, and no sibling answers as soon as it does. */
class SingleComputationReadTest {
    private static final String PROMISE = "a client gets only what was computed twice";
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final long ACCOUNT = 3_000_000;
    private static final long OPENING_BALANCE = 1000;
    private static final long OVERDRAFT_ID = 9_000_001;
    private static final Transfer OVERDRAFT =
            Transfer.of(TransferId.of(OVERDRAFT_ID), "USD", ACCOUNT, PAYEE, OPENING_BALANCE + 1);

    /** What happens to the second replica. The third is down. */
    enum SiblingFault {
        /** Its messages take longer than any hedge delay. */
        SLOW,
        /** Only its messages to the gateway do, so the relays report it as current. */
        SLOW_TO_GATEWAY,
        /** It is down, so the diverged replica is the last copy. */
        DOWN
    }

    /** The gateway looks up every id, and no checkpoint finds the divergence first. */
    private final DamageCluster cluster =
            new DamageCluster(Map.of("gateway_lookup_retries", "0", "checkpoint_interval_millis", "600000"));

    @ParameterizedTest
    @EnumSource
    void balanceIsNotWrong(SiblingFault fault) {
        requireUnchangedAnswer(
                fault, new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(0, ACCOUNT))));
    }

    @ParameterizedTest
    @EnumSource
    void accountPageIsNotWrong(SiblingFault fault) {
        requireUnchangedAnswer(fault, new Request.ListAccounts(Request.LATEST, 0, 0, 1000, ""));
    }

    @ParameterizedTest
    @EnumSource
    void statementHasNoOverdraft(SiblingFault fault) {
        executeOverdraft(fault);
        if (sendRequest(new Request.ReadStatement(Request.LATEST, 0, ACCOUNT, 0, Long.MAX_VALUE, "", 100))
                instanceof Reply.Statement statement) {
            assertThat(statement.entries()).as(PROMISE).noneMatch(entry -> entry.balanceAfter() < 0);
        }
    }

    @ParameterizedTest
    @EnumSource
    void lookupFindsNoCommittedOverdraft(SiblingFault fault) {
        executeOverdraft(fault);
        requireRejectedLastRecord(new Request.LookupTransfer(Request.LATEST, 0, 0, OVERDRAFT_ID, ""));
    }

    @ParameterizedTest
    @EnumSource
    void logHasNoCommittedOverdraft(SiblingFault fault) {
        executeOverdraft(fault);
        long position = ((Reply.Position) sendRequest(new Request.ReadPosition())).position();
        requireRejectedLastRecord(new Request.ReadLog(position, 1));
    }

    @ParameterizedTest
    @EnumSource
    void eventsHaveNoCommittedOverdraft(SiblingFault fault) {
        executeOverdraft(fault);
        long position = ((Reply.Position) sendRequest(new Request.ReadPosition())).position();
        if (sendRequest(new Request.ReadEvents("", position, List.of(), 1, 2000)) instanceof Reply.Events events) {
            assertThat(ReplyMapper.createEventPage(events, cluster.context.getLedgers())
                            .events())
                    .as(PROMISE)
                    .noneMatch(event -> event.status() == Status.COMMITTED);
        }
    }

    @ParameterizedTest
    @EnumSource
    void lookedUpRetryIsNotCommitted(SiblingFault fault) {
        executeOverdraft(fault);
        Call retry = submitOperation(OVERDRAFT);
        cluster.runFor(5);
        double answeredCount = cluster.started
                .getMachine("gateway-0")
                .getRunningProcess()
                .sumMetric("hexmoor_gateway_id_lookup_duplicates_total");
        assertThat(answeredCount > 0
                        && retry.isFinished()
                        && retry.getLastResult().isCommitted())
                .as(PROMISE)
                .isFalse();
    }

    private void requireUnchangedAnswer(SiblingFault fault, Request request) {
        openAccount();
        Reply expected = sendRequest(request);
        assertThat(expected).isNotInstanceOf(Reply.Failure.class);
        injectFaults(fault);
        Reply reply = sendRequest(request);
        if (!(reply instanceof Reply.Failure)) {
            assertThat(reply).as(PROMISE).isEqualTo(expected);
        }
    }

    private void requireRejectedLastRecord(Request request) {
        if (sendRequest(request) instanceof Reply.Records records) {
            RecordPage.Cursor cursor = records.page().openCursor();
            assertThat(cursor.readNext()).isTrue();
            assertThat(ResultCode.fromOutcome(cursor.getOutcome()))
                    .as(PROMISE)
                    .isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        }
    }

    private void executeOverdraft(SiblingFault fault) {
        openAccount();
        injectFaults(fault);
        submitOperation(OVERDRAFT);
        cluster.context.getScheduler().runFor(SECOND / 10);
    }

    private void openAccount() {
        submitOperation(new AccountOpening("USD", ACCOUNT, OPENING_BALANCE, 0));
        cluster.started.requireFinished(SECOND);
    }

    private void injectFaults(SiblingFault fault) {
        cluster.replicas.getLast().crash();

        int sibling = cluster.replicas.get(1).getConfig().index();
        cluster.context
                .findMachines(node -> fault == SiblingFault.SLOW || node.role() == Role.GATEWAY)
                .forEach(peer -> cluster.context
                        .getCluster()
                        .getNetwork()
                        .setRouteDelayNanos(sibling, peer.getConfig().index(), 3 * SECOND / 2));
        cluster.runFor(5);
        AccountTable table = DivergedReplicaTest.getAccountTable(cluster.replicas.getFirst());
        table.addToBalance(table.find(ACCOUNT), 1);
        table.addToBalance(table.find(PAYER), -1);
        // The gateway admits a transfer only before it learns of the second crash.
        if (fault == SiblingFault.DOWN) {
            cluster.replicas.get(1).pause();
            cluster.context.getScheduler().schedule(SECOND / 20, cluster.replicas.get(1)::crash);
        }
    }

    private Call submitOperation(LedgerOperation operation) {
        Workload workload = cluster.started.workload;
        return workload.submitOperations(workload.getAdmin(), List.of(operation))
                .getFirst();
    }

    /** Returns the answer, or a failure after which the client retries. */
    private Reply sendRequest(Request request) {
        var replies = new ArrayList<Reply>();
        cluster.started.workload.getAdmin().sendRequest(request, replies::add);
        cluster.waitUntil("the request has ended", () -> !replies.isEmpty());
        if (replies.getFirst() instanceof Reply.Failure failure) {
            assertThat(failure.code().isRetryable())
                    .as("%s is retryable", failure)
                    .isTrue();
        }
        return replies.getFirst();
    }
}
