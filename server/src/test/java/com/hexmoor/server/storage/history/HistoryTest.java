package com.hexmoor.server.storage.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.storage.ChecksummedBlock;
import com.hexmoor.server.storage.history.HistoryModel.Entry;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
            model.open(model.durableLocation);
            var record = new HistoryRecord();
            int lostOutcomeCount = 0;
            for (Entry entry : model.entries) {
                model.history.read(entry.location, record);
                if (record.outcome == Outcome.UNDECIDED && entry.outcome != Outcome.UNDECIDED) {
                    entry.outcome = Outcome.UNDECIDED;
                    lostOutcomeCount++;
                }
            }
            assertThat(lostOutcomeCount).isLessThanOrEqualTo(1);
            checkAllReaders(model);
        } catch (CorruptDataException detected) {
            assertThat(detected).hasMessageContaining("history");
        }
    }

    @Test
    void damagedIndexEntriesOnlySlowSeeks() {
        var model = new HistoryModel(1);
        model.runRandomSteps(100);
        model.sync();
        for (String path : model.harness.getDisk().listPaths()) {
            model.harness.getDisk().flipBit(path, 40, 0);
        }
        model.harness.restartAfterPowerLoss();
        model.recover();
        checkAllReaders(model);
    }

    @Test
    void missingSegmentIsCorruption() {
        var model = new HistoryModel(2);
        model.appendSlice(5000);
        model.sync();
        model.harness.getDisk().delete(model.harness.getDisk().listPaths().get(1));
        model.harness.restartAfterCrash();
        assertThatThrownBy(() -> model.open(model.durableLocation))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("is missing");
    }

    @Test
    void replayLocationPastTheFilesIsCorruption() {
        var model = new HistoryModel(3);
        model.appendSlice(10);
        model.sync();
        model.harness.restartAfterCrash();
        assertThatThrownBy(() -> model.open(model.durableLocation + 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void newerFormatIsRefusedAndKept() {
        var model = new HistoryModel(4);
        model.appendSlice(10);
        model.sync();
        String path = model.harness.getDisk().listPaths().getFirst();
        try (DiskFile file = model.harness.getDisk().open(path)) {
            var header = new ByteWriter().writeBytes(ChecksummedBlock.read(file, path, 0), 0, 32);
            header.getArray()[16] = 2;
            ChecksummedBlock.seal(header, 0, 0);
            file.write(0, header.getArray(), 0, header.getLength());
        }
        model.harness.restartAfterCrash();
        assertThatThrownBy(() -> model.open(0))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("formatVersion=2");
        assertThat(model.harness.getDisk().exists(path)).isTrue();
    }

    @Test
    void recordsBecomeDurableWithoutASyncCall() {
        var model = new HistoryModel(5);
        model.appendSlice(300);
        long endLocation = model.history.getEndLocation();
        model.harness.runFor(2 * Scheduler.SECOND);
        assertThat(model.history.getUnwrittenBytes()).isZero();
        assertThat(model.history.doWork(model.harness.getRuntime().getNanoTime()))
                .isEqualTo(Long.MAX_VALUE);
        model.harness.getDisk().losePower(0);
        model.harness.restartAfterPowerLoss();
        model.open(endLocation);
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
        assertThat(model.durableLocation).isZero();
        assertThat(model.harness.getDisk().listPaths()).isEmpty();
    }

    private static void checkAllReaders(HistoryModel model) {
        var record = new HistoryRecord();
        for (Entry entry : model.entries) {
            model.history.read(entry.location, record);
            HistoryModel.checkRecord(record, entry);
        }
        int index = 0;
        for (long location = 0; location < model.history.getEndLocation(); ) {
            byte[] bytes = model.history.readForReplay(location, 1 + model.random.nextInt(20_000));
            index = model.checkRecords(bytes, index);
            location += bytes.length;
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
            mark.parse(bytes, bytes.length - History.getRecordBytes(0));
        }
        assertThat(index).isEqualTo(model.entries.size());
    }

    private static void checkOutcomes(HistoryModel model, int stride) {
        long[] positions = LongStream.iterate(stride, next -> next <= model.position + stride, next -> next + stride)
                .toArray();
        var stream = new ResultStream();
        model.<Boolean>await(onDone -> model.history.findOutcomes(positions, stream, () -> onDone.accept(true)));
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
