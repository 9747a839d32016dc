package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A follower commits from its own durable copy and the leader's, before the leader knows. */
class SequencerCommitTest {
    private final SequencerGroup group = new SequencerGroup(1, Map.of());
    private final int leader = group.findLeader();
    private final int follower = (leader + 1) % 3;
    private final int otherFollower = (leader + 2) % 3;
    private final long startPosition = group.getStatus(leader).position();

    @Test
    void followerPublishesBeforeLeaderGetsItsAcknowledgement() {
        commitOnFollowerOnly();

        assertThat(group.publishedLog.getEnd().position()).isEqualTo(startPosition + 5);
        assertThat(group.getStatus(leader).position()).isEqualTo(startPosition);
    }

    @Test
    void followerWaitsForDiskOfLeader() {
        group.getMachine(leader).setTaskDelayNanos(1000 * SECOND);

        commitOnFollowerOnly();

        assertThat(group.getStatus(follower).position()).isEqualTo(startPosition);
    }

    @Test
    void followerWaitsForItsOwnDisk() {
        group.getMachine(follower).setTaskDelayNanos(1000 * SECOND);

        commitOnFollowerOnly();

        assertThat(group.getStatus(follower).position()).isEqualTo(startPosition);
    }

    @Test
    void untrustedFollowerCommitsNothing() {
        group.getMachine(follower).crash();
        group.cluster.getNetwork().block(otherFollower, follower);
        group.start(follower);
        group.scheduler.runFor(SECOND);

        commitOnFollowerOnly();

        assertThat(group.readMetric(follower, "hexmoor_raft_last_index"))
                .isEqualTo(group.readMetric(leader, "hexmoor_raft_last_index"));
        assertThat(group.getStatus(follower).position()).isEqualTo(startPosition);
    }

    /** The other follower confirms the leadership at once, but acknowledges nothing. */
    @Test
    void readPositionIncludesWhatOnlyFollowerHasCommitted() {
        commitOnFollowerOnly();
        var positions = new ArrayList<Long>();

        group.runOnGateway(1, gateway -> gateway.client.requestReadPosition(positions::add));
        group.scheduler.runFor(50 * MILLISECOND);
        group.cluster.getNetwork().heal();
        group.waitUntil("the read ends", () -> !positions.isEmpty());

        assertThat(positions).containsExactly(startPosition + 5);
    }

    @Test
    void readOnANewLogIsAnsweredOnceASecondZoneHasReported() {
        List<SimulatedMachine> lateReplicas = group.cluster.getMachines().stream()
                .filter(machine -> machine.getConfig().role() == Role.LEDGER
                        && machine.getConfig().zone() > 0)
                .toList();
        lateReplicas.forEach(SimulatedMachine::pause);
        IntStream.range(0, 3).forEach(sequencer -> group.getMachine(sequencer).crash());
        IntStream.range(0, 3).forEach(group::start);
        group.waitUntilReady();
        var positions = new ArrayList<Long>();
        group.runOnGateway(0, gateway -> gateway.client.requestReadPosition(positions::add));
        group.scheduler.runFor(SECOND / 2);
        assertThat(positions).isEmpty();

        lateReplicas.forEach(SimulatedMachine::resume);
        group.waitUntil("the read ends", () -> !positions.isEmpty());

        assertThat(positions).containsExactly(startPosition);
    }

    @Test
    void replicaAheadOfCommitIndexOfLeaderIsNotDataLoss() {
        commitOnFollowerOnly();

        group.reportDurable(USD, startPosition + 5, 1);
        group.scheduler.runFor(50 * MILLISECOND);

        assertThat(group.getStatus(leader).problems()).isEmpty();
    }

    /** Appends five transfers that neither follower acknowledges. */
    private void commitOnFollowerOnly() {
        group.getMachine(otherFollower).setTaskDelayNanos(1000 * SECOND);
        group.cluster.getNetwork().block(follower, leader);
        group.runOnGateway(0, gateway -> gateway.appendTransfers(USD, 5));
        group.scheduler.runFor(20 * MILLISECOND);
    }
}
