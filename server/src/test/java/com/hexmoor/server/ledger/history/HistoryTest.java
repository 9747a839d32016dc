package com.hexmoor.server.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.TransferDefinition;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.history.HistoryModel.Entry;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.simulation.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("hexmoor.seedCount", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReaderSeesCurrentOutcomes(long seed) {
        var model = new HistoryModel(seed);
        for (int round = 0; round < 4; round++) {
            model.runRandomSteps(40);
            checkAllReaders(model);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recoveryKeepsEverythingSynced(long seed) {
        var model = new HistoryModel(seed);
        for (int round = 0; round < 6; round++) {
            model.harness.getDisk().crashAfterOperations(1 + model.random.nextInt(150));
            model.runRandomSteps(40);
            if (model.random.nextInt(3) == 0) {
                model.harness.restartAfterCrash();
            } else {
                model.harness.restartAfterPowerLoss();
            }
            model.recover();
            checkAllReaders(model);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void flippedBitNeverGivesWrongData(long seed) {
        var model = new HistoryModel(seed);
        model.appendSlice(50);
        model.runRandomSteps(40);
        model.sync();
        List<String> paths = model.harness.getDisk().listPaths();
        String path = paths.get(model.random.nextInt(paths.size()));
        int size = model.harness.getDisk().getSize(path);
        int offset = model.random.nextInt(model.random.nextBoolean() ? size : Math.min(size, 200));
        model.harness.getDisk().flipBit(path, offset, model.random.nextInt(8));
        model.harness.restartAfterCrash();
        try {
            model.open(model.durablePosition);
            checkAllReaders(model);
        } catch (CorruptDataException detected) {
            assertThat(detected).hasMessageContaining("history");
        }
    }

    @Test
    void closeCancelsEveryQueuedWrite() {
        var model = new HistoryModel(1);
        model.appendSlice(2000);
        model.decideAll();
        model.sync();
        for (int write = 0; write < 3; write++) {
            model.appendSlice(2000);
            model.decideAll();
            model.history.doWork(model.harness.getRuntime().getNanoTime(), model.getDecidedPosition());
        }
        model.harness.setWork(_ -> Long.MAX_VALUE);
        model.history.close();
        model.harness.runFor(Scheduler.SECOND);
        assertThat(model.harness.getMachine().isActive()).isTrue();
        model.recover();
        checkAllReaders(model);
    }

    @Test
    void lostCatalogIsRebuiltFromTheFooters() {
        var model = new HistoryModel(1);
        model.appendSlice(5000);
        model.sync();
        model.harness.getDisk().delete(HistoryModel.DIRECTORY + "/" + SegmentCatalog.FILE_NAME);
        model.harness.restartAfterCrash();
        model.recover();
        checkAllReaders(model);
    }

    /** One replica decides late, marks at random and loses power; the other decides at once and marks once. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void sealedSegmentsDependOnlyOnTheRecords(long seed) {
        var delayed = new HistoryModel(seed);
        for (int round = 0; round < 4; round++) {
            delayed.appendSlice(400);
            delayed.runRandomSteps(40);
            delayed.sync();
            delayed.runRandomSteps(20);
            delayed.harness.restartAfterPowerLoss();
            delayed.recover();
        }
        delayed.decideAll();
        var direct = new HistoryModel(seed);
        for (Entry entry : delayed.entries) {
            direct.history.write(
                    direct.history.reserve(entry.position, entry.timeMillis, entry.payload.length), entry.payload, 0);
            direct.history.setOutcomeAt(entry.position, entry.outcome);
            if (entry.original != null) {
                direct.history.setOriginalAt(entry.position, entry.original.position, entry.original.timeMillis);
            } else if (entry.outcome == Outcome.COMMITTED) {
                direct.history.setPreviousTermsAt(entry.position, entry.previousTerms);
            }
        }
        direct.history.appendMark(new LogCursor(delayed.position, 0));
        assertThat(readSealedSegments(delayed)).hasSizeGreaterThan(1).isEqualTo(readSealedSegments(direct));
    }

    private static List<ByteBuffer> readSealedSegments(HistoryModel model) {
        model.harness.runFor(10 * Scheduler.SECOND);
        var segments = new ArrayList<ByteBuffer>();
        for (long lastPosition = 0; lastPosition < model.history.getSealedPosition(); ) {
            String name = HistoryFormat.getFileName(segments.size(), HistoryFormat.SEGMENT_SUFFIX);
            try (DiskFile file = model.harness.getDisk().open(HistoryModel.DIRECTORY + "/" + name)) {
                var bytes = new byte[(int) file.getSize()];
                file.read(0, bytes, 0, bytes.length);
                lastPosition =
                        SegmentFooter.read(file, name, segments.size()).range().lastPosition();
                segments.add(ByteBuffer.wrap(bytes));
            }
        }
        return segments;
    }

    @Test
    void readerThatFailsOnIntactFilesFailsOnlyItself() {
        var model = new HistoryModel(3);
        model.appendSlice(500);
        model.sync();
        String failure = model.await(onResult -> model.history.scan(
                model.harness.getRuntime().createBackgroundQueue("query"),
                scanner -> scanner.readRecord(model.position + 1),
                _ -> onResult.accept("a record"),
                cause -> onResult.accept(cause.getMessage())));
        assertThat(failure).contains("has no record");
        checkAllReaders(model);
    }

    @Test
    void noReaderGetsAnUndecidedRecordAtADecidedPosition() {
        var model = new HistoryModel(3);
        model.appendSlice(50);
        model.harness.setWork(nowNanos -> model.history.doWork(nowNanos, model.position));
        model.sync();
        assertThatThrownBy(() -> checkFetch(model, 0))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("lacks the outcome");
    }

    /** Both histories have the same positions and sizes, and differ only in the ledger of their operations. */
    @ParameterizedTest
    @ValueSource(ints = {100, 1000})
    void segmentOfAnotherLedgerIsDamaged(int recordCount) {
        var harness = new ComponentHarness(1, Map.of("history_segment_bytes", "4096"));
        for (int ledger = 0; ledger < 2; ledger++) {
            var history = new History(harness.getRuntime(), "history-" + ledger, 0);
            byte[] payload = new ByteWriter()
                    .writeVarint(1)
                    .writeByte(TransferDefinition.PAIR_TAG)
                    .writeVarint(ledger)
                    .writeLong(0)
                    .writeLong(0)
                    .toByteArray();
            for (int position = 1; position <= recordCount; position++) {
                history.write(history.reserve(position, 0, payload.length), payload, 0);
                history.setOutcomeAt(position, Outcome.COMMITTED);
            }
            history.appendMark(new LogCursor(recordCount, 0));
            harness.setWork(nowNanos -> history.doWork(nowNanos, recordCount));
            harness.runFor(10 * Scheduler.SECOND);
            harness.restartAfterCrash();
        }
        String name = HistoryFormat.getFileName(0, HistoryFormat.SEGMENT_SUFFIX);
        harness.getDisk().replaceFile("history-0/" + name, harness.getDisk().readFile("history-1/" + name));
        var history = new History(harness.getRuntime(), "history-0", 0);
        history.requireLedger(0);
        assertThatThrownBy(() -> history.readForReplay(0, 1 << 20))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("another ledger");
    }

    @Test
    void checkpointPastTheFilesIsCorruption() {
        var model = new HistoryModel(3);
        model.appendSlice(10);
        model.sync();
        model.harness.restartAfterCrash();
        assertThatThrownBy(() -> model.open(model.durablePosition + 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void changedSegmentSizeIsRefused() {
        var model = new HistoryModel(8);
        model.appendSlice(10);
        model.sync();
        var changed = new ComponentHarness(8, Map.of());
        changed.getMachine().crash();
        changed.getMachine().setDisk(model.harness.getDisk());
        changed.restartAfterCrash();
        assertThatThrownBy(() -> new History(changed.getRuntime(), HistoryModel.DIRECTORY, 0))
                .hasMessageContaining("history_segment_bytes=33554432 cannot change");
    }

    @Test
    void newerFormatIsRefusedAndKept() {
        var model = new HistoryModel(4);
        model.appendSlice(10);
        model.sync();
        String path = model.harness.getDisk().listPaths().getLast();
        try (DiskFile file = model.harness.getDisk().open(path)) {
            byte[] frame = ChecksummedBlock.read(file, path, 0);
            var header = new ByteWriter().writeBytes(frame, 0, frame.length);
            header.getArray()[ChecksummedBlock.HEADER_BYTES] = 3;
            ChecksummedBlock.seal(header, 0, 0);
            file.write(0, header.getArray(), 0, header.getLength());
        }
        model.harness.restartAfterCrash();
        assertThatThrownBy(() -> model.open(0))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("formatVersion=3");
        assertThat(model.harness.getDisk().exists(path)).isTrue();
    }

    @Test
    void recordsBecomeDurableWithoutASyncCall() {
        var model = new HistoryModel(5);
        model.appendSlice(300);
        long endPosition = model.history.getEndPosition();
        model.harness.runFor(4 * Scheduler.SECOND);
        assertThat(model.history.getUnwrittenBytes()).isZero();
        assertThat(model.history.doWork(model.harness.getRuntime().getNanoTime(), 0))
                .isEqualTo(Long.MAX_VALUE);
        model.harness.getDisk().losePower(0);
        model.harness.restartAfterPowerLoss();
        model.open(endPosition);
        checkAllReaders(model);
    }

    @Test
    void consecutiveMarksShareOneRecord() {
        var model = new HistoryModel(6);
        for (int count = 0; count < 100; count++) {
            model.appendSlice(0);
        }
        var record = new HistoryRecord();
        byte[] bytes = model.history.readForReplay(0, 1 << 20);
        assertThat(record.parse(bytes, 0)).isEqualTo(bytes.length);
        assertThat(record.position).isEqualTo(100);
    }

    @Test
    void closedHistoryCreatesNoFileAndRunsNoCallback() {
        var model = new HistoryModel(7);
        model.appendSlice(100);
        model.startSync(() -> {});
        model.history.close();
        model.harness.runFor(2 * Scheduler.SECOND);
        assertThat(model.durablePosition).isZero();
        assertThat(model.harness.getDisk().listPaths()).isEmpty();
    }

    private static void checkAllReaders(HistoryModel model) {
        var record = new HistoryRecord();
        for (Entry entry : model.entries) {
            model.history.read(entry.position, record);
            HistoryModel.checkRecord(record, entry);
            if (entry.outcome == Outcome.COMMITTED) {
                assertThat(record.previousTerms).isEqualTo(entry.previousTerms);
            }
        }
        int index = 0;
        for (long position = 0; position < model.history.getEndPosition(); ) {
            byte[] bytes = model.history.readForReplay(position, 1 + model.random.nextInt(20_000));
            index = model.checkRecords(bytes, index);
            record.parse(bytes, bytes.length - HistoryRecord.MARK_BYTES);
            position = record.position;
        }
        assertThat(index).isEqualTo(model.entries.size());
        checkFetch(model, model.random.nextLong(model.position + 2));
        checkOutcomes(model, 1 << model.random.nextInt(11));
    }

    private static void checkFetch(HistoryModel model, long afterPosition) {
        int index = (int) model.entries.stream()
                .filter(entry -> entry.position <= afterPosition)
                .count();
        var mark = new HistoryRecord();
        mark.position = afterPosition;
        while (true) {
            byte[] bytes = model.await(onRead -> model.history.fetchAfter(
                    mark.position, 5000, new ByteWriter(), out -> onRead.accept(out.toByteArray())));
            if (bytes.length == 0) {
                break;
            }
            index = model.checkRecords(bytes, index);
            mark.parse(bytes, bytes.length - HistoryRecord.MARK_BYTES);
        }
        assertThat(index).isEqualTo(model.entries.size());
    }

    private static void checkOutcomes(HistoryModel model, int stride) {
        long[] positions = LongStream.iterate(stride, next -> next <= model.position + stride, next -> next + stride)
                .toArray();
        var stream = new ResultStream();
        model.<Boolean>await(onDone -> model.history.findOutcomes(positions, stream, _ -> onDone.accept(true)));
        var encoded = new ByteWriter();
        stream.drainTo(encoded);
        var actual = new ArrayList<List<Long>>();
        ResultStream.decode(new ByteReader(encoded.toByteArray()), new ResultStream.Handler() {
            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                actual.add(List.of(position, (long) outcome, originalPosition, originalTimeMillis));
            }
        });
        List<List<Long>> expected = model.entries.stream()
                .filter(entry -> entry.position % stride == 0 && entry.outcome != Outcome.UNDECIDED)
                .map(entry -> List.of(
                        entry.position,
                        (long) entry.outcome,
                        entry.original == null ? 0 : entry.original.position,
                        entry.original == null ? 0 : entry.original.timeMillis))
                .toList();
        assertThat(actual).isEqualTo(expected);
    }
}
