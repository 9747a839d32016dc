package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty or outdated replica that copies its siblings' files.  */
class SnapshotTest {
    private static final Map<String, String> SETTINGS = Map.of(
            "snapshot_min_lag_bytes",
            "10000",
            "checkpoint_interval_millis",
            "1000",
            "relay_window_positions",
            "256",
            "history_segment_bytes",
            "8192",
            "history_fetch_bytes",
            "2000",
            "log_segment_bytes",
            "4096",
            "log_lagging_bytes",
            "0");

    private StartedCluster cluster = new StartedCluster(SETTINGS);
    private SimulatedMachine machine = cluster.getMachine("ledger-usd-0");
    /** The ranges that the machine has received since its last start. */
    private int rangeCount;

    @Test
    void emptyReplicaCopiesFromBothSiblingsAndExecutesNothingBeforeTheCheckpoint() {
        commitTransfers(30);

        restartWithEmptyDisk();
        requireReady();

        assertThat(readMetric(machine, "replica_snapshots_total")).isOne();
        assertThat(readMetric(machine, "replica_decided_total")).isZero();
        assertThat(List.of("ledger-usd-1", "ledger-usd-2"))
                .allMatch(id -> readMetric(cluster.getMachine(id), "recovery_sent_bytes_total") > 10_000);
        requireOnlyCopyComplete();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ledger-usd-1", "ledger-usd-2"})
    void copySurvivesTheLossOfEitherSource(String sourceId) {
        commitTransfers(30);
        restartWithEmptyDisk();
        waitForRanges(20);

        cluster.getMachine(sourceId).losePower();
        requireReady();

        assertThat(readMetric(machine, "replica_snapshots_total")).isOne();
        requireOnlyCopyComplete();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ledger-usd-1", "ledger-usd-2"})
    void damageThatASiblingHasNotNoticedIsNotCopied(String sourceId) {
        commitTransfers(30);
        SimulatedDisk disk = cluster.getMachine(sourceId).getDisk();
        disk.listPaths().stream()
                .filter(path -> path.endsWith(".segment"))
                .forEach(path -> disk.flipBit(path, disk.getSize(path) / 2, 0));

        restartWithEmptyDisk();
        requireReady();

        requireOnlyCopyComplete();
    }

    @Test
    void powerLossDuringACopyKeepsTheEarlierFiles() {
        commitTransfers(2);
        long position = cluster.getDecidedPosition();
        machine.crash();
        commitTransfers(30);
        startMachine();
        waitForRanges(20);

        machine.losePower();
        List<SimulatedMachine> siblings =
                List.of(cluster.getMachine("ledger-usd-1"), cluster.getMachine("ledger-usd-2"));
        siblings.forEach(SimulatedMachine::pause);
        startMachine();
        cluster.context.getScheduler().runFor(3 * SECOND);

        assertThat(readMetric(machine, "replica_durable_position")).isEqualTo((double) position);
        assertThat(machine.getDisk().listPaths()).noneMatch(path -> path.contains("-2/"));
        siblings.forEach(SimulatedMachine::resume);
        requireReady();
        requireOnlyCopyComplete();
    }

    @Test
    void copyOmitsArchivedHistoryAndNeedsNoArchive() {
        startClusterWithArchive(1000);
        commitTransfers(60);
        cluster.context.getScheduler().runFor(20 * SECOND);
        cluster.context.getCluster().getArchive().setFailureProbability(1);

        restartWithEmptyDisk();
        requireReady();

        SimulatedDisk disk = machine.getDisk();
        long segmentBytes = disk.listPaths().stream()
                .filter(path -> path.endsWith(".segment"))
                .mapToLong(disk::getSize)
                .sum();
        assertThat((double) segmentBytes).isLessThan(readMetric(machine, "replica_history_bytes") / 10);
        cluster.context.getCluster().getArchive().setFailureProbability(0);
        requireOnlyCopyComplete();
    }

    /** The first restart finds the outcomes in the history, but the checkpoint on disk still needs their records. */
    @Test
    void recordsThatACheckpointNeedsSurviveTwoRestarts() {
        startClusterWithArchive(60_000);
        List<SimulatedMachine> otherLedger =
                cluster.context.findMachines(node -> node.ledgers().contains(1));
        otherLedger.forEach(SimulatedMachine::pause);
        cluster.submitTransfers(600);
        cluster.context.requireProgress(
                "a checkpoint completes",
                100 * SECOND,
                () -> readMetric(machine, "replica_checkpoints_total") > 0,
                () -> "");
        assertThat(readMetric(machine, "replica_waiting_transfers")).isPositive();
        // Without retries, every archived segment ends before the checkpoint.
        cluster.getMachine("gateway-0").crash();
        otherLedger.forEach(SimulatedMachine::resume);
        cluster.context.getScheduler().runFor(15 * SECOND);

        for (int restart = 0; restart < 2; restart++) {
            machine.crash();
            startMachine();
            cluster.context.getScheduler().runFor(10 * SECOND);
        }

        assertThat(readMetric(machine, "replica_rebuilds_total")).isZero();
    }

    /** Only two replicas report while the third is down, so no relay can tell which of them has diverged. */
    @ParameterizedTest
    @ValueSource(strings = {"ledger-usd-1", "ledger-usd-2"})
    void divergedSiblingIsNotCopied(String divergedId) {

        machine.crash();
        SimulatedMachine diverged = cluster.getMachine(divergedId);
        new Divergence(cluster.context, diverged).alterOpening(cluster.workload, 0);
        commitTransfers(30);

        startMachine();
        requireReady();
        cluster.context.getScheduler().runFor(5 * SECOND);

        assertThat(readMetric(machine, "replica_snapshots_total")).isZero();
    }

    /** Cuts the power at once, lets both siblings rebuild from this disk, and resubmits every id. */
    private void requireOnlyCopyComplete() {
        machine.losePower();
        for (String id : List.of("ledger-usd-1", "ledger-usd-2")) {
            SimulatedMachine sibling = cluster.getMachine(id);
            sibling.losePower();
            sibling.setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
            sibling.start(NodeFactory::createNode);
        }
        startMachine();
        cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                cluster.workload.getCalls().stream()
                        .map(SimulatedClient.Call::getOperation)
                        .toList());
        cluster.requireFinished(60 * SECOND);
        new FinalAudit(cluster.context, cluster.workload.getAdmin()).auditCluster();
        assertThat(readMetric(machine, "replica_rebuilds_total")).isZero();
    }

    private void startClusterWithArchive(int checkpointIntervalMillis) {
        var settings = new HashMap<>(SETTINGS);
        settings.putAll(Map.of(
                "archive_url",
                "file:/archive",
                "archive_interval_millis",
                "200",
                "history_local_bytes",
                "1",
                "id_partition_positions",
                "256",
                "checkpoint_interval_millis",
                Integer.toString(checkpointIntervalMillis)));
        cluster = new StartedCluster(settings);
        machine = cluster.getMachine("ledger-usd-0");
    }

    private void commitTransfers(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            cluster.submitTransfers(100);
            cluster.requireFinished(10 * SECOND);
        }
        cluster.context.getScheduler().runFor(5 * SECOND);
    }

    private void restartWithEmptyDisk() {
        machine.crash();
        machine.setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
        startMachine();
    }

    private void startMachine() {
        machine.start(NodeFactory::createNode);
        rangeCount = 0;
        machine.getRunningProcess()
                .setMessageInterceptor(
                        message -> rangeCount += MessageType.peek(message) == MessageType.SNAPSHOT_RANGE ? 1 : 0);
    }

    private void waitForRanges(int expectedCount) {
        cluster.context.requireProgress(
                "a copy starts", 60 * SECOND, () -> rangeCount >= expectedCount, () -> "rangeCount=" + rangeCount);
    }

    private void requireReady() {
        cluster.context.requireProgress(
                "the replica recovers", 60 * SECOND, () -> machine.getStatus().ready(), () -> "");
    }

    private static double readMetric(SimulatedMachine source, String name) {
        return source.getRunningProcess().sumMetric("hexmoor_" + name);
    }
}
