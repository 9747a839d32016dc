package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.FetchLogSegment;
import com.hexmoor.server.schema.SubscribeBatches;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A sequencer is ready only when its disk has every entry that it is responsible for. */
class LogRepairTest {
    private static final int HEADER_BYTES = 32;

    private final SequencerGroup group = SequencerGroup.createWithoutLoggedLayout(Map.of("log_cache_bytes", "0"));
    private final SimulatedNetwork network = group.cluster.getNetwork();
    private final int leader = group.findLeader();
    private final int follower = (leader + 1) % 3;
    private final int otherFollower = (leader + 2) % 3;
    private final SimulatedDisk disk = group.getMachine(follower).getDisk();
    private final String firstSegment = group.listSegments(follower).getFirst();

    @Test
    void repairRestoresTheHeader() {
        group.commitChunks(USD, 3);
        group.checkAcknowledgements();
        byte[] expected = Arrays.copyOf(disk.readFile(firstSegment), HEADER_BYTES);

        disk.truncateFile(firstSegment, 0);
        group.fetchSlice(follower, USD, LogCursor.START);
        group.waitUntilReady();

        assertThat(disk.readFile(firstSegment)).startsWith(expected);
    }

    @Test
    void startKeepsTheEntriesAfterADestroyedHeader() {
        group.commitChunks(USD, 3);
        group.checkAcknowledgements();
        group.getMachine(follower).crash();
        byte[] expected = disk.readFile(firstSegment);

        disk.flipBit(firstSegment, 5, 0);
        network.isolate(follower);
        group.start(follower);
        group.scheduler.runFor(SECOND);

        assertThat(disk.readFile(firstSegment)).isEqualTo(expected);
    }

    @Test
    void copyThatEndsBeforeTheDamageIsNoRepair() {
        group.scheduler.runFor(SECOND);
        network.block(leader, otherFollower);
        group.commitChunks(USD, 4);
        group.checkAcknowledgements();
        // The leader answers the first request with nothing, so the lagging follower is asked in any order.
        flipLeaderSegmentBit();
        disk.flipBit(firstSegment, 700, 3);

        group.fetchSlice(follower, USD, LogCursor.START);
        group.scheduler.runFor(2 * SECOND);
        assertThat(group.isReady(follower)).isFalse();

        flipLeaderSegmentBit();
        network.heal();
        group.waitUntilReady();
        group.checkSlices(follower, USD, LogCursor.START);
    }

    @Test
    void isNotReadyWhileThePeerWithANeededSegmentIsUnreachable() {
        deleteFirstSegment();
        group.getMachine(leader).getDisk().flipBit(firstSegment, 700, 3);
        // The follower hears from both peers, and becomes trusted only after the second has stopped.
        network.block(leader, follower);
        group.start(follower);
        group.scheduler.runFor(SECOND);
        group.getMachine(otherFollower).pause();
        network.heal();

        assertThat(group.scheduler.runUntil(() -> group.isReady(follower), 30 * SECOND))
                .isFalse();
        assertThat(group.readMetric(follower, "hexmoor_raft_trusted")).isEqualTo(1);

        group.getMachine(otherFollower).resume();
        group.waitUntilReady();
        group.checkSlices(follower, USD, LogCursor.START);
    }

    @Test
    void isNotReadyWhileThePeerWithANeededSegmentFailsToReadIt() {
        startFollowersWithNoReadableFirstSegment();

        assertThat(group.scheduler.runUntil(() -> group.isReady(follower), 30 * SECOND))
                .isFalse();
        assertThat(group.readMetric(follower, "hexmoor_raft_trusted")).isEqualTo(1);

        flipLeaderSegmentBit();
        group.waitUntilReady();
        group.checkSlices(follower, USD, LogCursor.START);
    }

    @Test
    void isNotReadyWhileItsDiskHasNoSpaceForANeededSegment() {
        deleteFirstSegment();
        disk.setCapacityBytes(disk.getUsedBytes() + 8000);
        group.start(follower);
        group.scheduler.runFor(5 * SECOND);
        assertThat(group.isReady(follower)).isFalse();

        disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        group.waitUntilReady();
        group.checkSlices(follower, USD, LogCursor.START);
    }

    @Test
    void unreadableSectorIsRepairedWhileRunning() {
        group.commitChunks(USD, 50);
        group.checkAcknowledgements();

        disk.makeSectorUnreadable(firstSegment, 100);
        group.fetchSlice(follower, USD, LogCursor.START);

        group.waitUntilReady();
        group.checkSlices(follower, USD, LogCursor.START);
    }

    @Test
    void startsWithUnreadableSectors() {
        group.commitChunks(USD, 50);
        group.getMachine(follower).crash();
        String lastSegment = group.listSegments(follower).getLast();
        disk.failPartialOverwrites();
        disk.makeSectorUnreadable("log/term", 0);
        disk.makeSectorUnreadable("log/term", disk.getSize("log/term") - 1);
        disk.makeSectorUnreadable(firstSegment, 700);
        disk.makeSectorUnreadable(lastSegment, disk.getSize(lastSegment) - 1);

        group.start(follower);
        group.waitUntilReady();

        group.commitChunks(USD, 20);
        group.checkAcknowledgements();
        group.checkSlices(follower, USD, LogCursor.START);
    }

    @Test
    void repeatsARequestToAPeerThatHasCopiedTheSegmentSince() {
        startFollowersWithNoReadableFirstSegment();
        group.scheduler.runFor(10 * SECOND);

        network.block(leader, follower);
        flipLeaderSegmentBit();

        group.waitUntil(
                "the segment is copied", () -> group.listSegments(follower).contains(firstSegment));
    }

    @Test
    void uncommittedSegmentIsNotReportedAsMissing() {
        group.commitChunks(USD, 1);
        for (int peer : List.of(follower, otherFollower)) {
            network.block(leader, peer);
            network.block(peer, leader);
        }
        group.runOnGateway(0, gateway -> gateway.appendTransfers(USD, 100));
        group.scheduler.runFor(SECOND);
        assertThat(group.listSegments(leader)).hasSize(2);

        List<MessageType> replyTypes = sendFromRelay(
                leader,
                SchemaMessages.encodeMessage(FetchLogSegment.newBuilder()
                        .setFromIndex(2)
                        .setLimitIndex(1000)
                        .build()));
        group.scheduler.runFor(SECOND);
        assertThat(replyTypes).isEmpty();

        replyTypes = sendFromRelay(
                leader,
                SchemaMessages.encodeMessage(FetchLogSegment.newBuilder()
                        .setFromIndex(999)
                        .setLimitIndex(1000)
                        .build()));
        group.scheduler.runFor(SECOND);
        assertThat(replyTypes).hasSize(1);
    }

    @Test
    void sequencerWhoseReadHangsStopsItsHeartbeats() {
        group.commitChunks(USD, 50);
        group.checkAcknowledgements();
        group.getMachine(follower).setTaskDelayNanos(100_000 * SECOND);

        List<MessageType> replyTypes = sendFromRelay(
                follower,
                SchemaMessages.encodeMessage(
                        SubscribeBatches.newBuilder().setAfterPosition(0).build()));
        group.scheduler.runFor(3 * SECOND);
        assertThat(replyTypes).containsOnly(MessageType.BATCHES);
        replyTypes.clear();
        group.scheduler.runFor(SECOND);

        assertThat(replyTypes).isEmpty();
    }

    /** Replaces the first relay with one that sends request, and returns a live list of the types of its replies. */
    private List<MessageType> sendFromRelay(int sequencer, ByteWriter request) {
        var replyTypes = new ArrayList<MessageType>();
        group.cluster.getMachine(3).crash();
        group.cluster.getMachine(3).start(runtime -> {
            runtime.connect(sequencer).send(request);
            return new ScriptedNode((_, reply) -> replyTypes.add(MessageType.read(reply)));
        });
        return replyTypes;
    }

    private void deleteFirstSegment() {
        group.commitChunks(USD, 50);
        group.checkAcknowledgements();
        group.getMachine(follower).crash();
        disk.delete(firstSegment);
    }

    private void startFollowersWithNoReadableFirstSegment() {
        deleteFirstSegment();
        group.getMachine(otherFollower).crash();
        group.getMachine(otherFollower).getDisk().delete(firstSegment);
        flipLeaderSegmentBit();
        group.start(follower);
        group.start(otherFollower);
    }

    /** Damages the leader's firstSegment. A second call repairs it. */
    private void flipLeaderSegmentBit() {
        group.getMachine(leader).getDisk().flipBit(firstSegment, 700, 3);
    }
}
