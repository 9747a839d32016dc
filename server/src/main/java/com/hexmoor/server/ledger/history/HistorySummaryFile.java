package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.ObjectSource;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed blocks of data derived from one history segment. Each starts with the format version, the ledger and the
 * segment's range, so a block of another summary is invalid. The first then holds the offset of the root block.
 * The file is never synced: a reader that finds a block invalid writes the file again.
 */
public final class HistorySummaryFile implements AutoCloseable {
    private static final int VERSION = 3;
    private static final int IDENTITY_BYTES = 1 + Integer.BYTES + SegmentRange.ENCODED_BYTES;
    private static final int FIRST_BLOCK_BYTES = ChecksummedBlock.HEADER_BYTES + IDENTITY_BYTES + Long.BYTES;

    private final SegmentStore store;
    private final long number;
    private final SharedFile shared;
    private final ByteWriter identity = new ByteWriter(IDENTITY_BYTES);
    private long endOffset = FIRST_BLOCK_BYTES;

    HistorySummaryFile(SegmentStore store, int ledger, SegmentRange range, SharedFile shared) {
        this.store = store;
        number = range.number();
        range.encode(identity.writeByte(VERSION).writeInt(ledger));
        this.shared = shared;
    }

    /** Returns whether the segment is no longer on local disk. */
    public boolean isOnlyArchived() {
        return number < store.deleted.segmentCount();
    }

    /** Repairs the archive's summary from the complete file, if the tree has one and the store is this log's. */
    public void upload() {
        ObjectRef ref = store.findObject(number, HistoryFormat.SUMMARY_SUFFIX);
        if (store.archive != null && ref != null && store.archive.isStoreWritable()) {
            new Reconciler(store.archive.getStore(), List.of(ObjectSource.ofFile(shared.file))).reconcileObject(ref);
        }
    }

    /** Returns null if the file is empty, damaged or of another version. */
    public @Nullable ByteReader readRootBlock() {
        ByteReader first = readBlock(0);
        return first == null ? null : readBlock(first.readLong());
    }

    /** Returns null if the block is damaged, or of another summary. */
    public @Nullable ByteReader readBlock(long fileOffset) {
        try {
            ByteReader block = HistoryFormat.readBlock(shared.file, shared.path, fileOffset);
            int length = Math.min(IDENTITY_BYTES, block.getRemaining());
            int offset = block.skip(length);
            return Arrays.equals(block.getArray(), offset, offset + length, identity.getArray(), 0, IDENTITY_BYTES)
                    ? block
                    : null;
        } catch (CorruptDataException | ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            return null;
        }
    }

    /** Writes the next block, and returns its offset. */
    public long appendBlock(ByteWriter content) {
        long fileOffset = endOffset;
        endOffset = writeBlock(fileOffset, content);
        return fileOffset;
    }

    /** Writes the last block, which completes the file. */
    public void appendRootBlock(ByteWriter content) {
        long rootOffset = appendBlock(content);
        writeBlock(0, new ByteWriter().writeLong(rootOffset));
    }

    private long writeBlock(long fileOffset, ByteWriter content) {
        return HistoryFormat.writeBlock(
                shared.file, fileOffset, new ByteWriter().writeBytes(identity).writeBytes(content));
    }

    @Override
    public void close() {
        shared.close();
    }
}
