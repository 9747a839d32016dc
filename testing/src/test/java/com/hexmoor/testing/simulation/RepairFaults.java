package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RepairChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gives a cluster spares and a short repair_delay_millis, so that the other faults cause repairs. It also stops machines, sites
 * and ledgers for longer than that delay, drains nodes, and pauses repair.
 */
final class RepairFaults {
    /** An override that only the simulator has: "true" or "false" replaces the draw. */
    static final String ENABLED_OVERRIDE = "repair_faults";

    private static final long SEED_SALT = 307L << 40;
    private static final long SETTLING_TIMEOUT_NANOS = 180 * SECOND;

    private final RandomChoices random;
    private final boolean isEnabled;

    /** Draws whether the run has repairs, and then adds the settings that settings lacks. */
    RepairFaults(long seed, Scenario scenario, Map<String, String> settings) {
        random = new RandomChoices(new SplittableRandom(seed ^ SEED_SALT).split());
        @Nullable String forced = settings.remove(ENABLED_OVERRIDE);
        boolean isDrawn = random.drawChance(0.15);
        isEnabled = scenario == Scenario.RANDOM_FAULTS && (forced == null ? isDrawn : Boolean.parseBoolean(forced));
        if (isEnabled) {
            settings.putIfAbsent("repair_delay_millis", Long.toString(random.drawLogUniform(1000, 3000)));
            settings.putIfAbsent("repair_concurrent_moves", Long.toString(random.drawLogUniform(1, 8)));
            settings.putIfAbsent(ClusterGenerator.SPARES_PER_ZONE, Integer.toString(random.drawInt(0, 4)));
        }
    }

    /** Returns the time for which faults should last, because a repair takes several delays. */
    long extendTraffic(long trafficNanos) {
        return isEnabled ? Math.max(trafficNanos, random.drawLogUniform(5000, 15_000) * MILLISECOND) : trafficNanos;
    }

    void scheduleFaults(
            SimulationContext context, Supervisor supervisor, Reconfiguration operator, long durationNanos) {
        for (long remaining = isEnabled ? random.drawLogUniform(1, 6) : 0; remaining > 0; remaining--) {
            context.getScheduler()
                    .schedule(
                            random.source().nextLong(durationNanos / 2),
                            () -> injectFault(context, supervisor, operator));
        }
    }

    /** Requires that repair ends on a healed cluster, and then pauses it, so that the later checks have one layout. */
    void requireSettled(SimulationContext context, Reconfiguration operator) {
        if (!isEnabled) {
            return;
        }
        operator.requireFinished();
        operator.changeLayout(layout -> RepairChanges.setPaused(layout, false), () -> {});
        Scheduler scheduler = context.getScheduler();
        long deadlineNanos = scheduler.getNowNanos() + SETTLING_TIMEOUT_NANOS;
        Layout previous;
        do {
            previous = getLayout(context);
            scheduler.runFor(getDelayNanos(context) + 3 * SECOND);
            if (scheduler.getNowNanos() > deadlineNanos) {
                throw context.createViolation(
                        "repair ends once no node fails", getLayout(context).toString());
            }
        } while (!previous.equals(getLayout(context))
                || !previous.moves().isEmpty()
                || !previous.sequencerChange().leaving().isEmpty());
        for (NodeConfig node : previous.nodes()) {
            PromiseViolation.require(
                    previous.isIdle(node.index())
                            || previous.repair().isDrained(node.index())
                            || !previous.repair().isReplaced(node.index()),
                    "a replaced node loses its replicas, or returns to service",
                    node::toString);
        }
        operator.changeLayout(layout -> RepairChanges.setPaused(layout, true), () -> {});
        for (int index : previous.repair().drainedNodes()) {
            if (!previous.isIdle(index)) {
                String id = previous.nodes().get(index).id();
                operator.changeLayout(layout -> RepairChanges.reinstateNode(layout, id), () -> {});
            }
        }
    }

    private void injectFault(SimulationContext context, Supervisor supervisor, Reconfiguration operator) {
        ClusterConfig cluster = context.getCluster().getConfig();
        Role role = random.pickElement(cluster.findActiveNodes().stream()
                .map(NodeConfig::role)
                .distinct()
                .toList());
        NodeConfig target = random.pickElement(context.findMachines(node -> node.role() == role))
                .getConfig();
        int ledger = random.drawInt(0, cluster.ledgers().size() - 1);
        String fault = random.pickElement(List.of("MACHINE", "MACHINE", "SITE", "SITE", "LEDGER", "DRAIN", "PAUSE"));
        context.getStatistics().addCount("fault.repair." + fault, 1);
        context.getScheduler().trace(() -> "fault repair." + fault + " near " + target.id());
        long outageNanos = getDelayNanos(context) * random.drawInt(8, 60) / 10;
        List<SimulatedMachine> stopped = context.findMachines(node -> switch (fault) {
            case "MACHINE" -> node.index() == target.index();
            case "SITE" -> node.site() == target.site();
            case "LEDGER" -> node.ledgers().contains(ledger);
            default -> false;
        });
        for (SimulatedMachine machine : stopped) {
            machine.losePower();
            supervisor.scheduleStart(machine, outageNanos);
        }
        // The first gateway stays, because a client may know no other.
        if (fault.equals("DRAIN") && !target.id().equals("gateway-0")) {
            operator.changeLayout(layout -> RepairChanges.drainNode(layout, target.id()), () -> {});
        } else if (fault.equals("PAUSE")) {
            boolean isPaused = !cluster.layout().repair().isPaused();
            operator.changeLayout(layout -> RepairChanges.setPaused(layout, isPaused), () -> {});
        }
    }

    private static Layout getLayout(SimulationContext context) {
        return context.getCluster().getConfig().layout();
    }

    private static long getDelayNanos(SimulationContext context) {
        return context.getCluster().getConfig().settings().get(SettingKeys.REPAIR_DELAY_MILLIS) * MILLISECOND;
    }
}
