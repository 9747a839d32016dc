package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A {@link StartedCluster} with three gateways, and the operations on its sequencers that tests share. */
final class SequencerCluster {
    final StartedCluster started;
    final SimulationContext context;
    final Scheduler scheduler;
    final SimulatedNetwork network;

    SequencerCluster(int sequencerCount) {
        this(sequencerCount, Map.of());
    }

    SequencerCluster(int sequencerCount, Map<String, String> settings) {
        var topology = new Topology(List.of("USD", "EUR"), 1, 3, 0).withSequencerCount(sequencerCount);
        started = new StartedCluster(topology, settings, Link.MAX_MESSAGE_BYTES);
        context = started.context;
        scheduler = context.getScheduler();
        network = context.getCluster().getNetwork();
    }

    Layout getLayout() {
        return context.getCluster().getConfig().layout();
    }

    List<SimulatedMachine> listVoters() {
        return getLayout().findVoters().stream()
                .map(voter -> context.getCluster().getMachine(voter.index()))
                .toList();
    }

    boolean hasLeader() {
        return listVoters().stream().anyMatch(SequencerCluster::isLeader);
    }

    SimulatedMachine getLeader() {
        return listVoters().stream()
                .filter(SequencerCluster::isLeader)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the running voters that do not lead. */
    List<SimulatedMachine> listFollowers() {
        return listVoters().stream()
                .filter(machine -> machine.isActive() && !isLeader(machine))
                .toList();
    }

    void restartMachine(SimulatedMachine machine) {
        machine.crash();
        machine.start(NodeFactory::createNode);
    }

    void restartWithEmptyDisk(SimulatedMachine machine) {
        machine.crash();
        machine.setDisk(new SimulatedDisk(context.getRandom().source()));
        machine.start(NodeFactory::createNode);
    }

    /** Requires that new transfers are acknowledged within timeoutNanos. */
    void requireCommit(long timeoutNanos) {
        started.submitTransfers(3);
        started.requireFinished(timeoutNanos);
    }

    /** Submits a transfer every 20 ms for durationNanos. */
    void runTraffic(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += 20 * MILLISECOND) {
            started.submitTransfers(1);
            scheduler.runFor(20 * MILLISECOND);
        }
    }

    void waitUntil(String description, BooleanSupplier condition) {
        context.requireProgress(
                description,
                30 * SECOND,
                condition,
                () -> getLayout().sequencerChange().toString());
    }

    long countEvents(String name) {
        return context.getCluster().getLogEvents().stream()
                .filter(event -> event.name().equals(name))
                .count();
    }

    private static boolean isLeader(SimulatedMachine machine) {
        return machine.isActive() && machine.getStatus().leader();
    }
}
