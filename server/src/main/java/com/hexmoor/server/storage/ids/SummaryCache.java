package com.hexmoor.server.storage.ids;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The most recently used summaries, by file name. It is thread-safe. */
final class SummaryCache {
    private final LinkedHashMap<String, IdSummary> summaries = new LinkedHashMap<>(16, 0.75f, true);
    private long freeBytes;

    SummaryCache(long maxBytes) {
        freeBytes = maxBytes;
    }

    synchronized @Nullable IdSummary get(String name) {
        return summaries.get(name);
    }

    synchronized void put(String name, IdSummary summary) {
        if (summaries.put(name, summary) == null) {
            freeBytes -= summary.estimateHeapBytes();
        }
        while (freeBytes < 0) {
            freeBytes += summaries.pollFirstEntry().getValue().estimateHeapBytes();
        }
    }
}
