package com.hexmoor.server.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentTest {
    /** The blocks of an earlier segment, of a later one, and of other ledgers. */
    @ParameterizedTest
    @CsvSource({"1, 9", "21, 29", "12, 18", "9, 19"})
    void aBlockOfAnotherFileWithTheSameOffsetAndLengthIsDamage(long firstPosition, long lastPosition) {
        DiskFile file = new SimulatedDisk(new Random(1)).open("segment");
        var index = new SegmentIndex();
        index.addBlock(19, writeBlock(file, 11, 19));
        try (var segment = new Segment(1, 10, new SharedFile(file, "segment"), index)) {
            assertThat(segment.readBlocks(0, 0, new ByteWriter())).isEqualTo(1);
            assertThat(writeBlock(file, firstPosition, lastPosition)).isEqualTo(index.getEndOffset());
            assertThatThrownBy(() -> segment.readBlocks(0, 0, new ByteWriter()))
                    .isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(segment::verifyBlocks).hasMessageContaining("belongs to another file");
        }
    }

    private static long writeBlock(DiskFile file, long firstPosition, long lastPosition) {
        var block = new RecordBlock(2);
        block.reserve(firstPosition, 1000, 1);
        block.reserve(lastPosition, 1000, 1);
        byte[] bytes = block.encode(lastPosition, new ByteWriter()).bytes();
        return HistoryFormat.writeBlock(file, 0, new ByteWriter().writeBytes(bytes, 0, bytes.length));
    }
}
