package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file with the {@link RecordDigest} of the history through each sealed segment, at a fixed offset. An entry is durable before its
 * segment counts as sealed, and each checkpoint compares the last one with the certified state. Thread-safe. Methods block, and
 * throw {@link DamagedEntryException} for a missing or damaged entry.
 */
final class SegmentDigests {
    /** No other file can replace an entry, so the replica must rebuild, whoever has read it. */
    static final class DamagedEntryException extends CorruptDataException {
        private static final long serialVersionUID = 1;

        DamagedEntryException(String message) {
            super(message);
        }
    }

    static final String FILE_NAME = "digests";

    private static final int ENTRY_BYTES = ChecksummedBlock.HEADER_BYTES + Long.BYTES;

    private final HistoryDirectory directory;

    SegmentDigests(HistoryDirectory directory) {
        this.directory = directory;
    }

    /** Returns the digest of the first segmentCount segments in file, which is null if it is absent. */
    static long readPrefixDigest(@Nullable SharedFile file, FileOwner owner, long segmentCount) {
        if (segmentCount == 0) {
            return 0;
        }
        if (file == null) {
            throw new DamagedEntryException("the history of " + owner.root() + " lacks the file " + FILE_NAME);
        }
        long fileOffset = (segmentCount - 1) * ENTRY_BYTES;
        var entry = new byte[ENTRY_BYTES];
        try {
            ChecksummedBlock.readFully(file.file, file.path, fileOffset, entry, ENTRY_BYTES);
            ChecksummedBlock.verify(entry, 0, ENTRY_BYTES, file.path, saltOffset(owner, fileOffset));
        } catch (CorruptDataException damage) {
            throw new DamagedEntryException(String.valueOf(damage.getMessage()));
        }
        return Bytes.getLong(entry, ChecksummedBlock.HEADER_BYTES);
    }

    /** Reads the entries of the first segmentCount segments in file, which is null if it is absent. */
    static void verifyEntries(@Nullable SharedFile file, FileOwner owner, long segmentCount) {
        for (long count = 1; count <= segmentCount; count++) {
            readPrefixDigest(file, owner, count);
        }
    }

    void verifyEntries(long segmentCount) {
        try (SharedFile file = directory.openIfPresent(FILE_NAME)) {
            verifyEntries(file, directory.owner, segmentCount);
        }
    }

    long readPrefixDigest(long segmentCount) {
        try (SharedFile file = directory.openIfPresent(FILE_NAME)) {
            return readPrefixDigest(file, directory.owner, segmentCount);
        }
    }

    /** Returns the digest that the segment had when it was sealed. */
    long readSegmentDigest(long number) {
        return readPrefixDigest(number + 1) - readPrefixDigest(number);
    }

    /** Writes the entries of the segments from firstNumber on durably, given the digest of each. */
    void appendSegments(long firstNumber, List<Long> segmentDigests) {
        long digest = readPrefixDigest(firstNumber);
        try (SharedFile file = directory.openOrCreate(FILE_NAME)) {
            long fileOffset = firstNumber * ENTRY_BYTES;
            for (long segmentDigest : segmentDigests) {
                digest += segmentDigest;
                byte[] entry = HistoryFormat.encodeBlock(
                        saltOffset(directory.owner, fileOffset), new ByteWriter().writeLong(digest));
                file.file.write(fileOffset, entry, 0, ENTRY_BYTES);
                fileOffset += ENTRY_BYTES;
            }
            file.file.sync();
        }
        if (firstNumber == 0) {
            directory.syncEntries();
        }
    }

    /** Makes another ledger's entry invalid. */
    private static long saltOffset(FileOwner owner, long fileOffset) {
        return fileOffset ^ Integer.toUnsignedLong(owner.root().hashCode());
    }
}
