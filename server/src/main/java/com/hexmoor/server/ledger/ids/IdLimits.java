package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * The division of an id index's memory budget.
 *
 * @param intervalCount the most intervals in one set, and buckets in one partition's histogram
 * @param domainCount the most domains in one histogram or set of intervals. Every structure that grows with the domains is bounded by it.
 * @param partitionPositions the length of a partition in the global order
 */
record IdLimits(
        long filterBytes,
        int bufferEntryCount,
        int intervalCount,
        int domainCount,
        long summaryCacheBytes,
        int rangePageCount,
        int runningCheckCount,
        long partitionPositions) {
    /** The heap that one domain takes in all histograms, intervals and manifests together. */
    static final int DOMAIN_BYTES = 1536;

    /** These are part of a replica's fixed heap, and not of its budget. */
    static final int MIN_DOMAIN_COUNT = 256;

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
        // The previous release cannot open an index that has exceeded domainCount. While a node may return to it, the
        // limit is therefore near the count at which that release exhausts its heap.
        boolean mayDowngrade = runtime.getCluster().layout().clusterVersion() < ClusterVersion.ID_DOMAIN_LIMIT;
        long domainBytes = (mayDowngrade ? Math.max(memoryBytes, heapShareBytes) : memoryBytes) * 3 / 4;
        long summaryCacheBytes = Math.min(memoryBytes / 32, 32 << 20);
        // Two interval sets, two histograms, and the scratch space of background jobs.
        long otherBytes = 5L * intervalCount * IdIntervals.INTERVAL_BYTES + Math.min(memoryBytes / 32, 2 << 20);
        long bufferBytes = 2L * bufferEntryCount * IdBuffer.BYTES_PER_ENTRY;
        return new IdLimits(
                Math.max(memoryBytes / 2, memoryBytes - bufferBytes - summaryCacheBytes - otherBytes),
                bufferEntryCount,
                intervalCount,
                Math.clamp(domainBytes / DOMAIN_BYTES, MIN_DOMAIN_COUNT, Integer.MAX_VALUE),
                summaryCacheBytes,
                Math.clamp(memoryBytes / 128 / IdLayout.PAGE_BYTES, minRangePageCount, 256),
                Math.clamp(memoryBytes / 512, 2048, 32_768),
                FixedSettings.of(settings).idPartitionPositions());
    }
}
