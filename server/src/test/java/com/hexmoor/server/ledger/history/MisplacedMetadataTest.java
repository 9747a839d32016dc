package com.hexmoor.server.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.simulation.Scheduler;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** USD's history with catalog entries or a snapshot base of EUR. The time of each record equals its position. */
class MisplacedMetadataTest {
    private static final String USD = "USD/history";
    private static final String EUR = "EUR/history";
    private static final int RECORD_COUNT = 2000;
    private static final int ENTRY_BYTES = 40;
    private static final int FIRST_USD_POSITION = RECORD_COUNT + 1;

    private final ComponentHarness harness = new ComponentHarness(1, Map.of("history_segment_bytes", "4096"));

    @BeforeEach
    void writeHistories() {
        writeHistory(EUR, 1);
        writeHistory(USD, FIRST_USD_POSITION);
    }

    @Test
    void catalogEntriesOfAnotherLedgerAreReadFromTheFooters() {
        try (DiskFile catalog = harness.getDisk().open(USD + "/catalog")) {
            catalog.write(0, harness.getDisk().readFile(EUR + "/catalog"), 0, 10 * ENTRY_BYTES);
        }
        requireCorrectSearches();
    }

    @Test
    void searchFailsIfALostEntryIsReadFromAnotherLedgersFooter() {
        long position = readFooterRange(USD, 3).afterPosition() + 1;
        harness.getDisk().delete(USD + "/catalog");
        harness.getDisk().replaceFile(getSegmentPath(USD, 3), harness.getDisk().readFile(getSegmentPath(EUR, 3)));
        HistoryScanner scanner = openScanner();
        assertThatThrownBy(() -> scanner.findSealedSegment(position)).isInstanceOf(HistoryUnavailableException.class);
        assertThatThrownBy(() -> scanner.findPositionAtTime(position)).isInstanceOf(HistoryUnavailableException.class);
    }

    /** The prefix is valid for USD too, so only the owner distinguishes the files. */
    @ParameterizedTest
    @ValueSource(strings = {"/base", "/backfill"})
    void snapshotBaseOfAnotherLedgerIsRefused(String name) {
        var omitted = new SegmentPrefix(4, readFooterRange(USD, 3).lastPosition(), 0);
        new SnapshotBase(omitted, BackfillRange.EMPTY).writeFiles(new HistoryDirectory(harness.getDisk(), EUR));
        harness.getDisk().rename(EUR + name, USD + name);
        requireBaseRefused("another ledger");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void baseThatContradictsASegmentRangeIsRefused(boolean losesCatalog) {
        writeBase(readFooterRange(EUR, 3).lastPosition());
        if (losesCatalog) {
            harness.getDisk().delete(USD + "/catalog");
        }
        requireBaseRefused("contradicts");
    }

    /** Ledgers that share their transfers can have equal segment boundaries. The file then equals a valid one of USD. */
    @Test
    void baseOfALedgerWithAnEqualBoundaryDeletesNoSegment() {
        writeBase(readFooterRange(USD, 3).lastPosition());
        Throwable refusal = catchThrowable(this::openScanner);
        assertThat(harness.getDisk().exists(getSegmentPath(USD, 3)))
                .as("the unarchived segment exists after refusal=%s", refusal)
                .isTrue();
    }

    @Test
    void segmentOfAnotherLedgerIsDamaged() {
        long position = readFooterRange(USD, 3).lastPosition();
        harness.getDisk().replaceFile(getSegmentPath(USD, 3), harness.getDisk().readFile(getSegmentPath(EUR, 3)));
        HistoryScanner scanner = openScanner();
        assertThatThrownBy(() -> scanner.seekPosition(position)).isInstanceOf(HistoryUnavailableException.class);
        assertThat(scanner.store.damagedNumbers).containsExactly(3L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/journal", "/base", "/backfill"})
    void contentOfAnotherKindOfFileIsDamage(String name) {
        for (String source : harness.getDisk().list(EUR)) {
            harness.getDisk().open(USD + name).close();
            harness.getDisk().replaceFile(USD + name, harness.getDisk().readFile(EUR + "/" + source));
            assertThatThrownBy(this::openScanner, "source=%s", source).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void checkpointWithTheContentOfAHistoryFileIsDamage() {
        String path = "USD/checkpoints/0000000000000001.full";
        harness.getDisk().open(path).close();
        for (String source : harness.getDisk().list(EUR)) {
            harness.getDisk().replaceFile(path, harness.getDisk().readFile(EUR + "/" + source));
            var store = new CheckpointStore(harness.getRuntime(), "USD/checkpoints");
            assertThatThrownBy(store::readAccountCount).isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> store.load(_ -> {})).isInstanceOf(CorruptDataException.class);
        }
    }

    private void writeBase(long lastPosition) {
        ByteWriter payload =
                SnapshotBase.encodePrefix(FileOwner.ofDirectory(USD), new SegmentPrefix(4, lastPosition, 0));
        try (DiskFile base = harness.getDisk().open(USD + "/base")) {
            HistoryFormat.writeBlock(base, 0, payload);
        }
    }

    private void requireBaseRefused(String expectedMessage) {
        assertThatThrownBy(this::openScanner)
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(harness.getDisk().exists(getSegmentPath(USD, 3))).isTrue();
    }

    private void requireCorrectSearches() {
        HistoryScanner scanner = openScanner();
        assertThat(scanner.findPositionAtTime(FIRST_USD_POSITION)).isEqualTo(FIRST_USD_POSITION);
        assertThat(scanner.findSealedSegment(FIRST_USD_POSITION)).isEqualTo(readFooterRange(USD, 0));
    }

    private HistoryScanner openScanner() {
        var history = new History(harness.getRuntime(), USD, 0);
        return new HistoryScanner(history.store, history.tail, Long.MAX_VALUE);
    }

    private void writeHistory(String directory, long firstPosition) {
        var history = new History(harness.getRuntime(), directory, 0);
        var payload = new byte[100];
        long lastPosition = firstPosition + RECORD_COUNT - 1;
        for (long position = firstPosition; position <= lastPosition; position++) {
            history.write(history.reserve(position, position, payload.length), payload, 0);
            history.setOutcomeAt(position, Outcome.COMMITTED);
        }
        history.appendMark(new LogCursor(lastPosition, 0));
        harness.setWork(nowNanos -> history.doWork(nowNanos, lastPosition));
        harness.runFor(10 * Scheduler.SECOND);
        harness.restartAfterCrash();
    }

    private SegmentRange readFooterRange(String directory, long number) {
        String path = getSegmentPath(directory, number);
        try (DiskFile file = harness.getDisk().open(path)) {
            return SegmentFooter.read(file, path).range();
        }
    }

    private static String getSegmentPath(String directory, long number) {
        return directory + "/" + HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX);
    }
}
