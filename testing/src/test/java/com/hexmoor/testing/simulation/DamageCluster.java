package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** A cluster with small files and a short log, for scripted damage to the replicas of USD. By default it has no standby. */
final class DamageCluster {
    final StartedCluster started;
    final SimulationContext context;
    final List<SimulatedMachine> replicas;

    DamageCluster(Map<String, String> overrides) {
        this(0, overrides);
    }

    DamageCluster(int standbyNodeCount, Map<String, String> overrides) {
        this(new Topology(List.of("USD", "EUR"), 2, 1, standbyNodeCount, 0), overrides);
    }

    DamageCluster(Topology topology, Map<String, String> overrides) {
        var settings = new HashMap<>(Map.of(
                "checkpoint_interval_millis", "1000",
                "history_segment_bytes", "4096",
                "log_lagging_bytes", "0",
                "log_segment_bytes", "4096",
                "relay_window_positions", "256",
                "snapshot_min_lag_bytes", "10000"));
        settings.putAll(overrides);
        started = new StartedCluster(topology, settings, Link.MAX_MESSAGE_BYTES);
        context = started.context;
        replicas = context.findMachines(node -> node.ledgers().contains(0));
    }

    void runFor(int seconds) {
        context.getScheduler().runFor(seconds * SECOND);
    }

    /** Commits transfers on ledgerCode alone, and waits for a checkpoint. */
    void commitTransfers(String ledgerCode, int transferCount) {
        submitTransfers(ledgerCode, transferCount);
        started.requireFinished(10 * SECOND);
        runFor(5);
    }

    /** Like {@link #commitTransfers}, but earlier calls may stay unfinished, such as one whose outcome is disputed. */
    void commitIndependentTransfers(String ledgerCode, int transferCount) {
        int firstIndex = started.workload.getCalls().size();
        submitTransfers(ledgerCode, transferCount);
        context.requireProgress(
                "independent transfers finish",
                10 * SECOND,
                () -> started.workload.getCalls().stream().skip(firstIndex).allMatch(SimulatedClient.Call::isFinished),
                started.workload::describeUnfinished);
        runFor(5);
    }

    void submitTransfers(String ledgerCode, int transferCount) {
        Workload workload = started.workload;
        Stream.<LedgerOperation>generate(() -> workload.getGenerator()
                        .createPairTransfer(List.of(ledgerCode), AccountUniverse.FUNDED_ACCOUNTS))
                .limit(transferCount)
                .gather(Gatherers.windowFixed(100))
                .forEach(batch -> {
                    workload.submitOperations(workload.getAdmin(), batch);
                    context.getScheduler().runFor(SECOND / 20);
                });
    }

    /** Crashes machine, applies damage to its disk, and starts it again. */
    void restartMachine(SimulatedMachine machine, Consumer<SimulatedDisk> damage) {
        machine.crash();
        damage.accept(machine.getDisk());
        machine.start(NodeFactory::createNode);
    }

    void restartWithEmptyDisk(SimulatedMachine machine) {
        restartMachine(
                machine,
                _ -> machine.setDisk(new SimulatedDisk(context.getRandom().source())));
    }

    void waitUntil(String description, BooleanSupplier condition) {
        context.requireProgress(description, 60 * SECOND, condition, () -> "");
    }

    void waitUntilReady(SimulatedMachine machine) {
        waitUntil("the replica is ready", () -> machine.getStatus().ready());
    }

    /** Returns the fields of each event of that name that machine has logged. */
    List<String> findEvents(SimulatedMachine machine, String name) {
        return context.getCluster().getLogEvents().stream()
                .filter(event -> event.name().equals(name)
                        && event.nodeIndex() == machine.getConfig().index())
                .map(event -> event.fields().toString())
                .toList();
    }

    /** Asks machine for the accounts at an early position, which reads its whole history. The reply is checked by the audit. */
    void requestEarlyAccounts(SimulatedMachine machine) {
        started.workload
                .getAdmin()
                .sendRequest(
                        new Request.ListAccounts(
                                2, 0, 0, 100, machine.getConfig().id()),
                        _ -> {});
    }

    void auditCluster() {
        new FinalAudit(context, started.workload.getAdmin()).auditCluster();
    }
}
