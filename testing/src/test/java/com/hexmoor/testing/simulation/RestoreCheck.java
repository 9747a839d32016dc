package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.server.backup.RestoreLimit;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.objects.manifest.FenceObjects;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** Restores what the archive held at a random moment, and checks the new cluster before and after the copy of its history. */
final class RestoreCheck {
    private final ClusterRun old;
    private final boolean choosesPoint;
    private final MarkCheck marks;
    private final RandomChoices random;
    private final SimulatedArchive source;

    RestoreCheck(ClusterRun old, boolean choosesPoint, MarkCheck marks) {
        this.marks = marks;
        this.choosesPoint = choosesPoint;
        this.old = old;
        random = old.context.getRandom();
        source = new SimulatedArchive(random.source());
    }

    /** The archive of old must hold its whole log. Returns the restored cluster, healed, idle and independent of old. */
    ClusterRun restoreCluster() {
        long archivedPosition = old.context.getHistory().getObservedPosition();
        marks.recordMark(old.context);
        long trafficNanos = old.drawTrafficNanos();
        old.scheduleWithin(trafficNanos, () -> source.getObjects().putAll(old.copyUndamagedObjects()));
        old.runTrafficUnderFaults(trafficNanos);
        List<LogEntry> oldLog = old.auditCluster("a healed cluster finishes every operation");
        marks.recordMark(old.context);
        if (random.drawChance(0.3)) {
            requireFence();
        }

        double damageRate = random.drawRate(0.2);
        source.getObjects()
                .replaceAll((key, bytes) -> key.contains("/snapshots/") && random.drawChance(damageRate)
                        ? Arrays.copyOf(bytes, bytes.length / 2)
                        : bytes);
        Map<String, byte[]> expectedObjects = Map.copyOf(source.getObjects());
        RestoreLimit limit = choosesPoint ? drawLimit(oldLog, archivedPosition) : RestoreLimit.LATEST;
        long limitPosition = oldLog.stream()
                .limit(limit.position())
                .takeWhile(entry -> getTimeMillis(entry) <= limit.timeMillis())
                .count();
        ClusterRun restored =
                ClusterRun.startCluster(old.context.createContinuation(createCluster(oldLog, limit)), old.ids);
        int position = Math.toIntExact(
                restored.context.getCluster().getConfig().settings().get(SettingKeys.RESTORED_POSITION));
        PromiseViolation.require(
                position >= Math.min(archivedPosition, limitPosition) && position <= limitPosition,
                "a restore reaches the archived position",
                () -> "position=" + position + " archivedPosition=" + archivedPosition + " " + limit);
        restored.submitRetries(oldLog);
        restored.runTrafficUnderFaults(restored.drawTrafficNanos());
        if (random.drawChance(0.5)) {
            restored.requireFinished("operations finish before the history is copied");
        }

        restored.resumeRestore(source);
        SimulatedStores.requireUnchanged(source, expectedObjects, "a restored cluster only reads its source");
        source.setFailureProbability(1);
        List<LogEntry> log = restored.auditCluster("operations finish after a restore");
        PromiseViolation.requireEqual(
                oldLog.subList(0, position),
                log.subList(0, position),
                "a restore is a prefix",
                () -> "position=" + position);
        marks.requireVerdicts(restored.context, position);
        restored.requireBackup(log);
        return restored;
    }

    /** The point is after the workload's setup, which ends before its first transfer. */
    private RestoreLimit drawLimit(List<LogEntry> oldLog, long archivedPosition) {
        long setupCount = oldLog.stream()
                .takeWhile(entry -> !(entry.operation() instanceof Transfer))
                .count();
        long position = random.source().nextLong(Math.min(setupCount, archivedPosition), archivedPosition + 1);
        return random.drawChance(0.5)
                ? new RestoreLimit(position, Long.MAX_VALUE)
                : new RestoreLimit(Long.MAX_VALUE, getTimeMillis(oldLog.get((int) position - 1)));
    }

    private static long getTimeMillis(LogEntry entry) {
        return Objects.requireNonNull(entry.result().time()).toEpochMilli();
    }

    private SimulatedCluster createCluster(List<LogEntry> oldLog, RestoreLimit limit) {
        // A restore ends before the wrong records that a diverged replica has proposed, and needs consent for that.
        boolean acceptsDataLoss = old.getDiskDamage().getDivergedCopy() != null;
        SimulatedCluster cluster = SimulatedRestores.createCluster(
                random.source().nextLong(),
                SimulatedRestores.readBackup(source),
                SimulatedRestores.createOptions(
                        acceptsDataLoss, true, limit, (int) random.drawLogUniform(200, 20_000)));
        Scheduler oldScheduler = old.context.getScheduler();
        // Wrong clocks may have moved the old batch time ahead, and the new one never precedes it.
        long aheadMillis = oldLog.stream()
                        .mapToLong(RestoreCheck::getTimeMillis)
                        .reduce(
                                SimulatedRestores.readBackup(cluster.getArchive())
                                        .manifest()
                                        .getTimeMillis(),
                                Math::max)
                - SimulatedProcess.getTrueEpochMillis(oldScheduler);
        cluster.getScheduler().runFor(oldScheduler.getNowNanos() + Math.max(0, aheadMillis) * MILLISECOND);
        cluster.getScheduler().setMaxEventCount(Simulation.MAX_EVENT_COUNT);
        cluster.getScheduler().setPredecessor(oldScheduler);
        if (oldScheduler.isTracing()) {
            cluster.getScheduler().setTraceOutput(line -> oldScheduler.trace(() -> "restored " + line));
        }
        return cluster;
    }

    /** Fences the old cluster, which then runs on or restarts. */
    private void requireFence() {
        SimulatedArchive store = old.stores.getCurrentStore();
        if (random.drawChance(0.5)) {
            // Two calls fit the deadline below, but a whole poll of the store does not.
            old.recordFault("FENCE_IN_SLOW_STORE");
            store.setCallNanos(random.drawInt(200, 1400) * MILLISECOND);
            old.context.getScheduler().runFor(random.drawInt(0, 3000) * MILLISECOND);
        }
        old.recordFault("FENCE");
        ManifestStore.writeFence(store, new UUID(1, 1));
        if (random.drawChance(0.5)) {
            old.context.getCluster().getMachines().forEach(SimulatedMachine::losePower);
        } else {
            long intervalMillis =
                    old.context.getCluster().getConfig().settings().get(SettingKeys.ARCHIVE_INTERVAL_MILLIS);
            old.context.getScheduler().runFor(intervalMillis * MILLISECOND + 3 * SECOND);
        }
        SimulatedClient.Call call = old.submitNewTransfer();
        old.context.getScheduler().runFor(3 * SECOND);
        PromiseViolation.require(!call.isFinished(), "a fenced cluster admits nothing", call::toString);
        old.context.requireProgress(
                "a running cluster acknowledges its fence",
                ClusterRun.PROGRESS_TIMEOUT_NANOS,
                () -> store.getObjects().containsKey(FenceObjects.ACKNOWLEDGEMENT_KEY),
                () -> "the store has no acknowledgement");
    }
}
