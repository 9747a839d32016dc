package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
        SimulatedCluster cluster = new ClusterGenerator(random, seed).createCluster(Scenario.NO_FAULTS, Map.of());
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

    /** The lost positions are so new that no replica has reported them, so the leader admits new operations. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void rolledBackLogGetsNoOutcomesOfTheOldOne(long seed) {
        var random = new RandomChoices(new SplittableRandom(seed));
        SimulatedCluster cluster = new ClusterGenerator(random, seed).createCluster(Scenario.NO_FAULTS, Map.of());
        var context = new SimulationContext(cluster, Scenario.RANDOM_FAULTS, random);
        var workload = new Workload(context);
        new Supervisor(context).restoreAll();
        workload.startSetup();
        context.requireProgress(
                "a new cluster starts", 60 * SECOND, workload::isFinished, workload::describeUnfinished);
        context.getScheduler().runFor(3 * SECOND);
        List<SimulatedMachine> sequencers = context.findMachines(node -> node.role() == Role.SEQUENCER);
        List<SimulatedDisk> oldDisks =
                sequencers.stream().map(sequencer -> sequencer.getDisk().copy()).toList();
        long oldPosition = sequencers.getFirst().getStatus().position();
        submitTransfers(workload, 20);
        context.requireProgress(
                "every replica executes the transfers",
                60 * SECOND,
                () -> workload.isFinished()
                        && listReplicas(cluster).stream()
                                        .map(NodeStatus.Replica::position)
                                        .distinct()
                                        .count()
                                == 1,
                workload::describeUnfinished);

        for (int index = 0; index < sequencers.size(); index++) {
            sequencers.get(index).crash();
            sequencers.get(index).setDisk(oldDisks.get(index));
            sequencers.get(index).start(NodeFactory::createNode);
        }
        withholdDurablePositions(context);
        // The new log would refuse an old session, whose next chunk does not follow the last one that it knows.
        for (SimulatedMachine gateway : context.findMachines(node -> node.role() == Role.GATEWAY)) {
            gateway.crash();
            gateway.start(NodeFactory::createNode);
        }
        // The earlier client would get history_lost, and its transfers would not reach the log.
        workload.getAdmin().disconnect();
        List<SimulatedClient.Call> calls = submitTransfers(workload, 10);
        context.getScheduler().runFor(20 * SECOND);

        assertThat(sequencers)
                .as("the leader admits the new transfers")
                .anyMatch(sequencer -> sequencer.getStatus().position() > oldPosition);
        assertThat(calls).noneMatch(SimulatedClient.Call::isFinished);
    }

    /** Gives each sequencer a report from every zone that names no position, in place of those of the ledger nodes. */
    private static void withholdDurablePositions(SimulationContext context) {
        List<SimulatedProcess> senders = context.findMachines(node -> node.role() == Role.RELAY).stream()
                .map(SimulatedMachine::getRunningProcess)
                .toList();
        var report = SchemaMessages.encodeMessage(DurablePositions.getDefaultInstance());
        for (NodeConfig sequencer : context.getCluster().getConfig().findNodes(Role.SEQUENCER)) {
            for (SimulatedMachine host :
                    context.findMachines(node -> node.role().hostsReplicas())) {
                context.getCluster().getNetwork().block(host.getConfig().index(), sequencer.index());
            }
            context.getScheduler()
                    .schedule(
                            SECOND / 10,
                            () -> senders.forEach(sender -> sender.execute(
                                    () -> sender.connect(sequencer.index()).send(report))));
        }
    }

    private static List<SimulatedClient.Call> submitTransfers(Workload workload, int count) {
        Supplier<LedgerOperation> transfers =
                () -> workload.getGenerator().createPairTransfer(List.of("USD"), AccountUniverse.PROBE_ACCOUNTS);
        return workload.submitOperations(
                workload.getAdmin(), Stream.generate(transfers).limit(count).toList());
    }

    private static List<NodeStatus.Replica> listReplicas(SimulatedCluster cluster) {
        return cluster.getMachines().stream()
                .flatMap(machine -> machine.getStatus().replicas().stream())
                .toList();
    }
}
