package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.function.Predicate;

/** An open segment of history format version 2, on disk or in the archive. */
public record LegacySegment(long number, DiskFile file, String path) implements AutoCloseable {
    private static final int FOOTER_BYTES = ChecksummedBlock.HEADER_BYTES + 2 + 5 * Long.BYTES;

    /** A full segment has the records in (afterPosition, lastPosition]. */
    public record Footer(long afterPosition, long lastPosition, long lastTimeMillis) {}

    public Footer readFooter() {
        ByteReader in = Blocks.readPayload(file, path, Math.max(0, file.getSize() - FOOTER_BYTES));
        if (in.getArray().length != FOOTER_BYTES
                || in.readByte() != Version2Journal.VERSION
                || in.readLong() != number) {
            throw new CorruptDataException(path + " has no footer of segment number=" + number);
        }
        return new Footer(in.readLong(), in.readLong(), in.readLong());
    }

    /** Passes the records in (afterPosition, lastPosition] to visitor, and returns false as soon as it does. A block must end at lastPosition. */
    public boolean visitRecords(long afterPosition, long lastPosition, Predicate<HistoryRecord> visitor) {
        for (long fileOffset = 0, position = 0; position < lastPosition; ) {
            ByteReader in = Blocks.readPayload(file, path, fileOffset);
            var block = new LegacyBlock(in);
            if (block.getFirstPosition() <= position || block.getLastPosition() > lastPosition) {
                throw new CorruptDataException(path + " has another file's block at offset=" + fileOffset);
            }
            if (!block.visitRecords(afterPosition, visitor)) {
                return false;
            }
            fileOffset += in.getArray().length;
            position = block.getLastPosition();
        }
        return true;
    }

    @Override
    public void close() {
        file.close();
    }
}
