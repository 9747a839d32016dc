package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;

/** Damages one file at a time in ways that leave every checksum valid, or makes one of its sectors unreadable. */
final class FileFaults {
    private enum Fault {
        /** An earlier version returns, even of a file that has been deleted. */
        STALE_FILE,
        LOST_FILE,
        /** The file gets the content of another of its kind on the same disk. */
        MISPLACED_FILE,
        CUT_AT_BLOCK,
        UNREADABLE_SECTOR
    }

    private static final long SEED_SALT = 59L << 40;
    private static final int SECTOR_BYTES = 512;
    private static final Pattern VARIABLE_PART = Pattern.compile("^ledgers/[^/]+|[0-9a-f]{8,}|[0-9]+");
    private static final Set<Role> TARGET_ROLES = EnumSet.of(Role.SEQUENCER, Role.LEDGER, Role.STANDBY);

    private final SimulationContext context;
    private final Supervisor supervisor;
    private final DiskDamage damage;
    private final RandomChoices random;
    private final int initialLedgerCount;
    private boolean isEnabled;

    /** It has a random source of its own, which leaves the seed's other draws unchanged. */
    FileFaults(SimulationContext context, Supervisor supervisor, DiskDamage damage, long seed) {
        this.context = context;
        this.supervisor = supervisor;
        this.damage = damage;
        initialLedgerCount = context.getLedgers().getCodes().size();
        random = new RandomChoices(new SplittableRandom(seed ^ SEED_SALT).split());
    }

    /** Most runs get none, because latent damage keeps every later disk fault of that role in one zone. */
    void scheduleFaults(long durationNanos) {
        isEnabled = random.drawChance(0.35);
        if (!isEnabled) {
            return;
        }
        List<Fault> enabledFaults = random.shuffleElements(List.of(Fault.values()))
                .subList(0, (int) random.drawLogUniform(1, Fault.values().length));
        for (long remaining = random.drawLogUniform(1, 20); remaining > 0; remaining--) {
            long faultNanos = random.source().nextLong(1, durationNanos);
            long ageNanos = random.source().nextLong(faultNanos);
            Fault fault = random.pickElement(enabledFaults);
            context.getScheduler().schedule(faultNanos - ageNanos, () -> {
                List<SimulatedMachine> candidates =
                        context.findMachines(node -> TARGET_ROLES.contains(node.role()) && damage.isDamageable(node));
                SimulatedMachine machine = random.pickElement(candidates);
                SimulatedDisk earlier = machine.getDisk().copy();
                context.getScheduler().schedule(ageNanos, () -> injectFault(fault, machine, earlier));
            });
        }
    }

    /** On a healed cluster that has had these faults, runs a {@link LateOutcomeFault} between its first two ledgers. */
    void runLateOutcomeFault(Workload workload) {
        int ledger = random.drawInt(0, 1);
        List<SimulatedMachine> candidates = context.findMachines(node -> damage.isDamageable(node)
                && node.ledgers().contains(ledger)
                && !node.ledgers().contains(1 - ledger));
        if (isEnabled && initialLedgerCount > 1 && !candidates.isEmpty()) {
            SimulatedMachine machine = random.pickElement(candidates);
            Fault fault = random.pickElement(List.of(Fault.STALE_FILE, Fault.CUT_AT_BLOCK));
            new LateOutcomeFault(context, workload, random)
                    .runFault(machine, ledger, 1 - ledger, earlier -> injectFault(fault, machine, earlier));
        }
    }

    private void injectFault(Fault fault, SimulatedMachine machine, SimulatedDisk earlier) {
        SimulatedDisk disk = machine.getDisk();
        List<String> paths = (fault == Fault.STALE_FILE ? earlier : disk)
                .listPaths().stream()
                        .filter(path -> switch (fault) {
                            case STALE_FILE ->
                                !disk.exists(path) || !Arrays.equals(disk.readFile(path), earlier.readFile(path));
                            case LOST_FILE, MISPLACED_FILE -> true;
                            case CUT_AT_BLOCK, UNREADABLE_SECTOR -> disk.getSize(path) > 0;
                        })
                        .toList();
        if (paths.isEmpty() || !damage.isDamageable(machine.getConfig())) {
            return;
        }
        String path = pickPath(paths);
        List<String> similarPaths = listSimilarPaths(disk, path);
        if (fault == Fault.MISPLACED_FILE && similarPaths.isEmpty()) {
            return;
        }
        context.getStatistics().addCount("fault." + fault, 1);
        damage.recordLatentDamage(machine, fault + " " + path);
        if (fault != Fault.UNREADABLE_SECTOR || random.drawChance(0.5)) {
            machine.crash();
            supervisor.scheduleStart(machine, random.drawLogUniform(1, 1000) * MILLISECOND);
        }
        switch (fault) {
            case STALE_FILE -> disk.replaceFile(path, earlier.readFile(path));
            case LOST_FILE -> disk.loseFile(path);
            case MISPLACED_FILE -> {
                String source = random.pickElement(similarPaths);
                context.getScheduler().trace(() -> "damage source " + source);
                disk.replaceFile(path, disk.readFile(source));
            }
            case CUT_AT_BLOCK -> disk.truncateFile(path, drawBlockBoundary(disk.readFile(path)));
            case UNREADABLE_SECTOR -> disk.makeSectorUnreadable(path, random.drawInt(0, disk.getSize(path) - 1));
        }
    }

    /** Picks a kind first, so that the many segments do not take most faults. */
    private String pickPath(List<String> paths) {
        String kind = random.pickElement(
                paths.stream().map(FileFaults::getKind).distinct().toList());
        return random.pickElement(
                paths.stream().filter(path -> getKind(path).equals(kind)).toList());
    }

    /** Returns the start of a checksummed block, most often of a late one. Other formats are cut at a sector. */
    private int drawBlockBoundary(byte[] content) {
        var offsets = new ArrayList<Integer>();
        for (int offset = 0; offset < content.length; ) {
            offsets.add(offset);
            int maxPayloadBytes = content.length - offset - ChecksummedBlock.HEADER_BYTES;
            int payloadBytes = maxPayloadBytes < 0 ? -1 : Bytes.getInt(content, offset);
            offset += payloadBytes >= 0 && payloadBytes <= maxPayloadBytes
                    ? ChecksummedBlock.HEADER_BYTES + payloadBytes
                    : SECTOR_BYTES - offset % SECTOR_BYTES;
        }
        return offsets.get(offsets.size() - (int) random.drawLogUniform(1, offsets.size()));
    }

    private static List<String> listSimilarPaths(SimulatedDisk disk, String path) {
        String kind = getKind(path);
        return disk.listPaths().stream()
                .filter(other -> !other.equals(path) && getKind(other).equals(kind))
                .toList();
    }

    /** Returns path without its ledger and its numbers. */
    private static String getKind(String path) {
        return VARIABLE_PART.matcher(path).replaceAll("");
    }
}
