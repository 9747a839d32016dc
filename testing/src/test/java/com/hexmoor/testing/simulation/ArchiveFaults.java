package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Makes the archive unreachable, unreliable, slow or full, and damages its objects. Damage to an object that may be the
 * last copy is undone later. Damage to a segment that every replica still has is permanent, so the cluster must repair it.
 */
final class ArchiveFaults {
    private enum Fault {
        OUTAGE,
        FAILED_CALLS,
        SLOW,
        FULL,
        DAMAGED_OBJECTS
    }

    private static final long SEED_SALT = 41L << 40;
    private static final String SEGMENT_SUFFIX = ".segment";

    private final SimulationContext context;
    private final SimulatedArchive archive;
    private final Map<String, byte[]> objects;
    private final RandomChoices random;
    private final List<Runnable> pendingRepairs = new ArrayList<>();
    private final Set<String> temporarilyDamagedKeys = new HashSet<>();
    private final Map<String, byte[]> originalsByDamagedKey = new HashMap<>();
    private final Set<String> writtenKeys = new HashSet<>();

    /** The segments whose first upload has followed the last manifest, so that no replica can have deleted them. */
    private final List<String> unpublishedKeys = new ArrayList<>();

    ArchiveFaults(SimulationContext context, SimulatedArchive archive, RandomChoices random) {
        this.context = context;
        this.random = random;
        this.archive = archive;
        objects = archive.getObjects();
    }

    /** Returns a source that leaves the seed's other draws unchanged. */
    static RandomChoices createRandom(long seed) {
        return new RandomChoices(new SplittableRandom(seed ^ SEED_SALT).split());
    }

    /** Draws whether a cluster has an archive, and how little history its nodes keep. */
    static Map<String, String> drawSettings(RandomChoices random) {
        var settings = new TreeMap<String, String>();
        if (random.drawChance(0.6)) {
            settings.put("archive_url", "file:/archive");
            settings.put("archive_interval_millis", Long.toString(random.drawLogUniform(100, 2000)));
            if (random.drawChance(0.8)) {
                settings.put("history_segment_bytes", "4096");
                settings.put("history_local_bytes", Long.toString(random.drawLogUniform(1, 50_000)));
            }
            settings.put("common_checkpoint_positions", Integer.toString(1 << random.drawInt(4, 9)));
        }
        return settings;
    }

    void scheduleFaults(long durationNanos) {
        if (random.drawChance(0.25)) {
            return;
        }
        writtenKeys.addAll(objects.keySet());
        archive.setWriteListener(this::damageNewSegment);
        for (long remaining = random.drawLogUniform(1, 20); remaining > 0; remaining--) {
            context.getScheduler().schedule(random.source().nextLong(durationNanos), this::injectFault);
        }
    }

    /** Returns the objects that the store would have without the damage. */
    Map<String, byte[]> copyUndamagedObjects() {
        var undamaged = new TreeMap<>(objects);
        undamaged.putAll(originalsByDamagedKey);
        return undamaged;
    }

    void healFaults() {
        archive.setWriteListener(_ -> {});
        pendingRepairs.forEach(Runnable::run);
        pendingRepairs.clear();
    }

    private void injectFault() {
        Fault fault = random.pickElement(List.of(Fault.values()));
        context.getStatistics().addCount("fault.ARCHIVE_" + fault, 1);
        context.getScheduler().trace(() -> "fault ARCHIVE_" + fault);
        switch (fault) {
            case OUTAGE, FAILED_CALLS -> {
                archive.setFailureProbability(
                        fault == Fault.OUTAGE ? 1 : random.source().nextDouble(0.5));
                scheduleRepair(() -> archive.setFailureProbability(0));
            }
            case SLOW -> {
                archive.setCallNanos(random.drawLogUniform(1, 200) * MILLISECOND);
                scheduleRepair(() -> archive.setCallNanos(0));
            }
            case FULL -> {
                archive.setFull(true);
                scheduleRepair(() -> archive.setFull(false));
            }
            case DAMAGED_OBJECTS -> damageObjectsTemporarily(random.source().nextDouble());
        }
    }

    private void damageObjectsTemporarily(double probability) {
        var repairs = new ArrayList<Runnable>();
        for (String key : List.copyOf(objects.keySet())) {
            if (random.drawChance(probability) && temporarilyDamagedKeys.add(key)) {
                byte[] intact = objects.get(key);
                damageObject(key);
                byte[] damaged = objects.get(key);
                repairs.add(() -> {
                    temporarilyDamagedKeys.remove(key);
                    objects.compute(key, (_, current) -> Arrays.equals(current, damaged) ? intact : current);
                });
            }
        }
        scheduleRepair(() -> repairs.forEach(Runnable::run));
    }

    /** Damages a segment right after its first upload, or as the next manifest is published. */
    private void damageNewSegment(String writtenKey) {
        if (writtenKey.endsWith(SEGMENT_SUFFIX) && writtenKeys.add(writtenKey) && isOnEveryReplica(writtenKey)) {
            unpublishedKeys.add(writtenKey);
            damageSegmentIfDrawn(writtenKey);
        } else if (writtenKey.startsWith(ManifestStore.DIRECTORY)) {
            unpublishedKeys.stream().filter(this::isOnEveryReplica).forEach(this::damageSegmentIfDrawn);
            unpublishedKeys.clear();
        }
    }

    /** A store change or a restore also writes segments of which the archive has the only copy. */
    private boolean isOnEveryReplica(String segmentKey) {
        String code = segmentKey.split("/", 3)[1];
        String fileName = segmentKey.substring(segmentKey.lastIndexOf('/')).replaceFirst("-.*", SEGMENT_SUFFIX);
        int ledger = context.getLedgers().getIndex(code);
        return context
                .findMachines(
                        node -> node.role() == Role.LEDGER && node.ledgers().contains(ledger))
                .stream()
                .allMatch(machine -> machine.getDisk().listPaths().stream()
                        .anyMatch(path -> path.startsWith("ledgers/" + code + "/") && path.endsWith(fileName)));
    }

    private void damageSegmentIfDrawn(String key) {
        if (objects.containsKey(key) && !temporarilyDamagedKeys.contains(key) && random.drawChance(0.1)) {
            context.getStatistics().addCount("fault.ARCHIVE_LOST_SEGMENT", 1);
            damageObject(key);
        }
    }

    private void damageObject(String key) {
        originalsByDamagedKey.putIfAbsent(key, objects.get(key));
        context.getScheduler().trace(() -> "damage archive object " + key);
        byte[] bytes = objects.remove(key).clone();
        if (bytes.length > 0 && random.drawChance(0.6)) {
            int offset = random.drawInt(0, bytes.length - 1);
            bytes[offset] ^= (byte) (1 << random.drawInt(0, 7));
            objects.put(key, random.drawChance(0.7) ? bytes : Arrays.copyOf(bytes, offset));
        }
    }

    private void scheduleRepair(Runnable repair) {
        pendingRepairs.add(repair);
        context.getScheduler().schedule(random.drawLogUniform(20, 5000) * MILLISECOND, () -> {
            if (pendingRepairs.remove(repair)) {
                repair.run();
            }
        });
    }
}
