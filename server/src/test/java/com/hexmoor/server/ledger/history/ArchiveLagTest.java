package com.hexmoor.server.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.runtime.StateLag;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test adds one position a second, so a difference of positions is an age. */
class ArchiveLagTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void lagBoundsTheAgeAndStaysUnderAMinuteDuringATakeover(int seed) {
        var replicas = new ArchivingReplicas(seed, Map.of("archive_interval_millis", "15000"));
        for (int second = 1; second <= 300; second++) {
            replicas.appendToAll(second);
            replicas.runFor(1);
            if (second == 100) {
                replicas.machines.get(0).crash();
            }
            long ageSeconds = second - replicas.findNewestTree().getEnd().position();
            assertThat(replicas.readMetric(2, "replica_archive_lag_seconds")).isBetween(ageSeconds - 1.0, 59.0);
        }
    }

    @Test
    void tailsResumeAndSegmentsStayArchivedAfterDamagedResponses() {
        var replicas = new ArchivingReplicas(1, Map.of());
        long position = 400L * ArchivingReplicas.RECORDS_PER_SEGMENT + 1;
        replicas.appendToAll(position);
        replicas.runFor(120);
        assertThat(replicas.histories[0].getArchivedPosition()).isEqualTo(position - 1);
        replicas.cluster.getArchive().setDamagedResponses(_ -> true);
        replicas.cluster.getArchive().setCallNanos(TimeUnit.MILLISECONDS.toNanos(100));
        replicas.runFor(4);
        replicas.cluster.getArchive().setDamagedResponses(_ -> false);

        replicas.appendToAll(position + 1);
        replicas.runFor(20);

        assertThat(replicas.histories[0].getArchivedPosition()).isEqualTo(position - 1);
        assertThat(replicas.findNewestTree().getEnd().position()).isEqualTo(position + 1);
    }

    @Test
    void remountedStoreGetsTheUnconfirmedSegmentsThatItLacks() {
        var replicas = new ArchivingReplicas(1, Map.of());
        replicas.machines.subList(1, 3).forEach(machine -> machine.crash());
        replicas.appendToAll(4L * ArchivingReplicas.RECORDS_PER_SEGMENT + 1);
        replicas.runFor(10);
        Map<String, byte[]> objects = replicas.cluster.getArchive().getObjects();
        Set<String> volumeKeys = Set.copyOf(objects.keySet());
        replicas.appendToAll(8L * ArchivingReplicas.RECORDS_PER_SEGMENT + 1);
        replicas.runFor(10);

        objects.keySet().retainAll(volumeKeys);
        replicas.appendToAll(12L * ArchivingReplicas.RECORDS_PER_SEGMENT + 1);
        replicas.runFor(10);

        assertThat(replicas.countStoredSegments(0)).isEqualTo(12);
    }

    @Test
    void unconfirmedProposalWithoutItsObjectDoesNotStopTheUploads() {
        var replicas = new ArchivingReplicas(1, Map.of());
        replicas.machines.subList(1, 3).forEach(machine -> machine.crash());
        replicas.appendToAll(4L * ArchivingReplicas.RECORDS_PER_SEGMENT + 1);
        replicas.runFor(10);

        replicas.cluster.getArchive().delete(replicas.getSegmentKey(3));
        replicas.appendToAll(8L * ArchivingReplicas.RECORDS_PER_SEGMENT + 1);
        replicas.runFor(10);

        assertThat(replicas.countStoredSegments(4)).isEqualTo(4);
    }

    /** The remaining segments are those that a replica with a short local history has uploaded first. */
    @Test
    void emptiedStoreGetsTheSegmentsBeforeThoseOfASibling() {
        var replicas = new ArchivingReplicas(1, Map.of());
        replicas.appendToAll(12L * ArchivingReplicas.RECORDS_PER_SEGMENT + 1);
        replicas.runFor(20);

        replicas.cluster
                .getArchive()
                .getObjects()
                .subMap(replicas.getSegmentKey(0), replicas.getSegmentKey(10))
                .clear();
        replicas.runFor(10);

        assertThat(replicas.countStoredSegments(0)).isEqualTo(12);
    }

    /** An older copy has the segments before gapStart, and a sibling has uploaded the last two. 300 exceeds one listing page. */
    @ParameterizedTest
    @ValueSource(ints = {4, 300})
    void olderCopyOfTheStoreGetsTheSegmentsBeforeThoseOfASibling(int gapStart) {
        var replicas = new ArchivingReplicas(1, Map.of());
        long sealedPosition = (gapStart + 8L) * ArchivingReplicas.RECORDS_PER_SEGMENT;
        replicas.appendToAll(sealedPosition + 1);
        replicas.runFor(120);
        assertThat(replicas.histories).allMatch(history -> history.getArchivedPosition() == sealedPosition);

        replicas.cluster
                .getArchive()
                .getObjects()
                .subMap(replicas.getSegmentKey(gapStart), replicas.getSegmentKey(gapStart + 6))
                .clear();
        replicas.runFor(20);

        assertThat(replicas.countStoredSegments(gapStart)).isEqualTo(8);
    }

    @Test
    void lagStaysHighWhileTheArchiveCatchesUpAfterALongOutage() {
        var lag = new StateLag();
        for (int second = 1; second <= 1000; second++) {
            lag.recordPositions(second, second < 1000 ? 0 : 500, TimeUnit.SECONDS.toNanos(second));
        }
        assertThat(lag.getLagSeconds(TimeUnit.SECONDS.toNanos(1000))).isGreaterThanOrEqualTo(499);
    }
}
