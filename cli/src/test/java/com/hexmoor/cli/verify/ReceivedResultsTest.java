package com.hexmoor.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Outcome;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReceivedResultsTest {
    private static final long START_POSITION = 10;
    private static final long TIME_MILLIS = 5000;
    private static final int DUPLICATE = Outcome.markDuplicate(Outcome.COMMITTED);

    private final ReceivedResults results = new ReceivedResults(START_POSITION);

    @Test
    void resultsInAnyOrderWithRetriesMatch() {
        assertThat(results.addResult(hashContent(15), Outcome.COMMITTED, 15, TIME_MILLIS, false))
                .isTrue();
        assertThat(results.addResult(hashContent(12), DUPLICATE, 12, TIME_MILLIS, true))
                .isFalse();
        assertThat(results.addResult(hashContent(12), DUPLICATE, 12, TIME_MILLIS, false))
                .isTrue();
        assertThat(results.addResult(hashContent(15), DUPLICATE, 15, TIME_MILLIS, false))
                .isFalse();
        assertThat(results.addResult(hashContent(3), DUPLICATE, 3, TIME_MILLIS, false))
                .isFalse();
        assertThat(compareWithLog()).isEmpty();
    }

    @Test
    void wrongOutcomeIsFound() {
        results.addResult(hashContent(12), Outcome.EXPIRED, 12, TIME_MILLIS, false);
        assertThat(compareWithLog()).hasSize(1);
    }

    @Test
    void wrongTimeIsFound() {
        results.addResult(hashContent(12), Outcome.COMMITTED, 12, TIME_MILLIS + 1, false);
        assertThat(compareWithLog()).hasSize(1);
    }

    @Test
    void swappedPositionsAreFound() {
        results.addResult(hashContent(12), Outcome.COMMITTED, 13, TIME_MILLIS, false);
        results.addResult(hashContent(13), Outcome.COMMITTED, 12, TIME_MILLIS, false);
        assertThat(compareWithLog()).hasSize(1);
    }

    @Test
    void acknowledgedTransferMissingFromTheLogIsFound() {
        results.addResult(hashContent(21), Outcome.COMMITTED, 21, TIME_MILLIS, false);
        assertThat(compareWithLog()).hasSize(1);
    }

    @Test
    void retryWithAnotherOutcomeIsFound() {
        results.addResult(hashContent(12), Outcome.COMMITTED, 12, TIME_MILLIS, false);
        results.addResult(hashContent(12), Outcome.markDuplicate(Outcome.EXPIRED), 12, TIME_MILLIS, true);
        assertThat(compareWithLog()).singleElement().asString().contains("position 12");
    }

    /** Compares with a log of 20 committed transfers. */
    private List<String> compareWithLog() {
        Mismatches mismatches = new Mismatches();
        ReceivedResults.Comparison comparison = results.startComparison(mismatches);
        LongStream.rangeClosed(comparison.getStartPosition() + 1, 20)
                .forEach(position -> comparison.compareRecord(createRecord(position)));
        comparison.finishComparison();
        return mismatches.getDescriptions();
    }

    private static long hashContent(long position) {
        return Fingerprints.hashContent(createRecord(position).operation);
    }

    private static LogRecord createRecord(long position) {
        LogRecord record = new LogRecord();
        record.operation.resetTransfer(0, position).addLeg(0, 1, -1).addLeg(0, 2, 1);
        record.position = position;
        record.timeMillis = TIME_MILLIS;
        record.outcome = Outcome.COMMITTED;
        return record;
    }
}
