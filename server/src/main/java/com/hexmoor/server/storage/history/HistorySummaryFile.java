package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.ChecksummedBlock;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed blocks of data derived from one history segment. The first block holds the format version and the offset
 * of the root block. The file is never synced: a reader that finds a block invalid writes the file again.
 */
public final class HistorySummaryFile implements AutoCloseable {
    private static final int FIRST_BLOCK_BYTES = ChecksummedBlock.HEADER_BYTES + 1 + Long.BYTES;

    private final SegmentStore store;
    private final long number;
    private final SharedFile shared;
    private long endOffset = FIRST_BLOCK_BYTES;

    HistorySummaryFile(SegmentStore store, long number, SharedFile shared) {
        this.store = store;
        this.number = number;
        this.shared = shared;
    }

    /** Returns whether the segment is no longer on local disk. */
    public boolean isOnlyArchived() {
        return number < store.deleted.segmentCount();
    }

    /** Stores the complete file in the archive, if there is one. */
    public void upload() {
        ArchivedHistory archive = store.archive;
        if (archive != null) {
            archive.objects.replace(
                    archive.getKey(number, HistoryFormat.SUMMARY_SUFFIX), ArchiveContent.of(shared.file));
        }
    }

    /** Returns null if the file is empty, damaged or of another version. */
    public @Nullable ByteReader readRootBlock() {
        ByteReader first = readBlock(0);
        return first == null || first.readByte() != HistoryFormat.VERSION ? null : readBlock(first.readLong());
    }

    /** Returns null if the block is damaged. */
    public @Nullable ByteReader readBlock(long fileOffset) {
        try {
            return HistoryFormat.readBlock(shared.file, shared.path, fileOffset);
        } catch (CorruptDataException exception) {
            return null;
        }
    }

    /** Writes the next block, and returns its offset. */
    public long appendBlock(ByteWriter content) {
        long fileOffset = endOffset;
        endOffset = HistoryFormat.writeBlock(shared.file, fileOffset, content);
        return fileOffset;
    }

    /** Writes the last block, which completes the file. */
    public void appendRootBlock(ByteWriter content) {
        long rootOffset = appendBlock(content);
        HistoryFormat.writeBlock(
                shared.file,
                0,
                new ByteWriter().writeByte(HistoryFormat.VERSION).writeLong(rootOffset));
    }

    @Override
    public void close() {
        shared.close();
    }
}
