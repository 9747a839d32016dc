package com.hexmoor.server.storage.history;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.wire.LogCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryScrubberTest {
    private static final int RECORD_COUNT = 1000;
    private static final int RECORD_BYTES = 1000;
    private static final int SEGMENT_BYTES = 64 << 10;
    /** A segment's header and four index entries precede its records. */
    private static final int DATA_OFFSET = 5 * 32;

    private final List<CorruptDataException> failures = new ArrayList<>();
    private ComponentHarness harness;
    private HistoryScrubber scrubber;

    @Test
    void limitsItsRateAndPausesBetweenPasses() {
        startScrubber(1, 100_000, RECORD_COUNT);
        harness.runFor(604 * SECOND);
        assertThat(scrubber.getCompletedPassCount()).isZero();
        harness.runFor(3600 * SECOND);
        assertThat(scrubber.getCompletedPassCount()).isEqualTo(1);
        harness.runFor(6 * 3600 * SECOND);
        assertThat(scrubber.getCompletedPassCount()).isEqualTo(2);
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 66, 300, 555, 800, 998, 999})
    void findsADamagedRecordInOnePass(int recordIndex) {
        startScrubber(recordIndex, 100_000, RECORD_COUNT);
        flipBit(recordIndex, 100);
        harness.runFor(700 * SECOND);
        assertThat(failures).singleElement().asString().contains("fails its checksum");
    }

    @Test
    void findsADamagedOutcome() {
        startScrubber(2, 100_000, RECORD_COUNT);
        flipBit(500, 4);
        harness.runFor(700 * SECOND);
        assertThat(failures).singleElement().asString().contains("lacks the outcome of position=501");
    }

    @Test
    void acceptsAMissingOutcomeAfterTheDecidedPosition() {
        startScrubber(3, 100_000, 500);
        flipBit(500, 4);
        harness.runFor(700 * SECOND);
        assertThat(failures).isEmpty();
        assertThat(scrubber.getCompletedPassCount()).isEqualTo(1);
    }

    @Test
    void rateZeroTurnsItOff() {
        startScrubber(4, 0, RECORD_COUNT);
        harness.runFor(700 * SECOND);
        assertThat(scrubber.getCompletedPassCount()).isZero();
    }

    private void startScrubber(long seed, int bytesPerSecond, long decidedPosition) {
        harness = new ComponentHarness(
                seed,
                Map.of(
                        "history_segment_bytes", Integer.toString(SEGMENT_BYTES),
                        "history_scrub_bytes_per_second", Integer.toString(bytesPerSecond)));
        var history = new History(harness.getRuntime(), HistoryModel.DIRECTORY, 0);
        var payload = new byte[RECORD_BYTES - History.getRecordBytes(0)];
        for (int position = 1; position <= RECORD_COUNT; position++) {
            long location = history.reserve(payload.length);
            history.write(location, position, 1, payload, 0, payload.length);
            history.setOutcome(location, Outcome.COMMITTED);
        }
        history.appendMark(new LogCursor(RECORD_COUNT, 0));
        scrubber = new HistoryScrubber(harness.getRuntime(), history);
        harness.setWork(nowNanos -> {
            try {
                return Math.min(scrubber.doWork(nowNanos, decidedPosition), history.doWork(nowNanos));
            } catch (CorruptDataException exception) {
                failures.add(exception);
                return Long.MAX_VALUE;
            }
        });
        harness.runFor(3 * SECOND);
    }

    private void flipBit(int recordIndex, int recordOffset) {
        int location = recordIndex * RECORD_BYTES + recordOffset;
        String path = harness.getDisk().listPaths().get(location / SEGMENT_BYTES);
        harness.getDisk().flipBit(path, DATA_OFFSET + location % SEGMENT_BYTES, 0);
    }
}
