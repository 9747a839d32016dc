package com.hexmoor.server.ledger.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.simulation.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Account pages while one operation is undecided, and all later ones are decided. */
class StalledPageTest {
    private static final int ITEM_COUNT = 1500;
    private static final int PAGE_POSITION = 1000;

    private QueryCluster cluster = new QueryCluster(4, 1, ITEM_COUNT);

    /** A captureBytes of 3000 needs several captures. With an archive, PAGE_POSITION counts as old. */
    @ParameterizedTest
    @CsvSource({"true,1000000,false", "true,3000,false", "false,1000000,false", "true,1000000,true"})
    void onlyPagesWithANamedAccountWait(boolean isTransfer, long captureBytes, boolean hasArchive) {
        if (hasArchive) {
            cluster = new QueryCluster(
                    4, 1, ITEM_COUNT, Map.of("archive_url", "file:/archive", "common_checkpoint_positions", "64"));
        }
        cluster.replicas.forEach(zone -> zone.getFirst().captureBytes = captureBytes);
        Operation stalled = stallOperation(isTransfer ? Operation.TRANSFER : Operation.UPDATE_ACCOUNT)
                .operation();
        var waitingReplies = new HashMap<AccountRecord, List<Reply>>();
        for (AccountRecord expected : listAccounts(PAGE_POSITION)) {
            List<Reply> replies = startPage(PAGE_POSITION, expected.number(), 1);
            if (hasAccount(stalled, expected.number())) {
                waitingReplies.put(expected, replies);
            } else {
                assertThat(awaitAccounts(replies)).containsExactly(expected);
            }
        }
        assertThat(waitingReplies).isNotEmpty();
        waitingReplies.values().forEach(replies -> assertThat(replies).isEmpty());

        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        waitingReplies.forEach(
                (expected, replies) -> assertThat(awaitAccounts(replies)).containsExactly(expected));
    }

    @Test
    void pageAndTotalsBeforeTheUndecidedTransferAreAnswered() {
        long position = stallOperation(Operation.TRANSFER).position() - 1;

        assertThat(awaitAccounts(startPage(position, 0, 10_000))).isEqualTo(listAccounts(position));
        Reply.Totals totals = cluster.call(
                Reply.Totals.class,
                (caller, onReply) ->
                        cluster.service.readTotals(position, new Request.ReadTotals(position, 0, ""), caller, onReply));
        assertThat(totals.ledgers()).containsExactly(cluster.log.computeTotal(0, position));
    }

    @Test
    void waitingPagesRepeatNoCaptureAndGiveWayAtTheLimitOnQueries() {
        Operation stalled = stallOperation(Operation.TRANSFER).operation();
        for (int index = 0; index < 1000; index++) {
            startPage(ITEM_COUNT, 0, 10_000);
        }
        cluster.cluster.getScheduler().runFor(3 * Scheduler.SECOND);

        AccountRecord other = listAccounts(ITEM_COUNT).stream()
                .filter(account -> !hasAccount(stalled, account.number()))
                .findFirst()
                .orElseThrow();
        assertThat(awaitAccounts(startPage(ITEM_COUNT, other.number(), 1))).containsExactly(other);
        assertThat(cluster.replicas.getFirst().getFirst().captureCount).isOne();
    }

    /** Stalls a committed operation of type. An update is the last on its account, because updates are decided in order. */
    private ModelLog.Item stallOperation(OperationKind type) {
        ModelLog.Item stalled = cluster.log.items.stream()
                .filter(item -> item.position() > 200 && isCommitted(item, type))
                .filter(item -> type == Operation.TRANSFER
                        || cluster.log.items.stream()
                                .skip(item.position())
                                .noneMatch(later -> isCommitted(later, type)
                                        && later.operation().account == item.operation().account))
                .findFirst()
                .orElseThrow();
        assertThat(stalled.position()).isLessThan(PAGE_POSITION);
        cluster.advanceAll(ITEM_COUNT, stalled.position() - 1);
        cluster.replicas.forEach(zone -> zone.getFirst().decideOperationsAfter(stalled.position()));
        return stalled;
    }

    private static boolean isCommitted(ModelLog.Item item, OperationKind type) {
        return item.outcome() == Outcome.COMMITTED && item.operation().type == type;
    }

    private static boolean hasAccount(Operation operation, long account) {
        return operation.type == Operation.TRANSFER
                ? IntStream.range(0, operation.legCount).anyMatch(leg -> operation.legAccounts[leg] == account)
                : operation.account == account;
    }

    private List<AccountRecord> listAccounts(long position) {
        return List.copyOf(cluster.log.computeAccounts(0, position).values());
    }

    private List<AccountRecord> awaitAccounts(List<Reply> replies) {
        Reply reply = cluster.awaitReply(replies);
        assertThat(reply).isInstanceOf(Reply.Accounts.class);
        return ((Reply.Accounts) reply).accounts();
    }

    private List<Reply> startPage(long position, long firstAccount, int limit) {
        var request = new Request.ListAccounts(position, 0, firstAccount, limit, "");
        return cluster.startCall(
                (caller, onReply) -> cluster.service.listAccounts(position, request, List.of(), caller, onReply));
    }
}
