package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.StatementQuery;
import com.hexmoor.protocol.model.Status;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The threading of the public API, against fake gateways. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HexmoorClientTest {
    private static final ResolutionAnswer RESOLVED = new ResolutionAnswer.Resolved(HoldState.POSTED, true, false, 9, 0);

    private final DefaultEventExecutor executor = new DefaultEventExecutor();
    private final FakeGateways gateways = new FakeGateways(1);
    private HexmoorClient client;

    @BeforeEach
    void connect() throws Exception {
        connectClient(1);
    }

    private void connectClient(long maxPendingBytes) throws Exception {
        Duration timeout = Duration.ofMinutes(5);
        ClientOptions options = ClientOptions.DEFAULTS
                .withMaxPendingBytes(maxPendingBytes)
                .withTimeout(timeout)
                .withFailoverTimeout(timeout);
        CompletableFuture<HexmoorClient> connected = HexmoorClient.connect(gateways, executor, "token", options);
        executor.execute(() -> gateways.getLastLink().sendWelcome());
        client = connected.get();
    }

    @AfterEach
    void stopExecutor() {
        executor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void interruptRefusesOnlyTheOperationsThatWereNotQueued() {
        Thread.currentThread().interrupt();
        CompletableFuture<List<Result>> results = client.submitAll(createTransfers(25_000));
        assertThat(Thread.interrupted()).isTrue();
        FakeGateways.Link link = gateways.getLastLink();
        executor.execute(() -> link.receivedIds.forEach(link::sendCommit));

        assertThat(results.join().subList(0, 10_000)).allMatch(Result::isCommitted);
        assertThat(results.join().subList(10_000, 25_000)).allMatch(result -> result.code() == ResultCode.OVERLOADED);
        assertThat(link.receivedIds).hasSize(10_000);
    }

    @Test
    void closeGivesEveryOperationOfABlockedCallItsResult() throws Exception {
        CompletableFuture<List<Result>> results = CompletableFuture.supplyAsync(
                () -> client.submitAll(createTransfers(25_000)).join());
        while (executor.submit(() -> gateways.getLastLink().receivedIds.isEmpty())
                .get()) {
            Thread.sleep(5);
        }

        client.close();

        assertThat(results.get().subList(0, 10_000)).allMatch(result -> result.status() == Status.UNKNOWN);
        assertThat(results.get().subList(10_000, 25_000)).allMatch(result -> result.status() == Status.REFUSED);
    }

    @Test
    void retryHasOnlyTheResolutionsWithoutAFinalResult() throws Exception {
        var results = client.resolveHolds(createResolutions(4));

        answerRequest(
                0,
                RESOLVED,
                createFailed(ErrorCode.OVERLOADED),
                createFailed(ErrorCode.FORBIDDEN),
                createFailed(ErrorCode.TIMEOUT));
        answerRequest(1, RESOLVED, createFailed(ErrorCode.LEDGER_UNAVAILABLE));
        answerRequest(2, RESOLVED);

        assertThat(results.get())
                .map(result -> result.result().code())
                .containsExactly(
                        ResultCode.COMMITTED, ResultCode.COMMITTED, ResultCode.FORBIDDEN, ResultCode.COMMITTED);
        assertThat(gateways.getLastLink().requests)
                .map(frame -> ((Request.ResolveHolds) frame.request())
                        .items().stream().map(ResolutionItem::holdPosition).toList())
                .containsExactly(List.of(1L, 2L, 3L, 4L), List.of(2L, 4L), List.of(4L));
    }

    @Test
    void resolutionIsUnknownOnlyIfAnAttemptMayHaveBeenSequenced() throws Exception {
        var results = client.resolveHolds(createResolutions(4));
        answerRequest(
                0,
                RESOLVED,
                createFailed(ErrorCode.OVERLOADED),
                createFailed(ErrorCode.TIMEOUT),
                createFailed(ErrorCode.OVERLOADED));
        answerRequest(
                1,
                createFailed(ErrorCode.FORBIDDEN),
                createFailed(ErrorCode.FORBIDDEN),
                createFailed(ErrorCode.OVERLOADED));
        waitForRequest(2);

        client.close();

        assertThat(results.get())
                .map(result -> result.result().status())
                .containsExactly(Status.COMMITTED, Status.REFUSED, Status.UNKNOWN, Status.UNKNOWN);
    }

    @Test
    void unknownLedgerRefusesOnlyItsResolution() throws Exception {
        connectClient(Long.MAX_VALUE);
        var results = client.resolveHolds(List.of(
                Resolution.createVoid("XXX", 1, new TransferId(0, 1)),
                createResolutions(1).get(0)));
        waitForRequest(0);
        executor.execute(() -> gateways.getLastLink().sendReply(0, new Reply.Position(1)));
        answerRequest(1, RESOLVED);

        assertThat(results.get())
                .map(result -> result.result().code())
                .containsExactly(ResultCode.UNKNOWN_LEDGER, ResultCode.COMMITTED);
    }

    @Test
    void closeRefusesABlockedSubmit() throws Exception {
        var first = client.submit(createTransfer(1, "USD"));
        assertThat(executor.submit(() -> gateways.getLastLink().receivedIds).get())
                .containsExactly(1L);
        var blocked =
                new FutureTask<>(() -> client.submit(createTransfer(2, "USD")).join());
        var caller = new Thread(blocked);
        caller.start();
        while (Arrays.stream(caller.getStackTrace())
                .noneMatch(frame -> frame.getMethodName().equals("acquireBytes"))) {
            Thread.sleep(5);
        }

        client.close();

        assertThat(first.join().status()).isEqualTo(Status.UNKNOWN);
        assertThat(blocked.get().status()).isEqualTo(Status.REFUSED);
    }

    @Test
    void timeoutBoundsTheWaitForMemory() {
        var first = client.submit(createTransfer(1, "USD"));

        assertThat(client.withTimeout(Duration.ofMillis(50))
                        .submitAll(createTransfers(25_000))
                        .join())
                .allMatch(result -> result.code() == ResultCode.OVERLOADED);
        assertThat(first).isNotDone();
    }

    @Test
    void errorFromAListenerStopsNoOtherDeadline() throws Exception {
        connectClient(Long.MAX_VALUE);
        var batch = new OperationBatch();
        batch.add(new Operation().resetTransfer(0, 1).addLeg(0, 1, -1).addLeg(0, 2, 1), 0);
        client.withTimeout(Duration.ofMillis(100)).submitBatch(batch, new ResultListener() {
            @Override
            public void onOutcome(long tag, int outcome, long position, long timeMillis) {}

            @Override
            public void onFailure(long tag, ResultCode code, String message) {
                throw new AssertionError("thrown by the test's listener");
            }
        });

        assertThat(client.withTimeout(Duration.ofSeconds(1)).submit(createTransfer(2, "USD")))
                .succeedsWithin(Duration.ofSeconds(30))
                .matches(result -> result.code().isRetryable());
    }

    @Test
    void attemptCheckPreventsAResend() throws Exception {
        var isStopped = new AtomicBoolean();
        CompletableFuture<Result> result = client.submit(createTransfer(1, "USD"), () -> {
            if (isStopped.get()) {
                throw new HexmoorException(ResultCode.OVERLOADED, "stopped");
            }
        });
        FakeGateways.Link link = gateways.getLastLink();
        executor.submit(() -> link.sendError(1, ErrorCode.LEDGER_UNAVAILABLE)).get();
        isStopped.set(true);
        while (!result.isDone()) {
            executor.submit(link::answerResume).get();
        }

        assertThat(result.join().message()).isEqualTo("stopped");
        assertThat(executor.submit(() -> link.receivedIds).get()).containsExactly(1L);
    }

    @Test
    void addedLedgerIsLearnedBeforeARefusalAndKeepsTheCallOrder() throws Exception {
        connectClient(Long.MAX_VALUE);
        var single = client.submit(createTransfer(1, "CHF"));
        var later = client.submit(createTransfer(2, "USD"));
        var list = client.submitAll(List.of(createTransfer(3, "XXX"), createTransfer(4, "CHF")));
        var read = client.readTotals("CHF");
        Result expired = client.withTimeout(Duration.ofMillis(50))
                .submit(createTransfer(5, "USD"))
                .join();
        FakeGateways.Link link = gateways.getLastLink();
        assertThat(List.of(single, later, list, read)).noneMatch(CompletableFuture::isDone);

        executor.submit(() -> {
                    link.sendWelcome(List.of("USD", "CHF"));
                    IntStream.range(0, 3).forEach(index -> link.sendReply(index, new Reply.Position(1)));
                })
                .get();
        executor.submit(() -> link.receivedIds.forEach(link::sendCommit)).get();

        assertThat(link.receivedIds).containsExactly(1L, 2L, 4L);
        assertThat(expired.status()).isEqualTo(Status.REFUSED);
        assertThat(single.join().isCommitted()).isTrue();
        assertThat(list.join())
                .extracting(Result::code)
                .containsExactly(ResultCode.UNKNOWN_LEDGER, ResultCode.COMMITTED);
        assertThat(link.requests.get(3).request()).isEqualTo(new Request.ReadTotals(Request.LATEST, 1, ""));
    }

    @Test
    void ledgerIsNotReportedUnknownWithoutASequencer() throws Exception {
        connectClient(Long.MAX_VALUE);
        HexmoorClient view = client.withTimeout(Duration.ofMillis(50));

        ResultCode code = view.submit(createTransfer(1, "CHF")).join().code();

        assertThat(code).matches(ResultCode::isRetryable).returns(Status.REFUSED, ResultCode::getStatus);
        assertThatThrownBy(() -> HexmoorClient.await(view.readAccount("CHF", 1)))
                .isInstanceOfSatisfying(
                        HexmoorException.class, e -> assertThat(e.getCode()).matches(ResultCode::isRetryable));
    }

    @Test
    void interruptEndsTheWaitForALogPage() {
        LogReader log = client.openLogReader(1, 1);
        Thread.currentThread().interrupt();

        assertThatThrownBy(log::readNext).isInstanceOf(HexmoorException.class).hasMessageContaining("interrupted");
        assertThat(Thread.interrupted()).isTrue();
    }

    @Test
    void closeLeavesASentRevocationUnknown() throws Exception {
        var revoked = client.revokeToken("1");
        assertThat(executor.submit(() -> gateways.getLastLink().requests).get()).hasSize(1);

        client.close();

        assertThatThrownBy(() -> HexmoorClient.await(revoked))
                .isInstanceOfSatisfying(
                        HexmoorException.class, e -> assertThat(e.getCode()).isEqualTo(ResultCode.TIMEOUT));
    }

    @Test
    void waitingInsideACallbackThrows() {
        CompletableFuture<Long> nested = client.submit(createTransfers(1).get(0))
                .thenApply(unused -> client.readPosition().join());
        executor.execute(() -> gateways.getLastLink().sendCommit(1));

        assertThatThrownBy(nested::join).hasCauseInstanceOf(IllegalStateException.class);
        client.close();
    }

    @Test
    void conflictReportsARejectedOriginalOnlyIfNoClaimIsHidden() {
        Result rejected = Result.fromOutcome(null, Outcome.EXPIRED, 1, 0);
        Result committed = Result.fromOutcome(null, Outcome.COMMITTED, 2, 0);
        Result conflict = Result.fromOutcome(null, Outcome.ID_CONFLICT, 3, 0);

        assertThat(ConflictLookups.addOriginal(conflict, List.of(conflict, rejected), 2))
                .isEqualTo(conflict.withOriginal(rejected));
        assertThat(ConflictLookups.addOriginal(conflict, List.of(rejected, committed), 3))
                .isEqualTo(conflict.withOriginal(committed));
        assertThat(ConflictLookups.addOriginal(conflict, List.of(rejected), 2)).isEqualTo(conflict);
    }

    /** No test can order close() inside the start of a lookup, so this one repeats the race. */
    @Test
    void conflictThatRacesWithCloseCompletes() throws Exception {
        Result conflict = Result.fromOutcome(null, Outcome.ID_CONFLICT, 1, 0);
        for (int round = 0; round < 500; round++) {
            var dispatcher = new Dispatcher(gateways, executor, "token", ClientOptions.DEFAULTS);
            CompletableFuture<Void> connected = dispatcher.connect();
            executor.execute(() -> gateways.getLastLink().sendWelcome());
            connected.get();
            var startedCount = new AtomicInteger();
            var results = new ArrayList<Result>();
            Future<?> started = executor.submit(() -> {
                while (startedCount.getAndIncrement() < 200) {
                    new ConflictLookups(dispatcher)
                            .completeResult(
                                    createTransfer(1, "USD"),
                                    conflict,
                                    System.nanoTime() + TimeUnit.MINUTES.toNanos(1),
                                    results::add);
                }
            });
            while (startedCount.get() == 0) {
                Thread.onSpinWait();
            }

            dispatcher.close();

            started.get();
            assertThat(results).hasSize(200);
        }
    }

    @Test
    void statementOfAClosedClientFailsWithARefusal() {
        var statement = client.readStatement(new StatementQuery(new AccountKey("USD", 1), null, null, null, 1));
        executor.execute(() -> {
            client.close();
            gateways.getLastLink()
                    .sendReply(0, new Reply.Balances(1, List.of(new AccountRecord(1, 0, 0, Operation.STATE_OPEN))));
        });

        assertThatThrownBy(statement::join)
                .hasCauseInstanceOf(HexmoorException.class)
                .hasMessageContaining("closed");
    }

    @Test
    void logReaderStartsWithASmallPage() throws Exception {
        Thread.currentThread().interrupt();
        assertThatThrownBy(client.openLogReader(1, Long.MAX_VALUE)::readNext).isInstanceOf(HexmoorException.class);
        assertThat(Thread.interrupted()).isTrue();

        assertThat(executor.submit(() -> gateways.getLastLink().requests.get(0).request())
                        .get())
                .isEqualTo(new Request.ReadLog(1, 4000));
    }

    private static Transfer createTransfer(long id, String ledger) {
        return Transfer.of(TransferId.of(id), ledger, 1, 2, 1);
    }

    private static List<Transfer> createTransfers(int count) {
        return LongStream.rangeClosed(1, count)
                .mapToObj(id -> createTransfer(id, "USD"))
                .toList();
    }

    private static List<Resolution> createResolutions(int count) {
        return LongStream.rangeClosed(1, count)
                .mapToObj(hold -> Resolution.createPost("USD", hold, new TransferId(0, hold)))
                .toList();
    }

    private static ResolutionAnswer createFailed(ErrorCode code) {
        return new ResolutionAnswer.Failed(new Reply.Failure(code, "error"));
    }

    private void waitForRequest(int requestIndex) throws Exception {
        while (executor.submit(() -> gateways.getLastLink().requests.size()).get() <= requestIndex) {
            Thread.sleep(5);
        }
    }

    private void answerRequest(int requestIndex, ResolutionAnswer... answers) throws Exception {
        waitForRequest(requestIndex);
        executor.submit(() ->
                        gateways.getLastLink().sendReply(requestIndex, new Reply.Resolutions(9, List.of(answers))))
                .get();
    }
}
