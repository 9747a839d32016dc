package com.hexmoor.server.simulation;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * A single simulated ledger machine, for testing a component that is not a whole node. The test calls the component
 * directly; background tasks and timers advance only inside the run methods, which rethrow the component's exceptions.
 */
public final class ComponentHarness {
    private static final long TIMEOUT_NANOS = 600 * Scheduler.SECOND;

    private final SimulatedCluster cluster;
    private final SimulatedMachine machine;
    private LongUnaryOperator work = _ -> Long.MAX_VALUE;

    public ComponentHarness(long seed, Map<String, String> settings) {
        this(seed, settings, List.of("USD"));
    }

    /** The machine hosts all of ledgerCodes. */
    public ComponentHarness(long seed, Map<String, String> settings, List<String> ledgerCodes) {
        var node = new NodeConfig(
                0,
                "ledger-0",
                Role.LEDGER,
                0,
                "localhost",
                0,
                0,
                0,
                IntStream.range(0, ledgerCodes.size()).boxed().toList());
        cluster = new SimulatedCluster(
                seed, new ClusterConfig(new UUID(0, 1), ledgerCodes, List.of(node), "", new Settings(settings)));
        machine = cluster.getMachine(0);
        machine.setFailureHandler(failure -> {
            if (failure instanceof RuntimeException exception) {
                throw exception;
            }
        });
        startProcess();
    }

    /** Returns the current process's runtime; a restart replaces it. */
    public SimulatedProcess getRuntime() {
        return machine.getRunningProcess();
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    public SimulatedMachine getMachine() {
        return machine;
    }

    public SimulatedDisk getDisk() {
        return machine.getDisk();
    }

    /** Sets the component's doWork method, until the next restart. */
    public void setWork(LongUnaryOperator work) {
        this.work = work;
    }

    public void runFor(long durationNanos) {
        requestWork();
        cluster.getScheduler().runFor(durationNanos);
    }

    /** Runs until condition holds or an injected crash stops the process. */
    public void runUntil(BooleanSupplier condition) {
        requestWork();
        if (!cluster.getScheduler().runUntil(() -> !machine.isActive() || condition.getAsBoolean(), TIMEOUT_NANOS)) {
            throw new AssertionError("condition is still false after timeoutNanos=" + TIMEOUT_NANOS);
        }
    }

    /** Drops pending background tasks and keeps unsynced writes. */
    public void restartAfterCrash() {
        machine.crash();
        startProcess();
    }

    /** Drops pending background tasks and a random part of the unsynced writes and directory operations. */
    public void restartAfterPowerLoss() {
        machine.losePower();
        startProcess();
    }

    private void requestWork() {
        if (machine.isActive()) {
            getRuntime().execute(() -> {});
        }
    }

    private void startProcess() {
        work = _ -> Long.MAX_VALUE;
        getDisk().cancelPendingFaults();
        machine.start(runtime -> new ScriptedNode((_, _) -> {}, nowNanos -> work.applyAsLong(nowNanos)));
    }
}
