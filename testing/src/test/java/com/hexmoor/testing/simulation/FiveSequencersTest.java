package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.sequencer.raft.LostDiskRule;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are on the simulated clock. */
class FiveSequencersTest {
    private final SequencerCluster cluster = new SequencerCluster(5);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void leaderAndAnyFollowerMayFailTogether(int followerIndex) {
        SimulatedMachine follower = cluster.listFollowers().get(followerIndex);
        cluster.getLeader().crash();
        follower.crash();

        cluster.requireCommit(200 * MILLISECOND);
        assertThat(cluster.getLeader().getRunningProcess().sumMetric("hexmoor_raft_tolerated_failures"))
                .isZero();
    }

    @Test
    void everySequencerMayRestartWhileAnotherIsDown() {
        cluster.listFollowers().getFirst().crash();
        for (SimulatedMachine machine : cluster.listVoters()) {
            if (machine.isActive()) {
                cluster.restartMachine(machine);
                cluster.requireCommit(200 * MILLISECOND);
                cluster.waitUntil("it is ready", () -> machine.getStatus().ready());
                cluster.scheduler.runFor(2 * SECOND);
            }
        }
        assertThat(cluster.getLeader().getRunningProcess().sumMetric("hexmoor_raft_tolerated_failures"))
                .isOne();
    }

    @Test
    void twoCopiesCommitNothing() {
        cluster.listFollowers().subList(0, 3).forEach(SimulatedMachine::pause);
        List<Long> expectedPositions = listPositions();
        cluster.started.submitTransfers(3);
        cluster.scheduler.runFor(2 * SECOND);

        assertThat(listPositions()).isEqualTo(expectedPositions);
    }

    @Test
    void twoOfTheThreeDisksWithABatchMayBeLost() {
        SimulatedMachine leader = cluster.getLeader();
        List<SimulatedMachine> followers = cluster.listFollowers();
        followers.subList(0, 2).forEach(SimulatedMachine::crash);
        cluster.requireCommit(5 * SECOND);
        long expectedPosition = leader.getStatus().position();

        SimulatedMachine survivor = followers.getLast();
        survivor.pause();
        followers.subList(0, 2).forEach(machine -> machine.start(NodeFactory::createNode));
        List.of(leader, followers.get(2)).forEach(cluster::restartWithEmptyDisk);
        cluster.scheduler.runFor(5 * SECOND);
        assertThat(cluster.hasLeader()).isFalse();
        assertThat(leader.getStatus().problems())
                .anyMatch(problem -> problem.contains(
                        "until it hears from " + survivor.getConfig().id()));

        survivor.resume();
        cluster.requireCommit(10 * SECOND);
        assertThat(cluster.getLeader().getStatus().position()).isEqualTo(expectedPosition + 3);
    }

    @Test
    void lossOfThreeDisksWaitsForConsent() {
        cluster.listVoters().forEach(SimulatedMachine::crash);
        cluster.listVoters().subList(0, 3).forEach(cluster::restartWithEmptyDisk);
        cluster.listVoters().subList(3, 5).forEach(cluster::restartMachine);
        cluster.scheduler.runFor(10 * SECOND);
        assertThat(cluster.hasLeader()).isFalse();

        LostMajorityTest.acceptDataLoss(cluster.listVoters().stream()
                .filter(machine -> machine.getDisk().exists(LostDiskRule.AWAITING_PATH))
                .findFirst()
                .orElseThrow());
        cluster.requireCommit(30 * SECOND);
    }

    /** The crashed voter could return with an old disk, miss the term, and vote in it again. */
    @Test
    void voteOfACrashedVoterDoesNotElect() {
        var slow = new SequencerCluster(5, Map.of("election_timeout_millis", "1000"));
        List<SimulatedMachine> followers = slow.listFollowers();
        long electionCount = slow.countEvents("leader_elected");
        double term = readTerm(followers.getFirst());
        slow.getLeader().crash();
        followers.getLast().crash();
        List<SimulatedMachine> voters = followers.subList(0, 3);
        slow.waitUntil("a candidate starts a term", () -> voters.stream().anyMatch(voter -> readTerm(voter) > term));
        SimulatedMachine candidate = voters.stream()
                .filter(voter -> readTerm(voter) > term)
                .findFirst()
                .orElseThrow();
        List<SimulatedMachine> others =
                voters.stream().filter(voter -> !voter.equals(candidate)).toList();

        others.getLast().pause();
        slow.scheduler.runFor(100 * MILLISECOND);
        others.getFirst().losePower();
        others.getLast().resume();
        slow.scheduler.runFor(5 * SECOND);

        assertThat(slow.countEvents("leader_elected")).isEqualTo(electionCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void wrongClocksOfAWholeZoneDoNotMoveTheTime(long offsetMillis) {
        SimulatedMachine sequencer = cluster.started.getMachine("sequencer-0");
        SequencerElections.electLeader(cluster.context, sequencer);
        cluster.context
                .findMachines(node -> node.zone() == 0)
                .forEach(machine -> machine.setClockOffsetMillis(offsetMillis));
        cluster.runTraffic(2 * SECOND);
        cluster.started.requireFinished(5 * SECOND);

        assertThat(sequencer.getRunningProcess().sumMetric("hexmoor_raft_clock_offset_seconds") * 1000)
                .isBetween(offsetMillis - 10.0, offsetMillis + 10.0);
        assertThat(cluster.started
                        .getMachine("sequencer-2")
                        .getRunningProcess()
                        .sumMetric("hexmoor_log_time_ahead_seconds"))
                .isLessThan(0.01);
    }

    private List<Long> listPositions() {
        return cluster.listVoters().stream()
                .filter(SimulatedMachine::isActive)
                .map(machine -> machine.getStatus().position())
                .toList();
    }

    private static double readTerm(SimulatedMachine sequencer) {
        return sequencer.getRunningProcess().sumMetric("hexmoor_raft_term");
    }
}
