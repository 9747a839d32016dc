package com.hexmoor.server.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.simulation.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A snapshot of a history whose segments were all written without outcomes. */
class SnapshotSegmentTest {
    private static final String DIRECTORY = "USD/history";
    private static final int RECORD_COUNT = 10_000;

    private final ComponentHarness harness = new ComponentHarness(1, Map.of("history_segment_bytes", "4096"));
    private final History history = new History(harness.getRuntime(), DIRECTORY, 0);

    @BeforeEach
    void writeUndecidedRecords() {
        var payload = new byte[100];
        for (long position = 1; position <= RECORD_COUNT; position++) {
            history.write(history.reserve(position, position, payload.length), payload, 0);
        }
        history.appendMark(new LogCursor(RECORD_COUNT, 0));
        runHistory(0);
    }

    @Test
    void undecidedSegmentsKeepTheirContentWithoutDescriptors() {
        List<SnapshotFile> files = history.openSnapshotFiles();
        List<byte[]> expected = readSegments(files);
        assertThat(expected).hasSizeGreaterThan(100);
        assertThat(harness.getDisk().countOpenFiles()).isLessThan(20);

        for (long position = 1; position <= RECORD_COUNT; position++) {
            history.setOutcomeAt(position, Outcome.COMMITTED);
        }
        runHistory(RECORD_COUNT);
        assertThat(harness.getDisk().readFile(DIRECTORY + "/0000000000000000.segment"))
                .isNotEqualTo(expected.getFirst());
        assertThat(readSegments(files)).containsExactlyElementsOf(expected);

        files.forEach(opened -> opened.file().close());
        assertThat(harness.getDisk().list(DIRECTORY)).noneMatch(name -> name.endsWith(".link"));
    }

    @Test
    void restartDeletesTheLinksOfAnUnfinishedSnapshot() {
        readSegments(history.openSnapshotFiles());
        assertThat(harness.getDisk().list(DIRECTORY)).anyMatch(name -> name.endsWith(".link"));
        harness.restartAfterCrash();
        new History(harness.getRuntime(), DIRECTORY, 0).close();
        assertThat(harness.getDisk().list(DIRECTORY)).noneMatch(name -> name.endsWith(".link"));
    }

    @Test
    void failedLinkEndsOnlyItsSnapshot() {
        // The first link's name is taken.
        harness.getDisk().open(DIRECTORY + "/0.link").close();
        List<SnapshotFile> files = history.openSnapshotFiles();

        assertThatThrownBy(() -> readSegments(files))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("0.link");

        files.forEach(opened -> opened.file().close());
        assertThat(readSegments(history.openSnapshotFiles())).hasSizeGreaterThan(100);
    }

    private void runHistory(long decidedPosition) {
        harness.setWork(nowNanos -> history.doWork(nowNanos, decidedPosition));
        harness.runFor(20 * Scheduler.SECOND);
    }

    private static List<byte[]> readSegments(List<SnapshotFile> files) {
        return files.stream()
                .filter(opened -> opened.name().endsWith(".segment") && opened.byteCount() == SnapshotFile.WHOLE_FILE)
                .map(opened -> {
                    var bytes = new byte[(int) opened.file().getSize()];
                    opened.file().read(0, bytes, 0, bytes.length);
                    return bytes;
                })
                .toList();
    }
}
