package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.ChecksummedBlock;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * A file with the range of each full segment at a fixed offset, so that a search by position opens no segment. It is a
 * cache of the footers and is never synced: an invalid entry is read from its footer again. Thread-safe.
 */
final class SegmentCatalog {
    static final String FILE_NAME = "catalog";

    private static final int ENTRY_BYTES = ChecksummedBlock.HEADER_BYTES + SegmentRange.ENCODED_BYTES;

    private final HistoryDirectory directory;
    private final LongFunction<SegmentRange> readFooterRange;

    SegmentCatalog(HistoryDirectory directory, LongFunction<SegmentRange> readFooterRange) {
        this.directory = directory;
        this.readFooterRange = readFooterRange;
    }

    void addRange(SegmentRange range) {
        try (SharedFile catalog = directory.openOrCreate(FILE_NAME)) {
            var entry = new ByteWriter();
            range.encode(entry);
            HistoryFormat.writeBlock(catalog.file, range.number() * ENTRY_BYTES, entry);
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

    /** See {@link SegmentRange#findFirst}. */
    long findFirst(long fromNumber, long toNumber, Predicate<SegmentRange> isReached) {
        try (SharedFile catalog = directory.openOrCreate(FILE_NAME)) {
            return SegmentRange.findFirst(fromNumber, toNumber, number -> readRange(catalog, number), isReached);
        }
    }

    private SegmentRange readRange(SharedFile catalog, long number) {
        try {
            return SegmentRange.decode(HistoryFormat.readBlock(catalog.file, catalog.path, number * ENTRY_BYTES));
        } catch (CorruptDataException invalidEntry) {
            SegmentRange range = readFooterRange.apply(number);
            addRange(range);
            return range;
        }
    }
}
