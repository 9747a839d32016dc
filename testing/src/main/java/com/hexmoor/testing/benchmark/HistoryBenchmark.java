package com.hexmoor.testing.benchmark;

import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.messages.LogCursor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Appends records of a two-leg transfer's size, then reopens the history and checks every record. One outcome in seven
 * is set some records later, like that of an FX transfer. Arguments: an empty data directory, the record count in
 * millions, and that delay in records.
 */
public final class HistoryBenchmark {
    private static final String HISTORY_DIRECTORY = "history";
    private static final int PAYLOAD_BYTES = 28;
    private static final int SLICE_RECORDS = 1000;
    private static final int DELAYED_STRIDE = 7;
    private static final int REJECTED_STRIDE = 101;
    private static final long MAX_UNWRITTEN_BYTES = 64 << 20;

    private final BenchmarkRuntime runtime;
    private final int delayRecords;
    private final byte[] payload = new byte[PAYLOAD_BYTES];
    private History history;
    private long position;
    private long delayedPosition;

    HistoryBenchmark(BenchmarkRuntime runtime, int delayRecords) {
        this.runtime = runtime;
        this.delayRecords = delayRecords;
        history = new History(runtime, HISTORY_DIRECTORY, 0);
    }

    public static void main(String[] arguments) throws IOException {
        var runtime = new BenchmarkRuntime(Path.of(arguments[0]), 1, Map.of());
        long recordCount = Long.parseLong(arguments[1]) * 1_000_000;
        var benchmark = new HistoryBenchmark(runtime, Integer.parseInt(arguments[2]));
        long startNanos = System.nanoTime();
        long foregroundNanos = benchmark.appendRecords(recordCount, history -> {});
        System.out.printf(
                "append: %.1f ns/record until durable, %.1f ns/record on the node thread%n",
                (System.nanoTime() - startNanos) / (double) recordCount, foregroundNanos / (double) recordCount);
        startNanos = System.nanoTime();
        benchmark.reopenHistory();
        System.out.printf("open: %.1f ms%n", (System.nanoTime() - startNanos) / 1e6);
        startNanos = System.nanoTime();
        long checkedCount = benchmark.countCorrectRecords();
        System.out.printf(
                "scan: %.1f ns/record, %d of %d records correct%n",
                (System.nanoTime() - startNanos) / (double) recordCount, checkedCount, recordCount);
    }

    /** Appends, decides and syncs the records, and returns the time spent appending and deciding. */
    long appendRecords(long recordCount, Consumer<History> afterSlice) {
        long foregroundNanos = 0;
        while (position < recordCount) {
            long startNanos = System.nanoTime();
            appendSlice();
            decideDelayedRecords(position - delayRecords);
            foregroundNanos += System.nanoTime() - startNanos;
            afterSlice.accept(history);
            runtime.runUntil(this::doWork, () -> history.getUnwrittenBytes() <= MAX_UNWRITTEN_BYTES);
        }
        decideDelayedRecords(position);
        var completions = new ArrayList<Boolean>();
        history.sync(() -> completions.add(true));
        runtime.runUntil(this::doWork, () -> !completions.isEmpty());
        return foregroundNanos;
    }

    void closeHistory() {
        history.close();
    }

    void reopenHistory() {
        history.close();
        history = new History(runtime, HISTORY_DIRECTORY, position);
    }

    /** Returns the length of the prefix in which every record has the expected position, payload and outcome. */
    long countCorrectRecords() {
        var counts = new ArrayList<Long>();
        history.scan(runtime.createBackgroundQueue("scan"), HistoryBenchmark::scanRecords, counts::add, cause -> {
            throw cause;
        });
        runtime.runUntil(this::doWork, () -> !counts.isEmpty());
        return counts.getFirst();
    }

    static int computeOutcome(long recordPosition) {
        return recordPosition % REJECTED_STRIDE == 0
                ? Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, (int) recordPosition & 63)
                : Outcome.COMMITTED;
    }

    private long doWork(long nowNanos) {
        return history.doWork(nowNanos, delayedPosition);
    }

    private void appendSlice() {
        for (int index = 0; index < SLICE_RECORDS; index++) {
            Bytes.putLong(payload, 0, ++position);
            long slot = history.reserve(position, position / SLICE_RECORDS, PAYLOAD_BYTES);
            history.write(slot, payload, 0);
            if (position % DELAYED_STRIDE != 0) {
                history.setOutcome(slot, computeOutcome(position));
            }
        }
        history.appendMark(new LogCursor(position, 0));
    }

    private void decideDelayedRecords(long throughPosition) {
        while (delayedPosition + DELAYED_STRIDE <= throughPosition) {
            delayedPosition += DELAYED_STRIDE;
            history.setOutcomeAt(delayedPosition, computeOutcome(delayedPosition));
        }
    }

    private static long scanRecords(HistoryScanner scanner) {
        long count = 0;
        while (scanner.next()) {
            var record = scanner.record;
            if (record.position != count + 1
                    || record.outcome != computeOutcome(record.position)
                    || Bytes.getLong(record.bytes, record.payloadOffset) != record.position) {
                break;
            }
            count++;
        }
        return count;
    }
}
