package com.hexmoor.server.sequencer;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Followers that lack a gateway's chunks keep their leader. All durations are on the simulated clock. */
class ChunkElectionTest {
    private static final String TERM = "hexmoor_raft_term";

    private final SequencerGroup group =
            new SequencerGroup(1, Map.of("log_segment_bytes", "8000000", "log_cache_bytes", "8000000"));
    private final SimulatedNetwork network = group.cluster.getNetwork();
    private final int leader = group.findLeader();
    private final List<Integer> followers = List.of((leader + 1) % 3, (leader + 2) % 3);
    private final double initialTerm = group.readMetric(leader, TERM);

    @BeforeEach
    void blockCopiesToFollowers() {
        // The election timeout returns to its minimum.
        group.scheduler.runFor(10 * SECOND);
        network.setSocketBufferBytes(4 << 20);
        int gateway =
                group.cluster.getConfig().findNodes(Role.GATEWAY).getFirst().index();
        followers.forEach(follower -> network.block(gateway, follower));
    }

    @Test
    void aFetchThatOutlastsTheElectionTimeoutStartsNoElection() {
        followers.forEach(follower -> network.block(follower, leader));
        group.runOnGateway(0, gateway -> gateway.appendTransfers(SequencerGroup.USD, 500));
        group.scheduler.runFor(250 * MILLISECOND);

        checkTermIsUnchanged();
    }

    @Test
    void anUnavailableChunkStartsNoElection() {
        // 184 KB a millisecond evicts a chunk from the leader's cache of 1 MiB before its fetch arrives.
        for (int step = 0; step < 40; step++) {
            for (int index = 0; index < 8; index++) {
                group.runOnGateway(index % 2, gateway -> gateway.appendTransfers(SequencerGroup.USD, 1000));
            }
            group.scheduler.runFor(MILLISECOND);
        }

        checkTermIsUnchanged();
        assertThat(group.cluster.getLogEvents()).anyMatch(event -> event.name().equals("chunk_unavailable"));
    }

    private void checkTermIsUnchanged() {
        network.heal();
        group.checkAcknowledgements();
        assertThat(group.readMetric(leader, TERM)).isEqualTo(initialTerm);
    }
}
