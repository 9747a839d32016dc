package com.hexmoor.server.ledger.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.gateway.read.QueryCaller;
import com.hexmoor.server.messages.AccountRanges;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries while replicas lag, stall, pause, crash or are damaged. */
class QueryFaultsTest {
    private static final int ITEM_COUNT = 500;

    private final QueryCluster cluster = new QueryCluster(1, 1, ITEM_COUNT);
    private final Scheduler scheduler = cluster.cluster.getScheduler();
    private final ModelLog.Item transfer = cluster.log.items.stream()
            .filter(item -> item.position() > 200 && item.operation().idLow == item.position())
            .findFirst()
            .orElseThrow();

    @Test
    void singleAnswerIsNeverReturned() {
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        cluster.zones.get(0).pause();
        cluster.zones.get(1).crash();
        assertThat(cluster.awaitReply(startLookup())).isInstanceOf(Reply.Failure.class);
        cluster.zones.get(0).crash();
        checkFailure(startLookup(), ErrorCode.LEDGER_UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausedOrCrashedReplicaIsBypassedAndThenAvoided(boolean isPaused) {
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        if (isPaused) {
            cluster.zones.getFirst().pause();
        } else {
            cluster.zones.getFirst().crash();
        }
        long startNanos = scheduler.getNowNanos();
        checkFound(startLookup());
        assertThat(scheduler.getNowNanos() - startNanos).isLessThan(300 * Scheduler.MILLISECOND);
        startNanos = scheduler.getNowNanos();
        checkFound(startLookup());
        assertThat(scheduler.getNowNanos() - startNanos).isLessThan(50 * Scheduler.MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"1, 4500", "2, 500"})
    void silentReplicaDoesNotDelayARefusalUntilTheDeadline(int refusingCount, long timeoutMillis) {
        cluster.advanceAll(ITEM_COUNT, transfer.position() - 1);
        cluster.queryDroppingZone = 0;
        List<Reply> replies = startLookup();
        scheduler.runFor(300 * Scheduler.MILLISECOND);
        for (int zone = 1; zone <= refusingCount; zone++) {
            cluster.zones
                    .get(zone)
                    .getRunningProcess()
                    .execute(cluster.replicas.get(zone).getFirst().queries::close);
        }
        cluster.advanceZone(2, ITEM_COUNT, ITEM_COUNT);

        scheduler.runFor(timeoutMillis * Scheduler.MILLISECOND);

        assertThat(replies).hasSize(1);
        checkFailure(replies, ErrorCode.LEDGER_UNAVAILABLE);
    }

    @Test
    void laggingReplicaGivesNoStaleAnswer() {
        cluster.advanceAll(100, 100);
        cluster.advanceZone(2, ITEM_COUNT, ITEM_COUNT);
        List<Reply> replies = startLookup();
        scheduler.runFor(Scheduler.SECOND);
        assertThat(replies).isEmpty();
        cluster.advanceZone(1, ITEM_COUNT, ITEM_COUNT);
        checkFound(replies);
    }

    @Test
    void lookupWaitsForItsOwnOutcome() {
        cluster.advanceAll(ITEM_COUNT, transfer.position() - 1);
        List<Reply> replies = startLookup();
        scheduler.runFor(Scheduler.SECOND);
        assertThat(replies).isEmpty();
        cluster.advanceZone(1, ITEM_COUNT, transfer.position());
        cluster.advanceZone(2, ITEM_COUNT, transfer.position());
        checkFound(replies);
    }

    @Test
    void logStopsBeforeTheFirstUndecidedOperation() {
        cluster.advanceAll(ITEM_COUNT, 120);
        var page = (Reply.Records) cluster.awaitReply(startLogPage(101));
        assertThat(page.page().getRecordCount()).isEqualTo(20);
        checkFailure(startLogPage(121), ErrorCode.TIMEOUT);
    }

    @Test
    void slowQueryRunsOnOnlyTwoReplicas() {
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        cluster.zones.forEach(zone -> zone.setTaskDelayNanos(100_000 * Scheduler.SECOND));
        List<Reply> replies = startTotals("");
        scheduler.runFor(3 * Scheduler.SECOND);
        assertThat(replies).isEmpty();
        assertThat(cluster.replicas)
                .extracting(zone -> zone.getFirst().captureCount)
                .containsExactly(1, 1, 0);
    }

    @Test
    void aReplicaWhoseTasksHangIsBypassedAndThenAvoided() {
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        cluster.zones.getFirst().setTaskDelayNanos(100_000 * Scheduler.SECOND);
        assertThat(cluster.awaitReply(startStatement(7, () -> false))).isInstanceOf(Reply.Statement.class);
        long startNanos = scheduler.getNowNanos();
        assertThat(cluster.awaitReply(startLogPage(1))).isInstanceOf(Reply.Records.class);
        assertThat(scheduler.getNowNanos() - startNanos).isLessThan(100 * Scheduler.MILLISECOND);
    }

    @Test
    void namedNodeIsNeverSubstituted() {
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        String nodeId = cluster.zones.get(2).getConfig().id();
        assertThat(cluster.awaitReply(startTotals(nodeId))).isInstanceOf(Reply.Totals.class);
        assertThat(cluster.replicas)
                .extracting(zone -> zone.getFirst().captureCount)
                .containsExactly(0, 0, 1);
        cluster.zones.get(2).crash();
        checkFailure(startTotals(nodeId), ErrorCode.LEDGER_UNAVAILABLE);
        checkFailure(startTotals("relay-0"), ErrorCode.INVALID_REQUEST);
    }

    @Test
    void lostLedgerIsReportedAsUnavailable() {
        cluster.zones.forEach(SimulatedMachine::crash);
        checkFailure(startLookup(), ErrorCode.LEDGER_UNAVAILABLE);
    }

    @Test
    void floodIsRefusedAndTheRestAnswered() {
        String nodeId = cluster.zones.getFirst().getConfig().id();
        List<List<Reply>> calls =
                Stream.generate(() -> startTotals(nodeId)).limit(300).toList();
        checkFailure(calls.getLast(), ErrorCode.OVERLOADED);
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        assertThat(calls.stream().map(cluster::awaitReply).filter(Reply.Totals.class::isInstance))
                .hasSize(256);
        assertThat(cluster.replicas.getFirst().getFirst().captureCount).isEqualTo(1);
    }

    @Test
    void statementOvertakesTheFloodOfAnotherPrincipal() {
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        cluster.zones.forEach(zone -> zone.setTaskDelayNanos(20 * Scheduler.MILLISECOND));
        List<List<Reply>> flood = Stream.generate(() -> startStatement(7, () -> false))
                .limit(1000)
                .toList();
        checkFailure(flood.getLast(), ErrorCode.OVERLOADED);

        assertThat(cluster.awaitReply(startStatement(8, () -> false))).isInstanceOf(Reply.Statement.class);
        assertThat(flood.stream().flatMap(List::stream).filter(Reply.Statement.class::isInstance))
                .hasSizeLessThan(30);
    }

    @Test
    void feedIsAnsweredWhileManyPrincipalsFillTheReplicas() {
        List<List<Reply>> flood = LongStream.range(0, 1200)
                .mapToObj(principal -> startStatement(principal, () -> false))
                .toList();
        checkFailure(flood.getLast(), ErrorCode.OVERLOADED);
        var query = new Query.Events(1, Long.MAX_VALUE, AccountRanges.ALL.toScope(0, 0), List.of(), 1000);
        List<Reply> replies =
                cluster.startCall((caller, onReply) -> cluster.service.readEvents(0, query, caller, onReply));
        scheduler.runFor(10 * Scheduler.MILLISECOND);
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);

        assertThat(cluster.awaitReply(replies)).isInstanceOf(Reply.Records.class);
    }

    @Test
    void totalsOvertakeTheFloodOfAnotherPrincipal() {
        cluster.zones.forEach(zone -> zone.setTaskDelayNanos(20 * Scheduler.MILLISECOND));
        String nodeId = cluster.zones.getFirst().getConfig().id();
        List<List<Reply>> flood =
                Stream.generate(() -> startTotals(nodeId)).limit(200).toList();
        var request = new Request.ReadTotals(300, 0, nodeId);
        List<Reply> replies = cluster.startCall((caller, onReply) -> cluster.service.readTotals(
                300, request, new QueryCaller(8, caller.deadlineNanos(), () -> false), onReply));
        scheduler.runFor(Scheduler.SECOND);
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        assertThat(cluster.awaitReply(replies)).isInstanceOf(Reply.Totals.class);
        assertThat(flood.stream().flatMap(List::stream)).hasSizeLessThan(30);
    }

    @Test
    void cancelledQueriesLeaveEveryReplica() {
        var isCancelled = new AtomicBoolean();
        List<List<Reply>> flood = Stream.generate(() -> startStatement(7, isCancelled::get))
                .limit(1000)
                .toList();
        checkFailure(flood.getLast(), ErrorCode.OVERLOADED);
        isCancelled.set(true);
        scheduler.runFor(100 * Scheduler.MILLISECOND);

        List<Reply> replies = startStatement(7, () -> false);
        scheduler.runFor(100 * Scheduler.MILLISECOND);
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        assertThat(cluster.awaitReply(replies)).isInstanceOf(Reply.Statement.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostOutcomeIsCorruptionAndAnotherReplicaAnswers(boolean readsLog) {
        var failures = new ArrayList<Throwable>();
        cluster.zones.getFirst().setFailureHandler(failures::add);
        cluster.replicas.getFirst().getFirst().lostOutcomePosition = transfer.position();
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        checkFound(readsLog ? startLogPage(transfer.position()) : startLookup());
        assertThat(failures).singleElement().isInstanceOf(CorruptDataException.class);
    }

    private List<Reply> startStatement(long principal, BooleanSupplier isCancelled) {
        long account = cluster.log.items.stream()
                .map(ModelLog.Item::operation)
                .filter(operation -> operation.type == Operation.OPEN_ACCOUNT)
                .findFirst()
                .orElseThrow()
                .account;
        var request = new Request.ReadStatement(ITEM_COUNT, 0, account, Long.MIN_VALUE, Long.MAX_VALUE, "", 10);
        return cluster.startCall((caller, onReply) -> cluster.service.readStatement(
                ITEM_COUNT, request, new QueryCaller(principal, caller.deadlineNanos(), isCancelled), onReply));
    }

    private List<Reply> startLookup() {
        var request = new Request.LookupTransfer(ITEM_COUNT, 0, 0, transfer.position(), "");
        return cluster.startCall((caller, onReply) ->
                cluster.service.lookupTransfer(ITEM_COUNT, request, ModelLog.PRINCIPAL, caller, onReply));
    }

    private List<Reply> startLogPage(long fromPosition) {
        var request = new Request.ReadLog(fromPosition, 100);
        return cluster.startCall((caller, onReply) -> cluster.service.readLog(ITEM_COUNT, request, caller, onReply));
    }

    private List<Reply> startTotals(String nodeId) {
        var request = new Request.ReadTotals(300, 0, nodeId);
        return cluster.startCall((caller, onReply) -> cluster.service.readTotals(300, request, caller, onReply));
    }

    private void checkFound(List<Reply> replies) {
        RecordPage.Cursor cursor =
                ((Reply.Records) cluster.awaitReply(replies)).page().openCursor();
        assertThat(cursor.readNext()).isTrue();
        assertThat(cursor.getPosition()).isEqualTo(transfer.position());
        assertThat(cursor.getOutcome()).isEqualTo(transfer.outcome());
    }

    private void checkFailure(List<Reply> replies, ErrorCode expectedCode) {
        assertThat(cluster.awaitReply(replies))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
