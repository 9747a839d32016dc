package com.hexmoor.testing.benchmark;

import com.hexmoor.server.storage.AccountTable;
import com.hexmoor.server.storage.ids.IdIndex;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Fills an id index with random ids, of which 0.5% are retried, then reopens it and looks up old ids. It checks every
 * answer. Arguments: a data directory, the id count in millions, and the memory budget in MiB.
 */
public final class IdIndexBenchmark {
    private static final String INDEX_DIRECTORY = "ids";
    private static final int RECORD_BYTES = 56;
    private static final int GROUP_SIZE = 200;
    private static final int BATCH_SIZE = 2000;
    private static final int REPORT_COUNT = 10;
    private static final int CHECKPOINT_INTERVAL_IDS = 30_000_000;
    private static final int RETRY_WINDOW_IDS = 1_000_000;
    private static final int LOOKUP_COUNT = 10_000;

    private final BenchmarkRuntime runtime;
    private final IdIndex index;
    private final long[] hashes = new long[GROUP_SIZE];
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> manifests = new ArrayList<>();
    private long idCount;
    private int checkpointCount;
    private long prefetchSum;

    private IdIndexBenchmark(BenchmarkRuntime runtime, long memoryBytes) {
        this.runtime = runtime;
        this.index = new IdIndex(runtime, INDEX_DIRECTORY, null, memoryBytes);
    }

    public static void main(String[] arguments) throws IOException {
        var runtime = new BenchmarkRuntime(Path.of(arguments[0]), 1, Map.of());
        long idCount = Long.parseLong(arguments[1]) * 1_000_000;
        long memoryBytes = Long.parseLong(arguments[2]) << 20;
        byte[] manifest = new IdIndexBenchmark(runtime, memoryBytes).fillIndex(idCount);
        // A restarted process does not pay for collecting the first index.
        ManagementFactory.getMemoryMXBean().gc();
        measureReopening(runtime, manifest, idCount, memoryBytes);
    }

    private byte[] fillIndex(long count) {
        for (int report = 0; report < REPORT_COUNT; report++) {
            measureInsertions(count / REPORT_COUNT);
        }
        return closeIndex();
    }

    private void measureInsertions(long count) {
        long startNanos = System.nanoTime();
        long startReadCount = index.getStatistics().runReadCount();
        long foregroundNanos = 0;
        for (long endCount = idCount + count; idCount < endCount; ) {
            long batchStartNanos = System.nanoTime();
            for (int group = 0; group < BATCH_SIZE / GROUP_SIZE; group++) {
                insertGroup();
            }
            foregroundNanos += System.nanoTime() - batchStartNanos;
            if (idCount % CHECKPOINT_INTERVAL_IDS == 0) {
                startCheckpoint();
            }
            runtime.runUntil(index::doWork, () -> !index.isBacklogged());
        }
        IdIndex.Statistics statistics = index.getStatistics();
        System.out.printf(
                "%5dM ids: %6.1f ns/id (%6.1f in calls), %2d runs, filter %4d MiB, %8.3f run reads per 1,000 ids,"
                        + " %4.1f B/id written (checksum %x)%n",
                idCount / 1_000_000,
                (System.nanoTime() - startNanos) / (double) count,
                foregroundNanos / (double) count,
                statistics.runCount(),
                statistics.filterBytes() >> 20,
                (statistics.runReadCount() - startReadCount) * 1000.0 / count,
                statistics.writtenBytes() / (double) idCount,
                prefetchSum & 0xF);
    }

    private void insertGroup() {
        for (int item = 0; item < GROUP_SIZE; item++) {
            hashes[item] = hashId(idCount + item);
        }
        prefetchSum += index.prefetchAll(hashes, GROUP_SIZE);
        for (long endCount = idCount + GROUP_SIZE; idCount < endCount; idCount++) {
            checkLocation(index.findOrInsert(hashId(idCount), idCount * RECORD_BYTES, location -> false), -1);
        }
        checkDuplicate(index, idCount - 1 - random.nextLong(Math.min(idCount, RETRY_WINDOW_IDS)));
    }

    private void startCheckpoint() {
        runtime.runUntil(index::doWork, () -> manifests.size() == checkpointCount);
        checkpointCount++;
        index.checkpoint(manifest -> {
            manifests.add(manifest);
            index.confirmCheckpoint();
        });
    }

    private byte[] closeIndex() {
        startCheckpoint();
        runtime.runUntil(index::doWork, () -> manifests.size() == checkpointCount);
        index.close();
        runtime.runCompletions();
        return manifests.getLast();
    }

    private static void measureReopening(BenchmarkRuntime runtime, byte[] manifest, long idCount, long memoryBytes) {
        long startNanos = System.nanoTime();
        var index = new IdIndex(runtime, INDEX_DIRECTORY, manifest, memoryBytes);
        System.out.printf("open: %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
        startNanos = System.nanoTime();
        new SplittableRandom(2).longs(LOOKUP_COUNT, 0, idCount).forEach(id -> checkDuplicate(index, id));
        System.out.printf(
                "old duplicate: %.1f us, %.1f run reads%n",
                (System.nanoTime() - startNanos) / 1e3 / LOOKUP_COUNT,
                index.getStatistics().runReadCount() / (double) LOOKUP_COUNT);
        long diskBytes = 0;
        for (String name : runtime.getDisk().list(INDEX_DIRECTORY)) {
            try (var file = runtime.getDisk().open(INDEX_DIRECTORY + "/" + name)) {
                diskBytes += file.getSize();
            }
        }
        System.out.printf("disk: %.2f B/id%n", diskBytes / (double) idCount);
        index.close();
    }

    private static long hashId(long id) {
        return AccountTable.hashAccount(id);
    }

    private static void checkDuplicate(IdIndex index, long id) {
        long expected = id * RECORD_BYTES;
        checkLocation(index.findOrInsert(hashId(id), 0, location -> location == expected), expected);
    }

    private static void checkLocation(long location, long expected) {
        if (location != expected) {
            throw new IllegalStateException("index returned location=" + location + ", expected=" + expected);
        }
    }
}
