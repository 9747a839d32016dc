package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerCreation;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedProcess;
import com.hexmoor.testing.history.ClientHistory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A cluster that is restored from what the archive of another held at an arbitrary moment. Both run under faults. */
class RestoreTest {
    /** A longer search sets this property. */
    private static final int SEED_COUNT = Integer.getInteger("hexmoor.restoreSeeds", 10);

    static LongStream listSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoredClusterContinuesAPrefixOfTheLog(long seed) {
        var random = new RandomChoices(new SplittableRandom(seed).split());
        var settings = new TreeMap<>(ArchiveFaults.drawSettings(random));
        settings.putAll(Map.of(
                "archive_url",
                "file:/archive",
                "archive_interval_millis",
                "500",
                "common_checkpoint_positions",
                Integer.toString(1 << random.drawInt(3, 7))));
        var old = new Run(new ClusterGenerator(random, seed).createCluster(Scenario.NO_FAULTS, settings), random);
        old.workload.startSetup();
        old.finishOperations();
        long minPosition = old.context.getHistory().getObservedPosition();
        old.context.getScheduler().runFor(5 * SECOND);
        var backup = new SimulatedArchive(random.source());
        old.context
                .getScheduler()
                .schedule(
                        random.drawInt(3000, 8000) * MILLISECOND,
                        () -> backup.getObjects()
                                .putAll(old.context.getCluster().getArchive().getObjects()));
        old.runTrafficUnderFaults(1000, 8 * SECOND);
        List<LogEntry> oldLog = old.createAudit().readLog();

        double damageRate = random.drawRate(0.2);
        backup.getObjects()
                .replaceAll((key, bytes) -> key.contains("/snapshots/") && random.drawChance(damageRate)
                        ? Arrays.copyOf(bytes, bytes.length / 2)
                        : bytes);
        Map<String, byte[]> oldObjects = new TreeMap<>(backup.getObjects());
        SimulatedCluster cluster = SimulatedRestores.createCluster(
                seed, SimulatedRestores.readBackup(backup), SimulatedRestores.createOptions(false, true, (int)
                        random.drawLogUniform(200, 20_000)));
        int position = Math.toIntExact(cluster.getConfig().settings().get(SettingKeys.RESTORED_POSITION));
        List<LogEntry> prefix = oldLog.subList(0, position);
        // Wrong clocks may have moved the old batch time ahead, and the new one never precedes it.
        long aheadMillis = oldLog.stream()
                        .mapToLong(entry ->
                                Objects.requireNonNull(entry.result().time()).toEpochMilli())
                        .max()
                        .orElseThrow()
                - SimulatedProcess.getTrueEpochMillis(old.context.getScheduler());
        long startNanos = old.context.getScheduler().getNowNanos() + Math.max(0, aheadMillis) * MILLISECOND;
        var restored = new Run(cluster, random, startNanos);
        List<LogEntry> submitted = prefix.stream()
                .filter(entry -> !(entry.operation() instanceof LedgerCreation))
                .toList();
        submitted.forEach(entry -> restored.context
                .getHistory()
                .recordSubmission(ClientHistory.UNORDERED, entry.principal(), entry.submittedOperation()));
        // The audit's serial execution fails if one of these is not recognized as a repeat.
        submitted.stream()
                .map(LogEntry::submittedOperation)
                .gather(Gatherers.windowFixed(50))
                .forEach(batch -> restored.workload.submitOperations(restored.workload.getAdmin(), batch));
        restored.workload.startSetup();
        restored.runTrafficUnderFaults(200, 3 * SECOND);

        assertThat((long) position).isGreaterThanOrEqualTo(minPosition);
        assertThat(restored.createAudit().readLog().subList(0, position)).isEqualTo(prefix);

        restored.context.getScheduler().runFor(3 * SECOND);
        assertThat(restored.context.findMachines(node -> node.role() == Role.SEQUENCER))
                .flatMap(machine -> machine.getStatus().warnings())
                .anyMatch(warning -> warning.contains("file:/old"));

        assertThat(SimulatedRestores.copyHistory(backup, cluster.getArchive())).isEmpty();
        assertThat(backup.getObjects()).isEqualTo(oldObjects);
        backup.setFailureProbability(1);
        restored.createAudit().auditCluster();
        assertThat(restored.createAudit().readLog().subList(0, position)).isEqualTo(prefix);
        restored.supervisor.checkRebuilds();
    }

    @Test
    void idRunsAboveTheObjectLimitAreRestored() {
        int maxObjectBytes = 8000;
        var old = new DamageCluster(Map.of(
                "archive_url", "file:/archive",
                "archive_interval_millis", "200",
                "common_checkpoint_positions", "2048",
                "id_buffer_entries", "512"));
        SimulatedArchive backup = old.context.getCluster().getArchive();
        backup.setMaxObjectBytes(maxObjectBytes);
        var random = new RandomChoices(new SplittableRandom(1));
        List<LedgerOperation> transfers = Stream.<LedgerOperation>generate(() -> Transfer.of(
                        TransferId.of(new UUID(
                                random.source().nextLong(), random.source().nextLong())),
                        "USD",
                        AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                        AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                        1))
                .limit(8400)
                .toList();
        transfers.stream().gather(Gatherers.windowFixed(100)).forEach(batch -> {
            old.started.workload.submitOperations(old.started.workload.getAdmin(), batch);
            old.runFor(1);
        });
        old.runFor(5);
        old.commitTransfers("USD", 1);

        long position = SimulatedRestores.findPosition(backup);
        var restored = new Run(
                SimulatedRestores.createCluster(
                        1, SimulatedRestores.readBackup(backup), SimulatedRestores.createOptions(false)),
                random,
                old.context.getScheduler().getNowNanos());
        assertThat(restored.context.getCluster().getArchive().getObjects().keySet())
                .anyMatch(key -> key.matches(".*\\.run.*\\.part-1"));
        transfers.forEach(
                transfer -> restored.context.getHistory().recordSubmission(ClientHistory.UNORDERED, "admin", transfer));
        transfers.stream()
                .gather(Gatherers.windowFixed(100))
                .forEach(
                        batch -> restored.workload.submitOperations(restored.workload.getAdmin(), batch.subList(0, 2)));
        restored.finishOperations();

        assertThat(restored.createAudit().readLog().stream().skip(position))
                .allMatch(entry -> entry.result().duplicate());
    }

    private static final class Run {
        final SimulationContext context;
        final Supervisor supervisor;
        final Workload workload;

        Run(SimulatedCluster cluster, RandomChoices random) {
            this(cluster, random, 0);
        }

        Run(SimulatedCluster cluster, RandomChoices random, long startNanos) {
            cluster.getScheduler().runFor(startNanos);
            context = new SimulationContext(cluster, Scenario.RANDOM_FAULTS, random);
            supervisor = new Supervisor(context);
            workload = new Workload(context);
            cluster.getMachines()
                    .forEach(machine -> supervisor.scheduleStart(machine, random.drawLogUniform(1, 200) * MILLISECOND));
        }

        void runTrafficUnderFaults(int operationCount, long durationNanos) {
            var faults = new FaultInjector(context, supervisor, workload);
            workload.scheduleTraffic(operationCount, durationNanos);
            faults.scheduleFaults(durationNanos);
            context.getScheduler().runFor(durationNanos);
            faults.healFaults();
            context.getCluster().getNetwork().heal();
            supervisor.restoreAll();
            finishOperations();
        }

        void finishOperations() {
            context.requireProgress(
                    "every operation finishes", 60 * SECOND, workload::isFinished, workload::describeUnfinished);
        }

        FinalAudit createAudit() {
            return new FinalAudit(context, workload.getAdmin());
        }
    }
}
