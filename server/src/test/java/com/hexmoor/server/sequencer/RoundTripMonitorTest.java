package com.hexmoor.server.sequencer;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** All durations are on the simulated clock. */
class RoundTripMonitorTest {
    private final SequencerGroup group = new SequencerGroup(1, Map.of());
    private final int leader = group.findLeader();

    @Test
    void aSlowLeaderGivesWayOnce() {
        addLatency(leader);
        commitForTwentySeconds();

        assertThat(group.findLeader()).isNotEqualTo(leader);
        assertThat(countTransfers()).isEqualTo(1);
        group.checkAcknowledgements();
    }

    @Test
    void aVerySlowLeaderGivesWayWithinASecond() {
        commitForTwentySeconds();
        group.cluster.getNetwork().setExtraLatencyNanos(leader, 20 * MILLISECOND);
        for (int step = 0; step < 80; step++) {
            group.runOnGateway(0, gateway -> gateway.appendTransfers(SequencerGroup.USD, 1));
            group.scheduler.runFor(10 * MILLISECOND);
        }
        assertThat(countTransfers()).isEqualTo(1);
        assertThat(group.findLeader()).isNotIn(leader, SequencerGroup.NO_LEADER);
    }

    @Test
    void aLeaderWithLessThanTwiceTheFollowersRoundTripGivesWay() {
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.cluster.getNetwork().setExtraLatencyNanos(sequencer, (sequencer == leader ? 5 : 2) * MILLISECOND);
        }
        commitForTwentySeconds();

        assertThat(group.findLeader()).isNotEqualTo(leader);
        assertThat(countTransfers()).isEqualTo(1);
    }

    @Test
    void aSlowFollowerCausesNoTransfer() {
        addLatency((leader + 1) % 3);
        commitForTwentySeconds();

        assertThat(countTransfers()).isZero();
    }

    @Test
    void equallySlowSequencersCauseNoTransfer() {
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            addLatency(sequencer);
        }
        commitForTwentySeconds();

        assertThat(countTransfers()).isZero();
    }

    @Test
    void aSlowLeaderStaysWhileAFollowerIsDown() {
        commitForTwentySeconds();
        group.getMachine((leader + 1) % 3).crash();
        addLatency(leader);
        commitForTwentySeconds();

        assertThat(countTransfers()).isZero();
    }

    private void addLatency(int sequencer) {
        group.cluster.getNetwork().setExtraLatencyNanos(sequencer, 5 * MILLISECOND);
    }

    private void commitForTwentySeconds() {
        for (int step = 0; step < 400; step++) {
            group.commitChunks(SequencerGroup.USD, 1);
            group.scheduler.runFor(50 * MILLISECOND);
        }
    }

    private long countTransfers() {
        return group.cluster.getLogEvents().stream()
                .filter(event -> event.name().equals("leader_slow"))
                .count();
    }
}
