package com.hexmoor.testing.scenario;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.client.ResultListener;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** One member's transfers through every gateway, without retries. Latency runs from the intended send time. */
final class MemberLoad {
    static final long CLOSED_LOOP = 0;

    private static final int CLOSED_LOOP_WINDOW = 40_000;
    private static final int MAX_BATCH_SIZE = 2000;
    private static final long TICK_NANOS = 1_000_000;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    /** A refusal or timeout counts as this latency. */
    private static final long FAILURE_MICROS = 3_600_000_000L;

    private final TransferMix mix;
    private final long idKey;
    private final long rate;
    private final int durationSeconds;
    private final long startNanos;
    private final LongConsumer onCommit;
    private final List<Sender> senders = new ArrayList<>();
    private final List<CompletableFuture<Void>> completions = new ArrayList<>();

    /** Starts the load. Another load with the same mix and idKey repeats its transfers. */
    MemberLoad(ClientConfig config, TransferMix mix, long idKey, long rate, int durationSeconds) {
        this(config, mix, idKey, rate, durationSeconds, _ -> {});
    }

    /** onCommit gets the position of each committed transfer, on its connection's thread. */
    MemberLoad(
            ClientConfig config, TransferMix mix, long idKey, long rate, int durationSeconds, LongConsumer onCommit) {
        this.onCommit = onCommit;
        this.mix = mix;
        this.idKey = idKey;
        this.rate = rate;
        this.durationSeconds = durationSeconds;
        ClientOptions options = ClientOptions.DEFAULTS.withRetryRefusals(false);
        for (String endpoint : config.endpoints()) {
            senders.add(new Sender(
                    senders.size(), HexmoorClient.connect(config.withEndpoints(List.of(endpoint)), options)));
        }
        startNanos = System.nanoTime();
        senders.forEach(sender -> completions.add(CompletableFuture.runAsync(
                sender::sendTransfers, task -> Thread.ofPlatform().daemon().start(task))));
    }

    /** Waits for every result. The other methods may be called afterwards. */
    MemberLoad awaitResults() {
        completions.forEach(CompletableFuture::join);
        return this;
    }

    /** Returns the outcomes that arrived in each second. */
    long[] getOutcomeCounts() {
        return IntStream.range(0, durationSeconds)
                .mapToLong(second -> senders.stream()
                        .mapToLong(sender -> sender.outcomeCounts[second])
                        .sum())
                .toArray();
    }

    double getOutcomeRate(int fromSecond, int toSecond) {
        return Arrays.stream(getOutcomeCounts(), fromSecond, toSecond).average().orElseThrow();
    }

    /** Returns a percentile of the transfers that were due in [fromSecond, toSecond). */
    double getLatencyMillis(double percentile, int fromSecond, int toSecond) {
        var total = new Histogram(2);
        senders.forEach(sender -> sender.latencies.subList(fromSecond, toSecond).forEach(total::add));
        long micros = total.getValueAtPercentile(percentile);
        return micros >= FAILURE_MICROS || total.getTotalCount() == 0 ? Double.POSITIVE_INFINITY : micros / 1e3;
    }

    /** Returns the p99 of the transfers that were due in each second, in milliseconds. */
    List<Double> listP99Millis() {
        return IntStream.range(0, durationSeconds)
                .mapToObj(second -> Math.rint(getLatencyMillis(99, second, second + 1)))
                .toList();
    }

    long getSentCount() {
        return senders.stream().mapToLong(sender -> sender.resultCount.get()).sum();
    }

    Map<ResultCode, Long> getFailureCounts() {
        Map<ResultCode, Long> total = new EnumMap<>(ResultCode.class);
        senders.forEach(
                sender -> sender.failureCounts.forEach((code, count) -> total.merge(code, count[0], Long::sum)));
        return total;
    }

    private long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    /** One connection and its thread. An operation's tag is the time at which it was due. */
    private final class Sender implements ResultListener {
        final int index;
        final HexmoorClient client;
        final AtomicLong resultCount = new AtomicLong();
        final long[] outcomeCounts = new long[durationSeconds + 1];
        final List<Histogram> latencies =
                Stream.generate(() -> new Histogram(2)).limit(durationSeconds).toList();
        final Map<ResultCode, long[]> failureCounts = new EnumMap<>(ResultCode.class);

        Sender(int index, HexmoorClient client) {
            this.index = index;
            this.client = client;
        }

        void sendTransfers() {
            var batch = new OperationBatch();
            var transfer = new Operation();
            long sentCount = 0;
            double intervalNanos = 1e9 * senders.size() / Math.max(1, rate);
            try (client) {
                for (long nowNanos = 0; nowNanos < durationSeconds * NANOS_PER_SECOND; nowNanos = getElapsedNanos()) {
                    long dueCount = rate == CLOSED_LOOP
                            ? resultCount.get() + CLOSED_LOOP_WINDOW / senders.size()
                            : (long) (nowNanos / intervalNanos);
                    for (; sentCount < dueCount && batch.getCount() < MAX_BATCH_SIZE; sentCount++) {
                        mix.fillTransfer(idKey, sentCount * senders.size() + index, transfer);
                        batch.add(transfer, rate == CLOSED_LOOP ? nowNanos : (long) (sentCount * intervalNanos));
                    }
                    if (batch.getCount() > 0) {
                        client.submitBatch(batch, this);
                        batch.clear();
                    }
                    LockSupport.parkNanos(sentCount < dueCount ? 0 : TICK_NANOS);
                }
                while (resultCount.get() < sentCount) {
                    LockSupport.parkNanos(TICK_NANOS);
                }
            }
        }

        @Override
        public void onOutcome(long tag, int outcome, long position, long timeMillis) {
            long nowNanos = getElapsedNanos();
            if (outcome == Outcome.COMMITTED) {
                onCommit.accept(position);
            }
            outcomeCounts[(int) Math.min(durationSeconds, nowNanos / NANOS_PER_SECOND)]++;
            recordResult(tag, (nowNanos - tag) / 1000);
        }

        @Override
        public void onFailure(long tag, ResultCode code, String message) {
            failureCounts.computeIfAbsent(code, _ -> new long[1])[0]++;
            recordResult(tag, FAILURE_MICROS);
        }

        private void recordResult(long dueNanos, long latencyMicros) {
            latencies.get((int) (dueNanos / NANOS_PER_SECOND)).recordValue(latencyMicros);
            resultCount.incrementAndGet();
        }
    }
}
