package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.CorruptDataException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file with the range of each full segment at a fixed offset, so that a search by position opens no segment. It is a
 * cache of the footers and is never synced: an invalid entry is read from its footer again. Thread-safe.
 */
final class SegmentCatalog {
    static final String FILE_NAME = "catalog";

    private static final int ENTRY_BYTES = ChecksummedBlock.HEADER_BYTES + SegmentRange.ENCODED_BYTES;

    private final HistoryDirectory directory;
    private final LongFunction<SegmentRange> readFooterRange;

    /** Combined with the offset in each entry's checksum, so that another ledger's entry is invalid. */
    private final long ownerSalt;

    SegmentCatalog(HistoryDirectory directory, LongFunction<SegmentRange> readFooterRange) {
        this.directory = directory;
        this.readFooterRange = readFooterRange;
        var checksum = new CRC32C();
        checksum.update(directory.owner.root().getBytes(StandardCharsets.UTF_8));
        ownerSalt = checksum.getValue();
    }

    void addRange(SegmentRange range) {
        try (SharedFile catalog = directory.openOrCreate(FILE_NAME)) {
            var entry = new ByteWriter();
            range.encode(entry);
            long fileOffset = range.number() * ENTRY_BYTES;
            catalog.file.write(fileOffset, HistoryFormat.encodeBlock(fileOffset ^ ownerSalt, entry), 0, ENTRY_BYTES);
        } catch (UncheckedIOException unwritable) {
            // A write into part of an unreadable page fails. The entry is then read from its footer.
        }
    }

    /** Returns whether that segment ends at position. It reads the footer only if the entry is invalid. */
    boolean endsAtPosition(long number, long position) {
        return readRange(number).lastPosition() == position;
    }

    /** Returns the entry of that segment, or null if it is invalid. It reads no footer. */
    @Nullable
    SegmentRange findRange(long number) {
        try (SharedFile catalog = directory.openIfPresent(FILE_NAME)) {
            return catalog == null ? null : findEntry(catalog, number);
        }
    }

    /** Durably drops the entries of segments that recovery has cut. */
    void truncate(long segmentCount) {
        try (SharedFile catalog = directory.openIfPresent(FILE_NAME)) {
            if (catalog != null && catalog.file.getSize() > segmentCount * ENTRY_BYTES) {
                catalog.file.truncate(segmentCount * ENTRY_BYTES);
                catalog.file.sync();
            }
        }
    }

    SegmentRange readRange(long number) {
        try (SharedFile catalog = directory.openOrCreate(FILE_NAME)) {
            return readRange(catalog, number);
        }
    }

    /**
     * See {@link SegmentRange#findFirst}. isReached must depend only on the end of a range.
     */
    long findFirst(long fromNumber, long toNumber, Predicate<SegmentRange> isReached) {
        try (SharedFile catalog = directory.openOrCreate(FILE_NAME)) {
            return SegmentRange.findFirst(fromNumber, toNumber, number -> readRange(catalog, number), isReached);
        }
    }

    /** Throws {@link CorruptDataException} if a valid entry contradicts the range in the footer of path. */
    void verifyRange(SegmentRange range, String path) {
        try (SharedFile catalog = directory.openOrCreate(FILE_NAME)) {
            SegmentRange expected = findEntry(catalog, range.number());
            if (expected != null && !expected.equals(range)) {
                throw new CorruptDataException("file " + path + " has range=" + range + ", expected=" + expected);
            }
        }
    }

    /** Returns the last valid entry, or null. */
    @Nullable
    SegmentRange findLastRange() {
        try (SharedFile catalog = directory.openIfPresent(FILE_NAME)) {
            if (catalog == null) {
                return null;
            }
            SegmentRange range = null;
            for (long number = catalog.file.getSize() / ENTRY_BYTES - 1; number >= 0 && range == null; number--) {
                range = findEntry(catalog, number);
            }
            return range;
        }
    }

    private SegmentRange readRange(SharedFile catalog, long number) {
        SegmentRange range = findEntry(catalog, number);
        if (range == null) {
            range = readFooterRange.apply(number);
            addRange(range);
        }
        return range;
    }

    private @Nullable SegmentRange findEntry(SharedFile catalog, long number) {

        long fileOffset = number * ENTRY_BYTES;
        var entry = new byte[ENTRY_BYTES];
        try {
            ChecksummedBlock.readFully(catalog.file, catalog.path, fileOffset, entry, ENTRY_BYTES);
            ChecksummedBlock.verify(entry, 0, ENTRY_BYTES, catalog.path, fileOffset ^ ownerSalt);
            return SegmentRange.decode(
                    new ByteReader().wrap(entry, ChecksummedBlock.HEADER_BYTES, SegmentRange.ENCODED_BYTES));
        } catch (CorruptDataException invalidEntry) {
            return null;
        }
    }
}
