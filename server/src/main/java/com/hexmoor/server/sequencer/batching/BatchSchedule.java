package com.hexmoor.server.sequencer.batching;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;

/**
 * Decides when the next batch that is not full is due. Every node's messages and wakeups follow the batches, so their rate
 * sets most of a cluster's CPU time below saturation. A token bucket bounds that rate, and delays no short burst.
 * Heavy traffic lowers the rate further, because the nodes then need the CPU time for transfers; see journal/batch-cost.md.
 * So does a slow commit: a transfer takes several such round trips, so waiting half of one adds little to its latency.
 */
final class BatchSchedule {
    private static final long MIN_INTERVAL_MICROS = 1000;

    /** A sequencer sends each batch to every relay of its zone. */
    private static final long INTERVAL_MICROS_PER_RELAY = 200;

    private static final long MEAN_INTERVAL_MICROS = 2000;
    private static final long MAX_MEAN_INTERVAL_MICROS = 5000;

    /** Each of these bytes a second, which are about 200 transfers, lengthens the mean interval by a microsecond. */
    private static final long BYTE_RATE_PER_INTERVAL_MICRO = 8000;

    private static final long RATE_WINDOW_NANOS = 100_000_000;
    private static final int BURST_BATCH_COUNT = 8;
    private static final int MAX_INTERVAL_FACTOR = 10;

    private final long minIntervalNanos;
    private final long minMeanIntervalNanos;
    private final long maxMeanIntervalNanos;
    private long meanIntervalNanos;
    private long lastBatchNanos;
    private long windowStartNanos;
    private long windowBytes;
    private long smoothedCommitNanos;

    /** The log index of the batch whose commit is being timed, or 0. */
    private long timedIndex;

    private long timedAppendNanos;

    /** When the bucket next has a token. */
    private long tokenNanos;

    BatchSchedule(ClusterConfig cluster) {
        long relaysPerZone = cluster.findNodes(Role.RELAY).size() / ClusterConfig.ZONE_COUNT;
        long defaultMicros = Math.max(MIN_INTERVAL_MICROS, INTERVAL_MICROS_PER_RELAY * relaysPerZone);
        minIntervalNanos = 1000 * cluster.settings().getLong(SettingKeys.BATCH_INTERVAL_MICROS, defaultMicros);
        minMeanIntervalNanos =
                1000 * cluster.settings().getLong(SettingKeys.BATCH_INTERVAL_MICROS, MEAN_INTERVAL_MICROS);
        maxMeanIntervalNanos =
                1000 * cluster.settings().getLong(SettingKeys.BATCH_INTERVAL_MICROS, MAX_MEAN_INTERVAL_MICROS);
        meanIntervalNanos = minMeanIntervalNanos;
    }

    /** The interval grows with the uncommitted entries, so slower disks or links get fewer and larger batches. */
    long getDueNanos(long uncommittedCount) {
        long intervalNanos = minIntervalNanos * Math.clamp(uncommittedCount / 2, 1, MAX_INTERVAL_FACTOR);
        return Math.max(lastBatchNanos + intervalNanos, tokenNanos);
    }

    void recordAppend(long index, long nowNanos) {
        if (timedIndex == 0) {
            timedIndex = index;
            timedAppendNanos = nowNanos;
        }
    }

    /** An outlier counts little, so that a stall does not lengthen the interval after its end. */
    void recordCommit(long commitIndex, long nowNanos) {
        if (timedIndex != 0 && commitIndex >= timedIndex) {
            long sampleNanos = Math.min(nowNanos - timedAppendNanos, 2 * maxMeanIntervalNanos);
            smoothedCommitNanos += (sampleNanos - smoothedCommitNanos) / 32;
            timedIndex = 0;
        }
    }

    /** A full batch may be early, and then leaves no debt. */
    void recordBatch(long nowNanos, long byteCount) {
        windowBytes += byteCount;
        if (nowNanos - windowStartNanos >= RATE_WINDOW_NANOS) {
            double bytesPerSecond = 1e9 * windowBytes / (nowNanos - windowStartNanos);
            meanIntervalNanos = Math.clamp(
                    Math.max(smoothedCommitNanos, (long) (1000 * bytesPerSecond / BYTE_RATE_PER_INTERVAL_MICRO)),
                    minMeanIntervalNanos,
                    maxMeanIntervalNanos);
            windowStartNanos = nowNanos;
            windowBytes = 0;
        }
        lastBatchNanos = nowNanos;
        tokenNanos =
                Math.clamp(tokenNanos, nowNanos - BURST_BATCH_COUNT * meanIntervalNanos, nowNanos) + meanIntervalNanos;
    }
}
