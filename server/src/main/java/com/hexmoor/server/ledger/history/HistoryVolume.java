package com.hexmoor.server.ledger.history;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.files.DiskReserve;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What the histories of one node share: the limit on their local size, and the threads that call the archive. */
public final class HistoryVolume {
    private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;
    private static final double RATE_WINDOW_SECONDS = 3600;
    private static final double SECONDS_PER_DAY = 86_400;
    private static final double MAX_DAYS_LEFT = 36_500;

    /** By default, this part of the space that the histories could use stays free. */
    private static final int DEFAULT_FREE_DIVISOR = 5;

    /** Deletion starts well before the replicas stop counting toward their majorities. */
    private static final int MIN_FREE_RESERVES = 4;

    /** Several, so that the busiest ledger does not delay all others. */
    private static final int QUEUE_COUNT = 4;

    /** Bounds the load that a node's backfills put on its disk, the archive and the siblings. */
    private static final int MAX_BACKFILL_STEPS = 3;

    public final BackgroundQueue scrubQueue;
    final BackgroundQueue deleteQueue;
    final List<History> histories = new ArrayList<>();
    final List<SegmentDeleter> deleters = new ArrayList<>();

    /** Until then, files are fetched only from siblings, because the archive has failed. */
    long nextDownloadNanos;

    private final NodeRuntime runtime;
    private final List<BackgroundQueue> segmentQueues;
    private final long reserveBytes;

    /** Negative if the setting is absent. */
    private final long maxLocalBytes;

    private int backfillStepCount;
    private long freeBytes;
    private long sampleNanos;

    // Exponentially decaying sums, whose quotient is the rate at which the volume would fill without deletions.
    private double consumedBytes;
    private double elapsedSeconds;

    public HistoryVolume(NodeRuntime runtime) {
        this.runtime = runtime;
        segmentQueues = createQueues("archive-segment");
        scrubQueue = runtime.createBackgroundQueue("archive-scrub");
        deleteQueue = runtime.createBackgroundQueue("archive-delete");
        reserveBytes = DiskReserve.getBytes(runtime);
        maxLocalBytes = runtime.getCluster().settings().getLong(SettingKeys.HISTORY_LOCAL_BYTES, -1);
        freeBytes = runtime.getDisk().getFreeBytes();
        sampleNanos = runtime.getNanoTime();
        runtime.registerMetric(
                "hexmoor_disk_days_left",
                "Days until the disk is full at the last hour's rate, if nothing more is archived.",
                this::estimateDaysLeft);
    }

    public BackgroundQueue getSegmentQueue(int ledger) {
        return segmentQueues.get(ledger % QUEUE_COUNT);
    }

    /** The node's housekeeping calls the histories often enough, so it returns no deadline. */
    void sampleIfDue(long nowNanos) {
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            long sampledBytes = runtime.getDisk().getFreeBytes();
            double seconds = (nowNanos - sampleNanos) / 1e9;
            double decay = Math.exp(-seconds / RATE_WINDOW_SECONDS);
            consumedBytes = consumedBytes * decay + (double) (freeBytes - sampledBytes);
            elapsedSeconds = elapsedSeconds * decay + seconds;
            freeBytes = sampledBytes;
            sampleNanos = nowNanos;
        }
    }

    void addFreedBytes(long byteCount) {
        freeBytes += byteCount;
    }

    boolean tryAcquireBackfillPermit() {
        boolean isGranted = backfillStepCount < MAX_BACKFILL_STEPS && freeBytes >= reserveBytes;
        backfillStepCount += isGranted ? 1 : 0;
        return isGranted;
    }

    void releaseBackfillPermit() {
        backfillStepCount--;
    }

    boolean isNearlyFull() {
        return freeBytes < MIN_FREE_RESERVES * reserveBytes;
    }

    boolean isAboveLimit() {
        long localBytes =
                histories.stream().mapToLong(History::getLocalByteCount).sum();
        return isNearlyFull()
                || (maxLocalBytes < 0
                        ? freeBytes < (freeBytes + localBytes) / DEFAULT_FREE_DIVISOR
                        : localBytes > maxLocalBytes);
    }

    /** The largest history deletes first, so quiet ledgers keep a longer time on disk. */
    boolean hasMostDeletableBytes(SegmentDeleter candidate) {
        return deleters.stream().allMatch(other -> other.getDeletableBytes() <= candidate.getDeletableBytes());
    }

    private List<BackgroundQueue> createQueues(String name) {
        return Stream.generate(() -> runtime.createBackgroundQueue(name))
                .limit(QUEUE_COUNT)
                .toList();
    }

    /** Returns the days until the disk is full at the last hour's rate, if nothing more is archived. */
    public double estimateDaysLeft() {
        long usableBytes = freeBytes
                - reserveBytes
                + deleters.stream().mapToLong(SegmentDeleter::getDeletableBytes).sum();
        return consumedBytes <= 0
                ? MAX_DAYS_LEFT
                : Math.clamp(usableBytes / consumedBytes * elapsedSeconds / SECONDS_PER_DAY, 0, MAX_DAYS_LEFT);
    }
}
