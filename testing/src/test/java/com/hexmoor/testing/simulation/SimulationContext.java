package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.history.ClientHistory;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What the clients, the faults and the checks of one run share. */
final class SimulationContext {
    private final SimulatedCluster cluster;
    private final RandomChoices random;
    private final LedgerCodes ledgers;
    private final ClientHistory history = new ClientHistory(false);
    private final Statistics statistics = new Statistics();
    private final List<Runnable> acknowledgementActions = new ArrayList<>();
    private long connectionCount;

    SimulationContext(SimulatedCluster cluster, RandomChoices random) {
        this.cluster = cluster;
        this.random = random;
        ledgers = new LedgerCodes(cluster.getConfig().ledgers());
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    Scheduler getScheduler() {
        return cluster.getScheduler();
    }

    RandomChoices getRandom() {
        return random;
    }

    LedgerCodes getLedgers() {
        return ledgers;
    }

    ClientHistory getHistory() {
        return history;
    }

    Statistics getStatistics() {
        return statistics;
    }

    long createConnectionId() {
        return connectionCount++;
    }

    List<SimulatedMachine> findMachines(Predicate<NodeConfig> filter) {
        return cluster.getMachines().stream()
                .filter(machine -> filter.test(machine.getConfig()))
                .toList();
    }

    /** Runs action at the moment when a client next gets an answer, the worst time to lose unsynced data. */
    void runAfterNextAcknowledgement(Runnable action) {
        acknowledgementActions.add(action);
    }

    void reportAcknowledgement() {
        acknowledgementActions.forEach(action -> getScheduler().schedule(0, action));
        acknowledgementActions.clear();
    }

    /** Runs until condition holds; if timeoutNanos pass first, fails with detail and every node's status. */
    void requireProgress(String promise, long timeoutNanos, BooleanSupplier condition, Supplier<String> detail) {
        if (!getScheduler().runUntil(condition, timeoutNanos)) {
            String statuses = cluster.getMachines().stream()
                    .map(SimulationContext::describeMachine)
                    .collect(Collectors.joining("\n  "));
            throw new PromiseViolation(promise, detail.get() + "\n  " + statuses);
        }
    }

    private static String describeMachine(SimulatedMachine machine) {
        return machine.getConfig().id() + ": "
                + (machine.isActive() ? machine.getRunningProcess().getNode().getStatus() : "paused or stopped");
    }
}
