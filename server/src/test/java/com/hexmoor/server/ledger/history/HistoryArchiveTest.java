package com.hexmoor.server.ledger.history;

import static com.hexmoor.server.ledger.history.ArchivingReplicas.RECORDS_PER_SEGMENT;
import static com.hexmoor.server.ledger.history.ArchivingReplicas.REPLICA_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.LogEvent;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedDisk.PageCache;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upload, deletion, scrub and repair of sealed segments. */
class HistoryArchiveTest {
    private static final int SEGMENT_COUNT = 10;
    private static final int FULL_SEGMENTS_POSITION = SEGMENT_COUNT * RECORDS_PER_SEGMENT;

    private static final LogCursor HASHED_MARK = new LogCursor(FULL_SEGMENTS_POSITION + 1, 42, 4711);
    private static final int LAST_POSITION = SEGMENT_COUNT * RECORDS_PER_SEGMENT + 20;
    private static final Map<String, String> KEEP_NOTHING = Map.of("history_local_bytes", "0");
    private static final Map<String, String> SCRUB_OFTEN = Map.of("history_scrub_pause_millis", "5000");

    @Test
    void uploadsEachSegmentOnceAndKeepsTheConfiguredSize() {
        var replicas = new ArchivingReplicas(1, Map.of("history_local_bytes", "16384"));
        var writtenKeys = new ArrayList<String>();
        replicas.cluster.getArchive().setWriteListener(writtenKeys::add);
        fill(replicas);
        assertThat(writtenKeys)
                .filteredOn(key -> key.matches(".*\\.(segment|summary|marks)"))
                .hasSize(3 * SEGMENT_COUNT)
                .doesNotHaveDuplicates();
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            assertThat(replicas.listLocalSegments(replica).stream()
                            .mapToInt(replicas.machines.get(replica).getDisk()::getSize)
                            .sum())
                    .isBetween(11_000, 16_384);
            assertThat(replicas.countRecords(replica, 1)).isEqualTo(LAST_POSITION);
        }
    }

    @Test
    void onlyTheNewestArchivedSegmentsStayInThePageCache() {
        var replicas = new ArchivingReplicas(1, Map.of());
        replicas.machines.getFirst().getDisk().setPageCache(PageCache.FULL);
        fill(replicas);
        History history = replicas.histories[0];
        assertThat(history.getArchivedPosition()).isEqualTo(FULL_SEGMENTS_POSITION);
        var record = new HistoryRecord();

        for (int number = 0; number < SEGMENT_COUNT; number++) {
            int position = number * RECORDS_PER_SEGMENT + 1;
            history.store.readSegment(number, Segment::readFooter);
            assertThat(history.tryReadCached(position, record))
                    .isEqualTo(number >= SEGMENT_COUNT - SegmentObjects.CACHED_ARCHIVED_COUNT);
        }
    }

    @Test
    void deletedSegmentIsNotReadWithoutWaiting() {
        var replicas = new ArchivingReplicas(1, KEEP_NOTHING);
        replicas.machines.getFirst().getDisk().setPageCache(PageCache.FULL);
        fill(replicas);
        History history = replicas.histories[0];
        assertThat(replicas.countRecords(0, 1)).isEqualTo(LAST_POSITION);

        assertThat(history.getLocalPosition()).isPositive();
        assertThat(history.tryReadCached(history.getLocalPosition(), new HistoryRecord()))
                .isFalse();
    }

    @Test
    void oneReplicaUploadsButDeletesNothing() {
        var replicas = new ArchivingReplicas(2, KEEP_NOTHING);
        replicas.machines.get(0).crash();
        replicas.machines.get(1).crash();
        fill(replicas);
        assertThat(replicas.findNewestTree().getEnd()).isEqualTo(new LogCursor(LAST_POSITION, ~LAST_POSITION));
        assertThat(replicas.listLocalSegments(2)).hasSize(SEGMENT_COUNT + 1);
    }

    @Test
    void idleReplicaWithoutSiblingsWritesNoFurtherRoots() {
        var replicas = new ArchivingReplicas(2, KEEP_NOTHING);
        replicas.machines.get(0).crash();
        replicas.machines.get(1).crash();
        fill(replicas);
        Set<String> expectedKeys =
                Set.copyOf(replicas.cluster.getArchive().getObjects().keySet());

        replicas.runFor(30);
        assertThat(replicas.cluster.getArchive().getObjects().keySet()).isEqualTo(expectedKeys);
    }

    /** Such segments come from a snapshot, whose source could otherwise confirm its own error. */
    @Test
    void segmentsWithOutcomesThatTheReplicaHasNotComputedAreNotProposed() {
        var replicas = new ArchivingReplicas(2, KEEP_NOTHING);
        replicas.leader.maxDecidedPosition = RECORDS_PER_SEGMENT / 2;
        fill(replicas);
        assertThat(replicas.findNewestTree().getSegmentCount()).isZero();

        replicas.leader.maxDecidedPosition = LAST_POSITION;
        replicas.runFor(10);
        assertThat(replicas.loadCommittedTree().getSegmentCount()).isEqualTo(SEGMENT_COUNT);
    }

    @Test
    void archiveReachesALogThatEndsWithASegment() {
        var replicas = new ArchivingReplicas(2, KEEP_NOTHING);
        for (int segmentCount = 1; segmentCount <= 5; segmentCount++) {
            replicas.appendToAll((long) segmentCount * RECORDS_PER_SEGMENT);
            replicas.runFor(10);
            assertThat(replicas.findNewestTree().getEnd().position()).isEqualTo(replicas.histories[0].getEndPosition());
        }
    }

    @Test
    void divergedUploaderIsOverruledAndDeletesOnlyRepairedSegments() {
        var replicas = new ArchivingReplicas(3, KEEP_NOTHING);
        replicas.append(0, LAST_POSITION, Outcome.EXPIRED);
        fill(replicas);
        assertThat(replicas.listLocalSegments(1)).hasSize(1);
        assertThat(replicas.countRecords(1, 1)).isEqualTo(LAST_POSITION);
        assertThat(replicas.readMetric(0, "replica_segment_repairs_total")).isEqualTo(SEGMENT_COUNT);
        assertThat(replicas.readMetric(1, "replica_segment_repairs_total")).isZero();
        assertThat(replicas.listLocalSegments(0)).hasSize(1);
        assertThat(replicas.cluster.getLogEvents()).map(LogEvent::name).contains("archive_conflict");
    }

    @Test
    void objectDamagedAfterItsConfirmationIsUploadedAgainBeforeTheDeletion() {
        var replicas = new ArchivingReplicas(4, KEEP_NOTHING);
        Stream.of(replicas.histories).forEach(history -> history.retainAfter(0));
        fill(replicas);
        assertThat(replicas.listLocalSegments(0)).hasSize(SEGMENT_COUNT + 1);
        replicas.cluster.getArchive().getObjects().remove(replicas.getSegmentKey(2));
        replicas.cluster.getArchive().getObjects().get(replicas.getSegmentKey(5))[100] ^= 1;
        Stream.of(replicas.histories).forEach(history -> history.retainAfter(LAST_POSITION));
        replicas.runFor(20);
        assertThat(replicas.listLocalSegments(0)).hasSize(1);
        assertThat(replicas.countRecords(0, 1)).isEqualTo(LAST_POSITION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostLastCopyIsAnErrorThatTheScrubReports(boolean isMissing) {
        var replicas =
                new ArchivingReplicas(5, Map.of("history_local_bytes", "0", "history_scrub_pause_millis", "5000"));
        fill(replicas);
        Map<String, byte[]> objects = replicas.cluster.getArchive().getObjects();
        byte[] intact = objects.remove(replicas.getSegmentKey(3));
        if (!isMissing) {
            objects.put(replicas.getSegmentKey(3), objects.get(replicas.getSegmentKey(4)));
        }
        replicas.runFor(10);
        assertThat(replicas.countRecords(0, 1)).isEqualTo(-1);
        assertThat(replicas.countRecords(0, 4 * RECORDS_PER_SEGMENT + 1))
                .isEqualTo(LAST_POSITION - 4 * RECORDS_PER_SEGMENT);
        assertThat(replicas.readMetric(0, "replica_archive_damaged_objects_total"))
                .isPositive();
        objects.put(replicas.getSegmentKey(3), intact);
        assertThat(replicas.countRecords(0, 1)).isEqualTo(LAST_POSITION);
    }

    @Test
    void scrubUploadsALostObjectAgain() {
        var replicas = new ArchivingReplicas(6, SCRUB_OFTEN);
        fill(replicas);
        byte[] intact = replicas.cluster.getArchive().getObjects().remove(replicas.getSegmentKey(7));
        replicas.runFor(10);
        assertThat(replicas.cluster.getArchive().readAll(replicas.getSegmentKey(7)))
                .isEqualTo(intact);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptiedStoreIsFilledAgainOrReported(boolean hasDeleted) {
        var replicas = new ArchivingReplicas(10, hasDeleted ? Map.of("history_local_bytes", "16384") : Map.of());
        fill(replicas);
        Map<String, byte[]> objects = replicas.cluster.getArchive().getObjects();
        Set<String> keys = Set.copyOf(objects.keySet());
        objects.clear();
        replicas.runFor(10);
        assertThat(replicas.histories[0].getArchivedPosition()).isEqualTo(SEGMENT_COUNT * RECORDS_PER_SEGMENT);
        assertThat(replicas.readMetric(0, "replica_archive_damaged_objects_total") > 0)
                .isEqualTo(hasDeleted);
        assertThat(keys.stream().filter(key -> key.contains("/history/")).allMatch(objects::containsKey))
                .isEqualTo(!hasDeleted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaConfirmsAloneWhatItsSiblingsHaveDeleted(boolean isStoreEmptied) {
        var replicas = new ArchivingReplicas(12, KEEP_NOTHING);
        replicas.histories[0].retainAfter(0);
        fill(replicas);
        assertThat(replicas.listLocalSegments(1)).hasSize(1);
        if (isStoreEmptied) {
            replicas.cluster.getArchive().getObjects().clear();
        }
        replicas.cluster.getArchive().setDamagedResponses(_ -> !isStoreEmptied);
        replicas.runFor(5);
        replicas.cluster.getArchive().setDamagedResponses(_ -> false);
        replicas.histories[0].retainAfter(LAST_POSITION);
        replicas.runFor(20);
        assertThat(replicas.listLocalSegments(0)).hasSize(1);
        assertThat(replicas.countRecords(1, 1)).isEqualTo(LAST_POSITION);
    }

    @Test
    void laggingReplicaDoesNotUndoConfirmationsAfterDamagedResponses() {
        var replicas = new ArchivingReplicas(13, KEEP_NOTHING);
        replicas.machines.get(0).crash();
        fill(replicas);
        replicas.startReplica(0);
        replicas.cluster.getArchive().setDamagedResponses(_ -> true);
        fill(replicas);
        replicas.cluster.getArchive().setDamagedResponses(_ -> false);
        replicas.runFor(20);
        assertThat(replicas.listLocalSegments(0)).hasSize(1);
    }

    @Test
    void restartedReplicaDeletesTheSegmentsBeforeItsCheckpoint() {
        var replicas = new ArchivingReplicas(14, KEEP_NOTHING);
        replicas.histories[0].retainAfter(0);
        fill(replicas);
        replicas.machines.get(0).crash();
        replicas.startReplica(0);
        replicas.histories[0].retainAfter(7 * RECORDS_PER_SEGMENT + 1);
        replicas.runFor(20);
        assertThat(replicas.listLocalSegments(0)).hasSize(SEGMENT_COUNT + 1 - 7);
        assertThat(replicas.countRecords(0, 1)).isEqualTo(LAST_POSITION);
    }

    @Test
    void outageShowsAsLagAndDeletesNothing() {
        var replicas = new ArchivingReplicas(7, KEEP_NOTHING);
        replicas.cluster.getArchive().setFailureProbability(1);
        fill(replicas);
        assertThat(replicas.countRecords(0, 1)).isEqualTo(LAST_POSITION);
        assertThat(replicas.readMetric(0, "replica_archive_lag_seconds")).isGreaterThan(25);
        assertThat(replicas.readMetric(0, "disk_days_left")).isBetween(1000.0, 10_000.0);
        replicas.cluster.getArchive().setFailureProbability(0);
        replicas.runFor(20);
        assertThat(replicas.readMetric(0, "replica_archive_lag_seconds")).isZero();
        assertThat(replicas.listLocalSegments(0)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void archiveStaysLessThanAMinuteBehindWhileTheUploaderIsReplaced(int seed) {
        var replicas = new ArchivingReplicas(seed, Map.of("archive_interval_millis", "15000"));
        for (int second = 1; second <= 300; second++) {
            replicas.appendToAll(second);
            replicas.runFor(1);
            if (second == 100) {
                replicas.machines.get(0).crash();
            }
            assertThat(replicas.findNewestTree().getEnd().position()).isGreaterThan(second - 60);
        }
        assertThat(replicas.findNewestTree().streamEntries(EntryKind.TAIL)).hasSizeLessThan(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedSegmentsAreRepairedAlone(boolean hasArchive) {
        var replicas = new ArchivingReplicas(
                8, Map.of("archive_url", hasArchive ? "file:/archive" : "", "history_scrub_pause_millis", "5000"));
        replicas.cluster.getNetwork().setMaxMessageBytes(2048);
        fill(replicas);
        List<String> paths = replicas.listLocalSegments(0);
        replicas.machines.get(0).getDisk().flipBit(paths.get(2), 1000, 0);
        replicas.machines.get(0).getDisk().delete(paths.get(6));
        // The first sibling's copy is damaged too.
        replicas.machines.get(1).getDisk().flipBit(paths.get(2), 2000, 0);
        if (hasArchive) {
            replicas.machines.get(1).crash();
            replicas.machines.get(2).crash();
        }
        replicas.runFor(30);
        assertThat(replicas.readMetric(0, "replica_segment_repairs_total")).isEqualTo(2);
        assertThat(replicas.listLocalSegments(0)).isEqualTo(paths);
        assertThat(replicas.countRecords(0, 1)).isEqualTo(LAST_POSITION);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void powerLossAtAnyStepLosesNoRecordAndLeavesNoSegment(int seed) {
        var replicas = new ArchivingReplicas(seed, KEEP_NOTHING);
        var random = new Random(seed);
        SimulatedMachine machine = replicas.machines.get(seed % REPLICA_COUNT);
        machine.setFailureHandler(failure -> assertThat(failure).isInstanceOf(SimulatedDisk.InjectedCrash.class));
        for (int round = 1; round <= 30; round++) {
            machine.getDisk().crashAfterOperations(random.nextInt(1, 60));
            replicas.appendToAll(100L * round);
            replicas.runFor(4);
            machine.losePower();
            machine.getDisk().cancelPendingFaults();
            replicas.startReplica(seed % REPLICA_COUNT);
        }
        replicas.appendToAll(3000);
        replicas.runFor(30);
        assertThat(replicas.countRecords(seed % REPLICA_COUNT, 1)).isEqualTo(3000);
        assertThat(replicas.listLocalSegments(seed % REPLICA_COUNT)).hasSize(1);
    }

    @Test
    void snapshotOmitsArchivedSegments() {
        var replicas = new ArchivingReplicas(9, Map.of());
        fill(replicas);
        SimulatedDisk disk = copySnapshot(replicas);
        replicas.machines.get(1).crash();
        replicas.machines.get(1).setDisk(disk);
        replicas.startReplica(1);
        assertThat(replicas.listLocalSegments(1)).hasSize(1);
        assertThat(replicas.countRecords(1, 1)).isEqualTo(LAST_POSITION);
    }

    /** A round of tail uploads uses one scanner, and ends each object at a mark. */
    @Test
    void scannerFindsNearMarksAfterItsSegmentHasFilled() {
        var replicas = new ArchivingReplicas(11, Map.of());
        replicas.appendToAll(RECORDS_PER_SEGMENT - 4);
        var scanner = new HistoryScanner(replicas.histories[0].store, replicas.histories[0].tail, Long.MAX_VALUE);
        assertThat(scanner.findMark(1).position()).isLessThanOrEqualTo(10);

        fill(replicas);

        assertThat(scanner.findMark(11).position()).isBetween(11L, 20L);
    }

    @Test
    void inputHashOfDeletedRecordsNeedsNoCatalog() {
        ArchivingReplicas replicas = archiveFullSegments(KEEP_NOTHING);
        replicas.machines.get(1).crash();
        requireInputHashWithoutACatalog(replicas);
    }

    /** The source has deleted nothing, so only the snapshot's base has the prefix that its receiver lacks. */
    @Test
    void inputHashOfRecordsThatASnapshotOmitsNeedsNoCatalog() {
        ArchivingReplicas replicas = archiveFullSegments(Map.of());
        replicas.machines.get(0).crash();
        replicas.machines.get(0).getDisk().loseFile("history/catalog");
        replicas.startReplica(0);
        replicas.machines.get(1).crash();
        replicas.machines.get(1).setDisk(copySnapshot(replicas));
        requireInputHashWithoutACatalog(replicas);
    }

    private static ArchivingReplicas archiveFullSegments(Map<String, String> settings) {
        var replicas = new ArchivingReplicas(12, settings);
        replicas.appendToAll(FULL_SEGMENTS_POSITION);
        Arrays.stream(replicas.histories).forEach(history -> history.appendMark(HASHED_MARK));
        replicas.runFor(30);
        return replicas;
    }

    /** Starts replica 1 during an outage of the archive. */
    private static void requireInputHashWithoutACatalog(ArchivingReplicas replicas) {
        replicas.cluster.getArchive().setFailureProbability(1);
        replicas.machines.get(1).getDisk().loseFile("history/catalog");
        replicas.startReplica(1);
        assertThat(replicas.listLocalSegments(1)).isEmpty();

        assertThat(replicas.histories[1].tail.getMark()).isEqualTo(HASHED_MARK);
    }

    /** Returns a disk with the snapshot files of replica 0. */
    private static SimulatedDisk copySnapshot(ArchivingReplicas replicas) {
        var disk = new SimulatedDisk(new Random(0));
        for (SnapshotFile source : replicas.histories[0].openSnapshotFiles()) {
            long byteCount = source.byteCount() == SnapshotFile.WHOLE_FILE
                    ? source.file().getSize()
                    : source.byteCount();
            var bytes = new byte[(int) byteCount];
            source.file().read(0, bytes, 0, bytes.length);
            try (DiskFile copy = disk.open("history/" + source.name())) {
                copy.write(0, bytes, 0, bytes.length);
                History.verifySnapshotFile(copy, source.name(), source.isCanonical());
            }
        }
        return disk;
    }

    private static void fill(ArchivingReplicas replicas) {
        replicas.appendToAll(LAST_POSITION);
        replicas.runFor(30);
    }
}
