package com.hexmoor.server.ledger.history;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryScrubberTest {
    private static final int RECORD_COUNT = 3000;
    private static final int RECORD_BYTES = 1000;
    private static final int SEGMENT_BYTES = 64 << 10;

    private final List<CorruptDataException> failures = new ArrayList<>();
    private ComponentHarness harness;
    private History history;
    private HistoryScrubber scrubber;
    private long undecidedPosition;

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
    @ValueSource(ints = {0, 1, 4, 7, 12, 13, 27, 39, 40})
    void findsADamagedRecordInOnePass(int segmentNumber) {
        startScrubber(segmentNumber, 100_000, RECORD_COUNT);
        flipBit(HistoryFormat.SEGMENT_SUFFIX, segmentNumber);
        harness.runFor(700 * SECOND);
        assertThat(failures).isEmpty();
        assertThat(history.store.damagedNumbers).containsExactly((long) segmentNumber);
    }

    /** Segment 40 is full but waits for its outcomes, and segment 41 is active. */
    @ParameterizedTest
    @ValueSource(ints = {40, 41})
    void damageAfterTheSealedSegmentsIsCorruption(int segmentNumber) {
        startScrubber(segmentNumber, 100_000, 2900);
        flipBit(HistoryFormat.SEGMENT_SUFFIX, segmentNumber);
        harness.runFor(700 * SECOND);
        assertThat(failures).singleElement().asString().contains("has an invalid block");
    }

    @Test
    void findsAMissingOutcome() {
        undecidedPosition = RECORD_COUNT;
        startScrubber(2, 100_000, RECORD_COUNT);
        harness.runFor(700 * SECOND);
        assertThat(failures).singleElement().asString().contains("lacks the outcome of position=3000");
    }

    @Test
    void acceptsAMissingOutcomeAfterTheDecidedPosition() {
        undecidedPosition = 501;
        startScrubber(3, 100_000, 500);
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
        history = new History(harness.getRuntime(), HistoryModel.DIRECTORY, 0);
        var payload = new byte[RECORD_BYTES];
        for (int position = 1; position <= RECORD_COUNT; position++) {
            long slot = history.reserve(position, 1, payload.length);
            history.write(slot, payload, 0);
            history.setOutcome(slot, position == undecidedPosition ? Outcome.UNDECIDED : Outcome.COMMITTED);
        }
        history.appendMark(new LogCursor(RECORD_COUNT, 0));
        scrubber = new HistoryScrubber(harness.getRuntime(), history);
        harness.setWork(nowNanos -> {
            try {
                return Math.min(scrubber.doWork(nowNanos, decidedPosition), history.doWork(nowNanos, decidedPosition));
            } catch (CorruptDataException exception) {
                failures.add(exception);
                return Long.MAX_VALUE;
            }
        });
        harness.runFor(3 * SECOND);
    }

    private void flipBit(String suffix, int fileIndex) {
        String path = harness.getDisk().listPaths().stream()
                .filter(name -> name.endsWith(suffix))
                .toList()
                .get(fileIndex);
        harness.getDisk().flipBit(path, harness.getDisk().getSize(path) * (fileIndex % 14) / 14, 0);
    }
}
