package com.hexmoor.server.graph;

import java.util.Arrays;
import java.util.function.IntFunction;

/** Arrays of reusable records. */
public final class RecordArrays {
    private RecordArrays() {}

    /** Returns a copy that includes index. The new records are created together, so they are adjacent in memory. */
    public static <T> T[] growToInclude(T[] records, int index, IntFunction<T> createRecord) {
        T[] grown = Arrays.copyOf(records, Math.max(index + 4, 2 * records.length));
        for (int added = records.length; added < grown.length; added++) {
            grown[added] = createRecord.apply(added);
        }
        return grown;
    }
}
