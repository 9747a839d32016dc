package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;

/** The state of the last complete sync of a history of format version 2. */
final class Version2Journal {
    static final int VERSION = 2;

    final TreeMap<Long, LegacyCursor> marks = new TreeMap<>();
    final Long2LongHashMap lateOutcomes = new Long2LongHashMap(Outcome.UNDECIDED);

    /** By first position. Those through writtenPosition are also in a segment. */
    final TreeMap<Long, LegacyBlock> blocks = new TreeMap<>();

    final long segmentBytes;
    LegacyCursor end = new LegacyCursor(0, 0);
    Version2History.Prefix sealed = Version2History.Prefix.EMPTY;
    Version2History.Prefix deleted = Version2History.Prefix.EMPTY;
    long activeNumber;
    long activeAfterPosition;

    /** The position of the last record in any segment. */
    long writtenPosition;

    Version2Journal(DiskFile file, String path, String owner) {
        ByteReader frame = Blocks.readPayload(file, path, 0);
        int version = frame.readByte();
        if (version != VERSION) {
            throw new CorruptDataException("file %s has version=%d, expected=%d".formatted(path, version, VERSION));
        }
        segmentBytes = frame.readVarint();
        for (long fileOffset = 0; ; ) {
            applyFrame(frame);
            if (frame.hasRemaining() && !frame.readString().equals(owner)) {
                throw new CorruptDataException("file " + path + " belongs to another ledger");
            }
            fileOffset += frame.getArray().length;
            try {
                frame = Blocks.readPayload(file, path, fileOffset);
            } catch (CorruptDataException absentOrTorn) {
                return;
            }
        }
    }

    private void applyFrame(ByteReader frame) {
        end = LegacyCursor.decode(frame);
        sealed = Version2History.Prefix.decode(frame);
        // The archived prefix is not migrated.
        var _ = Version2History.Prefix.decode(frame);
        deleted = Version2History.Prefix.decode(frame);
        for (int remaining = frame.readCount(); remaining > 0; remaining--) {
            LegacyCursor mark = LegacyCursor.decode(frame);
            marks.put(mark.position(), mark);
        }
        for (int remaining = frame.readCount(); remaining > 0; remaining--) {
            lateOutcomes.put(frame.readVarint(), frame.readVarint());
        }
        for (int remaining = frame.readCount(); remaining > 0; remaining--) {
            frame.readVarint();
            LegacyBlock.skipDetails(frame);
        }
        for (int remaining = frame.readCount(); remaining > 0; remaining--) {
            var block = new LegacyBlock(frame.readSection());
            blocks.put(block.getFirstPosition(), block);
        }
        activeNumber = frame.readVarint();
        activeAfterPosition = frame.readVarint();
        writtenPosition = Math.max(writtenPosition, activeAfterPosition);
        // The active segment's payload size and its decided flag precede the new entries of its index.
        frame.readVarint();
        frame.readBoolean();
        for (ByteReader index = frame.readSection(); index.hasRemaining(); index.skip(Long.BYTES)) {
            writtenPosition = index.readLong();
        }
    }
}
