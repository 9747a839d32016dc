package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.sequencer.raft.LostDiskRule;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Zone 2 keeps running in a partition, while the other zones commit transfers and then lose their disks. */
class IsolatedSurvivorTest {
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void logWaitsForANewAnswerOfTheArchive(boolean areDisksEmpty, boolean isArchiveDown) {
        var cluster = new StartedCluster(Map.of("archive_url", "file:/archive"));
        SimulatedArchive archive = cluster.context.getCluster().getArchive();
        List<SimulatedMachine> stopped = loseDisks(cluster, areDisksEmpty, _ -> true);
        archive.setFailureProbability(1);
        resumeZone(cluster);
        archive.setFailureProbability(isArchiveDown ? 1 : 0);

        stopped.forEach(machine -> machine.start(NodeFactory::createNode));

        requireNoAdmission(cluster);
    }

    @Test
    void logWithoutAnArchiveWaitsForAReplicaOfAnotherZone() {
        var cluster = new StartedCluster(Map.of());
        List<SimulatedMachine> stopped = loseDisks(cluster, true, role -> role == Role.SEQUENCER);
        resumeZone(cluster);

        for (SimulatedMachine machine : stopped) {
            long delayNanos = machine.getConfig().role() == Role.LEDGER ? 5 * SECOND : 0;
            cluster.context.getScheduler().schedule(delayNanos, () -> machine.start(NodeFactory::createNode));
        }

        requireNoAdmission(cluster);
    }

    /** Returns the machines of zones 0 and 1, which are stopped. Zone 2 is paused. */
    private static List<SimulatedMachine> loseDisks(
            StartedCluster cluster, boolean areDisksEmpty, Predicate<Role> losesDisk) {
        Scheduler scheduler = cluster.context.getScheduler();
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        List<SimulatedMachine> isolated = cluster.context.findMachines(node -> node.zone() == 2);
        List<SimulatedMachine> others = cluster.context.findMachines(node -> node.zone() != 2);
        List<SimulatedDisk> oldDisks = others.stream()
                .map(machine -> areDisksEmpty
                        ? new SimulatedDisk(cluster.context.getRandom().source())
                        : machine.getDisk().copy())
                .toList();
        isolated.forEach(machine -> network.isolate(machine.getConfig().index()));
        scheduler.runFor(10 * SECOND);
        isolated.forEach(SimulatedMachine::pause);
        cluster.submitTransfers(20);
        cluster.requireFinished(5 * SECOND);
        scheduler.runFor(20 * SECOND);
        for (int index = 0; index < others.size(); index++) {
            others.get(index).crash();
            if (losesDisk.test(others.get(index).getConfig().role())) {
                others.get(index).setDisk(oldDisks.get(index));
            }
        }
        scheduler.runFor(10 * SECOND);
        return others;
    }

    private static void resumeZone(StartedCluster cluster) {
        cluster.context.findMachines(node -> node.zone() == 2).forEach(SimulatedMachine::resume);
        cluster.context.getCluster().getNetwork().heal();
        cluster.context.getScheduler().runFor(SECOND);
    }

    private static void requireNoAdmission(StartedCluster cluster) {
        SimulatedMachine survivor = cluster.getMachine("sequencer-2");
        long expectedPosition = survivor.getStatus().position();
        cluster.submitTransfers(5);
        // The operator's consent must not override what the archive or a replica knows.
        if (cluster.context
                .getScheduler()
                .runUntil(() -> survivor.getDisk().exists(LostDiskRule.AWAITING_PATH), 3 * SECOND)) {
            LostMajorityTest.acceptDataLoss(survivor);
        }
        cluster.context.getScheduler().runFor(15 * SECOND);
        assertThat(cluster.context.findMachines(node -> node.role() == Role.SEQUENCER))
                .anyMatch(machine -> machine.getStatus().leader());
        assertThat(survivor.getStatus().position()).isEqualTo(expectedPosition);
    }
}
