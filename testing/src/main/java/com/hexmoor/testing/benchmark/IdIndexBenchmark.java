package com.hexmoor.testing.benchmark;

import com.hexmoor.server.ledger.ids.IdIndex;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Fills an id index, retrying 0.5% of the ids, then reopens it and retries old ids. It checks every answer. Arguments: a
 * data directory, the id count in millions, the memory budget in MiB, and optionally "random" (default) or "ordered".
 */
public final class IdIndexBenchmark {
    private static final int GROUP_SIZE = 200;
    private static final int BATCH_SIZE = 2000;
    private static final int REPORT_COUNT = 10;
    private static final int CHECKPOINT_INTERVAL_IDS = 30_000_000;
    private static final int RETRY_WINDOW_IDS = 1_000_000;
    private static final int OLD_RETRY_COUNT = 200_000;

    private final IdIndexDriver driver;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> manifests = new ArrayList<>();
    private long idCount;
    private int checkpointCount;

    private IdIndexBenchmark(IdIndexDriver driver) {
        this.driver = driver;
    }

    public static void main(String[] arguments) throws IOException {
        var runtime = new BenchmarkRuntime(Path.of(arguments[0]), 1, Map.of());
        long idCount = Long.parseLong(arguments[1]) * 1_000_000;
        long memoryBytes = Long.parseLong(arguments[2]) << 20;
        String idKind = arguments.length > 3 ? arguments[3] : "random";
        boolean isOrdered = idKind.equals("ordered");
        if (!isOrdered && !idKind.equals("random")) {
            throw new IllegalArgumentException("the id kind must be random or ordered, but is " + idKind);
        }
        byte[] manifest =
                new IdIndexBenchmark(new IdIndexDriver(runtime, null, memoryBytes, isOrdered)).fillIndex(idCount);
        // A restarted process does not pay for collecting the first index.
        ManagementFactory.getMemoryMXBean().gc();
        long startNanos = System.nanoTime();
        var reopened = new IdIndexDriver(runtime, manifest, memoryBytes, isOrdered);
        System.out.printf("open: %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
        measureOldRetries(reopened, idCount);
        long diskBytes = 0;
        for (String name : runtime.getDisk().list(IdIndexDriver.DIRECTORY)) {
            try (var file = runtime.getDisk().open(IdIndexDriver.DIRECTORY + "/" + name)) {
                diskBytes += file.getSize();
            }
        }
        System.out.printf("disk: %.2f B/id%n", diskBytes / (double) idCount);
    }

    private byte[] fillIndex(long count) {
        long startCpuNanos = getCpuNanos();
        for (int report = 0; report < REPORT_COUNT; report++) {
            measureInsertions(count / REPORT_COUNT);
        }
        driver.awaitChecks();
        startCheckpoint();
        driver.runUntil(() -> manifests.size() == checkpointCount);
        driver.index.close();
        System.out.printf("total: %.1f ns of CPU per id%n", (getCpuNanos() - startCpuNanos) / (double) count);
        return manifests.getLast();
    }

    private void measureInsertions(long count) {
        long startNanos = System.nanoTime();
        long startReadCount = driver.index.getStatistics().readCount();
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
            driver.runUntil(() -> !driver.index.isBacklogged());
        }
        IdIndex.Statistics statistics = driver.index.getStatistics();
        System.out.printf(
                "%5dM ids: %6.1f ns/id (%6.1f in claims), %2d runs, filter %4d MiB, %8.3f reads per 1,000 ids,"
                        + " %4.1f B/id written (checksum %x)%n",
                idCount / 1_000_000,
                (System.nanoTime() - startNanos) / (double) count,
                foregroundNanos / (double) count,
                statistics.runCount(),
                statistics.filterBytes() >> 20,
                (statistics.readCount() - startReadCount) * 1000.0 / count,
                statistics.writtenBytes() / (double) idCount,
                driver.prefetchSum & 0xF);
    }

    private void insertGroup() {
        driver.claimIds(idCount + 1, GROUP_SIZE);
        idCount += GROUP_SIZE;
        driver.retryId(idCount - random.nextLong(Math.min(idCount, RETRY_WINDOW_IDS)));
    }

    private void startCheckpoint() {
        driver.runUntil(() -> manifests.size() == checkpointCount);
        checkpointCount++;
        driver.index.checkpoint(manifest -> {
            manifests.add(manifest);
            driver.index.confirmCheckpoint();
        });
    }

    private static void measureOldRetries(IdIndexDriver driver, long idCount) {
        var random = new SplittableRandom(2);
        long startNanos = System.nanoTime();
        for (int batch = 0; batch < OLD_RETRY_COUNT / BATCH_SIZE; batch++) {
            random.longs(BATCH_SIZE, 1, idCount + 1).forEach(driver::retryId);
            driver.runUntil(() -> !driver.index.isBacklogged());
        }
        driver.awaitChecks();
        System.out.printf(
                "old retry: %.1f us, %.1f reads%n",
                (System.nanoTime() - startNanos) / 1e3 / OLD_RETRY_COUNT,
                driver.index.getStatistics().readCount() / (double) OLD_RETRY_COUNT);
        driver.index.close();
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
