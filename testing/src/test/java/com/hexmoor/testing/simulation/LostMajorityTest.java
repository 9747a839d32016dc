package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.sequencer.raft.LostDiskRule;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Zone 2 is down while the other zones acknowledge transfers. Those then lose their disks. */
class LostMajorityTest {
    private final StartedCluster cluster = new StartedCluster(Map.of());
    private final SimulatedMachine survivor = cluster.getMachine("sequencer-2");

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void logAdmitsNothingAfterAnyNumberOfStarts(int startCount) {
        long expectedPosition = loseTwoZones();
        for (int start = 1; start < startCount; start++) {
            restartAllNodes();
        }

        requireNoAdmission(expectedPosition);
    }

    @Test
    void consentResumesTheLogForOneLossOnly() {
        loseTwoZones();

        acceptDataLoss(survivor);
        cluster.submitTransfers(5);
        cluster.requireFinished(30 * SECOND);
        cluster.context.getScheduler().runFor(30 * SECOND);
        assertThat(survivor.getStatus().problems()).isEmpty();

        requireNoAdmission(loseTwoZones());
    }

    @Test
    void returnedDiskResumesTheLogWithoutConsent() {
        SimulatedMachine returning = cluster.getMachine("sequencer-0");
        SimulatedDisk disk = returning.getDisk();
        long survivorPosition = loseTwoZones();

        returning.crash();
        returning.setDisk(disk);
        returning.start(NodeFactory::createNode);
        cluster.submitTransfers(5);
        cluster.requireFinished(30 * SECOND);
        cluster.context.getScheduler().runFor(SECOND);

        assertThat(survivor.getStatus().position()).isEqualTo(survivorPosition + 25);
        assertThat(survivor.getDisk().exists(LostDiskRule.AWAITING_PATH)).isFalse();
    }

    static void acceptDataLoss(SimulatedMachine sequencer) {
        sequencer.getDisk().rename(LostDiskRule.AWAITING_PATH, LostDiskRule.ACCEPTED_PATH);
    }

    /** Returns the last position that zone 2 has. */
    private long loseTwoZones() {
        cluster.context.getScheduler().runFor(3 * SECOND);
        long position = survivor.getStatus().position();
        cluster.context.findMachines(node -> node.zone() == 2).forEach(SimulatedMachine::crash);
        cluster.submitTransfers(20);
        cluster.requireFinished(10 * SECOND);
        for (SimulatedMachine machine : cluster.context.findMachines(node -> node.zone() != 2)) {
            machine.crash();
            machine.setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
        }
        restartAllNodes();
        return position;
    }

    private void restartAllNodes() {
        cluster.context.getCluster().getMachines().forEach(SimulatedMachine::crash);
        cluster.context.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.context.getScheduler().runFor(5 * SECOND);
    }

    private void requireNoAdmission(long expectedPosition) {
        int callCount = cluster.workload.getCalls().size();
        cluster.submitTransfers(5);
        cluster.context.getScheduler().runFor(20 * SECOND);

        assertThat(cluster.workload.getCalls().stream().skip(callCount)).noneMatch(SimulatedClient.Call::isFinished);
        assertThat(survivor.getStatus().problems())
                .anyMatch(problem -> problem.startsWith("sequencer-0 and sequencer-1 have lost their disks")
                        && problem.contains("after position " + expectedPosition + " "));
    }
}
