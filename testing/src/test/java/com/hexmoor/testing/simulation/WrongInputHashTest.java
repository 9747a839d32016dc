package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One sequencer's running input hash of USD changes in memory. */
class WrongInputHashTest {
    private final DamageCluster cluster = new DamageCluster(Map.of());
    private final List<SimulatedMachine> sequencers =
            cluster.context.findMachines(node -> node.role() == Role.SEQUENCER);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoSequencersOutvoteTheWrongOne(boolean isLeaderWrong) {
        cluster.commitTransfers("USD", 100);
        SimulatedMachine wrong = findSequencer(isLeaderWrong);
        alterInputHash(wrong);

        cluster.commitTransfers("USD", 1000);

        assertThat(sequencers)
                .filteredOn(machine ->
                        !cluster.findEvents(machine, "input_hashes_differ").isEmpty())
                .containsExactly(wrong);
        assertThat(sequencers)
                .allSatisfy(
                        machine -> assertThat(machine.getStatus().problems()).isEmpty());
        cluster.auditCluster();
    }

    @Test
    void ledgerCommitsBeforeTheNextSegmentCorrectsTheLeader() {
        var longSegments = new DamageCluster(Map.of("log_segment_bytes", "1000000"));
        SimulatedMachine leader = longSegments.context.findMachines(node -> node.role() == Role.SEQUENCER).stream()
                .filter(machine -> machine.getStatus().leader())
                .findFirst()
                .orElseThrow();
        alterInputHash(leader);

        longSegments.commitTransfers("USD", 1000);

        assertThat(longSegments.findEvents(leader, "input_hashes_differ")).isEmpty();
        longSegments.auditCluster();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoSequencersThatDifferWaitForTheThird(boolean isLeaderWrong) {
        SimulatedMachine third = findSequencer(false);
        third.crash();
        SimulatedMachine follower = findSequencer(false);
        SimulatedMachine wrong = findSequencer(isLeaderWrong);
        alterInputHash(wrong);
        cluster.submitTransfers("USD", 500);
        cluster.runFor(5);

        assertThat(cluster.started.workload.isFinished()).isFalse();
        assertThat(follower.getStatus().problems()).anyMatch(problem -> problem.contains("other input hashes"));

        third.start(NodeFactory::createNode);
        cluster.started.requireFinished(30 * SECOND);
        cluster.commitTransfers("USD", 500);

        assertThat(cluster.findEvents(wrong, "input_hashes_differ")).hasSize(1);
        cluster.auditCluster();
    }

    private SimulatedMachine findSequencer(boolean isLeader) {
        return sequencers.stream()
                .filter(machine -> machine.isActive() && machine.getStatus().leader() == isLeader)
                .findFirst()
                .orElseThrow();
    }

    private static void alterInputHash(SimulatedMachine sequencer) {
        FieldSupport.extraction()
                .fieldValue(
                        "hasher.head.hashes",
                        long[].class,
                        sequencer.getRunningProcess().getNode())[0] ^= 1;
    }
}
