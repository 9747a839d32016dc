package com.hexmoor.testing.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.HistoryRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sets outcomes while real threads write and read the same records, which the simulator cannot interleave. */
class HistoryThreadsTest {
    private static final int RECORD_COUNT = 300_000;

    @ParameterizedTest
    @ValueSource(ints = {500, 3000, 100_000})
    void noOutcomeIsLostOrMisread(int delayRecords, @TempDir Path directory) throws IOException {
        var runtime = new BenchmarkRuntime(
                directory, 1, Map.of("history_page_bytes", "4096", "history_segment_bytes", "1048576"));
        var benchmark = new HistoryBenchmark(runtime, delayRecords);
        var fetches = new ArrayList<byte[]>();
        var sliceCount = new int[1];
        benchmark.appendRecords(
                RECORD_COUNT,
                history -> history.fetchAfter(
                        1000L * sliceCount[0]++, 1, new ByteWriter(), out -> fetches.add(out.toByteArray())));
        runtime.runUntil(nowNanos -> Long.MAX_VALUE, () -> fetches.size() == sliceCount[0]);
        var record = new HistoryRecord();
        long wrongCount = 0;
        for (byte[] bytes : fetches) {
            for (int offset = 0; offset < bytes.length; ) {
                offset = record.parse(bytes, offset);
                boolean isDecided = record.outcome != Outcome.UNDECIDED;
                wrongCount += isDecided && record.outcome != HistoryBenchmark.computeOutcome(record.position) ? 1 : 0;
            }
        }
        assertThat(wrongCount).isZero();
        benchmark.reopenHistory();
        assertThat(benchmark.countCorrectRecords()).isEqualTo(RECORD_COUNT);
        benchmark.closeHistory();
    }
}
