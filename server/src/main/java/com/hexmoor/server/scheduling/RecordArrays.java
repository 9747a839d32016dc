package com.hexmoor.server.scheduling;

import java.util.Arrays;
import java.util.function.IntFunction;

/** Arrays of reusable records. */
final class RecordArrays {
    private RecordArrays() {}

    /** Returns a copy that includes index. The new records are created together, so they are adjacent in memory. */
    static <T> T[] growToInclude(T[] records, int index, IntFunction<T> createRecord) {
        T[] grown = Arrays.copyOf(records, Math.max(index + 4, 2 * records.length));
        for (int added = records.length; added < grown.length; added++) {
            grown[added] = createRecord.apply(added);
        }
        return grown;
    }

    /** Drops the records after those that ids has in use, if more than maxSpareCount are unused. */
    static <T> T[] trimSpare(T[] records, IdAllocator ids, long maxSpareCount) {
        // The ring and the doubling keep up to three records for each id in use.
        int length = records.length - 3L * ids.getUsedCount() > maxSpareCount ? ids.compactRing() : records.length;
        return length < records.length ? Arrays.copyOf(records, length) : records;
    }
}
