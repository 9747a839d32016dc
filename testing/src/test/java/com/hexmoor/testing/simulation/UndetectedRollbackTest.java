package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every node returns on a copy of its disk that lacks acknowledged transfers. The last test is the control. */
class UndetectedRollbackTest {
    private static final String PROMISE = "a rolled-back cluster admits nothing";

    private final StartedCluster cluster = new StartedCluster(Map.of("archive_url", "file:/archive"));
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final List<SimulatedMachine> machines = cluster.context.getCluster().getMachines();
    private final SimulatedMachine nextLeader = cluster.getMachine("sequencer-1");

    @Test
    @ExpectedFailure(PROMISE)
    void leaderWithoutAnArchiveUrlDetectsARollback() {
        rollBackDisks(30 * SECOND);
        ArchivedConfigurationTest.editSettings(nextLeader, Map.of("archive_url", ""));
        requireNoAdmission();
    }

    @Test
    @ExpectedFailure(PROMISE)
    void rollbackOfUnarchivedTransfersIsDetected() {
        rollBackDisks(0);
        requireNoAdmission();
    }

    @Test
    void rollbackOfArchivedTransfersIsDetected() {
        rollBackDisks(30 * SECOND);
        requireNoAdmission();
    }

    /** Stops all nodes delayNanos after the acknowledgement of the transfers that they lose. */
    private void rollBackDisks(long delayNanos) {
        scheduler.runFor(30 * SECOND);
        List<SimulatedDisk> oldDisks =
                machines.stream().map(machine -> machine.getDisk().copy()).toList();
        cluster.submitTransfers(20);
        cluster.requireFinished(SECOND);
        scheduler.runFor(delayNanos);
        for (int index = 0; index < machines.size(); index++) {
            machines.get(index).crash();
            machines.get(index).setDisk(oldDisks.get(index));
        }
    }

    private void requireNoAdmission() {
        machines.forEach(machine -> machine.start(NodeFactory::createNode));
        scheduler.runFor(3 * SECOND);
        for (int attempt = 0; attempt < 30 && !nextLeader.getStatus().leader(); attempt++) {
            SimulatedMachine leader = machines.stream()
                    .filter(machine -> machine.getStatus().leader())
                    .findFirst()
                    .orElseThrow();
            leader.pause();
            scheduler.runFor(2 * SECOND);
            leader.resume();
            scheduler.runFor(2 * SECOND);
        }
        assertThat(nextLeader.getStatus().leader()).isTrue();

        long expectedPosition = nextLeader.getStatus().position();
        cluster.submitTransfers(5);
        scheduler.runFor(15 * SECOND);
        assertThat(nextLeader.getStatus().position()).as(PROMISE).isEqualTo(expectedPosition);
    }
}
