package com.hexmoor.server.storage.history;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.history.HistoryFiles.IndexEntry;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** Recovers a history's files at start, and then checksums, indexes and writes its records on one background queue. */
final class HistoryWriter {
    private static final int MAX_PATCH_GAP_BYTES = 4096;
    private static final int MAX_PATCH_RUN_BYTES = 256 << 10;

    /** The end of the last mark, and that mark's position. */
    record Tail(long endLocation, long position) {}

    private final HistoryFiles files;
    private final HistoryRecord record = new HistoryRecord();
    private long sealedLocation;
    private long indexedInterval = -1;
    private long highestTimeMillis;

    HistoryWriter(HistoryFiles files) {
        this.files = files;
    }

    /** Validates and indexes again what may not be durable, and cuts the files after the last valid mark. */
    Tail recover(long durableLocation) {
        var scanner = new HistoryScanner(files, Long.MAX_VALUE);
        var tail = new Tail(0, 0);
        long tailTimeMillis = 0;
        try {
            // The entry of this interval and its record both precede durableLocation.
            IndexEntry start = scanner.findIndexEntry(Math.max(0, durableLocation - HistoryRecord.MAX_BYTES));
            scanner.seekRecord(start.location());
            highestTimeMillis = start.timeMillis();
            while (scanner.next()) {
                indexRecord(scanner.getLocation(), scanner.record);
                if (scanner.record.isMark()) {
                    tail = new Tail(scanner.getNextLocation(), scanner.record.position);
                    tailTimeMillis = highestTimeMillis;
                }
            }
        } catch (CorruptDataException endOfValidData) {
            if (tail.endLocation < durableLocation) {
                throw new CorruptDataException("history is valid through location=%d, before durableLocation=%d: %s"
                        .formatted(scanner.getNextLocation(), durableLocation, endOfValidData.getMessage()));
            }
        }
        files.truncate(tail.endLocation);
        sealedLocation = tail.endLocation;
        indexedInterval = sealedLocation == 0 ? -1 : files.getInterval(sealedLocation - HistoryRecord.HEADER_BYTES);
        highestTimeMillis = tailTimeMillis;
        return tail;
    }

    /**
     * Writes ascending ranges. The node thread may set outcomes in them meanwhile: it then marks the page dirty, so
     * whatever this call writes for such an outcome is written again.
     */
    void writeRanges(List<HistoryPages.Range> ranges) {
        for (HistoryPages.Range range : ranges) {
            long base = range.baseLocation();
            while (sealedLocation < range.endLocation()) {
                int nextOffset = record.seal(range.bytes(), (int) (sealedLocation - base));
                indexRecord(sealedLocation, record);
                sealedLocation = base + nextOffset;
            }
            int length = (int) (range.endLocation() - range.startLocation());
            files.write(range.startLocation(), range.bytes(), (int) (range.startLocation() - base), length);
        }
    }

    /** Stores outcomes, by location, in records that have left memory. Neighbours share one read and one write. */
    void writeOutcomes(Long2LongHashMap outcomes) {
        long[] locations = outcomes.keySet().stream().mapToLong(Long::longValue).toArray();
        Arrays.sort(locations);
        for (int first = 0, end = 1; first < locations.length; first = end++) {
            long start = locations[first];
            while (end < locations.length
                    && locations[end] - locations[end - 1] <= MAX_PATCH_GAP_BYTES
                    && locations[end] - start <= MAX_PATCH_RUN_BYTES) {
                end++;
            }
            var run = new byte[(int) (locations[end - 1] - start) + HistoryRecord.OUTCOME_END];
            if (files.read(start, run, 0, run.length) < run.length) {
                throw new CorruptDataException("history ends before location=" + (start + run.length));
            }
            for (int index = first; index < end; index++) {
                HistoryRecord.putOutcome(run, (int) (locations[index] - start), (int) outcomes.get(locations[index]));
            }
            files.write(start, run, 0, run.length);
        }
    }

    private void indexRecord(long location, HistoryRecord indexed) {
        highestTimeMillis = Math.max(highestTimeMillis, indexed.timeMillis);
        if (files.getInterval(location) != indexedInterval) {
            indexedInterval = files.getInterval(location);
            files.writeIndexEntry(new IndexEntry(location, indexed.position, highestTimeMillis));
        }
    }
}
