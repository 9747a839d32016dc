package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerChange;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Recoveries that have all the data and nodes that they need. Each known issue follows its control. */
class StalledRecoveryTest {
    private static final String REBUILD_PROMISE = "the emptied replicas rebuild from the archive and the log";
    private static final String REPAIR_PROMISE = "the ledger commits after two failures with a spare for each";
    private static final String SPARE_PROMISE = "the restarted spare learns of the new sequencers";
    private static final String DISK_PROMISE =
            "the replica deletes its archived segments after the other ledger's outage";
    private static final int REPAIR_DELAY_SECONDS = 4;
    private static final int DISK_RESERVE_BYTES = 8 << 20;
    private static final Topology TOPOLOGY = new Topology(List.of("USD", "EUR"), 2, 1, 0, 0);

    private DamageCluster cluster;

    @Test
    void emptiedReplicasRebuildWhileTheSequencersRun() {
        assertEmptiedReplicasRebuild(/* restartsSequencers= */ false);
    }

    @Test
    @ExpectedFailure(REBUILD_PROMISE)
    void emptiedReplicasRebuildAfterTheSequencersRestart() {
        assertEmptiedReplicasRebuild(/* restartsSequencers= */ true);
    }

    @Test
    void ledgerSurvivesTwoRepairs() {
        assertLedgerSurvivesTwoRepairs(/* hasArchiveOutage= */ false);
    }

    @Test
    @ExpectedFailure(REPAIR_PROMISE)
    void ledgerSurvivesTwoRepairsDuringAnArchiveOutage() {
        assertLedgerSurvivesTwoRepairs(/* hasArchiveOutage= */ true);
    }

    @Test
    void spareBecomesReadyAfterTwoSequencersWereReplaced() {
        assertStoppedSpareBecomesReady(2);
    }

    @Test
    @ExpectedFailure(SPARE_PROMISE)
    void spareBecomesReadyAfterAllSequencersWereReplaced() {
        assertStoppedSpareBecomesReady(3);
    }

    @Test
    void replicaWhoseDiskNearlyFilledDuringALedgerOutageDeletesItsSegments() {
        assertReplicaDeletesAfterALedgerOutage(/* freeBytes= */ DISK_RESERVE_BYTES / 2);
    }

    @Test
    void replicaWhoseDiskFilledDuringALedgerOutageDeletesItsSegments() {
        assertReplicaDeletesAfterALedgerOutage(/* freeBytes= */ DISK_RESERVE_BYTES / 4 - 10_000);
    }

    /** Its checkpoint still has the transfer, whose record it has deleted. */
    @Test
    void replicaRestartsAfterDeletingTheRecordsOfItsCheckpoint() {
        SimulatedMachine replica = fillDiskDuringALedgerOutage(DISK_RESERVE_BYTES / 4 - 10_000);
        int segmentCount = countSegments(replica);
        assertCondition(DISK_PROMISE, () -> countSegments(replica) < segmentCount);
        cluster.restartMachine(replica, _ -> {});
        assertCondition(DISK_PROMISE, () -> countSegments(replica) < 4);
        replica.getDisk().setCapacityBytes(1L << 40);
        cluster.waitUntilReady(replica);
        cluster.commitTransfers("USD", 100);
        assertThat(cluster.findEvents(replica, "replica_rebuilding")).isEmpty();
        cluster.auditCluster();
    }

    @Test
    void catchUpStopsBeforeTheDiskIsFull() {
        cluster = new DamageCluster(Map.of(
                "replica_disk_reserve_bytes",
                String.valueOf(DISK_RESERVE_BYTES),
                "history_segment_bytes",
                "1048576",
                "log_segment_bytes",
                "1048576",
                "log_lagging_bytes",
                "100000000",
                "snapshot_min_lag_bytes",
                "100000000"));
        SimulatedMachine replica = cluster.replicas.getFirst();
        replica.crash();
        replica.getDisk().setCapacityBytes(replica.getDisk().getUsedBytes() + DISK_RESERVE_BYTES / 2);
        Workload workload = cluster.started.workload;
        for (int round = 0; round < 60; round++) {
            workload.submitOperations(
                    workload.getAdmin(),
                    Stream.<LedgerOperation>generate(() -> workload.getGenerator()
                                    .createPairTransfer(List.of("USD"), AccountUniverse.FUNDED_ACCOUNTS)
                                    .withData("d".repeat(1000)))
                            .limit(100)
                            .toList());
            cluster.started.requireFinished(10 * SECOND);
        }
        int openCount = cluster.findEvents(replica, "replica_opened").size();
        replica.start(NodeFactory::createNode);
        cluster.runFor(10);
        assertThat(cluster.findEvents(replica, "replica_opened")).hasSize(openCount + 1);
        assertThat(replica.getDisk().getFreeBytes()).isBetween(1L, DISK_RESERVE_BYTES / 4L);
    }

    private void assertEmptiedReplicasRebuild(boolean restartsSequencers) {
        startCluster(TOPOLOGY, Map.of());
        cluster.commitTransfers("USD", 1000);
        cluster.commitTransfers("EUR", 1000);
        List<SimulatedMachine> replicas =
                cluster.context.findMachines(node -> node.role().hostsReplicas());
        replicas.forEach(SimulatedMachine::crash);
        if (restartsSequencers) {
            cluster.context
                    .findMachines(node -> node.role() == Role.SEQUENCER)
                    .forEach(sequencer -> cluster.restartMachine(sequencer, _ -> {}));
        }
        for (SimulatedMachine replica : replicas) {
            replica.setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
            replica.start(NodeFactory::createNode);
        }
        cluster.started.submitTransfers(1);

        assertCondition(REBUILD_PROMISE, cluster.started.workload::isFinished);
        cluster.auditCluster();
    }

    private void assertLedgerSurvivesTwoRepairs(boolean hasArchiveOutage) {
        startCluster(
                TOPOLOGY.withSparesPerZone(1),
                Map.of("repair_delay_millis", REPAIR_DELAY_SECONDS + "000", "history_local_bytes", "30000"));
        cluster.commitTransfers("USD", 2000);
        cluster.context.getCluster().getArchive().setFailureProbability(hasArchiveOutage ? 1 : 0);
        cluster.commitTransfers("USD", 500);
        for (String id : List.of("ledger-usd-1", "ledger-usd-2")) {
            cluster.started.getMachine(id).losePower();
            cluster.runFor(5 * REPAIR_DELAY_SECONDS);
        }
        cluster.submitTransfers("USD", 1);

        assertCondition(REPAIR_PROMISE, cluster.started.workload::isFinished);
    }

    private void assertStoppedSpareBecomesReady(int replacedCount) {
        startCluster(TOPOLOGY.withSparesPerZone(1), Map.of());
        SimulatedMachine spare = cluster.started.getMachine("spare-0");
        spare.crash();
        var operator = new Reconfiguration(cluster.context, cluster.started.workload, 1);
        for (int index = 0; index < replacedCount; index++) {
            String oldId = "sequencer-" + index;
            SimulatedMachine old = cluster.started.getMachine(oldId);
            String newId = "new-" + index;
            operator.changeLayout(
                    layout -> LayoutChanges.replaceSequencer(layout, oldId, newId, newId, 7400), () -> {});
            operator.requireFinished();
            cluster.waitUntil(
                    "the replacement ends",
                    () -> cluster.context
                            .getCluster()
                            .getConfig()
                            .layout()
                            .sequencerChange()
                            .equals(SequencerChange.NONE));
            old.crash();
        }
        // A real node refuses a certificate whose subject its layout lacks. The simulator has no TLS.
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        cluster.context
                .findMachines(node -> node.id().startsWith("new-"))
                .forEach(sequencer -> network.block(
                        sequencer.getConfig().index(), spare.getConfig().index()));
        spare.start(NodeFactory::createNode);

        assertCondition(
                SPARE_PROMISE,
                () -> spare.isActive()
                        && spare.getRunningProcess()
                                .getCluster()
                                .layout()
                                .findNode("new-0")
                                .isPresent());
        network.heal();
        cluster.waitUntilReady(spare);
    }

    /** A replica stops its input below a quarter of its reserve. */
    private void assertReplicaDeletesAfterALedgerOutage(int freeBytes) {
        SimulatedMachine replica = fillDiskDuringALedgerOutage(freeBytes);
        assertCondition(DISK_PROMISE, () -> countSegments(replica) < 4);
    }

    /** Returns the replica, once the outage has ended. */
    private SimulatedMachine fillDiskDuringALedgerOutage(int freeBytes) {
        startCluster(
                TOPOLOGY,
                Map.of(
                        "history_local_bytes", "1",
                        "log_lagging_bytes", "10000000",
                        "replica_disk_reserve_bytes", String.valueOf(DISK_RESERVE_BYTES)));
        SimulatedMachine replica = cluster.replicas.getFirst();
        List<SimulatedMachine> stopped =
                cluster.context.findMachines(node -> node.ledgers().contains(1));
        stopped.forEach(SimulatedMachine::pause);
        cluster.started.submitTransfers(1);
        cluster.commitIndependentTransfers("USD", 1500);
        replica.getDisk().setCapacityBytes(replica.getDisk().getUsedBytes() + freeBytes);
        cluster.waitUntil(
                "the replica reports its disk", () -> !replica.getStatus().ready());
        stopped.forEach(SimulatedMachine::resume);
        cluster.started.requireFinished(10 * SECOND);

        return replica;
    }

    private static int countSegments(SimulatedMachine replica) {
        return (int) replica.getDisk().listPaths().stream()
                .filter(path -> path.endsWith(".segment"))
                .count();
    }

    private void startCluster(Topology topology, Map<String, String> overrides) {
        var settings = new HashMap<>(RestoredBackupTest.SETTINGS);
        settings.putAll(overrides);
        cluster = new DamageCluster(topology, settings);
    }

    private void assertCondition(String promise, BooleanSupplier condition) {
        cluster.context.requireProgress(promise, 30 * SECOND, condition, () -> "");
    }
}
