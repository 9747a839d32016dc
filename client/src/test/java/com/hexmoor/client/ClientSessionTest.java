package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retries, failover and deadlines, on a manual clock. */
class ClientSessionTest implements ResultListener {
    private static final int TIMEOUT_MILLIS = 2000;

    private final Map<Long, ResultCode> results = new TreeMap<>();
    private FakeGateways gateways;
    private ClientSession session;
    private long nowNanos;
    private long lastId;
    private int timeoutMillis = TIMEOUT_MILLIS;
    private int windowBytes = SendWindow.DEFAULT_BYTES;

    @Test
    void resendsUnansweredOperationsInOrderAfterConnectionLoss() {
        FakeGateways.Link first = connect(2, true);
        submit(1, 2, 3);
        submit(4, 5);
        first.sendCommit(2);
        first.listener.onClosed("reset");
        submit(6);
        FakeGateways.Link second = gateways.getLastLink().sendWelcome();

        assertThat(second.gateway).isEqualTo(1);
        assertThat(second.receivedIds).containsExactly(1L, 3L, 4L, 5L, 6L);
        second.receivedIds.forEach(second::sendCommit);
        assertThat(results).hasSize(6).allSatisfy((id, code) -> assertThat(code).isEqualTo(ResultCode.COMMITTED));
        assertThat(session.getHighestPosition()).isEqualTo(6);
        assertThat(session.hasPendingCalls()).isFalse();
    }

    @Test
    void sendsNothingToAGatewayOfAnotherCluster() {
        FakeGateways.Link first = connect(2, true).sendWelcomeOfCluster("source");
        submit(1);
        first.listener.onClosed("reset");
        FakeGateways.Link foreign = gateways.getLastLink().sendWelcomeOfCluster("restored");

        assertThat(foreign.isClosed).isTrue();
        assertThat(foreign.receivedIds).isEmpty();
        assertThat(gateways.getLastLink().sendWelcomeOfCluster("source").receivedIds)
                .containsExactly(1L);
    }

    @ParameterizedTest
    @CsvSource({
        "true, cursor, false, false",
        "false, later, false, false",
        "false, cursor, false, true",
        "false, later, true, true"
    })
    void leavesAGatewayWhosePagesOfEventsAreStalled(
            boolean isCaughtUp, String nextCursor, boolean hasUnavailableLedger, boolean expectsFailover) {
        FakeGateways.Link link = connect(2, true);
        var page = new Reply.Events(
                List.of(),
                new RecordPage.Builder().buildPage(),
                new BitSet(),
                nextCursor,
                isCaughtUp,
                hasUnavailableLedger ? List.of(0) : List.of(),
                0);
        for (int index = 0; index < 5 && !link.isClosed; index++) {
            sendRequest(new Request.ReadEvents("cursor", 0, List.of(), 10, 1000));
            if (!link.isClosed) {
                advanceTime(1000, true);
                link.sendReply(index, page);
            }
        }

        assertThat(link.isClosed).isEqualTo(expectsFailover);
    }

    @Test
    void leavesPausedGatewayAndIgnoresItsLateResults() {
        FakeGateways.Link paused = connect(2, true);
        submit(1);
        advanceTime(750, false);
        paused.sendError(1, ErrorCode.FORBIDDEN);

        assertThat(paused.isClosed).isTrue();
        assertThat(results).isEmpty();
        assertThat(gateways.getLastLink().sendWelcome().receivedIds).containsExactly(1L);
    }

    @Test
    void movesFromASlowGatewayInOrderAndReportsEachResultOnce() {
        FakeGateways.Link slow = connect(3, true);
        runTraffic(150, 0);
        FakeGateways.Link fast = gateways.getLastLink();

        assertThat(fast.gateway).isNotZero();
        assertThat(fast.receivedIds)
                .isEqualTo(LongStream.rangeClosed(1, lastId).boxed().toList());
        slow.sendCommit(1);
        slow.sendError(2, ErrorCode.FORBIDDEN);
        assertThat(results).containsOnlyKeys(1L);
        fast.receivedIds.forEach(fast::sendCommit);
        assertThat(results.values()).hasSize((int) lastId).containsOnly(ResultCode.COMMITTED);
        advanceTime(500, true);
        assertThat(slow.isClosed).isTrue();
        assertThat(session.hasPendingCalls()).isFalse();
    }

    @Test
    void previousConnectionAnswersOperationsThatTheNewGatewayRefuses() {
        FakeGateways.Link slow = connect(3, false);
        runTraffic(150, 0);
        FakeGateways.Link fast = gateways.getLastLink();
        for (long id : fast.receivedIds) {
            if (id <= 3) {
                fast.sendError(id, ErrorCode.LEDGER_UNAVAILABLE);
            } else {
                fast.sendCommit(id);
            }
        }
        advanceTime(1000, true);
        assertThat(slow.isClosed).isFalse();

        LongStream.rangeClosed(1, 3).forEach(id -> fast.sendError(id, ErrorCode.LEDGER_UNAVAILABLE));
        slow.sendCommit(1);
        slow.sendError(2, ErrorCode.LEDGER_UNAVAILABLE);
        slow.sendError(3, ErrorCode.TIMEOUT);
        advanceTime(400, true);
        LongStream.rangeClosed(2, 3).forEach(id -> fast.sendError(id, ErrorCode.LEDGER_UNAVAILABLE));
        assertThat(slow.isClosed).isTrue();
        advanceTime(TIMEOUT_MILLIS, true);

        assertThat(results)
                .containsEntry(1L, ResultCode.COMMITTED)
                .containsEntry(2L, ResultCode.LEDGER_UNAVAILABLE)
                .containsEntry(3L, ResultCode.TIMEOUT);
    }

    @Test
    void triesAnotherCandidateIfOneIsSilent() {
        for (int silentGateway : List.of(1, 2)) {
            nowNanos = 0;
            connect(3, true);
            runTraffic(250, 0, silentGateway);

            assertThat(gateways.links)
                    .filteredOn(link -> link.receivedIds.contains(lastId))
                    .extracting(link -> link.gateway)
                    .containsExactly(3 - silentGateway);
        }
    }

    @Test
    void staysWhenEveryGatewayIsEquallySlow() {
        timeoutMillis = 60_000;
        FakeGateways.Link first = connect(2, true);
        for (int round = 0; round < 50; round++) {
            runTraffic(200, 0, 1);
            first.sendCommit(lastId);
            answerLinks();
        }

        assertThat(gateways.links)
                .hasSizeBetween(2, 7)
                .filteredOn(link -> !link.receivedIds.isEmpty())
                .containsExactly(first);
    }

    @Test
    void randomProbeDelaysCauseNoMoveButALastingDifferenceDoes() {
        timeoutMillis = 600_000;
        connect(3, true);
        var random = new SplittableRandom(1);
        runWithRandomDelays(5, -1, random);

        assertThat(runWithRandomDelays(120, -1, random)).isLessThanOrEqualTo(2);
        assertThat(runWithRandomDelays(3, findCurrentLink().gateway, random)).isPositive();
    }

    @Test
    void retryBudgetDelaysASecondMove() {
        timeoutMillis = 60_000;
        connect(2, true);
        runTraffic(150, 0);
        FakeGateways.Link second = gateways.getLastLink();
        int resentCount = second.receivedIds.size();

        while (gateways.getLastLink().equals(second)) {
            runTraffic(GatewayConnector.TICK_MILLIS, 1);
            second.sendCommit(lastId);
        }

        assertThat(second.receivedIds).hasSizeBetween(10 * resentCount, 12 * resentCount);
    }

    @Test
    void returnsToItsFirstGatewayOnceThatIsFastAgain() {
        timeoutMillis = 60_000;
        connect(2, true);
        runTraffic(150, 0);
        FakeGateways.Link second = gateways.getLastLink();

        while (second.receivedIds.contains(lastId) && nowNanos < TimeUnit.SECONDS.toNanos(11)) {
            second.sendCommit(lastId);
            runTraffic(GatewayConnector.TICK_MILLIS);
        }

        assertThat(gateways.links).extracting(link -> link.gateway).containsExactly(0, 1, 0);
        assertThat(gateways.getLastLink().receivedIds).isSorted().contains(1L, lastId);
    }

    @Test
    void prefersTheGatewayWhoseHandshakeEndsFirst() {
        timeoutMillis = 60_000;
        createSession(4, true);
        session.preferNearestGateway();
        session.flush();
        assertThat(gateways.links).extracting(link -> link.gateway).containsExactly(0, 1, 2, 3);
        FakeGateways.Link nearest = gateways.links.get(2).sendWelcome();
        assertThat(gateways.links).filteredOn(link -> !link.isClosed).containsExactly(nearest);

        submit(1);
        nearest.listener.onClosed("reset");
        session.flush();
        assertThat(gateways.links.subList(4, gateways.links.size()))
                .extracting(link -> link.gateway)
                .containsExactly(3, 0, 1);
        FakeGateways.Link neighbor = gateways.getLastLink().sendWelcome();
        assertThat(neighbor.receivedIds).containsExactly(1L);

        lastId = 1;
        while (neighbor.receivedIds.contains(lastId) && nowNanos < TimeUnit.SECONDS.toNanos(11)) {
            neighbor.sendCommit(lastId);
            runTraffic(GatewayConnector.TICK_MILLIS);
        }
        assertThat(gateways.getLastLink().gateway).isEqualTo(2);
        assertThat(gateways.getLastLink().receivedIds).contains(lastId);
    }

    @Test
    void resendsElsewhereWhatAStoppingGatewayRefuses() {
        FakeGateways.Link stopping = connect(2, false);
        advanceTime(1000, true);
        submit(1, 2);
        stopping.sendFailure(2, Reply.Failure.SHUTTING_DOWN);
        submit(3);
        stopping.answerResume();

        assertThat(gateways.getLastLink().sendWelcome().receivedIds).containsExactly(1L, 2L, 3L);
        assertThat(results).isEmpty();
    }

    @Test
    void learnsALedgerFromALaterWelcomeWithoutResending() {
        FakeGateways.Link link = connect(1, true);
        submit(1);
        link.sendWelcome(List.of("USD", "CHF"));

        assertThat(session.getLedgers().getCodes()).containsExactly("USD", "CHF");
        assertThat(link.receivedIds).containsExactly(1L);
    }

    @Test
    void sendsNothingToAGatewayThatLacksAKnownLedger() {
        FakeGateways.Link first = connect(3, true).sendWelcome(List.of("USD", "CHF"));
        submit(1);
        first.listener.onClosed("reset");
        FakeGateways.Link outdated = gateways.getLastLink().sendWelcome();

        assertThat(outdated.receivedIds).isEmpty();
        assertThat(gateways.getLastLink().sendWelcome(List.of("USD", "CHF")).receivedIds)
                .containsExactly(1L);
    }

    @Test
    void keepsGatewayThatAnswersPings() {
        FakeGateways.Link link = connect(2, true);
        submit(1);
        advanceTime(1900, true);

        assertThat(gateways.links).containsExactly(link);
        assertThat(link.receivedIds).containsExactly(1L);
    }

    @Test
    void hedgesHandshakeWithPausedGateway() {
        startSession(2, true);
        advanceTime(750, false);
        gateways.getLastLink().sendWelcome();

        assertThat(session.getFirstConnection()).isCompleted();
        assertThat(gateways.links).extracting(link -> link.isClosed).containsExactly(true, false);
    }

    @Test
    void reportsUnknownWhenEarlierAttemptMayHaveBeenSequenced() {
        FakeGateways.Link first = connect(2, false);
        submit(1, 2, 3);
        first.listener.onClosed("reset");
        submit(4);
        FakeGateways.Link second = gateways.getLastLink().sendWelcome();
        second.sendError(1, ErrorCode.FORBIDDEN);
        second.sendError(2, ErrorCode.OVERLOADED);
        second.sendError(3, ErrorCode.UNBALANCED_LEGS);
        second.sendError(4, ErrorCode.OVERLOADED);
        advanceTime(TIMEOUT_MILLIS + 300, true);

        assertThat(second.receivedIds).containsExactly(1L, 2L, 3L, 4L, 2L);
        assertThat(results.values())
                .containsExactly(
                        ResultCode.TIMEOUT, ResultCode.TIMEOUT, ResultCode.UNBALANCED_LEGS, ResultCode.OVERLOADED);
    }

    @Test
    void awaitsRefusalOfAResendBeforeLeavingAStalledGateway() {
        timeoutMillis = 4500;
        FakeGateways.Link first = connect(2, true);
        submit(1);
        advanceTime(2850, true);
        first.sendError(1, ErrorCode.LEDGER_UNAVAILABLE);
        advanceTime(200, true);
        assertThat(first.receivedIds).containsExactly(1L, 1L);
        first.sendError(1, ErrorCode.LEDGER_UNAVAILABLE);
        advanceTime(200, true);
        FakeGateways.Link second = gateways.getLastLink().sendWelcome();
        assertThat(second.gateway).isEqualTo(1);
        second.sendError(1, ErrorCode.FORBIDDEN);

        assertThat(results).containsExactly(entry(1L, ResultCode.FORBIDDEN));
    }

    @ParameterizedTest
    @CsvSource({"SEQUENCER_UNAVAILABLE, 1200", "LEDGER_UNAVAILABLE, 3400"})
    void leavesAGatewayThatRefusesEachCallBeforeAnyTick(ErrorCode code, int limitMillis) {
        FakeGateways.Link first = connect(2, false);
        for (int elapsed = 0; elapsed < limitMillis && !first.isClosed; elapsed += 200) {
            submit(++lastId);
            if (!first.isClosed) {
                first.sendError(lastId, code);
            }
            nowNanos += TimeUnit.MILLISECONDS.toNanos(200);
        }

        assertThat(first.isClosed).isTrue();
        assertThat(gateways.getLastLink().sendWelcome().receivedIds).containsExactly(lastId);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void positionReadsHideNoStallOfAnotherKind(boolean isBalanceRead) {
        timeoutMillis = 10_000;
        FakeGateways.Link first = connect(2, true);
        if (isBalanceRead) {
            assertThat(sendRequest(new Request.ReadBalances(1, List.of(new Request.AccountKey(0, 1)))))
                    .isNotDone();
        } else {
            submit(1);
        }
        for (int second = 0; second < 3; second++) {
            CompletableFuture<Reply> position = sendRequest(new Request.ReadPosition());
            first.sendReply(first.requests.size() - 1, new Reply.Position(1));
            assertThat(position).isCompleted();
            advanceTime(1050, true);
        }

        assertThat(first.isClosed).isTrue();
    }

    @Test
    void waitingOperationRestartsAQueryOnlyOnce() {
        timeoutMillis = 60_000;
        connect(2, true);
        submit(1);
        CompletableFuture<Reply> page = sendRequest(new Request.ReadLog(1, 1));
        advanceTime(3050, true);
        FakeGateways.Link second = gateways.getLastLink().sendWelcome();

        advanceTime(4000, true);

        assertThat(second.gateway).isEqualTo(1);
        assertThat(second.isClosed).isFalse();
        assertThat(page).isNotDone();
    }

    @Test
    void restartedQueryKeepsTheClientOnAStalledGatewayForHalfItsRemainingTime() {
        timeoutMillis = 60_000;
        connect(3, true);
        submit(1);
        CompletableFuture<Reply> page = sendRequest(new Request.ReadLog(1, 1));
        advanceTime(3050, true);
        FakeGateways.Link second = gateways.getLastLink().sendWelcome();

        advanceTime(28_000, true);
        assertThat(second.isClosed).isFalse();
        advanceTime(1000, true);

        assertThat(gateways.getLastLink().gateway).isEqualTo(2);
        assertThat(page).isNotDone();
    }

    @Test
    void waitingOperationFailsNoTokenCommand() {
        timeoutMillis = 60_000;
        FakeGateways.Link first = connect(2, true);
        submit(1);
        advanceTime(2900, true);
        CompletableFuture<Reply> creation = sendRequest(new Request.CreateToken("member", TokenRole.READ, List.of()));

        advanceTime(200, true);

        assertThat(creation).isNotDone();
        first.sendReply(first.requests.size() - 1, new Reply.Failure(ErrorCode.FORBIDDEN, "forbidden"));
        advanceTime(100, true);
        assertThat(creation).isDone();
        assertThat(first.isClosed).isTrue();
    }

    @Test
    void slowFrameCausesOneMoveAndIsNotSilence() {
        timeoutMillis = 60_000;
        connect(2, true);
        CompletableFuture<Reply> page = sendRequest(new Request.ReadLog(1, 100_000));
        for (int elapsed = 0; elapsed < 30_000; elapsed += 50) {
            for (FakeGateways.Link link : List.copyOf(gateways.links)) {
                if (!link.isWelcomed) {
                    link.sendWelcome();
                } else if (link.requests.isEmpty()) {
                    link.answerControlFrames();
                } else {
                    link.listener.onBytesReceived();
                }
            }
            advanceTime(50, false);
        }

        assertThat(gateways.links).filteredOn(link -> !link.requests.isEmpty()).hasSize(2);
        assertThat(page).isNotDone();
    }

    @Test
    void uploadThatOutlastsTheFailoverTimeoutArrives() {
        timeoutMillis = 10_000;
        connect(2, true);
        submit(1);
        for (int attempt = 0; attempt < 2; attempt++) {
            FakeGateways.Link link = findCurrentLink();
            while (!link.isClosed) {
                advanceTime(GatewayConnector.TICK_MILLIS, false);
            }
            gateways.getLastLink().sendWelcome();
        }
        advanceTime(2500, false);
        findCurrentLink().sendCommit(1);

        assertThat(results).containsExactly(entry(1L, ResultCode.COMMITTED));
    }

    @Test
    void batchWhoseUploadOutlastsTheStallTimeoutCommits() {
        timeoutMillis = 60_000;
        connect(2, true);
        submit(LongStream.rangeClosed(1, 10_000).toArray());
        Map<FakeGateways.Link, Integer> uploadedBytes = new HashMap<>();
        while (results.size() < 10_000) {
            advanceTime(GatewayConnector.TICK_MILLIS, false);
            FakeGateways.Link link = findCurrentLink();
            // The uplink carries 20 KB/s, and only idle connections answer their probes.
            int byteCount = uploadedBytes.merge(link, 20 * GatewayConnector.TICK_MILLIS, Integer::sum);
            if (!link.submissions.isEmpty()
                    && byteCount >= link.submissions.get(0).byteCount()) {
                uploadedBytes.put(link, 0);
                link.submissions.remove(0).ids().forEach(link::sendCommit);
            }
            answerLinks(link.gateway);
        }

        assertThat(Set.copyOf(results.values())).containsExactly(ResultCode.COMMITTED);
    }

    @Test
    void reportsRefusalWhenEveryAttemptWasRefused() {
        FakeGateways.Link link = connect(1, true);
        submit(1);
        for (int refusedCount = 0; results.isEmpty(); advanceTime(GatewayConnector.TICK_MILLIS, true)) {
            if (link.receivedIds.size() > refusedCount) {
                refusedCount++;
                link.sendError(1, ErrorCode.LEDGER_UNAVAILABLE);
            }
        }

        assertThat(results).containsExactly(entry(1L, ResultCode.LEDGER_UNAVAILABLE));
        assertThat(link.receivedIds).hasSizeBetween(5, 12);
    }

    @Test
    void refusesOperationThatWasNeverSent() {
        connect(1, true).listener.onClosed("reset");
        submit(1);
        advanceTime(TIMEOUT_MILLIS, false);

        assertThat(results).containsExactly(entry(1L, ResultCode.GATEWAY_UNAVAILABLE));
    }

    @Test
    void retriesInSubmissionOrderOnceEveryRefusalHasArrived() {
        FakeGateways.Link link = connect(1, true);
        submit(1);
        link.sendError(1, ErrorCode.OVERLOADED);
        submit(2);
        advanceTime(50, false);
        submit(3);
        assertThat(link.receivedIds).containsExactly(1L, 2L);

        link.sendError(2, ErrorCode.OVERLOADED);
        link.answerControlFrames();

        assertThat(link.receivedIds).containsExactly(1L, 2L, 1L, 2L, 3L);
    }

    @Test
    void clearsFenceOfExpiredOperationBeforeTheNextOne() {
        FakeGateways.Link link = connect(1, true);
        submit(1);
        advanceTime(TIMEOUT_MILLIS, true);
        link.sendError(1, ErrorCode.LEDGER_UNAVAILABLE);
        assertThat(results).containsExactly(entry(1L, ResultCode.LEDGER_UNAVAILABLE));

        submit(2);

        assertThat(link.isResumePending).isTrue();
        link.answerControlFrames();
        assertThat(link.receivedIds).containsExactly(1L, 2L);
    }

    @Test
    void doesNotHoldOtherOperationsBehindUnavailableLedger() {
        FakeGateways.Link link = connect(1, true);
        submit(1);
        link.sendError(1, ErrorCode.LEDGER_UNAVAILABLE);
        submit(2);

        assertThat(link.receivedIds).containsExactly(1L, 2L);
    }

    @Test
    void leavesGatewayThatReachesNoSequencer() {
        FakeGateways.Link link = connect(2, true);
        advanceTime(1000, true);
        submit(1);
        link.sendError(1, ErrorCode.SEQUENCER_UNAVAILABLE);
        advanceTime(100, true);

        assertThat(gateways.getLastLink().gateway).isEqualTo(1);
        assertThat(gateways.getLastLink().sendWelcome().receivedIds).containsExactly(1L);
    }

    @Test
    void correlatesResultsAfterCompaction() {
        FakeGateways.Link first = connect(2, true);
        submit(LongStream.rangeClosed(1, 100).toArray());
        LongStream.rangeClosed(1, 100)
                .filter(id -> id != 7 && id != 8 && id != 90)
                .forEach(first::sendCommit);
        advanceTime(50, true);
        first.sendCommit(8);
        first.listener.onClosed("reset");
        FakeGateways.Link second = gateways.getLastLink().sendWelcome();

        assertThat(second.receivedIds).containsExactly(7L, 90L);
        second.sendCommit(90);
        assertThat(results).hasSize(99).doesNotContainKey(7L);
    }

    @Test
    void repeatsReadButNotTokenCreationAfterConnectionLoss() {
        FakeGateways.Link first = connect(2, true);
        CompletableFuture<Reply> read = sendRequest(new Request.ReadPosition());
        CompletableFuture<Reply> creation = sendRequest(new Request.CreateToken("member", TokenRole.READ, List.of()));
        first.listener.onClosed("reset");
        FakeGateways.Link second = gateways.getLastLink().sendWelcome();
        second.sendReply(0, new Reply.Position(42));

        assertThat(second.requests).hasSize(1);
        assertThat(read).isCompletedWithValue(new Reply.Position(42));
        assertThat(session.getHighestPosition()).isEqualTo(42);
        assertFailure(creation, ResultCode.TIMEOUT);
    }

    /** The first gateway could rotate the key after the second has answered, and end the approvals of the meantime. */
    @Test
    void keyRotationIsNotRepeatedAfterConnectionLoss() {
        FakeGateways.Link first = connect(2, true);
        CompletableFuture<Reply> read = sendRequest(new Request.ReadPosition());
        CompletableFuture<Reply> rotation = sendRequest(new Request.RotateApprovalKey());
        first.listener.onClosed("reset");

        assertThat(gateways.getLastLink().sendWelcome().requests).hasSize(1);
        assertThat(read).isNotDone();
        assertFailure(rotation, ResultCode.TIMEOUT);
    }

    @Test
    void reportsInvalidTokenInsteadOfUnreachableGateway() {
        startSession(2, true);
        gateways.getLastLink().sendGoodbye(ErrorCode.UNAUTHENTICATED);
        gateways.getLastLink().listener.onClosed("connection refused");

        assertFailure(session.getFirstConnection(), ResultCode.UNAUTHENTICATED);
    }

    @Test
    void completesPendingOperationsOnClose() {
        FakeGateways.Link link = connect(1, true);
        submit(1, 2);
        link.sendError(2, ErrorCode.OVERLOADED);
        session.close();

        assertThat(results.values()).containsExactly(ResultCode.TIMEOUT, ResultCode.OVERLOADED);
        assertThat(link.isClosed).isTrue();
    }

    @Test
    void sendsInOrderAsTheWindowOpensWithoutWaitingForOutcomes() {
        FakeGateways.Link link = connectWithOneFrameWindow(true);
        submit(1);
        submit(2);
        sendRequest(new Request.ReadPosition());
        submit(3);
        assertThat(link.receivedIds).containsExactly(1L);

        link.answerOnePing();
        assertThat(link.receivedIds).containsExactly(1L, 2L);
        assertThat(link.requests).isEmpty();

        link.answerControlFrames();
        assertThat(link.receivedIds).containsExactly(1L, 2L, 3L);
        assertThat(link.requests).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"false, 2000", "true, 8000"})
    void refusesCallsThatWaitTooLongForTheWindow(boolean retryRefusals, int expectedWaitMillis) {
        timeoutMillis = 10_000;
        FakeGateways.Link link = connectWithOneFrameWindow(retryRefusals);
        submit(1);
        submit(2);
        CompletableFuture<Reply> read = sendRequest(new Request.ReadPosition());
        advanceTime(1000, false);
        // Shows that the gateway is alive, without opening the window.
        link.sendCommit(1);
        advanceTime(expectedWaitMillis - 1000 - GatewayConnector.TICK_MILLIS, false);
        assertThat(results).containsOnlyKeys(1L);

        advanceTime(GatewayConnector.TICK_MILLIS, false);
        link.answerControlFrames();

        assertThat(results).containsEntry(2L, ResultCode.OVERLOADED);
        assertFailure(read, ResultCode.OVERLOADED);
        assertThat(link.receivedIds).containsExactly(1L);
        assertThat(link.requests).isEmpty();
    }

    @Test
    void finishesResendingBeforeTheNextRound() {
        FakeGateways.Link link = connectWithOneFrameWindow(true);
        submit(1);
        link.sendError(1, ErrorCode.LEDGER_UNAVAILABLE);
        submit(2);
        advanceTime(50, false);
        link.answerResume();
        link.answerOnePing();
        link.sendError(1, ErrorCode.LEDGER_UNAVAILABLE);
        advanceTime(75, false);
        assertThat(link.isResumePending).isFalse();

        link.answerControlFrames();

        assertThat(link.receivedIds).containsExactly(1L, 1L, 2L);
    }

    @Test
    void expiresShortTimeoutBehindLongerOne() {
        connect(1, true);
        submit(1);
        timeoutMillis = 100;
        submit(2);
        advanceTime(300, true);

        assertThat(results).containsExactly(entry(2L, ResultCode.TIMEOUT));
    }

    @Override
    public void onOutcome(long tag, int outcome, long position, long timeMillis) {
        onFailure(tag, ResultCode.fromOutcome(outcome), "");
    }

    @Override
    public void onFailure(long tag, ResultCode code, String message) {
        assertThat(results.put(tag, code)).as("earlier result of id %d", tag).isNull();
    }

    private static void assertFailure(CompletableFuture<?> future, ResultCode expected) {
        assertThat(future).isDone();
        assertThatThrownBy(() -> HexmoorClient.await(future))
                .isInstanceOfSatisfying(
                        HexmoorException.class,
                        error -> assertThat(error.getCode()).isEqualTo(expected));
    }

    private void startSession(int gatewayCount, boolean retryRefusals) {
        createSession(gatewayCount, retryRefusals);
        session.flush();
    }

    private void createSession(int gatewayCount, boolean retryRefusals) {
        gateways = new FakeGateways(gatewayCount);
        ClientOptions options = ClientOptions.DEFAULTS.withRetryRefusals(retryRefusals);
        session = new ClientSession(
                gateways, "token", options, 0, windowBytes, new MemoryBudget(Long.MAX_VALUE), () -> nowNanos);
    }

    private FakeGateways.Link connect(int gatewayCount, boolean retryRefusals) {
        startSession(gatewayCount, retryRefusals);
        return gateways.getLastLink().sendWelcome();
    }

    private FakeGateways.Link connectWithOneFrameWindow(boolean retryRefusals) {
        windowBytes = 1;
        return connect(1, retryRefusals);
    }

    private void submit(long... ids) {
        var batch = new OperationBatch();
        for (long id : ids) {
            batch.add(new Operation().resetTransfer(0, id).addLeg(0, 1, -1).addLeg(0, 2, 1), id);
        }
        session.addBatch(new PendingBatch(batch, this, createSchedule()));
        session.flush();
    }

    private CompletableFuture<Reply> sendRequest(Request request) {
        var pending = new PendingRequest(request, createSchedule());
        session.addRequest(pending);
        session.flush();
        return pending.future;
    }

    private RetrySchedule createSchedule() {
        return new RetrySchedule(nowNanos, TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
    }

    /** Submits 50 transfers in each tick. */
    private void runTraffic(int millis, Integer... silentGateways) {
        for (int elapsed = 0; elapsed < millis; elapsed += GatewayConnector.TICK_MILLIS) {
            submit(LongStream.generate(() -> ++lastId).limit(50).toArray());
            advanceTime(GatewayConnector.TICK_MILLIS, false);
            answerLinks(silentGateways);
        }
    }

    /** Answers probes after 50 ms on average, and those of slowGateway after 300 ms. Returns the number of moves. */
    private int runWithRandomDelays(int seconds, int slowGateway, SplittableRandom random) {
        int moveCount = 0;
        FakeGateways.Link previous = null;
        Map<Long, Integer> dueTicksByProbeId = new TreeMap<>();
        for (int tick = 0; tick < seconds * 1000 / GatewayConnector.TICK_MILLIS; tick++) {
            runTraffic(GatewayConnector.TICK_MILLIS, 0, 1, 2);
            FakeGateways.Link current = findCurrentLink();
            moveCount += previous == null || current.equals(previous) ? 0 : 1;
            previous = current;
            LongStream.rangeClosed(lastId - 49, lastId).forEach(current::sendCommit);
            for (FakeGateways.Link link : List.copyOf(gateways.links)) {
                if (!link.isWelcomed) {
                    link.sendWelcome();
                }
                if (link.gateway == slowGateway) {
                    link.answerOnePing();
                    for (var probe : List.copyOf(link.probes)) {
                        dueTicksByProbeId.putIfAbsent(probe.requestId(), tick + 300 / GatewayConnector.TICK_MILLIS);
                        if (dueTicksByProbeId.get(probe.requestId()) <= tick) {
                            link.answerOneProbe();
                        }
                    }
                } else if (random.nextInt(3) == 0) {
                    link.answerControlFrames();
                }
            }
        }
        return moveCount;
    }

    private FakeGateways.Link findCurrentLink() {
        return gateways.links.stream()
                .filter(link -> !link.receivedIds.isEmpty())
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    private void answerLinks(Integer... silentGateways) {
        List<FakeGateways.Link> links = gateways.links.stream()
                .filter(link -> !List.of(silentGateways).contains(link.gateway))
                .toList();
        links.stream().filter(link -> !link.isWelcomed).forEach(FakeGateways.Link::sendWelcome);
        links.forEach(FakeGateways.Link::answerControlFrames);
    }

    private void advanceTime(int millis, boolean answersPings) {
        for (int elapsed = 0; elapsed < millis; elapsed += GatewayConnector.TICK_MILLIS) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(GatewayConnector.TICK_MILLIS);
            session.onTick();
            if (answersPings) {
                gateways.getLastLink().answerControlFrames();
            }
        }
    }
}
