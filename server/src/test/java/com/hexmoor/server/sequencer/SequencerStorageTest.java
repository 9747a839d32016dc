package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.EUR;
import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.Placement;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.sequencer.log.SegmentRewriter;
import com.hexmoor.server.sequencer.state.SequencerState;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention, slices, damaged files and full disks. */
class SequencerStorageTest {
    private SequencerGroup group = new SequencerGroup(1, Map.of());

    @Test
    void stoppedLedgerPinsOnlyItsSegments() {
        group.commitChunks(USD, 30);
        group.commitChunks(EUR, 1);
        group.commitChunks(USD, 200);
        reportAllDurable(USD, 3);
        // The segments that create EUR and hold its chunk, and the newest two or three.
        assertThat(group.listSegments(0)).hasSizeBetween(4, 5);

        group.getMachine(0).crash();
        group.getMachine(0).setDisk(new SimulatedDisk(group.scheduler.getRandom()));
        group.start(0);
        group.waitUntilReady();
        group.checkAcknowledgements();
        group.checkSlices(0, EUR, LogCursor.START);
        LogCursor middle =
                group.publishedLog.batches.floorEntry(500L).getValue().end();
        assertThat(group.fetchSlice(0, USD, middle).readByte()).isEqualTo(Slice.STATUS_TRUNCATED);

        reportAllDurable(USD, 3);
        reportAllDurable(EUR, 3);
        assertThat(group.listSegments(0)).hasSizeBetween(2, 3);
    }

    /** Without a report of EUR, the restarted sequencer needs a prefix that its peers lack, but not the segments after it. */
    @Test
    void fetchesARedundantSegmentOfANeededGapOnlyOnce() {
        group.commitChunks(USD, 30);
        reportAllDurable(EUR, 3);
        reportAllDurable(USD, 3);
        group.commitChunks(USD, 100);
        int lastReplica =
                group.cluster.getConfig().findNodes(Role.LEDGER).getLast().index();
        group.cluster.getNetwork().block(lastReplica, 1);
        group.cluster.getNetwork().block(lastReplica, 2);

        group.getMachine(0).crash();
        group.getMachine(0).setDisk(new SimulatedDisk(group.scheduler.getRandom()));
        group.start(0);
        reportAllDurable(USD, 3);
        group.waitUntilReady();

        int eventCount = group.cluster.getLogEvents().size();
        group.scheduler.runFor(10 * SECOND);
        assertThat(group.cluster.getLogEvents().stream().skip(eventCount))
                .noneMatch(event -> event.name().equals("log_segment_repaired"));
    }

    @Test
    void keepsSegmentsForSlowestReplicaUpToLimit() {
        group = SequencerGroup.createWithoutLoggedLayout(Map.of("log_lagging_bytes", "20000"));
        group.commitChunks(USD, 30);
        reportAllDurable(EUR, 3);
        reportAllDurable(USD, 2);
        group.checkSlices(0, USD, LogCursor.START);
        assertThat(group.getStatus(0).problems()).isEmpty();

        group.commitChunks(USD, 200);
        reportAllDurable(USD, 2);
        assertThat(group.listSegments(0)).hasSizeBetween(11, 13);
        assertThat(group.getStatus(0).problems()).singleElement().asString().contains("slowest replica of USD");
    }

    @Test
    void segmentsOfAStoppedReplicaAreDroppedBeforeChunksAreRefused() {
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.getMachine(sequencer).getDisk().setCapacityBytes(60_000);
        }
        for (int round = 0; round < 100; round++) {
            group.commitChunks(USD, 5);
            assertThat(group.getStatus(0).problems()).noneMatch(problem -> problem.contains("log_minimum_free_bytes"));
            reportAllDurable(EUR, 3);
            reportAllDurable(USD, 2);
        }
        assertThat(group.getStatus(0).problems()).singleElement().asString().contains("slowest replica of USD");
    }

    @Test
    void diskUseLevelsOff() {
        long[] usedBytes = new long[10];
        for (int round = 0; round < usedBytes.length; round++) {
            group.commitChunks(USD, 50);
            reportAllDurable(USD, 3);
            reportAllDurable(EUR, 3);
            usedBytes[round] = group.getMachine(0).getDisk().getUsedBytes();
        }
        assertThat(usedBytes[9]).isLessThanOrEqualTo(usedBytes[2] + 4000);
    }

    /** A start state lists each unconfirmed chunk, so with this backlog it exceeds log_segment_bytes. */
    @Test
    void backlogDoesNotFillLogWithStartStates() {
        group = new SequencerGroup(1, Map.of("batch_max_bytes", "200"));
        for (int gatewayIndex = 0; gatewayIndex < 2; gatewayIndex++) {
            group.runOnGateway(
                    gatewayIndex, gateway -> IntStream.range(0, 1000).forEach(_ -> gateway.appendTransfers(USD, 10)));
        }

        group.checkAcknowledgements();

        long chunkBytes = group.gateways.stream()
                .flatMap(gateway -> gateway.chunks.stream())
                .mapToLong(chunk -> chunk.length)
                .sum();
        assertThat(group.readMetric(group.findLeader(), "hexmoor_log_appended_bytes_total"))
                .isLessThan(2.0 * chunkBytes);
    }

    @Test
    void endsSliceWithTheBatchThatReachesTheRequestedSize() {
        group.commitChunks(USD, 10);
        group.checkAcknowledgements();

        ByteReader reply = group.fetchSlice(0, USD, LogCursor.START, 1);

        assertThat(reply.readByte()).isEqualTo(Slice.STATUS_OK);
        assertThat(LogCursor.decode(reply)).isEqualTo(LogCursor.START);
        assertThat(LogCursor.decode(reply))
                .isEqualTo(group.publishedLog.batches.firstEntry().getValue().end());
    }

    @Test
    void refusesCursorOfAnotherLog() {
        group.commitChunks(USD, 10);
        group.checkAcknowledgements();
        LogCursor end = group.publishedLog.getEnd();
        for (long position : List.of(2L, 3L, end.position())) {
            assertThat(group.fetchSlice(0, EUR, new LogCursor(position, 42)).readByte())
                    .isEqualTo(Slice.STATUS_CONTRADICTED);
        }
        assertThat(group.fetchSlice(0, USD, end).readByte()).isEqualTo(Slice.STATUS_NOT_REACHED);
    }

    @Test
    void refusesTipOfAnotherLogInADroppedSegment() {
        requireOtherTipRefused(() -> {});
    }

    /** The no-ops of format version 2 end after the log id. */
    @Test
    void refusesTipOfAnotherLogBeforeASegmentOfThePreviousRelease() {
        requireOtherTipRefused(() -> {
            IntStream.range(0, 3)
                    .forEach(sequencer -> group.getMachine(sequencer).crash());
            for (int sequencer = 0; sequencer < 3; sequencer++) {
                SegmentRewriter.truncatePayloads(
                        group.getMachine(sequencer).getDisk(),
                        group.listSegments(sequencer),
                        SequencerState.NO_OP_ENTRY,
                        Long.BYTES);
            }
            IntStream.range(0, 3).forEach(group::start);
            group.waitUntilReady();
        });
    }

    /** The input hashes are equal, as they are in any two logs without a record of the ledger since the upgrade. */
    @Test
    void refusesAnUnhashedRecordThatFollowsTheLedgersLastBatch() {
        group.commitChunks(EUR, 1);
        long lastPosition = group.gateways.getFirst().placements.getLast().firstPosition() + 4;
        group.commitChunks(USD, 100);
        reportAllDurable(USD, 3);
        reportAllDurable(EUR, 3);
        var cursor = new LogCursor(lastPosition + 5, 42);

        assertThat(group.fetchAfterUnhashedRecord(0, EUR, cursor, lastPosition).readByte())
                .isEqualTo(Slice.STATUS_OK);
        assertThat(group.fetchAfterUnhashedRecord(0, EUR, cursor, lastPosition + 1)
                        .readByte())
                .isEqualTo(Slice.STATUS_CONTRADICTED);
    }

    /** The tip has the position of the ledger's last operation, and another time. */
    private void requireOtherTipRefused(Runnable changeLog) {
        group.commitChunks(EUR, 1);
        Placement placement = group.gateways.getFirst().placements.getLast();
        long position = placement.firstPosition() + 4;
        group.commitChunks(USD, 100);
        group.checkAcknowledgements();
        changeLog.run();
        reportAllDurable(USD, 3);
        reportAllDurable(EUR, 3);
        var cursor = new LogCursor(position, 42);
        assertThat(group.fetchSlice(0, EUR, cursor).readByte()).isEqualTo(Slice.STATUS_OK);

        Batch last = group.publishedLog.batches.lowerEntry(position).getValue();
        var earlier = new Batch(last.start(), last.end(), last.timeMillis() - 1000, last.chunks());
        long otherHash = group.publishedLog.computeInputHash(EUR, last.start().position())
                + new Slice(last.start()).addBatch(earlier, EUR);
        assertThat(group.fetchSlice(0, EUR, cursor.withInputHash(otherHash)).readByte())
                .as("the status for another log's tip")
                .isEqualTo(Slice.STATUS_CONTRADICTED);
    }

    /** An interrupted deletion leaves any subset of the files, here on the one disk that shares the last batches with a follower. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void leaderWithHalfOfItsFilesDeletedLosesNothing(long seed) {
        int leader = group.findLeader();
        int laggingFollower = (leader + 1) % 3;
        group.commitChunks(USD, 50);
        group.getMachine(laggingFollower).crash();
        group.commitChunks(USD, 30);
        group.getMachine(leader).crash();
        SimulatedDisk disk = group.getMachine(leader).getDisk();
        var paths = new ArrayList<>(disk.listPaths());
        Collections.shuffle(paths, new Random(seed));
        paths.subList(0, paths.size() / 2).forEach(disk::loseFile);

        group.start(leader);
        group.start(laggingFollower);
        group.waitUntilReady();
        group.commitChunks(USD, 1);

        group.checkAcknowledgements();
        group.checkSlices(leader, USD, LogCursor.START);
    }

    @Test
    void repairsBitFlipFoundWhileRunning() {
        group = SequencerGroup.createWithoutLoggedLayout(Map.of());
        group.commitChunks(USD, 50);
        group.checkAcknowledgements();
        group.getMachine(0).getDisk().flipBit(group.listSegments(0).getFirst(), 700, 3);
        assertThat(group.fetchSlice(0, USD, LogCursor.START).readByte()).isEqualTo(Slice.STATUS_NOT_REACHED);

        group.waitUntil(
                "the segment is repaired", () -> group.getStatus(0).problems().isEmpty());
        group.checkSlices(0, USD, LogCursor.START);
    }

    @Test
    void isNotReadyUntilItsDamagedSegmentIsRepaired() {
        group.commitChunks(USD, 50);
        group.checkAcknowledgements();
        group.getMachine(0).getDisk().flipBit(group.listSegments(0).getFirst(), 700, 3);

        group.fetchSlice(0, USD, LogCursor.START);
        group.waitUntil("the sequencer is ready", () -> group.isReady(0));

        assertThat(group.getStatus(0).problems()).isEmpty();
    }

    /** The restarted followers have the damaged entry, but do not know that it is committed and so supply no copy. */
    @Test
    void continuesWhenLeaderCannotReadTheLastCommittedEntry() {
        group = new SequencerGroup(1, Map.of("log_cache_bytes", "0", "log_segment_bytes", "100000"));
        group.commitChunks(USD, 5);
        group.checkAcknowledgements();
        int leader = group.findLeader();
        int[] followers = {(leader + 1) % 3, (leader + 2) % 3};
        SimulatedDisk disk = group.getMachine(leader).getDisk();
        String segment = group.listSegments(leader).getLast();
        disk.flipBit(segment, findLastNonZeroOffset(disk, segment), 3);
        Arrays.stream(followers).forEach(follower -> group.getMachine(follower).pause());
        group.runOnGateway(0, gateway -> gateway.appendTransfers(USD, 5));
        group.scheduler.runFor(SECOND / 10);
        Arrays.stream(followers).forEach(follower -> group.getMachine(follower).crash());
        Arrays.stream(followers).forEach(group::start);

        group.checkAcknowledgements();
        group.waitUntil(
                "the segment is repaired",
                () -> group.getStatus(leader).problems().isEmpty());
        group.checkSlices(leader, USD, LogCursor.START);
    }

    @Test
    void survivesPowerLossWithDifferentOldSegmentDamagedOnEveryDisk() {
        group.commitChunks(USD, 80);
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.getMachine(sequencer).losePower();
            group.getMachine(sequencer)
                    .getDisk()
                    .flipBit(group.listSegments(sequencer).get(sequencer), 700, 3);
            group.start(sequencer);
        }
        group.scheduler.runFor(10 * SECOND);
        group.commitChunks(USD, 1);
        group.checkAcknowledgements();
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.checkSlices(sequencer, USD, LogCursor.START);
        }
    }

    @Test
    void refusesChunksWhileDisksAreNearlyFull() {
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.getMachine(sequencer).getDisk().setCapacityBytes(60_000);
        }
        TestGateway gateway = group.gateways.getFirst();
        for (int round = 0; round < 400; round++) {
            group.runOnGateway(0, _ -> gateway.appendTransfers(USD, 5));
            group.scheduler.runFor(SECOND / 100);
        }
        assertThat(gateway.client.isAcceptingChunks()).isFalse();
        assertThat(gateway.hasPlacedAll()).isFalse();
        assertThat(group.getStatus(0).problems()).anyMatch(problem -> problem.contains("log_minimum_free_bytes"));

        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.getMachine(sequencer).getDisk().setCapacityBytes(1_000_000);
        }
        group.checkAcknowledgements();
    }

    @Test
    void continuesWhenOnlyLeaderDiskIsFull() {
        int leader = group.findLeader();
        group.getMachine(leader).getDisk().setCapacityBytes(40_000);
        group.scheduler.runFor(SECOND);
        group.commitChunks(USD, 300);
        group.checkAcknowledgements();
        assertThat(group.findLeader()).isNotEqualTo(leader);
    }

    @Test
    void refusesDiskOfAnotherCluster() {
        group.getMachine(0).crash();
        SimulatedDisk disk = group.getMachine(0).getDisk();
        List<String> paths = disk.listPaths();
        var other = new SimulatedCluster(1, SequencerGroup.createConfig(new UUID(2, 2), Map.of()));
        other.getMachine(0).setDisk(disk);
        assertThatThrownBy(() -> {
                    other.getMachine(0).start(SequencerNode::new);
                    other.getScheduler().runFor(SECOND);
                })
                .hasStackTraceContaining("belongs to cluster " + new UUID(1, 1));
        assertThat(disk.listPaths()).isEqualTo(paths);
    }

    private static int findLastNonZeroOffset(SimulatedDisk disk, String path) {
        var bytes = new byte[disk.getSize(path)];
        try (DiskFile file = disk.open(path)) {
            file.read(0, bytes, 0, bytes.length);
        }
        return IntStream.range(0, bytes.length)
                .filter(offset -> bytes[offset] != 0)
                .max()
                .orElseThrow();
    }

    private void reportAllDurable(int ledger, int zoneCount) {
        group.scheduler.runFor(SECOND / 10);
        group.reportDurable(ledger, group.publishedLog.getEnd().position(), zoneCount);
        group.scheduler.runFor(SECOND);
    }
}
