package com.hexmoor.server.ledger.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.simulation.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Statements while one operation is undecided, and all later ones are decided. */
class StalledStatementTest {
    private static final int ITEM_COUNT = 3000;

    private final QueryCluster cluster = new QueryCluster(4, 1, ITEM_COUNT);
    private final Scheduler scheduler = cluster.cluster.getScheduler();
    private final ModelLog.Item transfer = findCommittedItem(false);
    private final long payer = transfer.operation().legAccounts[0];

    @Test
    void statementsOfAllOtherAccountsAreComplete() {
        stallOperation(transfer);
        assertThat(listOtherAccounts()).hasSizeGreaterThan(100);
        listOtherAccounts().forEach(this::checkStatement);
    }

    @Test
    void statementOfANamedAccountWaitsAndDelaysNoOther() {
        stallOperation(transfer);
        // This leaves filters behind, which must include the undecided transfer.
        checkStatement(listOtherAccounts().getFirst());
        List<Reply> replies = startStatement(payer, Long.MAX_VALUE, "");
        scheduler.runFor(Scheduler.SECOND);
        checkStatement(listOtherAccounts().getLast());
        assertThat(replies).isEmpty();

        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);

        assertThat(((Reply.Statement) cluster.awaitReply(replies)).entries())
                .anyMatch(entry -> entry.position() == transfer.position());
        checkStatement(payer);
    }

    @Test
    void statementThatEndsBeforeTheTransferIsAnswered() {
        stallOperation(transfer);
        var page = (Reply.Statement) cluster.awaitReply(startStatement(payer, transfer.timeMillis(), ""));

        assertThat(page.entries())
                .isNotEmpty()
                .isEqualTo(cluster.log.computeStatement(0, payer).stream()
                        .filter(entry -> entry.timeMillis() < transfer.timeMillis())
                        .toList());
    }

    @Test
    void accountWithAnUndecidedOpeningIsNotReportedAsMissing() {
        ModelLog.Item opening = findCommittedItem(true);
        stallOperation(opening);
        List<Reply> replies = startStatement(opening.operation().account, 1, "");
        scheduler.runFor(Scheduler.SECOND);
        assertThat(replies).isEmpty();

        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        assertThat(cluster.awaitReply(replies)).isInstanceOf(Reply.Statement.class);
    }

    @Test
    void pageEndsEarlyInALongUnsealedHistory() {
        stallOperation(transfer);
        var page = (Reply.Statement)
                cluster.awaitReply(startStatement(listOtherAccounts().getLast(), Long.MAX_VALUE, ""));

        assertThat(page.nextCursor()).isNotEmpty();
    }

    @Test
    void waitingStatementsGiveWayAtTheLimitOnQueries() {
        stallOperation(transfer);
        for (int index = 0; index < 1000; index++) {
            startStatement(payer, Long.MAX_VALUE, "");
        }
        scheduler.runFor(3 * Scheduler.SECOND);

        checkStatement(listOtherAccounts().getFirst());
    }

    private ModelLog.Item findCommittedItem(boolean isOpening) {
        return cluster.log.items.stream()
                .filter(item -> item.position() > 200
                        && item.outcome() == Outcome.COMMITTED
                        && item.operation().type == (isOpening ? Operation.OPEN_ACCOUNT : Operation.TRANSFER))
                .findFirst()
                .orElseThrow();
    }

    private void stallOperation(ModelLog.Item item) {
        cluster.advanceAll(ITEM_COUNT, item.position() - 1);
        cluster.replicas.forEach(zone -> zone.getFirst().decideOperationsAfter(item.position()));
    }

    private List<Long> listOtherAccounts() {
        Operation operation = transfer.operation();
        return cluster.log.computeAccounts(0, ITEM_COUNT).keySet().stream()
                .filter(account ->
                        IntStream.range(0, operation.legCount).noneMatch(leg -> operation.legAccounts[leg] == account))
                .toList();
    }

    private void checkStatement(long account) {
        var entries = new ArrayList<Reply.Entry>();
        String cursor = "";
        do {
            Reply reply = cluster.awaitReply(startStatement(account, Long.MAX_VALUE, cursor));
            assertThat(reply).isInstanceOf(Reply.Statement.class);
            entries.addAll(((Reply.Statement) reply).entries());
            cursor = ((Reply.Statement) reply).nextCursor();
        } while (!cursor.isEmpty());
        assertThat(entries).isEqualTo(cluster.log.computeStatement(0, account));
    }

    private List<Reply> startStatement(long account, long toTimeMillis, String cursor) {
        var request = new Request.ReadStatement(ITEM_COUNT, 0, account, Long.MIN_VALUE, toTimeMillis, cursor, 10_000);
        return cluster.startCall(
                (caller, onReply) -> cluster.service.readStatement(ITEM_COUNT, request, caller, onReply));
    }
}
