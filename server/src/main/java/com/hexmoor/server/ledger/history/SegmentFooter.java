package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;

/**
 * The last block of a full segment, which follows the record blocks and the index.
 *
 * @param isDecided whether every record has its outcome, so that the file is final
 */
record SegmentFooter(SegmentRange range, long indexOffset, boolean isDecided) {
    private static final int BYTES = ChecksummedBlock.HEADER_BYTES + 1 + SegmentRange.ENCODED_BYTES + Long.BYTES + 1;

    static SegmentFooter read(DiskFile file, String path) {
        long fileOffset = Math.max(0, file.getSize() - BYTES);
        var bytes = new byte[BYTES];
        ChecksummedBlock.readFully(file, path, fileOffset, bytes, BYTES);
        ChecksummedBlock.verify(bytes, 0, BYTES, path, fileOffset);
        var in = new ByteReader(bytes);
        in.skip(ChecksummedBlock.HEADER_BYTES);
        int version = in.readByte();
        // The journal has established the history's version, so this is the last block of another kind of file.
        if (version != HistoryFormat.VERSION) {
            throw new CorruptDataException(
                    "file %s has formatVersion=%d, expected=%d".formatted(path, version, HistoryFormat.VERSION));
        }
        return new SegmentFooter(SegmentRange.decode(in), in.readLong(), in.readBoolean());
    }

    static SegmentFooter read(DiskFile file, String path, long number) {
        SegmentFooter footer = read(file, path);
        if (footer.range.number() != number) {
            throw new CorruptDataException("file " + path + " holds segment=" + footer.range.number());
        }
        return footer;
    }

    /** Refuses the version of a sealed segment that preceded its rewrite. */
    void requireDecided(String path) {
        if (!isDecided) {
            throw new CorruptDataException("file " + path + " is a sealed segment that lacks outcomes");
        }
    }

    void encode(ByteWriter out) {
        range.encode(out.writeByte(HistoryFormat.VERSION));
        out.writeLong(indexOffset).writeBoolean(isDecided);
    }
}
