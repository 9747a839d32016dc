package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * The division of an id index's memory budget.
 *
 * @param intervalCount the most intervals in one set, and buckets in one partition's histogram
 * @param partitionPositions the length of a partition in the global order
 */
record IdLimits(
        long filterBytes,
        int bufferEntryCount,
        int intervalCount,
        long summaryCacheBytes,
        int rangePageCount,
        int runningCheckCount,
        long partitionPositions) {
    /** A merge reads about two pages of each input beyond its range, so it needs ranges of this many pages whatever the budget. */
    private static final int EFFICIENT_RANGE_PAGE_COUNT = 48;

    /** A page's entries take about 6 KiB while they are sorted, so such ranges take at most 1% of a node's heap. */
    private static final int HEAP_BYTES_PER_RANGE_PAGE = 600 << 10;

    static IdLimits create(NodeRuntime runtime, long memoryBytes) {
        Settings settings = runtime.getCluster().settings();
        long heapShareBytes = runtime.getMemoryBytes()
                / Math.max(1, runtime.getSelf().ledgers().size());
        int minRangePageCount = Math.clamp(heapShareBytes / HEAP_BYTES_PER_RANGE_PAGE, 4, EFFICIENT_RANGE_PAGE_COUNT);
        int bufferEntryCount = settings.getInt(
                SettingKeys.ID_BUFFER_ENTRIES, Math.clamp(memoryBytes / 10 / IdBuffer.BYTES_PER_ENTRY, 16, 1 << 19));
        int intervalCount = settings.getInt(SettingKeys.ID_INTERVAL_LIMIT, Math.clamp(memoryBytes / 4096, 256, 32_768));
        long summaryCacheBytes = Math.min(memoryBytes / 32, 32 << 20);
        // Two interval sets, two histograms, and the scratch space of background jobs.
        long otherBytes = 5L * intervalCount * IdIntervals.INTERVAL_BYTES + Math.min(memoryBytes / 32, 2 << 20);
        long bufferBytes = 2L * bufferEntryCount * IdBuffer.BYTES_PER_ENTRY;
        return new IdLimits(
                Math.max(memoryBytes / 2, memoryBytes - bufferBytes - summaryCacheBytes - otherBytes),
                bufferEntryCount,
                intervalCount,
                summaryCacheBytes,
                Math.clamp(memoryBytes / 128 / IdLayout.PAGE_BYTES, minRangePageCount, 256),
                Math.clamp(memoryBytes / 512, 2048, 32_768),
                FixedSettings.of(settings).idPartitionPositions());
    }
}
