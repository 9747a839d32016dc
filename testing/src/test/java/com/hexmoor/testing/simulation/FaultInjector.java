package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Injects overlapping random faults. Any number of nodes may be down or cut off. Each run enables a random subset of
 * the faults and of the roles, so that some runs concentrate on one mechanism.
 */
final class FaultInjector {
    private enum Fault {
        CRASH,
        CRASH_AT_DISK_OPERATION,
        SHUTDOWN,
        POWER_LOSS,
        GROUP_POWER_LOSS,
        PAUSE,
        PARTITION,
        LEADER_PARTITION,
        ROUTE_LOSS,
        LINK_RESET,
        SLOW_NETWORK,
        SLOW_DISK,
        CLOCK_JUMP,
        FULL_DISK,
        FAILED_FSYNC,
        FAILED_FSYNC_KEEPING_CACHE,
        EMPTY_DISK,
        OLD_DISK,
        BIT_FLIP,
        TRUNCATED_FILE
    }

    private static final List<Role> WEIGHTED_ROLES =
            List.of(Role.SEQUENCER, Role.SEQUENCER, Role.RELAY, Role.GATEWAY, Role.LEDGER, Role.LEDGER);

    private final SimulationContext context;
    private final Supervisor supervisor;
    private final Workload workload;
    private final RandomChoices random;
    private final SimulatedNetwork network;
    private final List<Fault> enabledFaults;
    private final List<Role> targetRoles;
    private final DiskDamage damage;
    private final List<Runnable> pendingRepairs = new ArrayList<>();
    private final long maxDurationMillis;
    private boolean healed;

    FaultInjector(SimulationContext context, Supervisor supervisor, Workload workload) {
        this(context, supervisor, workload, null);
    }

    private FaultInjector(
            SimulationContext context, Supervisor supervisor, Workload workload, @Nullable DiskDamage earlierDamage) {
        this.context = context;
        this.workload = workload;
        this.supervisor = supervisor;
        random = context.getRandom();
        network = context.getCluster().getNetwork();
        enabledFaults = random.shuffleElements(List.of(Fault.values()))
                .subList(0, (int) random.drawLogUniform(1, Fault.values().length));
        targetRoles = random.shuffleElements(WEIGHTED_ROLES)
                .subList(0, (int) random.drawLogUniform(1, WEIGHTED_ROLES.size()));
        maxDurationMillis = random.drawLogUniform(100, 6000);
        damage = earlierDamage == null ? new DiskDamage(context, supervisor, this::replaceNextDisk) : earlierDamage;
    }

    /** Returns an injector with a new subset of faults. The earlier damage counts toward its limit on damaged zones. */
    FaultInjector createSuccessor(Workload nextWorkload) {
        return new FaultInjector(context, supervisor, nextWorkload, damage);
    }

    /** Schedules faults at random times within durationNanos, most of them delayed until a trigger. */
    void scheduleFaults(long durationNanos) {
        for (long remaining = random.drawLogUniform(3, 120); remaining > 0; remaining--) {
            context.getScheduler().schedule(random.source().nextLong(durationNanos), () -> {
                if (random.drawChance(0.3)) {
                    injectFault(pickMachine());
                } else {
                    context.runOnTrigger(random.pickElement(List.of(Trigger.values())), this::injectAfterTrigger);
                }
            });
        }
    }

    /** Schedules {@link FileFaults} within durationNanos, under the same limit on damaged zones. */
    FileFaults scheduleFileFaults(long durationNanos, long seed) {
        var fileFaults = new FileFaults(context, supervisor, damage, seed);
        fileFaults.scheduleFaults(durationNanos);
        return fileFaults;
    }

    /** Schedules {@link DivergenceFaults} within durationNanos. The diverged copy's zone counts as the damaged one. */
    void scheduleDivergence(long durationNanos, long seed) {
        new DivergenceFaults(context, supervisor, workload, damage, seed).scheduleFaults(durationNanos);
    }

    DiskDamage getDamage() {
        return damage;
    }

    /** Ends every fault, and injects no more. Damaged data stays damaged. */
    void healFaults() {
        healed = true;
        pendingRepairs.forEach(Runnable::run);
        pendingRepairs.clear();
        context.getCluster().getMachines().forEach(machine -> machine.getDisk().cancelPendingFaults());
    }

    private void injectAfterTrigger(@Nullable SimulatedMachine source) {
        long delayNanos = random.drawChance(0.4) ? 0 : random.drawLogUniform(MILLISECOND / 20, 200 * MILLISECOND);
        context.getScheduler()
                .schedule(
                        delayNanos,
                        () -> injectFault(source != null && random.drawChance(0.5) ? source : pickMachine()));
    }

    private void injectFault(SimulatedMachine machine) {
        if (healed) {
            return;
        }
        Fault fault = random.pickElement(enabledFaults);
        int address = machine.getConfig().index();
        context.getStatistics().addCount("fault." + fault, 1);
        context.getScheduler()
                .trace(() -> "fault " + fault + " near " + machine.getConfig().id());
        switch (fault) {
            case CRASH -> restartMachine(machine, machine::crash);
            case CRASH_AT_DISK_OPERATION -> machine.getDisk().crashAfterOperations(random.drawInt(0, 30));
            case SHUTDOWN -> {
                if (machine.isActive()) {
                    restartMachine(machine, machine::shutDown);
                }
            }
            case POWER_LOSS -> restartMachine(machine, machine::losePower);
            case GROUP_POWER_LOSS -> pickGroup(machine).forEach(member -> restartMachine(member, member::losePower));
            case PAUSE -> {
                machine.pause();
                scheduleRepair(machine::resume);
            }
            case PARTITION -> partitionNetwork(random.drawChance(0.5) ? List.of(machine) : pickGroup(machine));
            case LEADER_PARTITION -> partitionLeader();
            case ROUTE_LOSS ->
                blockRoutes(List.of(address), List.of(pickMachine().getConfig().index()));
            case LINK_RESET -> network.resetLinks(address, random.source().nextDouble());
            case SLOW_NETWORK -> {
                network.setExtraLatencyNanos(address, random.drawLogUniform(1, 400) * MILLISECOND);
                scheduleRepair(() -> network.setExtraLatencyNanos(address, 0));
            }
            case SLOW_DISK -> {
                List<SimulatedMachine> slowed = random.drawChance(0.5) ? List.of(machine) : pickGroup(machine);
                slowed.forEach(member -> member.setTaskDelayNanos(random.drawLogUniform(5, 300) * MILLISECOND));
                scheduleRepair(() -> slowed.forEach(member -> member.setTaskDelayNanos(MILLISECOND)));
            }
            case CLOCK_JUMP -> context.getClockCheck().injectClockJump(machine);
            case FULL_DISK -> {
                SimulatedDisk disk = machine.getDisk();
                disk.setCapacityBytes(disk.getUsedBytes() + random.drawLogUniform(1, 20_000));
                scheduleRepair(() -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
            }
            case FAILED_FSYNC -> machine.getDisk().failNextSync();
            case FAILED_FSYNC_KEEPING_CACHE -> damage.failSyncKeepingCache(damage.pickTarget(machine));
            case EMPTY_DISK -> replaceDisk(damage.pickTarget(machine), new SimulatedDisk(random.source()));
            case OLD_DISK -> {
                SimulatedMachine target = damage.pickTarget(machine);
                SimulatedDisk backup = target.getDisk().copy();
                backup.losePower();
                scheduleRepair(() -> replaceDisk(target, backup));
            }
            case BIT_FLIP, TRUNCATED_FILE -> {
                SimulatedMachine target = damage.pickTarget(machine);
                if (fault == Fault.TRUNCATED_FILE || random.drawChance(0.5)) {
                    restartMachine(target, target::crash);
                }
                damage.corruptFile(target, fault == Fault.BIT_FLIP);
            }
        }
    }

    /** Cuts the power of a node that has just become ready, and empties the disk of another in its group. */
    private void replaceNextDisk(SimulatedMachine recovered) {
        NodeConfig config = recovered.getConfig();
        List<SimulatedMachine> group = context.findMachines(node -> node.role() == config.role()
                && node.zone() != config.zone()
                && node.ledgers().equals(config.ledgers()));
        if (!healed && !group.isEmpty() && random.drawChance(0.7)) {
            restartMachine(recovered, recovered::losePower);
            replaceDisk(random.pickElement(group), new SimulatedDisk(random.source()));
        }
    }

    private void replaceDisk(SimulatedMachine machine, SimulatedDisk disk) {
        restartMachine(machine, () -> damage.replaceDisk(machine, disk));
    }

    private void restartMachine(SimulatedMachine machine, Runnable stop) {
        stop.run();
        supervisor.scheduleStart(machine, drawDuration());
    }

    /** Clients are on the other side in half of the partitions. */
    private void partitionNetwork(List<SimulatedMachine> side) {
        List<Integer> inside =
                side.stream().map(machine -> machine.getConfig().index()).toList();
        int firstAddress = random.drawChance(0.5) ? Link.CLIENT : 0;
        List<Integer> outside = IntStream.range(
                        firstAddress, context.getCluster().getMachines().size())
                .boxed()
                .filter(address -> !inside.contains(address))
                .toList();
        blockRoutes(inside, outside);
    }

    /** Cuts the leader and one gateway off from the other sequencers, so that two leaders serve clients for a while. */
    private void partitionLeader() {
        SimulatedMachine leader = findLeader().orElse(null);
        if (leader == null) {
            return;
        }
        ClusterConfig config = context.getCluster().getConfig();
        int leaderIndex = leader.getConfig().index();
        List<Integer> followers = config.findNodes(Role.SEQUENCER).stream()
                .map(NodeConfig::index)
                .filter(index -> index != leaderIndex)
                .toList();
        blockRoutes(
                List.of(
                        leaderIndex,
                        random.pickElement(config.findNodes(Role.GATEWAY)).index()),
                followers);
        workload.scheduleProbes(800 * MILLISECOND);
    }

    private Optional<SimulatedMachine> findLeader() {
        return context.findMachines(node -> node.role() == Role.SEQUENCER).stream()
                .filter(machine -> machine.isActive() && machine.getStatus().leader())
                .findFirst();
    }

    /** Blocks one direction or both between two sets of addresses. */
    private void blockRoutes(List<Integer> first, List<Integer> second) {
        int directions = random.pickElement(List.of(1, 2, 3, 3));
        context.getScheduler().trace(() -> "block " + first + " " + second + " directions=" + directions);
        Consumer<BiConsumer<Integer, Integer>> forEachRoute = action -> first.forEach(left -> second.forEach(right -> {
            if ((directions & 1) != 0) {
                action.accept(left, right);
            }
            if ((directions & 2) != 0) {
                action.accept(right, left);
            }
        }));
        forEachRoute.accept(network::block);
        scheduleRepair(() -> forEachRoute.accept(network::unblock));
    }

    /** Picks a role first, so that the many ledger nodes do not take most faults; the leader counts as a role. */
    private SimulatedMachine pickMachine() {
        Role role = random.pickElement(targetRoles);
        List<SimulatedMachine> candidates = context.findMachines(
                node -> node.role() == role || (role == Role.LEDGER && node.role() == Role.STANDBY));
        SimulatedMachine candidate = random.pickElement(candidates);
        return role == Role.SEQUENCER && random.drawChance(0.5) ? findLeader().orElse(candidate) : candidate;
    }

    /** Returns all machines, member's zone, member's role, or the hosts of member's ledgers. */
    private List<SimulatedMachine> pickGroup(SimulatedMachine member) {
        NodeConfig config = member.getConfig();
        int kind = random.drawInt(0, 3);
        return context.findMachines(node -> switch (kind) {
            case 0 -> true;
            case 1 -> node.zone() == config.zone();
            case 2 -> node.role() == config.role();
            default ->
                config.ledgers().isEmpty()
                        ? node.role() == config.role()
                        : !Collections.disjoint(node.ledgers(), config.ledgers());
        });
    }

    private void scheduleRepair(Runnable repair) {
        pendingRepairs.add(repair);
        context.getScheduler().schedule(drawDuration(), () -> {
            if (pendingRepairs.remove(repair)) {
                repair.run();
            }
        });
    }

    private long drawDuration() {
        return random.drawLogUniform(maxDurationMillis / 100, maxDurationMillis) * MILLISECOND;
    }
}
