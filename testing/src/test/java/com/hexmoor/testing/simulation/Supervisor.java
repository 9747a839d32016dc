package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.LogEvent;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts production nodes and restarts them, as a service manager would. A stop without an injected cause fails. */
final class Supervisor {
    private static final long RESTART_CHECK_INTERVAL_NANOS = 500 * MILLISECOND;
    private static final String REBUILD_EVENT = "replica_rebuilding";
    private static final String OUTVOTED_CAUSE = "its outcomes conflict with those of two other replicas";

    private record StalePeriod(int nodeIndex, long startNanos, long endNanos) {
        boolean containsEvent(LogEvent event) {
            return event.nodeIndex() == nodeIndex && startNanos <= event.timeNanos() && event.timeNanos() <= endNanos;
        }
    }

    private final SimulationContext context;
    private final Set<Integer> damagedNodes = new HashSet<>();
    private final List<StalePeriod> stalePeriods = new ArrayList<>();
    private @Nullable String divergedLedgerCode;
    private @Nullable String divergedNodeId;
    private long divergenceNanos;

    Supervisor(SimulationContext context) {
        this.context = context;
        context.getCluster().getMachines().forEach(this::setHandlers);
        context.getCluster().setMachineListener(machine -> {
            setHandlers(machine);
            scheduleStart(machine, context.getRandom().drawLogUniform(1, 2000) * MILLISECOND);
        });
    }

    /** Starts machine after delayNanos, unless it is running by then. */
    void scheduleStart(SimulatedMachine machine, long delayNanos) {
        context.getScheduler().schedule(delayNanos, () -> {
            if (machine.getProcess() == null) {
                machine.start(NodeFactory::createNode);
                context.fireTrigger(Trigger.NODE_START, machine);
            }
        });
    }

    /** Resumes or starts every node, and keeps starting those that were still shutting down. */
    void restoreAll() {
        for (SimulatedMachine machine : context.getCluster().getMachines()) {
            if (machine.getProcess() != null && !machine.isActive()) {
                machine.resume();
            }
            scheduleStart(machine, context.getRandom().drawLogUniform(1, 300) * MILLISECOND);
        }
        context.getScheduler().schedule(RESTART_CHECK_INTERVAL_NANOS, this::restoreAll);
    }

    /** Notes that machine's durable data was altered, which excuses a rebuild or a stop on corrupt data. */
    void markDamaged(SimulatedMachine machine) {
        damagedNodes.add(machine.getConfig().index());
    }

    void markDiverged(SimulatedMachine machine, int ledger) {
        divergedNodeId = machine.getConfig().id();
        divergedLedgerCode = context.getLedgers().getCode(ledger);
        divergenceNanos = context.getScheduler().getNowNanos();
    }

    /** Notes that machine has run on a disk of an abandoned log from startNanos until now. */
    void markStalePeriod(SimulatedMachine machine, long startNanos) {
        stalePeriods.add(new StalePeriod(
                machine.getConfig().index(), startNanos, context.getScheduler().getNowNanos()));
    }

    boolean isDamaged(SimulatedMachine machine) {
        return damagedNodes.contains(machine.getConfig().index());
    }

    boolean hasRebuilt(SimulatedMachine machine) {
        return context.getCluster().getLogEvents().stream()
                .anyMatch(event -> event.name().equals(REBUILD_EVENT)
                        && event.nodeIndex() == machine.getConfig().index());
    }

    void checkRebuilds() {
        for (LogEvent event : context.getCluster().getLogEvents()) {
            PromiseViolation.require(
                    !Set.of(REBUILD_EVENT, "total_not_conserved").contains(event.name())
                            || damagedNodes.contains(event.nodeIndex())
                            || stalePeriods.stream().anyMatch(period -> isStaleCopyOutvoted(event, period))
                            || rejectsCopiedHistory(event),
                    "replicas agree without rebuilding",
                    () -> getNodeId(event) + " logged " + event);
        }
    }

    /**
     * A copy of an abandoned log that no sequencer contradicts can be outvoted, because it has other operations at the current log's positions.
     * Its first snapshot or rebuild replaces those.
     */
    private boolean isStaleCopyOutvoted(LogEvent rebuild, StalePeriod period) {
        return rebuild.name().equals(REBUILD_EVENT)
                && rebuild.fields().getLast().equals(OUTVOTED_CAUSE)
                && context.getCluster().getLogEvents().stream()
                        .filter(event -> period.containsEvent(event)
                                && Set.of(REBUILD_EVENT, "snapshot_installed").contains(event.name())
                                && event.fields().get(1).equals(rebuild.fields().get(1)))
                        .findFirst()
                        .equals(Optional.of(rebuild));
    }

    /**
     * A snapshot can have wrong records after its certified checkpoint, which their execution finds. That excuses a rebuild only if a
     * file of the node's last snapshot came from the diverged copy, directly or through the snapshots of other nodes.
     */
    private boolean rejectsCopiedHistory(LogEvent rebuild) {
        if (!rebuild.name().equals(REBUILD_EVENT)
                || !rebuild.fields().get(1).equals(divergedLedgerCode)
                || !rebuild.fields().getLast().startsWith("its history has ")) {
            return false;
        }
        var affectedIds = new HashSet<String>();
        var sourcesById = new HashMap<String, List<String>>();
        for (LogEvent event : context.getCluster().getLogEvents()) {
            if (event.equals(rebuild)) {
                break;
            }
            if (event.timeNanos() < divergenceNanos || !event.fields().contains(divergedLedgerCode)) {
                continue;
            }
            String id = getNodeId(event);
            // A shadow logs these with a prefix, and counts as its node.
            if (event.name().endsWith("snapshot_copied")) {
                sourcesById.put(id, List.of(event.fields().getLast().split(",")));
            } else if (event.name().endsWith("snapshot_installed")) {
                if (sourcesById.getOrDefault(id, List.of()).stream()
                        .anyMatch(source -> source.equals(divergedNodeId) || affectedIds.contains(source))) {
                    affectedIds.add(id);
                } else {
                    affectedIds.remove(id);
                }
            }
        }
        return affectedIds.contains(getNodeId(rebuild));
    }

    private String getNodeId(LogEvent event) {
        return context.getCluster().getMachine(event.nodeIndex()).getConfig().id();
    }

    private void setHandlers(SimulatedMachine machine) {
        machine.setFailureHandler(failure -> onFailure(machine, failure));
        machine.setRestartHandler(
                () -> scheduleStart(machine, context.getRandom().drawLogUniform(10, 2000) * MILLISECOND));
    }

    private void onFailure(SimulatedMachine machine, Throwable failure) {
        if (context.getCluster()
                        .getConfig()
                        .layout()
                        .isRemoved(machine.getConfig().index())
                && String.valueOf(failure.getMessage()).contains("has been removed")) {
            return;
        }
        RandomChoices random = context.getRandom();
        if (failure instanceof SimulatedDisk.InjectedCrash) {
            if (random.drawChance(0.7)) {
                machine.getDisk().losePower();
            }
        } else if (!isInjected(machine, failure)) {
            throw new AssertionError(
                    "node stopped: " + failure + " on " + machine.getConfig().id(), failure);
        }
        context.getStatistics().addCount("stop." + failure.getClass().getSimpleName(), 1);
        scheduleStart(machine, random.drawLogUniform(10, 1000) * MILLISECOND);
    }

    private boolean isInjected(SimulatedMachine machine, Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> String.valueOf(cause.getMessage()).contains(SimulatedDisk.INJECTED_ERROR)
                        || (isDamaged(machine) && cause instanceof CorruptDataException));
    }
}
