package com.hexmoor.server.storage.history;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.history.HistoryFiles.IndexEntry;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A cursor, for one thread, over the records that a history had written to its files when the cursor was created. */
public final class HistoryScanner {
    private static final int MIN_READ_BYTES = 4096;
    private static final int MAX_READ_BYTES = 128 << 10;
    /** Reading this many records costs about as much as a search of the index. */
    private static final int RECORDS_PER_SEARCH = 512;

    private static final IndexEntry FIRST_ENTRY = new IndexEntry(0, 0, 0);

    /** The current record, whose bytes are valid until the cursor moves. */
    public final HistoryRecord record = new HistoryRecord();

    private final HistoryFiles files;
    private final long endLocation;
    private byte[] buffer = new byte[0];
    private long bufferLocation;
    private int bufferLength;
    private long location = -1;
    private long nextLocation;
    private @Nullable HistoryScanner originalScanner;

    HistoryScanner(HistoryFiles files, long endLocation) {
        this.files = files;
        this.endLocation = endLocation;
    }

    /** Returns the location of the current record. */
    public long getLocation() {
        return location;
    }

    public long getNextLocation() {
        return nextLocation;
    }

    /** Moves to the next record or mark, and returns false at the end. */
    public boolean next() {
        if (nextLocation >= endLocation) {
            return false;
        }
        long offset = nextLocation - bufferLocation;
        if (offset < 0
                || offset + HistoryRecord.HEADER_BYTES > bufferLength
                || offset + HistoryRecord.getLength(buffer, (int) offset) > bufferLength) {
            fillBuffer(offset >= 0 && offset <= bufferLength + MIN_READ_BYTES);
            offset = 0;
        }
        location = nextLocation;
        nextLocation = bufferLocation + record.parse(buffer, (int) offset, bufferLength);
        return true;
    }

    /** Makes {@link #next()} read the record that starts at recordLocation. */
    public void seekRecord(long recordLocation) {
        location = -1;
        nextLocation = recordLocation;
    }

    /** Moves forward, unless already there, to the first record or mark at or after position; false if none. */
    public boolean advanceToPosition(long position) {
        if (location >= 0 && record.position >= position) {
            return true;
        }
        int searchCountdown = location < 0 ? 0 : RECORDS_PER_SEARCH;
        do {
            if (searchCountdown-- == 0) {
                nextLocation = Math.max(nextLocation, searchIndex(entry -> entry.position() < position));
            }
            if (!next()) {
                return false;
            }
        } while (record.position < position);
        return true;
    }

    /** Returns a location before which every record has a position below position. */
    public long findLocationBeforePosition(long position) {
        return searchIndex(entry -> entry.position() < position);
    }

    /** Returns a location before which every record has a time below timeMillis. */
    public long findLocationBeforeTime(long timeMillis) {
        return searchIndex(entry -> entry.timeMillis() < timeMillis);
    }

    /** Returns the record of which the current record is a duplicate; it is valid until the next call. */
    public HistoryRecord readOriginal() {
        if (originalScanner == null) {
            originalScanner = new HistoryScanner(files, endLocation);
        }
        originalScanner.seekRecord(record.auxiliary);
        if (!originalScanner.next() || originalScanner.record.position >= record.position) {
            throw new CorruptDataException(
                    "duplicate at position=" + record.position + " names originalLocation=" + record.auxiliary);
        }
        return originalScanner.record;
    }

    public long getSegmentBytes() {
        return files.getSegmentBytes();
    }

    /** Returns the number of leading segments that are full, with the last record that starts in each. */
    public long getFullSegmentCount() {
        return Math.max(0, endLocation - HistoryRecord.MAX_BYTES) / getSegmentBytes();
    }

    /** Makes {@link #next()} read the first record that starts in segment. */
    public void seekSegment(long segment) {
        long startLocation = segment * getSegmentBytes();
        seekRecord(findIndexEntry(startLocation).location());
        boolean hasRecord = true;
        while (hasRecord && nextLocation < startLocation) {
            hasRecord = next();
        }
    }

    /** Opens or creates a file for data derived from a full segment. Recovery deletes it if the segment is cut. */
    public HistorySummaryFile openSummary(long segment) {
        return files.openSummary(segment);
    }

    /** Returns the entry of the interval that contains target, or the nearest valid one before it. */
    IndexEntry findIndexEntry(long target) {
        for (long interval = Math.min(files.getInterval(target), getLastInterval()); interval > 0; interval--) {
            IndexEntry entry = files.readIndexEntry(interval);
            if (entry != null) {
                return entry;
            }
        }
        return FIRST_ENTRY;
    }

    /** Returns the location of the last entry that satisfies isBefore, or 0. */
    private long searchIndex(Predicate<IndexEntry> isBefore) {
        long found = 0;
        for (long low = 1, high = getLastInterval(); low <= high; ) {
            long middle = (low + high) >>> 1;
            IndexEntry entry = files.readIndexEntry(middle);
            for (long interval = middle - 1; entry == null && interval >= low; interval--) {
                entry = files.readIndexEntry(interval);
            }
            if (entry == null || isBefore.test(entry)) {
                found = entry == null ? found : entry.location();
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return found;
    }

    /** Entries after the last mark's interval may remain from a tail that recovery has cut. */
    private long getLastInterval() {
        return files.getInterval(Math.max(0, endLocation - HistoryRecord.HEADER_BYTES));
    }

    private void fillBuffer(boolean isSequential) {
        int readBytes = isSequential ? Math.clamp(2L * bufferLength, MIN_READ_BYTES, MAX_READ_BYTES) : MIN_READ_BYTES;
        if (buffer.length < readBytes) {
            buffer = new byte[readBytes];
        }
        bufferLocation = nextLocation;
        bufferLength = files.read(nextLocation, buffer, 0, (int) Math.min(readBytes, endLocation - nextLocation));
    }
}
