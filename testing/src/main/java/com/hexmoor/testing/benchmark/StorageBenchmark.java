package com.hexmoor.testing.benchmark;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.HistorySummaryFile;
import com.hexmoor.server.ledger.history.SegmentRange;
import com.hexmoor.server.ledger.query.SegmentSummary;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Measures the CPU time of each background job that reads a history's records, on skewed transfers among a million accounts, of which
 * one in seven has a second ledger. The argument is an empty data directory.
 */
public final class StorageBenchmark {
    private static final int LEDGER = 3;
    private static final int ACCOUNT_COUNT = 1_000_000;
    private static final int SLICE_RECORDS = 1000;
    private static final int CHECKPOINT_RECORDS = 100_000;
    private static final int ROUND_RECORDS = 2_000_000;
    private static final int ROUND_COUNT = 5;
    private static final int LOOKUP_STRIDE = 1000;

    private final BenchmarkRuntime runtime;
    private final History history;
    private final BackgroundQueue scanQueue;
    private final SplittableRandom random = new SplittableRandom(1);
    private long position;

    private StorageBenchmark(BenchmarkRuntime runtime) {
        this.runtime = runtime;
        history = new History(runtime, "history", 0);
        history.requireLedger(LEDGER);
        scanQueue = runtime.createBackgroundQueue("scan");
    }

    public static void main(String[] arguments) throws IOException {
        var benchmark = new StorageBenchmark(new BenchmarkRuntime(Path.of(arguments[0]), 1, Map.of()));
        for (int round = 0; round < ROUND_COUNT; round++) {
            benchmark.measureRound();
        }
    }

    private void measureRound() {
        long afterPosition = position;
        long digestNanos = 0;
        while (position < afterPosition + ROUND_RECORDS) {
            appendRecords();
            digestNanos += measureJob(onDone -> history.computeDigest(position, _ -> false, _ -> onDone.run()));
        }
        long scanNanos = measureScan(scanner -> {
            for (boolean isFound = scanner.seekPosition(afterPosition + 1); isFound; ) {
                isFound = scanner.next();
            }
        });
        long[] positions = LongStream.iterate(afterPosition + 1, next -> next <= position, next -> next + LOOKUP_STRIDE)
                .toArray();
        long lookupNanos = measureJob(onDone -> history.findOutcomes(positions, new ResultStream(), _ -> onDone.run()));
        var summarized = new SegmentRange[1];
        long summaryNanos = measureScan(scanner -> {
            summarized[0] = scanner.findSealedSegment(scanner.getSealedPosition());
            try (HistorySummaryFile file = scanner.createSummary(LEDGER, summarized[0])) {
                SegmentSummary.build(scanner, LEDGER, summarized[0], file);
            }
        });
        System.out.printf(
                "ns a record: checkpoint digests %.1f, scan %.1f, summary %.1f; ns an outcome lookup: %d%n",
                digestNanos / (double) ROUND_RECORDS,
                scanNanos / (double) ROUND_RECORDS,
                summaryNanos / (double) (summarized[0].lastPosition() - summarized[0].afterPosition()),
                lookupNanos / positions.length);
    }

    /** Appends the records between two checkpoints, and waits until they are durable and the full segments are sealed. */
    private void appendRecords() {
        var operation = new Operation();
        var payload = new ByteWriter();
        for (int count = 0; count < CHECKPOINT_RECORDS; count++) {
            operation.resetTransfer(random.nextLong(), ++position);
            addLegs(operation, LEDGER);
            if (random.nextInt(7) == 0) {
                addLegs(operation, random.nextInt(LEDGER + 1, 40));
            }
            operation.collectParticipants();
            RecordPayload.encode(1, operation, payload.clear());
            long slot = history.reserve(position, position / SLICE_RECORDS, payload.getLength());
            history.write(slot, payload.getArray(), 0);
            history.setOutcome(slot, Outcome.COMMITTED);
            if (position % SLICE_RECORDS == 0) {
                history.appendMark(new LogCursor(position, 0));
            }
        }
        measureJob(history::sync);
        runtime.runUntil(this::doWork, history::isSealingComplete);
    }

    private void addLegs(Operation operation, int ledger) {
        long amount = random.nextLong(1, 100_000);
        operation.addLeg(ledger, drawAccount(), -amount).addLeg(ledger, drawAccount(), amount);
    }

    private long drawAccount() {
        return (long) (ACCOUNT_COUNT * Math.pow(random.nextDouble(), 3));
    }

    private long measureScan(Consumer<HistoryScanner> reader) {
        return measureJob(onDone -> history.scan(
                scanQueue,
                scanner -> {
                    reader.accept(scanner);
                    return true;
                },
                _ -> onDone.run(),
                failure -> {
                    throw failure;
                }));
    }

    /** Returns the CPU time of the other threads until the job runs its argument. */
    private long measureJob(Consumer<Runnable> startJob) {
        Map<Long, Long> startNanos = readBackgroundCpuNanos();
        var isDone = new AtomicBoolean();
        startJob.accept(() -> isDone.set(true));
        runtime.runUntil(this::doWork, isDone::get);
        return readBackgroundCpuNanos().entrySet().stream()
                .mapToLong(thread -> Math.max(0, thread.getValue() - startNanos.getOrDefault(thread.getKey(), 0L)))
                .sum();
    }

    /** Returns the times by thread id, because threads end. */
    private static Map<Long, Long> readBackgroundCpuNanos() {
        var threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getAllThreadIds())
                .filter(id -> id != Thread.currentThread().threadId())
                .boxed()
                .collect(Collectors.toMap(id -> id, threads::getThreadCpuTime));
    }

    private long doWork(long nowNanos) {
        return history.doWork(nowNanos, position);
    }
}
