package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Injects overlapping random faults. Any number of nodes may be down or cut off, but durable data is damaged on at most
 * one sequencer and one replica of each ledger's three, because the promises cover only a minority.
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
        ROUTE_LOSS,
        LINK_RESET,
        SLOW_NETWORK,
        SLOW_DISK,
        CLOCK_JUMP,
        FULL_DISK,
        FAILED_FSYNC,
        EMPTY_DISK,
        OLD_DISK,
        BIT_FLIP,
        TRUNCATED_FILE
    }

    private final SimulationContext context;
    private final Supervisor supervisor;
    private final RandomChoices random;
    private final SimulatedNetwork network;
    private final List<Fault> enabledFaults;
    private final List<SimulatedMachine> damageableMachines;
    private final List<Runnable> pendingRepairs = new ArrayList<>();
    private final long maxDurationMillis;
    private boolean healed;

    FaultInjector(SimulationContext context, Supervisor supervisor) {
        this.context = context;
        this.supervisor = supervisor;
        random = context.getRandom();
        network = context.getCluster().getNetwork();
        enabledFaults = random.shuffleElements(List.of(Fault.values()))
                .subList(0, (int) random.drawLogUniform(1, Fault.values().length));
        maxDurationMillis = random.drawLogUniform(200, 6000);
        int sequencerZone = random.drawInt(0, 2);
        int ledgerZone = random.drawInt(0, 2);
        damageableMachines = context.findMachines(node -> switch (node.role()) {
            case SEQUENCER -> node.zone() == sequencerZone;
            case LEDGER -> node.zone() == ledgerZone;
            case STANDBY -> true;
            case RELAY, GATEWAY -> false;
        });
    }

    /** Schedules faults at random times within durationNanos. */
    void scheduleFaults(long durationNanos) {
        for (long remaining = random.drawLogUniform(2, 40); remaining > 0; remaining--) {
            Fault fault = random.pickElement(enabledFaults);
            Runnable action = () -> injectFault(fault);
            context.getScheduler()
                    .schedule(
                            random.source().nextLong(durationNanos),
                            random.drawChance(0.5) ? action : () -> context.runAfterNextAcknowledgement(action));
        }
    }

    /** Ends every fault, and injects no more. Damaged data stays damaged. */
    void healFaults() {
        healed = true;
        pendingRepairs.forEach(Runnable::run);
        pendingRepairs.clear();
        context.getCluster().getMachines().forEach(machine -> machine.getDisk().cancelPendingFaults());
    }

    private void injectFault(Fault fault) {
        if (healed) {
            return;
        }
        SimulatedMachine machine = pickMachine();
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
            case ROUTE_LOSS ->
                blockRoutes(List.of(address), List.of(pickMachine().getConfig().index()));
            case LINK_RESET -> network.resetLinks(address, random.source().nextDouble());
            case SLOW_NETWORK -> {
                network.setExtraLatencyNanos(address, random.drawLogUniform(1, 400) * MILLISECOND);
                scheduleRepair(() -> network.setExtraLatencyNanos(address, 0));
            }
            case SLOW_DISK -> {
                machine.setTaskDelayNanos(random.drawLogUniform(5, 300) * MILLISECOND);
                scheduleRepair(() -> machine.setTaskDelayNanos(MILLISECOND));
            }
            case CLOCK_JUMP ->
                machine.setClockOffsetMillis(random.drawLogUniform(1, 100_000_000) * random.drawInt(-1, 1));
            case FULL_DISK -> {
                SimulatedDisk disk = machine.getDisk();
                disk.setCapacityBytes(disk.getUsedBytes() + random.drawLogUniform(1, 20_000));
                scheduleRepair(() -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
            }
            case FAILED_FSYNC -> machine.getDisk().failNextSync();
            case EMPTY_DISK, OLD_DISK, BIT_FLIP, TRUNCATED_FILE ->
                damageDisk(fault, random.pickElement(damageableMachines));
        }
    }

    private void damageDisk(Fault fault, SimulatedMachine machine) {
        SimulatedDisk disk = machine.getDisk();
        if (fault == Fault.EMPTY_DISK) {
            replaceDisk(machine, new SimulatedDisk(random.source()));
            return;
        }
        if (fault == Fault.OLD_DISK) {
            SimulatedDisk backup = disk.copy();
            backup.losePower();
            scheduleRepair(() -> replaceDisk(machine, backup));
            return;
        }
        List<String> paths =
                disk.listPaths().stream().filter(path -> disk.getSize(path) > 0).toList();
        if (paths.isEmpty()) {
            return;
        }
        String path = random.pickElement(paths);
        int offset = random.drawChance(0.5)
                ? random.drawInt(0, disk.getSize(path) - 1)
                : (int) random.drawLogUniform(1, disk.getSize(path)) - 1;
        context.getScheduler().trace(() -> "damage " + machine.getConfig().id() + " " + path + " offset=" + offset);
        supervisor.markDamaged(machine);
        if (fault == Fault.TRUNCATED_FILE || random.drawChance(0.5)) {
            restartMachine(machine, machine::crash);
        }
        if (fault == Fault.BIT_FLIP) {
            disk.flipBit(path, offset, random.drawInt(0, 7));
        } else {
            disk.truncateFile(path, offset);
        }
    }

    private void replaceDisk(SimulatedMachine machine, SimulatedDisk disk) {
        context.getScheduler().trace(() -> "damage " + machine.getConfig().id() + " disk replaced");
        supervisor.markDamaged(machine);
        restartMachine(machine, machine::losePower);
        machine.setDisk(disk);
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
        Role role = random.pickElement(
                List.of(Role.SEQUENCER, Role.SEQUENCER, Role.RELAY, Role.GATEWAY, Role.LEDGER, Role.LEDGER));
        List<SimulatedMachine> candidates = context.findMachines(
                node -> node.role() == role || (role == Role.LEDGER && node.role() == Role.STANDBY));
        if (role == Role.SEQUENCER && random.drawChance(0.5)) {
            for (SimulatedMachine candidate : candidates) {
                if (candidate.isActive()
                        && candidate.getRunningProcess().getNode().getStatus().leader()) {
                    return candidate;
                }
            }
        }
        return random.pickElement(candidates);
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
