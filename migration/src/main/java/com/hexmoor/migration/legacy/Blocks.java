package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;

/** Reads the checksummed blocks of which most files consist. */
public final class Blocks {
    private Blocks() {}

    /** Returns a reader of the payload at fileOffset. The length of its array is the size of the block. */
    public static ByteReader readPayload(DiskFile file, String path, long fileOffset) {
        var in = new ByteReader(ChecksummedBlock.read(file, path, fileOffset));
        in.skip(ChecksummedBlock.HEADER_BYTES);
        return in;
    }

    static DiskFile openRequired(Disk disk, String path) {
        DiskFile file = disk.openIfPresent(path);
        if (file == null) {
            throw new CorruptDataException("file " + path + " is missing");
        }
        return file;
    }

    /** Loads the 52-bit position and the 44-bit time at offset into record. */
    static void loadPositionAndTime(byte[] bytes, int offset, HistoryRecord record) {
        long word = Bytes.getLong(bytes, offset);
        record.position = word & ((1L << 52) - 1);
        record.timeMillis = word >>> 52 | Integer.toUnsignedLong(Bytes.getInt(bytes, offset + Long.BYTES)) << 12;
    }
}
