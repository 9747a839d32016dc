package com.hexmoor.server.ledger.ids;

import static com.hexmoor.server.ledger.ids.IdIndexFixture.DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdIndexTest {
    private static final int DISK_RESERVE_BYTES = 1 << 20;
    private static final int RUN_ENTRY_COUNT = 30_000;

    static LongStream listSeeds() {
        return LongStream.range(0, 28);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesModelAcrossPowerLossesAndArchiveFaults(long seed) {
        var fixture = new IdIndexFixture(
                seed,
                1L << (10 + seed % 6),
                Map.of(
                        "archive_url", "file:/archive",
                        "id_partition_positions", String.valueOf(50 << (seed % 4)),
                        "id_interval_limit", String.valueOf(16 << (seed % 5))));
        IdPattern pattern = List.of(IdPattern.values()).get((int) seed % IdPattern.values().length);
        for (int round = 0; round < 4; round++) {
            fixture.getArchive().setFailureProbability(fixture.random.nextInt(3) / 2.0 * (round % 2));
            for (int step = 0; step < 80; step++) {
                fixture.runRandomStep(pattern, 40);
                fixture.commitFiles();
                fixture.localHistoryPosition = fixture.log.size() / 2;
            }
            fixture.restartAfterPowerLoss();
        }
        fixture.getArchive().setFailureProbability(0);
        fixture.checkLookups(1);
    }

    @Test
    void survivesPowerLossAtEveryDiskOperation() {
        boolean hasCrashed = true;
        int operationCount = 0;
        for (; hasCrashed; operationCount++) {
            var fixture = new IdIndexFixture(7, 32 << 10, Map.of("id_partition_positions", "128"));
            fixture.harness.getDisk().crashAfterOperations(operationCount);
            for (int step = 0; step < 40 && fixture.harness.getMachine().isActive(); step++) {
                fixture.runRandomStep(IdPattern.COUNTER, 70);
            }
            hasCrashed = !fixture.harness.getMachine().isActive();
            assertThat(hasCrashed || !fixture.listFiles(".summary").isEmpty()).isTrue();
            fixture.restartAfterPowerLoss();
            fixture.checkLookups(7);
        }
        assertThat(operationCount).isGreaterThan(100);
    }

    @Test
    void aConfiguredBudgetIsAllocatedAtOpeningAndNeverGrows() {
        long memoryBytes = 16 << 10;
        var fixture = new IdIndexFixture(1, memoryBytes, Map.of("id_memory_percent", "33"));
        long filterBytes = fixture.index.getStatistics().filterBytes();
        assertThat(filterBytes).isBetween(memoryBytes / 3, memoryBytes);
        fixture.submitSteadily(IdPattern.RANDOM, 5000);
        assertThat(fixture.index.getStatistics().filterBytes()).isEqualTo(filterBytes);
    }

    @Test
    void randomIdsWithinTheBudgetRarelyNeedColdChecks() {
        var fixture = new IdIndexFixture(1, 4 << 20, Map.of("id_partition_positions", "16384"));
        fixture.harness.getDisk().setPageCache(SimulatedDisk.PageCache.EMPTY);
        fixture.submitSteadily(IdPattern.RANDOM, 200_000);
        fixture.completeCheckpoint();
        fixture.harness.runFor(10 * Scheduler.SECOND);
        IdIndex.Statistics statistics = fixture.index.getStatistics();
        assertThat(statistics.runCount()).isLessThan(24);
        assertThat(statistics.checkCount()).isLessThan(100);
        assertThat(fixture.listFiles(".partition")).isEmpty();
        assertThat(fixture.harness.getDisk().getUsedBytes()).isLessThan(12 * 200_000);
        fixture.restartAfterPowerLoss();
        fixture.checkLookups(10);
    }

    @Test
    void onePrincipalsIdsCostAnotherNoColdChecks() {
        long ownCheckCount = countChecksAfterOtherIds(0);
        assertThat(ownCheckCount).isLessThan(10);
        assertThat(countChecksAfterOtherIds(100_000))
                .as("cold checks beside another principal")
                .isLessThan(10);
    }

    @Test
    void onePrincipalsIdsCostALargeOneNoColdChecks() {
        assertThat(countChecksOfLargePrincipal(0)).isLessThan(10);
        assertThat(countChecksOfLargePrincipal(50_000))
                .as("cold checks of a large principal")
                .isLessThan(10);
    }

    /** Principals of many sizes are evicted one after another, and the smallest never. */
    @Test
    void findsRetainedAndEvictedIdsThroughPowerLosses() {
        var fixture =
                new IdIndexFixture(8, 32 << 10, Map.of("id_partition_positions", "1024", "id_buffer_entries", "256"));
        fixture.harness.getDisk().setPageCache(SimulatedDisk.PageCache.EMPTY);
        for (int round = 0; round < 12; round++) {
            for (int step = 0; step < 40; step++) {
                for (int count = 0; count < 100; count++) {
                    long principal = 10L + Long.numberOfTrailingZeros(fixture.random.nextLong());
                    fixture.submit(
                            IdPattern.createKey(principal, fixture.random.nextLong(), fixture.random.nextLong()));
                }
                fixture.runRandomStep(IdPattern.MIXED, 80);
            }
            fixture.restartAfterPowerLoss();
        }
        fixture.checkLookups(1);
        assertThat(fixture.index.getStatistics().coldCount()).isPositive();
        long previousCount = fixture.index.getStatistics().checkCount();
        for (int count = 0; count < 100; count++) {
            fixture.submit(IdPattern.createKey(18, fixture.random.nextLong(), fixture.random.nextLong()));
        }
        fixture.awaitChecks();
        assertThat(fixture.index.getStatistics().checkCount() - previousCount).isLessThan(10);
    }

    /** Returns the cold checks of the last 1,000 of one principal's 8,000 random ids. */
    private static long countChecksOfLargePrincipal(int otherIdCount) {
        var fixture =
                new IdIndexFixture(2, 64 << 10, Map.of("id_partition_positions", "4096", "id_buffer_entries", "1024"));
        fixture.harness.getDisk().setPageCache(SimulatedDisk.PageCache.EMPTY);
        for (int round = 0; round < 7; round++) {
            countChecksOfNewIds(fixture);
        }
        fixture.submitSteadily(IdPattern.RANDOM, otherIdCount);
        return countChecksOfNewIds(fixture);
    }

    /** Returns the cold checks of one principal's 2,000 random ids, which precede and follow those of another. */
    private static long countChecksAfterOtherIds(int otherIdCount) {
        var fixture =
                new IdIndexFixture(2, 64 << 10, Map.of("id_partition_positions", "4096", "id_buffer_entries", "1024"));
        fixture.harness.getDisk().setPageCache(SimulatedDisk.PageCache.EMPTY);
        long checkCount = countChecksOfNewIds(fixture);
        fixture.submitSteadily(IdPattern.RANDOM, otherIdCount);
        return checkCount + countChecksOfNewIds(fixture);
    }

    private static long countChecksOfNewIds(IdIndexFixture fixture) {
        long previousCount = fixture.index.getStatistics().checkCount();
        for (int number = 0; number < 1000; number++) {
            fixture.submit(IdPattern.createKey(7, fixture.random.nextLong(), fixture.random.nextLong()));
            fixture.harness.runFor(Scheduler.SECOND / 400);
        }
        fixture.awaitChecks();
        return fixture.index.getStatistics().checkCount() - previousCount;
    }

    @Test
    void freshIdsInCachedRunsNeedNoColdCheck() {
        var fixture = createFixturePastTheFilter(SimulatedDisk.PageCache.FULL);
        assertThat(fixture.index.getStatistics().checkCount()).isZero();
        assertThat(fixture.index.getReadAhead().isEnabled()).isFalse();
    }

    @Test
    void readAheadLeavesNoColdCheckForFreshIdsOrRetries() {
        var fixture = createFixturePastTheFilter(SimulatedDisk.PageCache.EMPTY);
        assertThat(fixture.index.getReadAhead().isEnabled()).isTrue();
        long checkCount = fixture.index.getStatistics().checkCount();
        fixture.submitAfterReadAhead(
                IntStream.range(0, 100)
                        .mapToObj(number -> number % 2 == 0
                                ? fixture.log.get(100 * number)
                                : IdPattern.RANDOM.createKey(0, fixture.random))
                        .toList(),
                1);
        assertThat(fixture.index.getStatistics().checkCount()).isEqualTo(checkCount);
    }

    /** Each id is used twice after both of its searches, so far apart that its first use may be flushed or evicted by then. */
    @ParameterizedTest
    @ValueSource(ints = {10, 600, 12_000})
    void readAheadDoesNotHideALaterClaim(int distance) {
        var fixture = createFixturePastTheFilter(SimulatedDisk.PageCache.PARTIAL);
        List<IdKey> keys = Stream.generate(() -> IdPattern.RANDOM.createKey(0, fixture.random))
                .limit(distance)
                .toList();
        fixture.submitAfterReadAhead(
                Collections.nCopies(2, keys).stream().flatMap(List::stream).toList(), Scheduler.SECOND / 200);
        fixture.checkLookups(50);
    }

    private static IdIndexFixture createFixturePastTheFilter(SimulatedDisk.PageCache pageCache) {
        var fixture =
                new IdIndexFixture(2, 16 << 10, Map.of("id_partition_positions", "1024", "id_buffer_entries", "256"));
        fixture.harness.getDisk().setPageCache(pageCache);
        fixture.submitSteadily(IdPattern.RANDOM, 15_000);
        fixture.harness.runFor(Scheduler.SECOND);
        assertThat(fixture.index.getStatistics().coldCount()).isPositive();
        return fixture;
    }

    @Test
    void randomIdsCostOneReadUntilTheColdRunIsLarge() {
        var fixture = createFixturePastTheFilter(SimulatedDisk.PageCache.EMPTY);
        long previousReadCount = fixture.index.getStatistics().readCount();
        fixture.submitSteadily(IdPattern.RANDOM, 20_000);
        // One id in 32 has the version of a UUID, and its small domain stays in the filter.
        assertThat(fixture.index.getStatistics().readCount() - previousReadCount)
                .isBetween(19_000L, 21_500L);
    }

    @Test
    void randomIdsPastTheBudgetCostAtMostTwoReads() {
        long memoryBytes = 64 << 10;
        var fixture = new IdIndexFixture(
                2, memoryBytes, Map.of("id_partition_positions", "4096", "id_buffer_entries", "1024"));
        fixture.submitSteadily(IdPattern.RANDOM, 150_000);
        long previousReadCount = fixture.index.getStatistics().readCount();
        fixture.submitSteadily(IdPattern.RANDOM, 150_000);
        IdIndex.Statistics statistics = fixture.index.getStatistics();
        assertThat(statistics.readCount() - previousReadCount).isBetween(150_000L, 300_000L);
        assertThat(statistics.filterBytes()).isLessThan(memoryBytes);
        assertThat(statistics.hotCount()).isLessThan(20_000);
        fixture.checkLookups(10);
    }

    @Test
    void findsEqualHashesAcrossPagesAndExtremeValues() {
        var fixture = new IdIndexFixture(3, 1 << 20, Map.of());
        for (long hash : new long[] {0, 42L << 56, -1}) {
            for (int count = 0; count < 400; count++) {
                fixture.submit(new IdKey(hash, 1, hash, count - 200));
            }
        }
        fixture.submitFresh(IdPattern.RANDOM, 1000);
        fixture.completeCheckpoint();
        fixture.restartAfterPowerLoss();
        fixture.checkLookups(1);
        assertThat(fixture.lookUp(new IdKey(-1, 1, -1, 1000))).isEqualTo(IdIndex.NOT_FOUND);
    }

    @Test
    void reportsBacklogUntilBuffersAreWritten() {
        var fixture = new IdIndexFixture(4, 4096, Map.of());
        fixture.submitFresh(IdPattern.RANDOM, 5000);
        assertThat(fixture.index.isBacklogged()).isTrue();
        fixture.harness.runUntil(() -> !fixture.index.isBacklogged());
        fixture.checkLookups(1);
    }

    @Test
    void reportsBacklogUntilTheFilterHasGrown() {
        var fixture = new IdIndexFixture(4, 32 << 20, Map.of());
        fixture.submitFresh(IdPattern.RANDOM, 30_000);
        assertThat(fixture.index.isBacklogged()).isTrue();
        fixture.harness.runUntil(() -> !fixture.index.isBacklogged());
        assertThat(fixture.index.getStatistics().filterBytes()).isGreaterThan(4 * 30_000);
    }

    @Test
    void openingDetectsFlippedBitAtEveryOffsetAndMissingFile() {
        var fixture = new IdIndexFixture(5, 1 << 16, Map.of());
        fixture.submitFresh(IdPattern.RANDOM, 30);
        fixture.completeCheckpoint();
        var disk = fixture.harness.getDisk();
        String path = disk.listPaths().getFirst();
        for (int offset = 0; offset < disk.getSize(path); offset++) {
            disk.flipBit(path, offset, offset % 8);
            assertThatThrownBy(() -> fixture.openIndex(fixture.confirmed)).isInstanceOf(CorruptDataException.class);
            disk.flipBit(path, offset, offset % 8);
        }
        disk.delete(path);
        assertThatThrownBy(() -> fixture.openIndex(fixture.confirmed)).hasMessageContaining("is missing");
    }

    @Test
    void coldCheckDetectsFlippedBit() {
        IdIndexFixture fixture = createFixtureWithDamagedRun();
        assertThatThrownBy(() -> fixture.checkLookups(1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void mergeDetectsFlippedBit() {
        IdIndexFixture fixture = createFixtureWithDamagedRun();
        assertThatThrownBy(() -> {
                    for (int run = 0; run < 8; run++) {
                        fixture.submitFresh(IdPattern.RANDOM, 1);
                        fixture.completeCheckpoint();
                    }
                })
                .isInstanceOf(CorruptDataException.class);
    }

    @Test
    void mergeStartsOnlyIfItsOutputLeavesTheDiskReserve() {
        IdIndexFixture fixture = createFixtureBeforeMerge();
        var disk = fixture.harness.getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() * 3 / 2 + DISK_RESERVE_BYTES);
        fixture.submitFresh(IdPattern.RANDOM, RUN_ENTRY_COUNT);
        flushRun(fixture);
        assertThat(fixture.index.getStatistics().runCount()).isEqualTo(8);
        assertThat(disk.list(DIRECTORY)).hasSize(8);
        assertThat(disk.getFreeBytes()).isGreaterThanOrEqualTo(DISK_RESERVE_BYTES);

        disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        fixture.submitFresh(IdPattern.RANDOM, RUN_ENTRY_COUNT);
        fixture.harness.runUntil(() -> fixture.index.getStatistics().runCount() == 1);
        fixture.checkLookups(100);
    }

    @Test
    void mergePausesWhileFreeSpaceIsBelowTheDiskReserve() {
        IdIndexFixture fixture = createFixtureBeforeMerge();
        var disk = fixture.harness.getDisk();
        fixture.submitFresh(IdPattern.RANDOM, RUN_ENTRY_COUNT);
        fixture.harness.runUntil(() -> disk.list(DIRECTORY).size() == 9);
        disk.setCapacityBytes(disk.getUsedBytes() + DISK_RESERVE_BYTES - 1);
        fixture.harness.runFor(10 * Scheduler.SECOND);
        assertThat(fixture.index.getStatistics().runCount()).isEqualTo(8);

        disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        fixture.harness.getCluster().getScheduler().runFor(Scheduler.SECOND);
        assertThat(fixture.index.getStatistics().runCount()).isEqualTo(1);
        fixture.checkLookups(100);
    }

    @Test
    void closedIndexLeavesDirectoryToItsSuccessor() {
        var fixture = new IdIndexFixture(8, 4096, Map.of());
        fixture.submitFresh(IdPattern.RANDOM, 100);
        fixture.index.doWork(fixture.harness.getRuntime().getNanoTime());
        fixture.index.close();
        fixture.openIndex(fixture.confirmed);
        fixture.harness.runFor(10 * Scheduler.SECOND);
        assertThat(fixture.harness.getDisk().listPaths()).isEmpty();
    }

    private static IdIndexFixture createFixtureWithDamagedRun() {
        var fixture = new IdIndexFixture(6, 1 << 20, Map.of());
        fixture.submitFresh(IdPattern.RANDOM, 30);
        fixture.completeCheckpoint();
        fixture.harness.getDisk().flipBit(fixture.listFiles(".run").getFirst(), 50, 0);
        return fixture;
    }

    /** Returns an index of seven runs. The eighth starts a merge whose output is over twice DISK_RESERVE_BYTES. */
    private static IdIndexFixture createFixtureBeforeMerge() {
        var fixture = new IdIndexFixture(
                9,
                16 << 20,
                Map.of(
                        "id_buffer_entries", String.valueOf(RUN_ENTRY_COUNT),
                        "replica_disk_reserve_bytes", String.valueOf(DISK_RESERVE_BYTES)));
        for (int run = 0; run < 7; run++) {
            fixture.submitFresh(IdPattern.RANDOM, RUN_ENTRY_COUNT);
            flushRun(fixture);
        }
        assertThat(fixture.index.getStatistics().runCount()).isEqualTo(7);
        return fixture;
    }

    private static void flushRun(IdIndexFixture fixture) {
        fixture.harness.runFor(10 * Scheduler.SECOND);
    }
}
