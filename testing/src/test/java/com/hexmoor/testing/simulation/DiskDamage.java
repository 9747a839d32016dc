package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Alters durable data, within what the promises cover: only a minority of the sequencers, and one zone of the ledger nodes, has
 * damaged data at a time. The damage may move elsewhere as soon as each damaged node has
 * reported ready, which is all that an operator sees. Any standby may be damaged.
 */
final class DiskDamage {
    /** The replica of ledger on machine. */
    record Copy(SimulatedMachine machine, int ledger) {}

    private static final long READY_POLL_INTERVAL_NANOS = 2 * MILLISECOND;

    private final SimulationContext context;
    private final Supervisor supervisor;
    private final RandomChoices random;
    private final Map<Role, Integer> damagedZones = new EnumMap<>(Role.class);
    /** The roles with damage that a node may not have noticed, so that its status cannot prove a recovery. */
    private final Set<Role> latentlyDamagedRoles = EnumSet.noneOf(Role.class);

    /** The machines that have not reported ready since their disk was replaced. */
    private final Set<SimulatedMachine> recoveringMachines = new LinkedHashSet<>();

    private final Set<Integer> damagedSequencers = new LinkedHashSet<>();
    private final int maxDamagedSequencerCount;
    private final Consumer<SimulatedMachine> onRecovered;
    private @Nullable Copy divergedCopy;

    /** onRecovered runs at the first moment at which a machine with a replaced disk no longer counts as damaged. */
    DiskDamage(SimulationContext context, Supervisor supervisor, Consumer<SimulatedMachine> onRecovered) {
        this.onRecovered = onRecovered;
        this.context = context;
        this.supervisor = supervisor;
        random = context.getRandom();
        maxDamagedSequencerCount =
                (context.getCluster().getConfig().layout().findVoters().size() - 1) / 2;
    }

    /** Returns candidate if its data may be damaged now, and otherwise a machine whose data may. */
    SimulatedMachine pickTarget(SimulatedMachine candidate) {
        List<SimulatedMachine> permitted = context.findMachines(this::isDamageable);
        List<SimulatedMachine> similar = permitted.stream()
                .filter(machine ->
                        machine.getConfig().role() == candidate.getConfig().role())
                .toList();
        return permitted.contains(candidate) ? candidate : random.pickElement(similar.isEmpty() ? permitted : similar);
    }

    /** Cuts the power of machine and gives it disk, unless its data may not be damaged now. */
    void replaceDisk(SimulatedMachine machine, SimulatedDisk disk) {
        if (isDamageable(machine.getConfig())) {
            recordDamage(machine, "disk replaced");
            machine.losePower();
            machine.setDisk(disk);
            if (recoveringMachines.add(machine)) {
                pollUntilReady(machine);
            }
        }
    }

    /** Flips one bit of a random file, or else cuts the file short. */
    void corruptFile(SimulatedMachine machine, boolean flipsBit) {
        SimulatedDisk disk = machine.getDisk();
        List<String> paths =
                disk.listPaths().stream().filter(path -> disk.getSize(path) > 0).toList();
        if (paths.isEmpty()) {
            return;
        }
        String path = random.pickElement(paths);
        int offset = random.drawChance(0.5)
                ? random.drawInt(0, disk.getSize(path) - 1)
                : (int) random.drawLogUniform(1, disk.getSize(path)) - 1;
        recordLatentDamage(machine, (flipsBit ? "bit flip in " : "truncation of ") + path + " at offset=" + offset);
        if (flipsBit) {
            disk.flipBit(path, offset, random.drawInt(0, 7));
        } else {
            disk.truncateFile(path, offset);
        }
    }

    /** Fails an fsync as Linux does: the unwritten pages stay readable until a power loss, and are never written. */
    void failSyncKeepingCache(SimulatedMachine machine) {
        recordLatentDamage(machine, "next fsync fails and marks its pages clean");
        machine.getDisk().failNextSyncKeepingCache();
    }

    /** Keeps all later damage in the zones that are damaged now, because a copy of their disks may return. */
    void pinDamagedZones() {
        latentlyDamagedRoles.addAll(damagedZones.keySet());
    }

    /** Returns the only copy that may diverge in this cluster, or null if none has. Its errors can stay latent. */
    @Nullable
    Copy getDivergedCopy() {
        return divergedCopy;
    }

    void recordDivergence(Copy copy) {
        divergedCopy = copy;
        supervisor.markDiverged(copy.machine(), copy.ledger());
        recordLatentDamage(copy.machine(), "its replica of ledger=" + copy.ledger() + " will diverge");
    }

    void recordLatentDamage(SimulatedMachine machine, String description) {
        recordDamage(machine, description);
        latentlyDamagedRoles.add(machine.getConfig().role());
    }

    private void recordDamage(SimulatedMachine machine, String description) {
        NodeConfig node = machine.getConfig();
        context.getScheduler().trace(() -> "damage " + node.id() + ": " + description);
        if (node.role() == Role.SEQUENCER) {
            if (hasRecovered(Role.SEQUENCER)) {
                damagedSequencers.clear();
            }
            damagedSequencers.add(node.index());
        }
        Integer previousZone = damagedZones.put(node.role(), node.zone());
        if (previousZone != null && previousZone != node.zone()) {
            context.getStatistics().addCount("fault.damage_in_another_zone." + node.role(), 1);
        }
        supervisor.markDamaged(machine);
    }

    boolean isDamageable(NodeConfig node) {
        return switch (node.role()) {
            case RELAY, GATEWAY, SPARE -> false;
            case STANDBY -> true;
            case SEQUENCER ->
                damagedSequencers.contains(node.index())
                        || damagedSequencers.size() < maxDamagedSequencerCount
                        || hasRecovered(Role.SEQUENCER);
            case LEDGER ->
                damagedZones.getOrDefault(node.role(), node.zone()) == node.zone() || hasRecovered(node.role());
        };
    }

    private boolean hasRecovered(Role role) {
        return !latentlyDamagedRoles.contains(role)
                && recoveringMachines.stream()
                        .noneMatch(machine -> machine.getConfig().role() == role);
    }

    private void pollUntilReady(SimulatedMachine machine) {
        context.getScheduler().schedule(READY_POLL_INTERVAL_NANOS, () -> {
            if (machine.isActive() && machine.getStatus().ready()) {
                recoveringMachines.remove(machine);
                onRecovered.accept(machine);
            } else {
                pollUntilReady(machine);
            }
        });
    }
}
