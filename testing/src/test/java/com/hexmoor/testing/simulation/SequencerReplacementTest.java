package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerChange;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** All durations are on the simulated clock. */
class SequencerReplacementTest {
    private final SequencerCluster cluster = new SequencerCluster(3);

    @Test
    void replacementOfADeadSequencerRestoresTheRedundancy() {
        SimulatedMachine dead = cluster.listFollowers().getFirst();
        dead.crash();
        replaceSequencer(dead, "new");
        cluster.scheduler.runFor(2 * SECOND);

        cluster.getLeader().crash();
        cluster.requireCommit(200 * MILLISECOND);
    }

    @Test
    void replacedSequencerThatReturnsIsFenced() {
        SimulatedMachine dead = cluster.listFollowers().getFirst();
        dead.crash();
        replaceSequencer(dead, "new");
        long electionCount = cluster.countEvents("leader_elected");

        dead.start(NodeFactory::createNode);
        cluster.runTraffic(2 * SECOND);

        assertThat(dead.getProcess()).isNull();
        assertThat(cluster.countEvents("leader_elected")).isEqualTo(electionCount);
    }

    @Test
    void everyLeaderInTurnIsReplacedUnderLoad() {
        List<SimulatedMachine> original = cluster.listVoters();
        for (SimulatedMachine machine : original) {
            SequencerElections.electLeader(cluster.context, machine);
            cluster.started.workload.scheduleTraffic(100, 2 * SECOND);
            replaceSequencer(machine, "new-" + machine.getConfig().index());
            machine.crash();
            cluster.started.requireFinished(5 * SECOND);
        }

        assertThat(cluster.listVoters()).hasSize(3).doesNotContainAnyElementsOf(original);
        cluster.context.findMachines(node -> node.role() != Role.SEQUENCER).forEach(cluster::restartMachine);
        cluster.requireCommit(10 * SECOND);
    }

    @Test
    void learnerDoesNotCountTowardACommit() {
        changeLayout(layout -> LayoutChanges.addNode(layout, "new", Role.SEQUENCER, 0, "new", 7400));
        SimulatedMachine learner = cluster.started.getMachine("new");
        cluster.waitUntil(
                "the learner is ready",
                () -> learner.isActive() && learner.getStatus().ready());
        long expectedPosition = learner.getStatus().position();

        cluster.listFollowers().forEach(SimulatedMachine::pause);
        cluster.started.submitTransfers(3);
        cluster.scheduler.runFor(2 * SECOND);

        assertThat(learner.getStatus().position()).isEqualTo(expectedPosition);
        assertThat(learner.getStatus().leader()).isFalse();
    }

    @Test
    void statusNamesALearnerThatIsBehind() {
        changeLayout(layout -> LayoutChanges.replaceSequencer(layout, "sequencer-0", "new", "new", 7400));
        cluster.network.isolate(cluster.getLayout().getNode("new").index());
        cluster.scheduler.runFor(5 * SECOND);

        assertThat(cluster.getLeader().getStatus().problems())
                .contains("new votes once it has caught up with the log.");
    }

    @Test
    void groupOfThreeGrowsToFive() {
        changeLayout(layout -> LayoutChanges.addNode(layout, "a", Role.SEQUENCER, 0, "a", 7400));
        changeLayout(layout -> LayoutChanges.addNode(layout, "b", Role.SEQUENCER, 2, "b", 7400));
        waitUntilChanged();

        cluster.listVoters().subList(0, 2).forEach(SimulatedMachine::crash);
        cluster.requireCommit(SECOND);
    }

    @Test
    void growingGroupSurvivesAZoneWhileOneLearnerIsMissing() {
        changeLayout(layout -> LayoutChanges.addNode(layout, "late", Role.SEQUENCER, 1, "late", 7400));
        cluster.network.isolate(cluster.getLayout().getNode("late").index());
        changeLayout(layout -> LayoutChanges.addNode(layout, "early", Role.SEQUENCER, 0, "early", 7400));
        cluster.runTraffic(5 * SECOND);

        cluster.context
                .findMachines(node -> node.role() == Role.SEQUENCER && node.zone() == 0)
                .forEach(SimulatedMachine::crash);
        cluster.requireCommit(SECOND);
    }

    private void replaceSequencer(SimulatedMachine source, String id) {
        changeLayout(layout ->
                LayoutChanges.replaceSequencer(layout, source.getConfig().id(), id, id, 7400));
        waitUntilChanged();
    }

    /** A follower can commit the last step before the leader, whose group then still has the previous voters. */
    private void waitUntilChanged() {
        cluster.waitUntil(
                "the change ends",
                () -> cluster.getLayout().sequencerChange().equals(SequencerChange.NONE)
                        && cluster.hasLeader()
                        && cluster.getLeader()
                                .getRunningProcess()
                                .getCluster()
                                .layout()
                                .equals(cluster.getLayout()));
    }

    private void changeLayout(UnaryOperator<Layout> change) {
        var reconfiguration = new Reconfiguration(cluster.context, cluster.started.workload, 1);
        reconfiguration.changeLayout(change, () -> {});
        reconfiguration.requireFinished();
    }
}
