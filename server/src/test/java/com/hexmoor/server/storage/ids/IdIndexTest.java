package com.hexmoor.server.storage.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IdIndexTest {
    private static final String DIRECTORY = "USD/ids";

    private static final int DISK_RESERVE_BYTES = 1 << 20;
    private static final int RUN_ENTRY_COUNT = 40_000;

    private record Entry(long hash, long location) {}

    private record Checkpoint(byte[] manifest, int entryCount) {}

    /** An index and the list of its expected entries. */
    private static final class Fixture {
        final ComponentHarness harness;
        final Random random;
        final long memoryBytes;
        final List<Entry> entries = new ArrayList<>();
        IdIndex index;
        Checkpoint confirmed = new Checkpoint(null, 0);
        Checkpoint unconfirmed;
        boolean isCheckpointing;
        long nextLocation;
        int collisionPercent = 3;

        Fixture(long seed, long memoryBytes) {
            this(seed, memoryBytes, Map.of());
        }

        Fixture(long seed, long memoryBytes, Map<String, String> settings) {
            this.harness = new ComponentHarness(seed, settings);
            this.random = new Random(seed);
            this.memoryBytes = memoryBytes;
            openIndex(confirmed);
        }

        void openIndex(Checkpoint checkpoint) {
            index = new IdIndex(harness.getRuntime(), DIRECTORY, checkpoint.manifest, memoryBytes);
            harness.setWork(index::doWork);
            confirmed = checkpoint;
            unconfirmed = null;
            isCheckpointing = false;
        }

        void insertHash(long hash) {
            index.prefetch(hash);
            index.prefetchAll(new long[] {hash}, 1);
            nextLocation += 1 + random.nextInt(100);
            assertThat(index.findOrInsert(hash, nextLocation, location -> false))
                    .isEqualTo(-1);
            entries.add(new Entry(hash, nextLocation));
        }

        void insertEntries(int count) {
            for (int inserted = 0; inserted < count; inserted++) {
                boolean collides = !entries.isEmpty() && random.nextInt(100) < collisionPercent;
                insertHash(collides ? chooseEntry().hash : random.nextLong());
            }
        }

        Entry chooseEntry() {
            return entries.get(random.nextInt(entries.size()));
        }

        void startCheckpoint() {
            int entryCount = entries.size();
            isCheckpointing = true;
            index.checkpoint(manifest -> {
                unconfirmed = new Checkpoint(manifest, entryCount);
                isCheckpointing = false;
            });
        }

        void confirmCheckpoint() {
            confirmed = unconfirmed;
            unconfirmed = null;
            index.confirmCheckpoint();
        }

        void completeCheckpoint() {
            startCheckpoint();
            harness.runUntil(() -> !isCheckpointing);
            confirmCheckpoint();
        }

        void runRandomStep(int maxInsertCount) {
            insertEntries(1 + random.nextInt(maxInsertCount));
            Entry entry = chooseEntry();
            assertThat(index.findOrInsert(entry.hash, 0, location -> location == entry.location))
                    .isEqualTo(entry.location);
            if (unconfirmed != null && random.nextBoolean()) {
                confirmCheckpoint();
            } else if (!isCheckpointing && random.nextInt(4) == 0) {
                startCheckpoint();
            }
            harness.runFor(random.nextLong(1L << random.nextInt(1, 27)));
        }

        /** Reopens either manifest that a restart could find, and checks that the index holds exactly its entries. */
        void restartAndCheck() {
            harness.restartAfterPowerLoss();
            openIndex(unconfirmed != null && random.nextBoolean() ? unconfirmed : confirmed);
            List<Entry> lost = entries.subList(confirmed.entryCount, entries.size());
            assertThat(lost).noneMatch(this::containsEntry);
            lost.clear();
            checkEntries();
        }

        void checkEntries() {
            assertThat(index.getEntryCount()).isEqualTo(entries.size());
            assertThat(entries).allMatch(this::containsEntry);
        }

        boolean containsEntry(Entry entry) {
            return index.find(entry.hash, location -> location == entry.location) == entry.location;
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aConfiguredBudgetIsAllocatedAtOpeningAndNeverGrows(long seed) {
        long memoryBytes = (13 + seed) << 10;
        var fixture = new Fixture(seed, memoryBytes, Map.of("id_memory_percent", "33"));
        long filterBytes = fixture.index.getStatistics().filterBytes();
        assertThat(filterBytes).isBetween(memoryBytes / 3, memoryBytes);
        for (int round = 0; round < 2; round++) {
            for (int step = 0; step < 100; step++) {
                fixture.runRandomStep(40);
            }
            fixture.checkEntries();
            assertThat(fixture.index.getStatistics().filterBytes()).isEqualTo(filterBytes);
            fixture.restartAndCheck();
        }
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesModelAcrossPowerLosses(long seed) {
        var fixture = new Fixture(seed, 1L << (10 + seed % 8));
        for (int round = 0; round < 3; round++) {
            for (int step = 0; step < 100; step++) {
                fixture.runRandomStep(40);
            }
            fixture.checkEntries();
            fixture.restartAndCheck();
        }
    }

    @Test
    void survivesPowerLossAtEveryDiskOperation() {
        boolean hasCrashed = true;
        int operationCount = 0;
        for (; hasCrashed; operationCount++) {
            var fixture = new Fixture(7, 4096);
            fixture.harness.getDisk().crashAfterOperations(operationCount);
            for (int step = 0; step < 150 && fixture.harness.getMachine().isActive(); step++) {
                fixture.runRandomStep(8);
            }
            hasCrashed = !fixture.harness.getMachine().isActive();
            fixture.restartAndCheck();
        }
        assertThat(operationCount).isGreaterThan(100);
    }

    @Test
    void boundsRunsReadsAndBytesAtScale() {
        var fixture = new Fixture(1, 4 << 20);
        fixture.collisionPercent = 0;
        for (int batch = 0; batch < 400; batch++) {
            fixture.insertEntries(1000);
            fixture.harness.runFor(Scheduler.SECOND / 100);
            fixture.harness.runUntil(() -> !fixture.index.isBacklogged());
        }
        fixture.harness.runFor(60 * Scheduler.SECOND);
        fixture.completeCheckpoint();
        fixture.harness.runFor(60 * Scheduler.SECOND);
        IdIndex.Statistics statistics = fixture.index.getStatistics();
        assertThat(statistics.runCount()).isLessThan(15);
        assertThat(statistics.runReadCount()).isLessThan(1000);
        assertThat(fixture.harness.getDisk().list(DIRECTORY).size()).isLessThan(15 + 8);
        assertThat(fixture.harness.getDisk().getUsedBytes()).isLessThan(10 * 400_000);
        fixture.checkEntries();
        fixture.restartAndCheck();
    }

    @Test
    void filterStopsGrowingAtMemoryBudget() {
        var fixture = new Fixture(2, 16 << 10);
        for (int batch = 0; batch < 200; batch++) {
            fixture.insertEntries(100);
            fixture.harness.runFor(Scheduler.SECOND);
        }
        assertThat(fixture.index.getStatistics().filterBytes()).isBetween(8L << 10, 16L << 10);
        assertThat(fixture.index.isBacklogged()).isFalse();
        fixture.checkEntries();
    }

    @Test
    void findsEqualHashesAcrossBlocksAndExtremeValues() {
        var fixture = new Fixture(3, 1 << 20);
        for (int index = 0; index < 1300; index++) {
            fixture.insertHash(42L << 32);
        }
        fixture.insertHash(0);
        fixture.nextLocation = (1L << 48) - 1000;
        fixture.insertHash(-1);
        fixture.insertHash(1L << 16);
        fixture.checkEntries();
        fixture.completeCheckpoint();
        fixture.restartAndCheck();
    }

    @Test
    void reportsBacklogUntilBuffersAreWritten() {
        var fixture = new Fixture(4, 4096);
        fixture.insertEntries(100);
        assertThat(fixture.index.isBacklogged()).isTrue();
        fixture.harness.runUntil(() -> !fixture.index.isBacklogged());
        fixture.checkEntries();
    }

    @Test
    void openingDetectsFlippedBitAtEveryOffsetAndMissingFile() {
        var fixture = new Fixture(5, 1 << 16);
        fixture.insertEntries(30);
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
    void lookupAndMergeDetectFlippedBit() {
        var fixture = new Fixture(6, 1 << 20);
        fixture.collisionPercent = 0;
        fixture.insertEntries(30);
        fixture.completeCheckpoint();
        fixture.harness.getDisk().flipBit(fixture.harness.getDisk().listPaths().getFirst(), 50, 0);
        assertThatThrownBy(fixture::checkEntries).isInstanceOf(CorruptDataException.class);
        for (int run = 0; run < 7; run++) {
            fixture.insertEntries(1);
            fixture.completeCheckpoint();
        }
        assertThatThrownBy(() -> fixture.harness.runFor(10 * Scheduler.SECOND))
                .isInstanceOf(CorruptDataException.class);
    }

    @Test
    void mergeStartsOnlyIfItsOutputLeavesTheDiskReserve() {
        Fixture fixture = createFixtureBeforeMerge();
        var disk = fixture.harness.getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() * 3 / 2 + DISK_RESERVE_BYTES);
        fixture.insertEntries(RUN_ENTRY_COUNT);
        fixture.harness.runFor(10 * Scheduler.SECOND);
        assertThat(fixture.index.getStatistics().runCount()).isEqualTo(8);
        assertThat(disk.list(DIRECTORY)).hasSize(8);
        assertThat(disk.getFreeBytes()).isGreaterThanOrEqualTo(DISK_RESERVE_BYTES);

        disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        fixture.insertEntries(RUN_ENTRY_COUNT);
        fixture.harness.runUntil(() -> fixture.index.getStatistics().runCount() == 1);
        fixture.checkEntries();
    }

    @Test
    void mergePausesWhileFreeSpaceIsBelowTheDiskReserve() {
        Fixture fixture = createFixtureBeforeMerge();
        var disk = fixture.harness.getDisk();
        fixture.insertEntries(RUN_ENTRY_COUNT);
        fixture.harness.runUntil(() -> disk.list(DIRECTORY).size() == 9);
        disk.setCapacityBytes(disk.getUsedBytes() + DISK_RESERVE_BYTES - 1);
        fixture.harness.runFor(10 * Scheduler.SECOND);
        assertThat(fixture.index.getStatistics().runCount()).isEqualTo(8);

        disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        fixture.harness.getCluster().getScheduler().runFor(Scheduler.SECOND);
        assertThat(fixture.index.getStatistics().runCount()).isEqualTo(1);
        fixture.checkEntries();
    }

    /** Returns an index of seven runs. The eighth starts a merge whose output is about twice DISK_RESERVE_BYTES. */
    private static Fixture createFixtureBeforeMerge() {
        var fixture = new Fixture(
                9,
                16 << 20,
                Map.of(
                        "id_buffer_entries", String.valueOf(RUN_ENTRY_COUNT),
                        "replica_disk_reserve_bytes", String.valueOf(DISK_RESERVE_BYTES)));
        fixture.collisionPercent = 0;
        for (int run = 0; run < 7; run++) {
            fixture.insertEntries(RUN_ENTRY_COUNT);
            fixture.harness.runFor(10 * Scheduler.SECOND);
        }
        assertThat(fixture.index.getStatistics().runCount()).isEqualTo(7);
        return fixture;
    }

    @Test
    void closedIndexLeavesDirectoryToItsSuccessor() {
        var fixture = new Fixture(8, 4096);
        fixture.insertEntries(100);
        fixture.index.doWork(fixture.harness.getRuntime().getNanoTime());
        fixture.index.close();
        fixture.entries.clear();
        fixture.openIndex(fixture.confirmed);
        fixture.harness.runFor(10 * Scheduler.SECOND);
        assertThat(fixture.harness.getDisk().listPaths()).isEmpty();
    }
}
