package com.hexmoor.server.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catalogEntriesOfAnotherLedgerAreReadFromTheFooters(boolean isVersion2) {
        if (isVersion2) {
            writeVersion2Catalog(USD);
            writeVersion2Catalog(EUR);
        }
        try (DiskFile catalog = harness.getDisk().open(USD + "/catalog")) {
            catalog.write(0, harness.getDisk().readFile(EUR + "/catalog"), 0, 10 * ENTRY_BYTES);
        }
        requireCorrectSearches();
    }

    @Test
    void version2CatalogIsConvertedWithoutTheFooters() {
        writeVersion2Catalog(USD);
        for (int number = 1; number < 10; number++) {
            harness.getDisk().delete(getSegmentPath(USD, number));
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
    void version2BaseThatContradictsASegmentRangeIsRefused(boolean losesCatalog) {
        writeVersion2Base(readFooterRange(EUR, 3).lastPosition());
        if (losesCatalog) {
            harness.getDisk().delete(USD + "/catalog");
        }
        requireBaseRefused("contradicts");
    }

    /** Ledgers that share their transfers can have equal segment boundaries. The file then equals a valid one of USD. */
    @Test
    void version2BaseOfALedgerWithAnEqualBoundaryDeletesNoSegment() {
        writeVersion2Base(readFooterRange(USD, 3).lastPosition());
        Throwable refusal = catchThrowable(this::openScanner);
        assertThat(harness.getDisk().exists(getSegmentPath(USD, 3)))
                .as("the unarchived segment exists after refusal=%s", refusal)
                .isTrue();
    }

    /** The entries of segments 2 to 5 join each other and USD's, but their inner boundaries are another ledger's. */
    @ParameterizedTest
    @ValueSource(ints = {-10, 10})
    void version2CatalogBlockWithEqualOuterBoundariesGivesNoWrongResult(int shift) {
        for (int offset : new int[] {-5, 0, 1, 5}) {
            writeVersion2Catalog(USD);
            for (long number = 2; number <= 5; number++) {
                SegmentRange own = readFooterRange(USD, number);
                long lastPosition = own.lastPosition() + (number < 5 ? shift : 0);
                writeVersion2Entry(new SegmentRange(
                        number, own.afterPosition() + (number > 2 ? shift : 0), lastPosition, lastPosition));
            }
            long position = readFooterRange(USD, 3).lastPosition() + offset;
            HistoryScanner scanner = openScanner();
            assertThat(scanner.findSealedSegment(position)).isEqualTo(readFooterRange(USD, offset > 0 ? 4 : 3));
            assertThat(scanner.findPositionAtTime(position)).isEqualTo(position);
            assertThat(scanner.store.damagedNumbers).isEmpty();
        }
    }

    /** An interrupted conversion by an earlier build has left only the first ten entries in format version 2. */
    @Test
    void partlyConvertedCatalogNeedsNoOtherFooters() {
        for (long number = 0; number < 10; number++) {
            writeVersion2Entry(readFooterRange(USD, number));
        }
        for (int number = 1; number < 10; number++) {
            harness.getDisk().delete(getSegmentPath(USD, number));
        }
        requireCorrectSearches();
    }

    @Test
    void segmentOfAnotherLedgerIsDamagedUnderAVersion2Catalog() {
        long position = readFooterRange(USD, 3).lastPosition();
        writeVersion2Catalog(USD);
        harness.getDisk().replaceFile(getSegmentPath(USD, 3), harness.getDisk().readFile(getSegmentPath(EUR, 3)));
        HistoryScanner scanner = openScanner();
        assertThatThrownBy(() -> scanner.findSealedSegment(position)).isInstanceOf(HistoryUnavailableException.class);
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
        writeVersion2Catalog(EUR);
        String path = "USD/checkpoints/0000000000000001.full";
        harness.getDisk().open(path).close();
        for (String source : harness.getDisk().list(EUR)) {
            harness.getDisk().replaceFile(path, harness.getDisk().readFile(EUR + "/" + source));
            var store = new CheckpointStore(harness.getRuntime(), "USD/checkpoints");
            assertThatThrownBy(store::readAccountCount).isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> store.load((_, _, _, _) -> {})).isInstanceOf(CorruptDataException.class);
        }
    }

    private void writeVersion2Entry(SegmentRange range) {
        var entry = new ByteWriter();
        range.encode(entry);
        try (DiskFile catalog = harness.getDisk().open(USD + "/catalog")) {
            HistoryFormat.writeBlock(catalog, range.number() * ENTRY_BYTES, entry);
        }
    }

    private void writeVersion2Base(long lastPosition) {
        var payload = new ByteWriter();
        new SegmentPrefix(4, lastPosition, 0).encode(payload);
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

    private void writeVersion2Catalog(String directory) {
        try (DiskFile catalog = harness.getDisk().open(directory + "/catalog")) {
            for (long number = 0; number < catalog.getSize() / ENTRY_BYTES; number++) {
                var entry = new ByteWriter();
                readFooterRange(directory, number).encode(entry);
                HistoryFormat.writeBlock(catalog, number * ENTRY_BYTES, entry);
            }
        }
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
