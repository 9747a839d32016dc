package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.CorruptDataException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file with the range of each full segment at a fixed offset, so that a search by position opens no segment. It is a
 * cache of the footers and is never synced: an invalid entry is read from its footer again. Thread-safe.
 *
 * <p>An entry of data format version 2 names no ledger, so it is only a <em>hint</em>: it guides searches, whose results
 * the footers then confirm.
 */
final class SegmentCatalog {
    static final String FILE_NAME = "catalog";

    private static final int ENTRY_BYTES = ChecksummedBlock.HEADER_BYTES + SegmentRange.ENCODED_BYTES;
    private static final long VERSION_2_SALT = 0;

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

    /** Returns the entry of data format version 2 for that segment, or null. It may be another ledger's. */
    @Nullable
    SegmentRange findHint(long number) {
        try (SharedFile catalog = directory.openIfPresent(FILE_NAME)) {
            return catalog == null || number < 0 ? null : findEntry(catalog, number, VERSION_2_SALT);
        }
    }

    /** Returns whether that segment ends at position. It reads the footer only if neither an entry nor a hint says so. */
    boolean endsAtPosition(long number, long position) {
        SegmentRange hint = findHint(number);
        return (hint != null && hint.lastPosition() == position)
                || readRange(number).lastPosition() == position;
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
     *
     * @param sealed confirms a hint for its last segment, whose footer may be only archived
     */
    long findFirst(long fromNumber, long toNumber, SegmentPrefix sealed, Predicate<SegmentRange> isReached) {
        try (SharedFile catalog = directory.openOrCreate(FILE_NAME)) {
            Map<Long, SegmentRange> hints = new HashMap<>();
            LongFunction<SegmentRange> readHintOrRange = number -> {
                SegmentRange range = findEntry(catalog, number);
                if (range == null) {
                    range = hints.computeIfAbsent(number, _ -> findEntry(catalog, number, VERSION_2_SALT));
                }
                return range == null ? readRange(catalog, number) : range;
            };
            long found = SegmentRange.findFirst(fromNumber, toNumber, readHintOrRange, isReached);
            // A binary search is right if its result and the preceding entry are.
            boolean isConfirmed = !hints.containsKey(found) || isReached.test(readRange(catalog, found));
            SegmentRange previous = hints.get(found - 1);
            if (isConfirmed && previous != null) {
                isConfirmed = previous.lastPosition() == readStartPosition(catalog, found, toNumber, sealed);
            }
            return isConfirmed
                    ? found
                    : SegmentRange.findFirst(fromNumber, toNumber, number -> readRange(catalog, number), isReached);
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

    private long readStartPosition(SharedFile catalog, long number, long toNumber, SegmentPrefix sealed) {
        if (number == sealed.segmentCount()) {
            return sealed.lastPosition();
        }
        return number < toNumber
                ? readRange(catalog, number).afterPosition()
                : readRange(catalog, number - 1).lastPosition();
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
        return findEntry(catalog, number, ownerSalt);
    }

    private static @Nullable SegmentRange findEntry(SharedFile catalog, long number, long salt) {
        long fileOffset = number * ENTRY_BYTES;
        var entry = new byte[ENTRY_BYTES];
        try {
            ChecksummedBlock.readFully(catalog.file, catalog.path, fileOffset, entry, ENTRY_BYTES);
            ChecksummedBlock.verify(entry, 0, ENTRY_BYTES, catalog.path, fileOffset ^ salt);
            return SegmentRange.decode(
                    new ByteReader().wrap(entry, ChecksummedBlock.HEADER_BYTES, SegmentRange.ENCODED_BYTES));
        } catch (CorruptDataException invalidEntry) {
            return null;
        }
    }
}
