package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Status;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The threading of the public API, against fake gateways. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HexmoorClientTest {
    private final DefaultEventExecutor executor = new DefaultEventExecutor();
    private final FakeGateways gateways = new FakeGateways(1);
    private HexmoorClient client;

    @BeforeEach
    void connect() throws Exception {
        Duration timeout = Duration.ofMinutes(5);
        ClientOptions options = ClientOptions.DEFAULTS
                .withMaxPendingBytes(1)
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

    private static List<Transfer> createTransfers(int count) {
        return LongStream.rangeClosed(1, count)
                .mapToObj(id -> Transfer.of(TransferId.of(id), "USD", 1, 2, 1))
                .toList();
    }
}
