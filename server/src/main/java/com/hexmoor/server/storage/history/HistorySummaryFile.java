package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.storage.ChecksummedBlock;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed blocks of data derived from one history segment. The first block holds the format version and the offset
 * of the root block. The file is never synced: a reader that finds a block invalid writes the file again.
 */
public final class HistorySummaryFile implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final int FIRST_BLOCK_BYTES = ChecksummedBlock.HEADER_BYTES + Integer.BYTES + Long.BYTES;

    private final DiskFile file;
    private final String path;
    private long endOffset = FIRST_BLOCK_BYTES;

    HistorySummaryFile(DiskFile file, String path) {
        this.file = file;
        this.path = path;
    }

    /** Returns null if the file is empty, damaged or of another version. */
    public @Nullable ByteReader readRootBlock() {
        ByteReader first = readBlock(0);
        return first == null || first.readInt() != FORMAT_VERSION ? null : readBlock(first.readLong());
    }

    /** Returns null if the block is damaged. */
    public @Nullable ByteReader readBlock(long fileOffset) {
        try {
            var block = new ByteReader(ChecksummedBlock.read(file, path, fileOffset));
            block.skip(ChecksummedBlock.HEADER_BYTES);
            return block;
        } catch (CorruptDataException exception) {
            return null;
        }
    }

    /** Writes the next block, and returns its offset. */
    public long appendBlock(ByteWriter content) {
        long fileOffset = endOffset;
        writeBlock(fileOffset, content);
        endOffset += ChecksummedBlock.HEADER_BYTES + content.getLength();
        return fileOffset;
    }

    /** Writes the last block, which completes the file. */
    public void appendRootBlock(ByteWriter content) {
        writeBlock(0, new ByteWriter().writeInt(FORMAT_VERSION).writeLong(appendBlock(content)));
    }

    @Override
    public void close() {
        file.close();
    }

    private void writeBlock(long fileOffset, ByteWriter content) {
        var block = new ByteWriter(ChecksummedBlock.HEADER_BYTES + content.getLength());
        int offset = ChecksummedBlock.begin(block);
        ChecksummedBlock.seal(block.writeBytes(content), offset, fileOffset);
        file.write(fileOffset, block.getArray(), 0, block.getLength());
    }
}
