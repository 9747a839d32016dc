package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** When a replica refuses or deletes its history of format version 1. */
class MigrationTest {
    private static final String OLD_HISTORY = "ledgers/USD/history-1";
    private static final FormatFixture FIXTURE =
            new FormatFixture(Path.of(System.getProperty("hexmoor.checkout"), "testing/src/test/fixtures/format-v1"));

    @Test
    void oldHistorySurvivesSequencersWithEmptyDisks() throws IOException {
        SimulationContext context = FIXTURE.loadCluster();
        context.findMachines(node -> node.role() == Role.SEQUENCER)
                .forEach(machine ->
                        machine.setDisk(new SimulatedDisk(context.getScheduler().getRandom())));
        SimulatedMachine machine = findReplica(context);
        List<String> expectedPaths = listOldSegments(machine);
        context.getCluster().getMachines().forEach(started -> started.start(NodeFactory::createNode));
        context.getScheduler().runFor(20 * SECOND);
        assertThat(listOldSegments(machine)).isNotEmpty().isEqualTo(expectedPaths);
    }

    @Test
    void migrationFitsTwoThirdsOfTheOldHistoryAndResumesAfterDeletions() throws IOException {
        int transferCount = 60_000;
        SimulationContext context = FIXTURE.loadCluster();
        SimulatedMachine machine = findReplica(context);
        var disk = new SimulatedDisk(context.getScheduler().getRandom());
        disk.open("ledgers/USD/generation-1").close();
        disk.syncDirectory("ledgers/USD");
        new Version1HistoryWriter(transferCount).writeFiles(disk, "ledgers/USD/history-1");
        disk.setCapacityBytes(disk.getUsedBytes() * 5 / 3);
        machine.setDisk(disk);
        ClusterConfig file = machine.getFileConfig();
        machine.setFileConfig(file.withSettings(file.settings()
                .withOverrides(Map.of("replica_disk_reserve_bytes", "1048576", "history_segment_bytes", "65536"))));
        int segmentCount = listOldSegments(machine).size();
        BooleanSupplier isMigrated = () -> machine.getStatus().position() == transferCount;

        machine.start(NodeFactory::createNode);
        assertThat(context.getScheduler()
                        .runUntil(() -> listOldSegments(machine).size() < segmentCount, 60 * SECOND))
                .isTrue();
        assertThat(isMigrated.getAsBoolean()).isFalse();
        machine.losePower();
        machine.start(NodeFactory::createNode);
        assertThat(context.getScheduler().runUntil(isMigrated, 60 * SECOND)).isTrue();
    }

    @Test
    void historyWithDescendingPositionsIsRefused() throws IOException {
        requireRebuild("has position=3 after position=6", disk -> replaceHistory(disk, 0, 1, 2, 5, 6, 3, 4));
    }

    @Test
    void historyOfAnotherLedgerIsRefused() throws IOException {
        requireRebuild("another ledger's record", disk -> replaceHistory(disk, 1, 1, 2, 3));
    }

    @Test
    void historyThatContradictsItsCheckpointIsRefused() throws IOException {
        requireRebuild(
                "other outcomes than its checkpoint",
                disk -> replaceHistory(disk, 0, LongStream.rangeClosed(1, 2000).toArray()));
    }

    @Test
    void segmentAtAnotherLocationIsRefused() throws IOException {
        requireRebuild(
                "holds another segment",
                disk -> disk.replaceFile(
                        OLD_HISTORY + "/000000001000.segment", disk.readFile(OLD_HISTORY + "/000000003000.segment")));
    }

    private static void replaceHistory(SimulatedDisk disk, int ledger, long... positions) {
        disk.list(OLD_HISTORY).forEach(name -> disk.delete(OLD_HISTORY + "/" + name));
        new Version1HistoryWriter(ledger, positions).writeFiles(disk, OLD_HISTORY);
    }

    /** The replica must execute nothing of the damaged history, and then reach its siblings' state. */
    private static void requireRebuild(String expectedCause, Consumer<SimulatedDisk> damage) throws IOException {
        SimulationContext context = FIXTURE.loadCluster();
        SimulatedMachine machine = findReplica(context);
        damage.accept(machine.getDisk());
        machine.start(NodeFactory::createNode);
        context.getScheduler().runFor(60 * SECOND);
        assertThat(machine.getStatus().position()).isZero();
        assertThat(context.getCluster().getLogEvents())
                .anyMatch(event -> event.toString().contains(expectedCause));

        context.findMachines(node -> !node.id().equals("ledger-usd-0"))
                .forEach(other -> other.start(NodeFactory::createNode));
        context.getScheduler().runFor(20 * SECOND);
        SimulatedMachine sibling =
                context.findMachines(node -> node.id().equals("ledger-usd-1")).getFirst();
        assertThat(machine.getStatus().position()).isPositive();
        assertThat(machine.getStatus().replicas()).isEqualTo(sibling.getStatus().replicas());
    }

    private static SimulatedMachine findReplica(SimulationContext context) {
        return context.findMachines(node -> node.id().equals("ledger-usd-0")).getFirst();
    }

    private static List<String> listOldSegments(SimulatedMachine machine) {
        return machine.getDisk().listPaths().stream()
                .filter(path -> path.contains("/history-1/") && path.endsWith(".segment"))
                .toList();
    }
}
