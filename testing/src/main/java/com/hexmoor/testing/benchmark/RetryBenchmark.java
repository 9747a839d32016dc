package com.hexmoor.testing.benchmark;

import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.TransferGenerator;
import com.hexmoor.cli.bench.Workload;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.client.ResultListener;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.TransferId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Compares a cluster's closed-loop rate of retries with that of new transfers, and checks that every retry returns the first
 * result. Arguments: client.toml, the account count with which bench has opened the clearing workload, the millions of new
 * transfers, and "random" or "ordered". With a fifth argument, it instead sends that many new transfers a second beside three times as
 * many retries, on the same connections, and reports the latency of the new ones. The system property pauseSeconds delays the old
 * retries, so that the cluster can archive and delete their records.
 */
public final class RetryBenchmark implements ResultListener {
    private static final int CONNECTION_COUNT = 3;
    private static final int WINDOW = 40_000;
    private static final int BATCH_SIZE = 1000;
    private static final int COPIES_PER_UNDECIDED = 20;
    private static final int RECENT_COUNT = 20_000;
    private static final int COPIES_PER_RECENT = 10;
    private static final int IDS_PER_MILLISECOND = 1000;
    private static final int STORM_SECONDS = 8;
    private static final int RETRIES_PER_TRANSFER = 3;

    private final List<HexmoorClient> clients;
    private final TransferGenerator generator;
    private final boolean isOrdered;
    private final long startMillis = System.currentTimeMillis();
    private final Semaphore window = new Semaphore(WINDOW);
    /** Each transfer's position and outcome. */
    private final AtomicLongArray firstResults;

    private final LongAdder failedCount = new LongAdder();
    private final LongAdder wrongCount = new LongAdder();

    private RetryBenchmark(List<HexmoorClient> clients, long accountCount, int transferCount, boolean isOrdered) {
        this.clients = clients;
        this.isOrdered = isOrdered;
        int ledgerCount = clients.getFirst().getLedgers().getCodes().size();
        generator = new TransferGenerator(
                new Population(Workload.CLEARING, ledgerCount, accountCount), 1, new SplittableRandom().nextLong());
        firstResults = new AtomicLongArray(transferCount);
    }

    public static void main(String[] arguments) throws IOException {
        if (arguments.length < 4 || arguments.length > 5 || !arguments[3].matches("random|ordered")) {
            throw new IllegalArgumentException("usage: CLIENT_TOML ACCOUNT_COUNT MILLIONS random|ordered [RATE]");
        }
        int freshRate = arguments.length == 5 ? Integer.parseInt(arguments[4]) : 0;
        ClientConfig config = ClientConfig.load(Path.of(arguments[0]));
        List<HexmoorClient> clients = IntStream.range(0, CONNECTION_COUNT)
                .mapToObj(index -> HexmoorClient.connect(
                        config,
                        ClientOptions.DEFAULTS.withPreferredGateway(index).withRetryRefusals(freshRate == 0)))
                .toList();
        int count = Integer.parseInt(arguments[2]) * 1_000_000;
        try {
            int transferCount = 3 * count + 4 * STORM_SECONDS * freshRate;
            var benchmark = new RetryBenchmark(
                    clients, Long.parseLong(arguments[1]), transferCount, arguments[3].equals("ordered"));
            if (freshRate == 0) {
                benchmark.runPhases(count);
            } else {
                benchmark.runStorms(count, freshRate);
            }
        } finally {
            clients.forEach(HexmoorClient::close);
        }
    }

    @Override
    public void onOutcome(long tag, int outcome, long position, long timeMillis) {
        checkResult((int) tag, outcome, position);
        window.release();
    }

    @Override
    public void onFailure(long tag, ResultCode code, String message) {
        failedCount.increment();
        window.release();
    }

    private void runPhases(int count) {
        var random = new SplittableRandom(1);
        runPhase("warm-up", count, index -> index);
        runPhase("new", count, index -> count + index);
        // Retries displace their originals from memory, so each group of originals is sent only a few times.
        runPhase(
                "recent original",
                count,
                index -> 5 * (count / 2)
                        + index / (RECENT_COUNT * COPIES_PER_RECENT) * RECENT_COUNT
                        + index % RECENT_COUNT);
        runPhase("original in the same batch", count, index -> 2 * count + index / COPIES_PER_UNDECIDED);
        pauseForDeletions();
        runPhase("old originals in order", count, index -> index);
        runPhase("old originals at random", count / 2, _ -> random.nextInt(count));
    }

    private void checkResult(int number, int outcome, long position) {
        long result = position << Outcome.TOTAL_BITS | Outcome.markDuplicate(outcome);
        long firstResult = firstResults.compareAndExchange(number, 0, result);
        if (firstResult != 0 && firstResult != result) {
            wrongCount.increment();
        }
    }

    private void runStorms(int count, int freshRate) {
        var random = new SplittableRandom(1);
        int stormCount = STORM_SECONDS * freshRate;
        runPhase("warm-up", count, index -> index);
        pauseForDeletions();
        new Storm(count, freshRate).runStorm("warm-up of retries", number -> random.nextInt(number));
        new Storm(count + stormCount, freshRate)
                .runStorm(
                        "beside retries of the last 2 s",
                        number -> number - 1 - random.nextInt(Math.min(number, 2 * freshRate)));
        new Storm(count + 2 * stormCount, freshRate)
                .runStorm("beside old retries at random", _ -> random.nextInt(count / 2));
        new Storm(count + 3 * stormCount, freshRate)
                .runStorm(
                        "beside old retries in order",
                        number -> number * RETRIES_PER_TRANSFER % (count / 2) + random.nextInt(RETRIES_PER_TRANSFER));
    }

    private static void pauseForDeletions() {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.getLong("pauseSeconds", 0));
        while (System.nanoTime() < endNanos) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
    }

    private void requireFirstResults() {
        if (wrongCount.sum() > 0) {
            throw new IllegalStateException(wrongCount.sum() + " retries did not return the first result");
        }
    }

    /** An open loop. A retry's tag is the complement of its original's number. */
    private final class Storm implements ResultListener {
        private final int firstNumber;
        private final int freshRate;
        private final long startNanos = System.nanoTime();
        /** A failure is an infinite latency. */
        private final float[] latenciesMillis;

        private final Semaphore results = new Semaphore(0);
        /** By message. */
        private final Map<String, LongAdder> failedFreshCounts = new ConcurrentHashMap<>();

        private final LongAdder answeredRetryCount = new LongAdder();

        Storm(int firstNumber, int freshRate) {
            this.firstNumber = firstNumber;
            this.freshRate = freshRate;
            latenciesMillis = new float[STORM_SECONDS * freshRate];
        }

        @Override
        public void onOutcome(long tag, int outcome, long position, long timeMillis) {
            checkResult((int) (tag < 0 ? ~tag : tag), outcome, position);
            if (tag < 0) {
                answeredRetryCount.increment();
            } else {
                int index = (int) tag - firstNumber;
                latenciesMillis[index] = (System.nanoTime() - getDueNanos(index)) / 1e6f;
            }
            results.release();
        }

        @Override
        public void onFailure(long tag, ResultCode code, String message) {
            if (tag >= 0) {
                latenciesMillis[(int) tag - firstNumber] = Float.POSITIVE_INFINITY;
                failedFreshCounts.computeIfAbsent(message, _ -> new LongAdder()).increment();
            }
            results.release();
        }

        void runStorm(String name, IntUnaryOperator chooseOriginal) {
            var batch = new OperationBatch();
            var transfer = new Operation();
            for (int index = 0, batchCount = 0; index < latenciesMillis.length; batchCount++) {
                LockSupport.parkNanos(500_000);
                for (long nowNanos = System.nanoTime();
                        index < latenciesMillis.length && getDueNanos(index) <= nowNanos;
                        index++) {
                    for (int retry = 0; retry < RETRIES_PER_TRANSFER; retry++) {
                        int original = chooseOriginal.applyAsInt(firstNumber + index);
                        fillTransfer(original, transfer);
                        batch.add(transfer, ~original);
                    }
                    fillTransfer(firstNumber + index, transfer);
                    batch.add(transfer, firstNumber + index);
                }
                clients.get(batchCount % CONNECTION_COUNT).submitBatch(batch, this);
                batch.clear();
            }
            results.acquireUninterruptibly((1 + RETRIES_PER_TRANSFER) * latenciesMillis.length);
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            List<String> p99sBySecond = IntStream.range(0, STORM_SECONDS)
                    .mapToObj(second -> "%.0f".formatted(getQuantile(0.99, second, second + 1)))
                    .toList();
            System.out.printf(
                    "%-31s p50 %.1f ms, p99 %.1f ms %s, %,d failed; %,.0f retries/s answered%n",
                    name,
                    getQuantile(0.5, 0, STORM_SECONDS),
                    getQuantile(0.99, 0, STORM_SECONDS),
                    p99sBySecond,
                    failedFreshCounts.values().stream()
                            .mapToLong(LongAdder::sum)
                            .sum(),
                    answeredRetryCount.sum() / seconds);
            failedFreshCounts.entrySet().stream()
                    .max(Comparator.comparingLong(entry -> entry.getValue().sum()))
                    .ifPresent(entry ->
                            System.out.printf("  %,d: %s%n", entry.getValue().sum(), entry.getKey()));
            requireFirstResults();
        }

        private float getQuantile(double fraction, int fromSecond, int toSecond) {
            float[] sorted = Arrays.copyOfRange(latenciesMillis, fromSecond * freshRate, toSecond * freshRate);
            Arrays.sort(sorted);
            return sorted[(int) (sorted.length * fraction)];
        }

        private long getDueNanos(int index) {
            return startNanos + index * 1_000_000_000L / freshRate;
        }
    }

    private void runPhase(String name, int count, IntUnaryOperator getNumber) {
        var batch = new OperationBatch();
        var transfer = new Operation();
        long startNanos = System.nanoTime();
        for (int start = 0; start < count; start += BATCH_SIZE) {
            for (int index = start; index < start + BATCH_SIZE; index++) {
                int number = getNumber.applyAsInt(index);
                fillTransfer(number, transfer);
                batch.add(transfer, number);
            }
            window.acquireUninterruptibly(BATCH_SIZE);
            clients.get(start / BATCH_SIZE % CONNECTION_COUNT).submitBatch(batch, this);
            batch.clear();
        }
        window.acquireUninterruptibly(WINDOW);
        window.release(WINDOW);
        long failed = failedCount.sumThenReset();
        System.out.printf(
                "%-28s %,9.0f/s, %,d failed%n",
                name, (count - failed) * 1e9 / (System.nanoTime() - startNanos), failed);
        requireFirstResults();
    }

    private void fillTransfer(int number, Operation transfer) {
        generator.fillTransfer(number, transfer);
        if (isOrdered) {
            TransferId id =
                    TransferId.ofTime(startMillis + number / IDS_PER_MILLISECOND, transfer.idHigh, transfer.idLow);
            transfer.idHigh = id.high();
            transfer.idLow = id.low();
        }
    }
}
