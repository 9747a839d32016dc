package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Losing every sequencer's disk is beyond the promises, and the sequencers then start a new log. The cluster must
 * refuse that log: the replicas keep their state, and no client gets an outcome.
 */
class LostLogTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void newLogIsNeverFollowed(long seed) {
        var random = new RandomChoices(new SplittableRandom(seed));
        SimulatedCluster cluster = new ClusterGenerator(random).createCluster(Scenario.NO_FAULTS, Map.of());
        var context = new SimulationContext(cluster, Scenario.RANDOM_FAULTS, random);
        var supervisor = new Supervisor(context);
        var workload = new Workload(context);
        supervisor.restoreAll();
        workload.startSetup();
        workload.scheduleTraffic(100, SECOND);
        context.requireProgress(
                "a new cluster starts", 60 * SECOND, workload::isFinished, workload::describeUnfinished);
        context.getScheduler().runFor(3 * SECOND);
        List<NodeStatus.Replica> replicas = listReplicas(cluster);

        for (SimulatedMachine sequencer : context.findMachines(node -> node.role() == Role.SEQUENCER)) {
            sequencer.losePower();
            sequencer.setDisk(new SimulatedDisk(random.source()));
        }
        if (seed % 2 == 0) {
            cluster.getMachines().forEach(SimulatedMachine::crash);
        }
        Transfer transfer = workload.getGenerator().createPairTransfer(List.of("USD"), AccountUniverse.PROBE_ACCOUNTS);
        List<SimulatedClient.Call> calls =
                workload.submitOperations(workload.getAdmin(), Collections.nCopies(100, transfer));
        context.getScheduler().runFor(20 * SECOND);

        assertThat(calls).noneMatch(SimulatedClient.Call::isFinished);
        assertThat(listReplicas(cluster)).isEqualTo(replicas);
        supervisor.checkRebuilds();
    }

    private static List<NodeStatus.Replica> listReplicas(SimulatedCluster cluster) {
        return cluster.getMachines().stream()
                .flatMap(machine -> machine.getStatus().replicas().stream())
                .toList();
    }
}
