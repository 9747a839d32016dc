package com.hexmoor.server.ledger.ids;

import static com.hexmoor.server.ledger.ids.IdIndexFixture.DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sealed partitions, their intervals, and the archive. */
class SealedIdsTest {
    @ParameterizedTest
    @EnumSource(names = {"COUNTER", "UUID7", "PREFIXED", "OUTLIERS"})
    void orderedIdsCostNoMemoryReadOrLocalDiskAsTheyAge(IdPattern pattern) {
        IdIndexFixture fixture = createArchivedFixture(pattern, 100_000);
        IdIndex.Statistics statistics = fixture.index.getStatistics();
        // What remains are the filter's false positives, and outliers that fall among earlier ones.
        assertThat(statistics.checkCount()).isLessThan(pattern == IdPattern.OUTLIERS ? 520 : 20);
        assertThat(statistics.hotCount()).isLessThan(1500);
        assertThat(statistics.coldCount()).isZero();
        assertThat(statistics.intervalCount()).isLessThanOrEqualTo(128);
        assertThat(fixture.harness.getDisk().getUsedBytes()).isLessThan(40_000);
        fixture.restartAfterPowerLoss();
        fixture.checkLookups(37);
    }

    @Test
    void thousandsOfPrefixesKeepTheirOwnIntervals() {
        var fixture = new IdIndexFixture(1, 16 << 20, Map.of("id_partition_positions", "10000"));
        fixture.submitSteadily(IdPattern.MANY_PREFIXES, 100_000);
        fixture.completeCheckpoint();
        fixture.harness.runFor(10 * Scheduler.SECOND);
        IdIndex.Statistics statistics = fixture.index.getStatistics();
        assertThat(statistics.intervalCount()).isEqualTo(2000);
        assertThat(statistics.checkCount()).isLessThan(20);
        assertThat(statistics.hotCount()).isLessThanOrEqualTo(12_500);
        fixture.checkLookups(37);
    }

    @Test
    void morePrefixesThanIntervalsAreTreatedAsRandomIds() {
        var fixture = new IdIndexFixture(1, 1 << 20, Map.of("id_partition_positions", "10000"));
        fixture.submitSteadily(IdPattern.MANY_PREFIXES, 100_000);
        assertThat(fixture.listFiles(".partition")).hasSizeLessThanOrEqualTo(1);
        fixture.checkLookups(37);
    }

    /** The second summary closes a gap that the whole catalog keeps, because its first ids are denser. */
    @Test
    void summaryMayBeCoarserThanTheCatalog() {
        var fixture = new IdIndexFixture(1, 1 << 20, Map.of("id_partition_positions", "200"));
        long id = 0;
        for (int partition = 0; partition < 18; partition++) {
            id += partition == 12 ? 12_000_000 : 0;
            for (int count = 0; count < 200; count++) {
                id += partition < 8 ? 1 : 1000;
                fixture.submit(IdPattern.createKey(1, 0, id));
            }
            fixture.completeCheckpoint();
            fixture.harness.runFor(Scheduler.SECOND);
        }
        assertThat(fixture.listFiles(".summary")).hasSize(2);
        assertThat(fixture.index.getStatistics().intervalCount()).isEqualTo(2);
        fixture.restartAfterPowerLoss();
        fixture.checkLookups(7);
    }

    @Test
    void randomIdsStayLocalAndDoNotCoverTheOrderedOnes() {
        IdIndexFixture fixture = createArchivedFixture(IdPattern.MIXED, 150_000);
        IdIndex.Statistics before = fixture.index.getStatistics();
        assertThat(before.coldCount()).isPositive();
        fixture.harness.getDisk().setPageCache(SimulatedDisk.PageCache.EMPTY);
        assertThat(before.coldCount() + before.hotCount()).isBetween(45_000L, 55_000L);

        fixture.getArchive().setFailureProbability(1);
        fixture.submitSteadily(IdPattern.MIXED, 9000);
        assertThat(fixture.index.getStatistics().checkCount() - before.checkCount())
                .isBetween(2500L, 3500L);
    }

    @Test
    void anOutageIsReportedBeforeAnUnorderedIdNeedsTheArchive() {
        IdIndexFixture fixture = createArchivedFixture(IdPattern.MIXED, 10_000);
        assertThat(pollStalled(fixture)).isFalse();
        fixture.getArchive().setFailureProbability(1);
        assertThat(pollStalled(fixture)).isTrue();
        fixture.getArchive().setFailureProbability(0);
        assertThat(pollStalled(fixture)).isFalse();

        fixture.areRecordsAvailable = false;
        // A counter's id is ordered, so it has no digest.
        fixture.submit(
                fixture.log.stream().filter(key -> key.space() == 1).findFirst().orElseThrow());
        assertThat(pollStalled(fixture)).isTrue();
    }

    @Test
    void checksOfOnePartitionShareTheirRequestsToTheArchive() {
        IdIndexFixture fixture = createArchivedFixture(IdPattern.COUNTER, 5000);
        long initialCallCount = fixture.getArchive().getCallCount();
        List.copyOf(fixture.log.subList(0, 1000)).forEach(fixture::submit);
        fixture.awaitChecks();

        assertThat(fixture.getArchive().getCallCount() - initialCallCount).isLessThan(100);
    }

    @Test
    void anOperationNeedsNoArchiveAfterItsLookup() {
        IdIndexFixture fixture = createArchivedFixture(IdPattern.OUTLIERS, 10_000);
        IdKey late = IdPattern.createKey(5, 0, 400);
        assertThat(fixture.lookUp(late)).isEqualTo(IdIndex.NOT_FOUND);
        fixture.getArchive().setFailureProbability(1);
        fixture.submit(late);
        fixture.awaitChecks();

        // The cached absence must not hide the claim once that is archived too.
        fixture.getArchive().setFailureProbability(0);
        fixture.submitSteadily(IdPattern.OUTLIERS, 3000);
        fixture.runArchiveRounds(true);
        assertThat(fixture.lookUp(late)).isEqualTo(10_001);
    }

    @Test
    void aLateArrivalIsClaimedOnceByItsFirstUse() {
        IdIndexFixture fixture = createArchivedFixture(IdPattern.OUTLIERS, 10_000);
        // An outlier took this counter value's turn.
        IdKey late = IdPattern.createKey(5, 0, 400);
        fixture.submit(late);
        fixture.submit(late);
        assertThat(fixture.pendingPositions).hasSize(2);
        assertThat(fixture.lookUp(late)).isEqualTo(10_001);
        fixture.submit(late);
        fixture.awaitChecks();
    }

    @Test
    void aStalledCheckSurvivesSealingAndARestart() {
        IdIndexFixture fixture = createArchivedFixture(IdPattern.OUTLIERS, 10_000);
        fixture.getArchive().setFailureProbability(1);
        fixture.submit(IdPattern.createKey(5, 0, 400));
        for (int batch = 0; batch < 100; batch++) {
            fixture.submitFresh(IdPattern.COUNTER, 100);
            fixture.harness.runFor(Scheduler.SECOND);
            assertThat(fixture.index.isBacklogged()).isFalse();
        }
        assertThat(fixture.index.getStatistics().hotCount()).isLessThan(3500);
        assertThat(fixture.index.getCheckDelayNanos(fixture.harness.getRuntime().getNanoTime()))
                .isGreaterThan(99 * Scheduler.SECOND);
        assertThat(fixture.index.getLocalCheckDelayNanos()).isZero();
        fixture.completeCheckpoint();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.pendingPositions).containsExactly(10_001L);

        fixture.getArchive().setFailureProbability(0);
        fixture.awaitChecks();
        fixture.completeCheckpoint();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.lookUp(IdPattern.createKey(5, 0, 400))).isEqualTo(10_001);
    }

    @ParameterizedTest
    @ValueSource(strings = {".partition", ".summary"})
    void aMissingOrDamagedObjectIsNeverAnAbsentId(String extension) {
        IdIndexFixture fixture = createArchivedFixture(IdPattern.COUNTER, 10_000);
        Map<String, byte[]> objects = fixture.getArchive().getObjects();
        Map<String, byte[]> intact = new TreeMap<>(objects);
        IdKey oldKey = fixture.log.getFirst();
        objects.keySet().removeIf(key -> key.endsWith(extension));
        assertThat(fixture.lookUp(oldKey)).isEqualTo(IdIndex.UNAVAILABLE);

        intact.forEach((key, bytes) -> objects.put(key, key.endsWith(extension) ? new byte[bytes.length] : bytes));
        fixture.submit(oldKey);
        fixture.harness.runFor(10 * Scheduler.SECOND);
        assertThat(fixture.pendingPositions).hasSize(1);
        assertThat(fixture.index.getStatistics().damagedCount()).isPositive();

        objects.putAll(intact);
        fixture.awaitChecks();
    }

    @Test
    void aPartitionStaysLocalUntilATreeHasItAndTheObjectIsIntact() {
        IdIndexFixture fixture = createFixture();
        fixture.submitSteadily(IdPattern.COUNTER, 3500);
        fixture.runArchiveRounds(false);
        assertThat(fixture.listFiles(".partition")).hasSize(3);

        fixture.commitFiles();
        fixture.harness.runFor(10 * Scheduler.SECOND);
        assertThat(fixture.index.getStatistics().unarchivedFileCount()).isZero();
        fixture.getArchive().getObjects().keySet().removeIf(key -> key.endsWith(".partition"));
        fixture.getArchive().setFull(true);
        fixture.runArchiveRounds(true);
        assertThat(fixture.listFiles(".partition")).hasSize(3);

        fixture.getArchive().setFull(false);
        fixture.runArchiveRounds(true);
        assertThat(fixture.listFiles(".partition")).isEmpty();
        fixture.checkLookups(37);
    }

    @Test
    void aRestartDoesNotChangeWhichPartitionsAreSealed() {
        List<List<String>> sealedPaths = new ArrayList<>();
        for (boolean restarts : new boolean[] {false, true}) {
            IdIndexFixture fixture = createFixture();
            fixture.submitSteadily(IdPattern.RANDOM, 5000);
            fixture.completeCheckpoint();
            if (restarts) {
                fixture.restartAfterPowerLoss();
            }
            long space = fixture.log.getFirst().space();
            for (int number = 1; number <= 8000; number++) {
                fixture.submit(IdPattern.createKey(space, 0, number));
                fixture.harness.runFor(Scheduler.SECOND / 400);
            }
            sealedPaths.add(fixture.listFiles(".partition"));
        }
        assertThat(sealedPaths.getLast()).isEqualTo(sealedPaths.getFirst());
    }

    @Test
    void partitionsCountAsLagUntilATreeHasThem() {
        IdIndexFixture fixture = createFixture();
        fixture.getArchive().setFull(true);
        fixture.submitSteadily(IdPattern.COUNTER, 3500);
        fixture.runArchiveRounds(true);
        assertThat(fixture.index.getStatistics().unarchivedFileCount()).isEqualTo(3);
        fixture.getArchive().setFull(false);
        fixture.runArchiveRounds(true);
        assertThat(fixture.index.getStatistics().unarchivedFileCount()).isZero();
    }

    @Test
    void aMissingPartitionThatIsNotArchivedIsCorruption() {
        IdIndexFixture fixture = createFixture();
        fixture.submitSteadily(IdPattern.COUNTER, 1500);
        fixture.harness.getDisk().delete(fixture.listFiles(".partition").getFirst());
        assertThatThrownBy(() -> fixture.lookUp(fixture.log.getFirst())).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void anOftenReadPartitionIsLocalWhileItIsRead() {
        IdIndexFixture fixture = createArchivedFixture(IdPattern.COUNTER, 5000);
        List.copyOf(fixture.log.subList(0, 100)).forEach(fixture::submit);
        fixture.harness.runFor(10 * Scheduler.SECOND);
        assertThat(fixture.listFiles(".partition")).hasSize(1);
        fixture.harness.runFor(200 * Scheduler.SECOND);
        assertThat(fixture.listFiles(".partition")).isEmpty();
    }

    @Test
    void snapshotFilesAndTheArchiveHoldEveryId() {
        IdIndexFixture fixture = createArchivedFixture(IdPattern.MIXED, 10_000);
        fixture.submitSteadily(IdPattern.MIXED, 3000);
        fixture.completeCheckpoint();
        List<String> names = fixture.index.openSnapshotFiles().stream()
                .map(SnapshotFile::name)
                .toList();
        assertThat(names).filteredOn(name -> name.endsWith(".partition")).hasSize(3);
        fixture.harness.restartAfterCrash();
        var disk = fixture.harness.getDisk();
        disk.list(DIRECTORY).stream()
                .filter(name -> !names.contains(name))
                .forEach(name -> disk.delete(DIRECTORY + "/" + name));
        fixture.openIndex(fixture.confirmed);
        fixture.checkLookups(7);
    }

    @Test
    void snapshotKeepsTheFilesThatAreArchivedAndDeletedMeanwhile() {
        IdIndexFixture fixture = createFixture();
        fixture.submitSteadily(IdPattern.COUNTER, 3500);
        fixture.completeCheckpoint();
        List<SnapshotFile> partitions = fixture.index.openSnapshotFiles().stream()
                .filter(file -> file.name().endsWith(".partition"))
                .toList();
        List<byte[]> expected = partitions.stream()
                .map(file -> fixture.harness.getDisk().readFile(DIRECTORY + "/" + file.name()))
                .toList();
        assertThat(expected).hasSize(3);
        SnapshotFile unread = fixture.index.openSnapshotFiles().stream()
                .filter(file -> file.name().endsWith(".partition"))
                .findFirst()
                .orElseThrow();

        fixture.harness.runFor(260 * Scheduler.SECOND);
        fixture.runArchiveRounds(true);
        assertThat(fixture.listFiles(".partition")).isEmpty();

        assertThat(partitions)
                .map(partition -> {
                    byte[] content = new byte[(int) partition.file().getSize()];
                    partition.file().read(0, content, 0, content.length);
                    return content;
                })
                .containsExactlyElementsOf(expected);
        fixture.getArchive().setFailureProbability(1);
        assertThatThrownBy(() -> unread.file().read(0, new byte[1], 0, 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void cancelledLookupsDoNotAccumulateWhileTheArchiveHangs() {
        IdIndexFixture fixture = createArchivedFixture(IdPattern.COUNTER, 1000);
        fixture.areRecordsAvailable = false;
        List<Long> results = new ArrayList<>();
        for (int count = 0; count < 5000; count++) {
            fixture.index.lookUp(fixture.log.get(count % 500), () -> true, results::add);
            fixture.harness.runFor(10 * Scheduler.MILLISECOND);
        }
        assertThat(results).hasSizeGreaterThan(4000).containsOnly(IdIndex.UNAVAILABLE);
    }

    @Test
    void aChangedPartitionLengthIsRefused() {
        IdIndexFixture original = createFixture();
        original.completeCheckpoint();
        var changed = new IdIndexFixture(1, 32 << 10, Map.of("id_partition_positions", "500"));

        assertThatThrownBy(() -> changed.openIndex(original.confirmed))
                .hasMessageContaining("id_partition_positions=500 cannot change");
    }

    private static boolean pollStalled(IdIndexFixture fixture) {
        for (int second = 0; second < 4; second++) {
            fixture.index.pollStatus();
            fixture.harness.runFor(Scheduler.SECOND);
        }
        return fixture.index.pollStatus().isArchiveStalled();
    }

    private static IdIndexFixture createFixture() {
        return new IdIndexFixture(
                1,
                32 << 10,
                Map.of(
                        "archive_url", "file:/archive",
                        "id_partition_positions", "1000",
                        "id_interval_limit", "128",
                        "id_buffer_entries", "500"));
    }

    private static IdIndexFixture createArchivedFixture(IdPattern pattern, int idCount) {
        IdIndexFixture fixture = createFixture();
        fixture.submitSteadily(pattern, idCount);
        // Outliers make some partitions count as often read for a while.
        fixture.harness.runFor(260 * Scheduler.SECOND);
        fixture.runArchiveRounds(true);
        assertThat(fixture.listFiles(".partition")).isEmpty();
        return fixture;
    }

    @Test
    void stateHashDoesNotDependOnTheFilesOrOnPendingChecks() {
        var small = new IdIndexFixture(1, 64 << 10, Map.of("id_partition_positions", "1000"));
        var large = new IdIndexFixture(2, 16 << 20, Map.of());
        for (int step = 0; step < 100; step++) {
            small.runRandomStep(IdPattern.MIXED, 200);
        }
        small.restartAfterPowerLoss();
        small.log.forEach(large::submit);

        assertThat(small.listFiles(".partition")).isNotEmpty();
        assertThat(small.pendingPositions).isNotEqualTo(large.pendingPositions);
        assertThat(small.index.getStateHash()).isEqualTo(large.index.getStateHash());

        small.submit(IdPattern.createKey(9, 0, 1));
        large.submit(IdPattern.createKey(9, 0, 2));
        small.awaitChecks();

        assertThat(small.index.getStateHash()).isNotEqualTo(large.index.getStateHash());
    }
}
