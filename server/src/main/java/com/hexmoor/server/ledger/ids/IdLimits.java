package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;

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
    static IdLimits create(Settings settings, long memoryBytes) {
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
                Math.clamp(memoryBytes / 128 / IdLayout.PAGE_BYTES, 4, 256),
                Math.clamp(memoryBytes / 512, 2048, 32_768),
                FixedSettings.of(settings).idPartitionPositions());
    }
}
