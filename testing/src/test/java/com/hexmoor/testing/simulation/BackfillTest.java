package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Snapshots omit archived files, and must not reduce the number of their copies. */
class BackfillTest {
    private static final long RESERVE_BYTES = 1 << 20;
    private static final String SEALED_FILE = ".*\\.(segment|partition)|.*-.*-.*\\.summary";

    private final List<LedgerOperation> payments = new ArrayList<>();
    private final StartedCluster cluster = new StartedCluster(Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "200",
            "checkpoint_interval_millis", "1000",
            "history_fetch_bytes", "4000",
            "history_segment_bytes", "4096",
            "id_partition_positions", "256",
            "relay_window_positions", "256",
            "replica_disk_reserve_bytes", Long.toString(RESERVE_BYTES),
            "snapshot_min_lag_bytes", "10000"));

    @ParameterizedTest
    @CsvSource({"segment, false", "segment, true", "partition, false", "summary, true"})
    void lostObjectsSurviveTheReplacementOfEveryDisk(String extension, boolean isArchiveDown) {
        commitPayments(3000);
        assertThat(getArchive().getObjects().keySet().removeIf(key -> key.endsWith(extension)))
                .isTrue();
        getArchive().setFailureProbability(isArchiveDown ? 1 : 0);
        for (SimulatedMachine machine : listReplicas()) {
            replaceDisk(machine);
            waitUntilReady(machine);
            assertThat(readMetric(machine, "snapshots_total")).isPositive();
        }
        getArchive().setFailureProbability(0);
        retryAndAudit();
    }

    @Test
    void treeThatIsLostWithEveryDiskAndTheStoreIsBuiltAgain() {
        commitPayments(3000);
        List<String> expectedKeys = getArchive().getObjects().keySet().stream()
                .filter(key -> key.matches("ledgers/USD/.*\\.(segment|partition)"))
                .toList();
        assertThat(expectedKeys).hasSizeGreaterThan(20);
        getArchive().setFailureProbability(1);
        for (SimulatedMachine machine : listReplicas()) {
            replaceDisk(machine);
            waitUntilReady(machine);
        }

        getArchive().getObjects().clear();
        getArchive().setFailureProbability(0);
        commitPayments(500);

        assertThat(SimulatedRestores.loadTree(getArchive(), 0).streamObjects().map(ObjectRef::key))
                .containsAll(expectedKeys);
        assertThat(getArchive().getObjects().keySet()).containsAll(expectedKeys);
        retryAndAudit();
    }

    @Test
    void replicaServesBeforeItsBackfillEndsAndResumesItAfterAPowerLoss() {
        commitPayments(3000);
        SimulatedMachine machine = listReplicas().getFirst();
        List<String> expectedNames = listSealedFiles(machine);
        getArchive().setCallNanos(SECOND / 4);
        replaceDisk(machine);
        cluster.context.getScheduler().runFor(5 * SECOND);

        assertThat(machine.getStatus().ready()).isFalse();
        assertThat(machine.getStatus().problems()).singleElement().asString().startsWith("USD serves");

        machine.losePower();
        machine.start(NodeFactory::createNode);
        waitUntilReady(machine);
        machine.losePower();
        machine.start(NodeFactory::createNode);
        waitUntilReady(machine);

        assertThat(listSealedFiles(machine)).isEqualTo(expectedNames);
        assertThat(readMetric(machine, "history_local_bytes")).isEqualTo(readMetric(machine, "history_bytes"));
    }

    @Test
    void replicaThatIsBehindFetchesOnlyTheFilesThatItLacks() {
        commitPayments(3000);
        SimulatedMachine machine = listReplicas().getFirst();
        machine.crash();
        int ownFileCount = listSealedFiles(machine).size();
        commitPayments(3000);
        machine.start(NodeFactory::createNode);
        waitUntilReady(machine);

        List<String> expectedNames = listSealedFiles(listReplicas().get(1));
        assertThat(readMetric(machine, "snapshots_total")).isOne();
        assertThat(listSealedFiles(machine)).isEqualTo(expectedNames);
        assertThat((int) readMetric(machine, "backfilled_files_total"))
                .isBetween(1, expectedNames.size() - ownFileCount);
        retryAndAudit();
    }

    @Test
    void replicaWithoutRoomRepairsTheObjectsInsteadOfKeepingThem() {
        commitPayments(3000);
        Map<String, byte[]> objects = getArchive().getObjects();
        Map<String, byte[]> intact = new TreeMap<>(objects);
        intact.keySet().removeIf(key -> !key.matches("ledgers/USD/(history|ids)/.*") || !key.matches(SEALED_FILE));
        intact.forEach((key, bytes) -> objects.put(key, new byte[bytes.length]));
        SimulatedMachine machine = listReplicas().getFirst();
        machine.losePower();
        machine.setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
        machine.getDisk().setCapacityBytes(3 * RESERVE_BYTES);
        machine.start(NodeFactory::createNode);
        waitUntilReady(machine);

        assertThat(listSealedFiles(machine))
                .filteredOn(name -> name.endsWith(".segment"))
                .hasSizeLessThan(3);
        assertThat(intact)
                .hasSizeGreaterThan(20)
                .allSatisfy((key, bytes) -> assertThat(objects.get(key)).isEqualTo(bytes));
    }

    @Test
    void replicaAboveItsLimitDiscardsNoSegmentWhileTheArchiveIsProvisional() {
        commitPayments(500);
        Runnable mountVolume = getArchive().unmountVolume();
        commitPayments(3000);
        List<String> expectedKeys = getArchive().getObjects().keySet().stream()
                .filter(key -> key.matches("ledgers/USD/history/.*\\.segment"))
                .toList();
        assertThat(expectedKeys).hasSizeGreaterThan(5);
        SimulatedMachine machine = listReplicas().getFirst();
        machine.losePower();
        machine.setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
        machine.getDisk().setCapacityBytes(3 * RESERVE_BYTES);
        machine.start(NodeFactory::createNode);
        cluster.context.getScheduler().runFor(30 * SECOND);

        assertThat(readMetric(machine, "snapshots_total")).isOne();
        assertThat(machine.getStatus().problems()).anyMatch(problem -> problem.startsWith("USD serves"));

        mountVolume.run();
        waitUntilReady(machine);

        assertThat(getArchive().getObjects().keySet()).containsAll(expectedKeys);
    }

    @Test
    void moveKeepsItsSourceUntilTheTargetHasEveryFile() {
        commitPayments(3000);
        SimulatedMachine source = cluster.getMachine("ledger-usd-0");
        SimulatedMachine target = cluster.getMachine("ledger-eur-0");
        List<String> expectedNames = listSealedFiles(source);
        getArchive().setCallNanos(SECOND / 4);

        new Reconfiguration(cluster.context, cluster.workload, 1)
                .changeLayout(
                        layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "ledger-eur-0"), () -> {});
        cluster.context.requireProgress(
                "the move ends",
                120 * SECOND,
                () -> source.getStatus().replicas().isEmpty(),
                () -> "");

        assertThat(readMetric(target, "snapshots_total")).isOne();
        assertThat(listSealedFiles(target)).containsAll(expectedNames);
    }

    private void commitPayments(int paymentCount) {
        List<Long> accounts = AccountUniverse.FUNDED_ACCOUNTS;
        for (int round = 0; round < paymentCount / 50; round++) {
            List<LedgerOperation> batch = LongStream.rangeClosed(payments.size() + 1L, payments.size() + 50L)
                    .<LedgerOperation>mapToObj(
                            id -> Transfer.of(TransferId.of(id), "USD", accounts.getFirst(), accounts.getLast(), 1))
                    .toList();
            payments.addAll(batch);
            cluster.workload.submitOperations(cluster.workload.getAdmin(), batch);
            // The last round causes a checkpoint after the last partition is archived.
            cluster.context.getScheduler().runFor(round == paymentCount / 50 - 2 ? 10 * SECOND : SECOND / 20);
        }
        cluster.requireFinished(10 * SECOND);
        cluster.context.getScheduler().runFor(5 * SECOND);
    }

    private void retryAndAudit() {
        cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                payments.stream()
                        .gather(Gatherers.windowFixed(50))
                        .map(List::getFirst)
                        .toList());
        cluster.requireFinished(30 * SECOND);
        new FinalAudit(cluster.context, cluster.workload.getAdmin()).auditCluster();
    }

    private void replaceDisk(SimulatedMachine machine) {
        machine.losePower();
        machine.setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
        machine.start(NodeFactory::createNode);
    }

    private void waitUntilReady(SimulatedMachine machine) {
        cluster.context.requireProgress(
                "the replica recovers", 60 * SECOND, () -> machine.getStatus().ready(), () -> "");
    }

    private List<SimulatedMachine> listReplicas() {
        return cluster.context.findMachines(node -> node.ledgers().contains(0));
    }

    private SimulatedArchive getArchive() {
        return cluster.context.getCluster().getArchive();
    }

    private static List<String> listSealedFiles(SimulatedMachine machine) {
        return machine.getDisk().listPaths().stream()
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .filter(name -> name.matches(SEALED_FILE))
                .distinct()
                .sorted()
                .toList();
    }

    private static double readMetric(SimulatedMachine machine, String name) {
        return machine.getRunningProcess().sumMetric("hexmoor_replica_" + name);
    }
}
