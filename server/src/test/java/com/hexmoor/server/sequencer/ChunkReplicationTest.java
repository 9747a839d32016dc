package com.hexmoor.server.sequencer;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Large chunks reach followers and relays from their gateway. All durations are on the simulated clock. */
class ChunkReplicationTest {
    private static final String OMITTED_BYTES = "hexmoor_chunk_omitted_bytes_total";
    private static final String FETCHES = "hexmoor_chunk_fetches_total";
    private static final int CHUNK_COUNT = 10;

    private final SequencerGroup group = new SequencerGroup(
            1, Map.of("chunk_copy_min_bytes", "1000", "log_segment_bytes", "100000", "log_cache_bytes", "100000"));
    private final SimulatedNetwork network = group.cluster.getNetwork();
    private final int leader = group.findLeader();
    private final int follower = (leader + 1) % 3;
    private final int otherFollower = (leader + 2) % 3;
    private final int gateway = group.cluster.getMachines().stream()
            .map(SimulatedMachine::getConfig)
            .filter(node -> node.role() == Role.GATEWAY)
            .mapToInt(NodeConfig::index)
            .findFirst()
            .orElseThrow();

    @Test
    void sequencersSendOnlyTheIdsOfLargeChunks() {
        commitLargeChunks();
        group.checkAcknowledgements();

        long recordBytes = group.gateways.getFirst().chunks.stream()
                .mapToLong(chunk -> chunk.length)
                .sum();
        assertThat(group.readMetric(leader, OMITTED_BYTES)).isEqualTo(3.0 * recordBytes);
        assertThat(group.readMetric(follower, OMITTED_BYTES)).isEqualTo((double) recordBytes);
    }

    /** Each of the two gateways has half of 20 MB/s. A chunk of 1,000 transfers has 20 to 40 kB. */
    @ParameterizedTest
    @CsvSource({"10, false", "1, true"})
    void largeChunksAreCopiedOnlyAtAHighRateByDefault(long intervalMillis, boolean expectsCopies) {
        var defaultGroup =
                new SequencerGroup(1, Map.of("log_segment_bytes", "10000000", "log_cache_bytes", "10000000"));
        for (int index = 0; index < 100; index++) {
            defaultGroup.runOnGateway(0, node -> node.appendTransfers(SequencerGroup.USD, 1000));
            defaultGroup.scheduler.runFor(intervalMillis * 1_000_000);
        }
        defaultGroup.checkAcknowledgements();

        assertThat(defaultGroup.readMetric(defaultGroup.findLeader(), OMITTED_BYTES) > 0)
                .isEqualTo(expectsCopies);
    }

    @Test
    void smallChunksTravelWithTheirBatch() {
        group.commitChunks(SequencerGroup.USD, CHUNK_COUNT);
        group.checkAcknowledgements();

        assertThat(group.readMetric(leader, OMITTED_BYTES)).isZero();
    }

    @Test
    void nodesCutOffFromTheGatewayFetchItsChunks() {
        // The first six nodes are the sequencers and the relays.
        IntStream.range(0, 6).filter(node -> node != leader).forEach(node -> network.block(gateway, node));
        commitLargeChunks();
        group.checkAcknowledgements();

        assertThat(group.readMetric(follower, FETCHES)).isEqualTo(CHUNK_COUNT);
        assertThat(group.readMetric(3 + follower, FETCHES)).isEqualTo(CHUNK_COUNT);
        assertThat(group.findLeader()).isEqualTo(leader);
    }

    @Test
    void aDamagedCopyIsReplacedByTheLeadersCopy() {
        int[] copyCount = {0};
        group.getMachine(follower).getRunningProcess().setMessageInterceptor(message -> {
            if (MessageType.peek(message) == MessageType.CHUNK_COPY && copyCount[0]++ == 0) {
                message.getArray()[message.getOffset() + message.getRemaining() - 1] ^= 1;
            }
        });
        network.block(leader, otherFollower);
        commitLargeChunk();
        network.heal();
        group.checkAcknowledgements();

        assertThat(group.readMetric(follower, FETCHES)).isEqualTo(1);
    }

    @Test
    void aFollowerReconnectsWhenAnEntryFailsItsChecksum() {
        int[] messageCount = {0};
        group.getMachine(follower).getRunningProcess().setMessageInterceptor(message -> {
            // Only the append of the small chunk is this long.
            if (message.getRemaining() > 150 && messageCount[0]++ == 0) {
                message.getArray()[message.getOffset() + message.getRemaining() - 1] ^= 1;
            }
        });
        group.commitChunks(SequencerGroup.USD, 1);

        group.checkAcknowledgements();
        assertThat(group.cluster.getLogEvents()).anyMatch(event -> event.name().equals("raft_message_malformed"));
        assertThat(group.getStatus(follower).position())
                .isEqualTo(group.publishedLog.getEnd().position());
    }

    @Test
    void aFollowerWhoseFetchComesTooLateReconnectsAndCatchesUp() {
        network.block(gateway, follower);
        network.block(follower, leader);
        commitLargeChunks();
        group.scheduler.runFor(SECOND + 100 * MILLISECOND);
        // A new chunk makes the leader drop the old ones.
        commitLargeChunk();
        assertThat(group.getStatus(follower).position())
                .isLessThan(group.getStatus(leader).position());

        network.unblock(follower, leader);
        group.checkAcknowledgements();

        assertThat(group.cluster.getLogEvents()).anyMatch(event -> event.name().equals("chunk_unavailable"));
        assertThat(group.getStatus(follower).position())
                .isEqualTo(group.getStatus(leader).position());
    }

    private void commitLargeChunks() {
        for (int index = 0; index < CHUNK_COUNT; index++) {
            commitLargeChunk();
        }
    }

    private void commitLargeChunk() {
        group.runOnGateway(0, testGateway -> testGateway.appendTransfers(SequencerGroup.USD, 100));
        group.waitUntilPlaced();
    }
}
