package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.hexmoor.migration.MigrationException;
import com.hexmoor.migration.NodeMigration;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.LogEvent;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrates one replica of each fixture under crashes, damage and archive faults. */
class MigrationTest {
    private static final String OLD_HISTORY = "ledgers/USD/history-1";
    private static final String FIRST_SEGMENT_KEY = "ledgers/USD/history/00000000/0000000000000000.segment";
    private static final String COMMIT_MARKER = "ledgers/USD/generation-" + ReplicaDirectory.MIGRATED_GENERATION;

    private final List<String> events = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "format-v1,false",
        "format-v1,true",
        "format-v2,false",
        "format-v3-release,false",
        "format-v3-release,true"
    })
    void migrationSurvivesAPowerLossAtAnyStep(String fixture, boolean isPrepared) throws IOException {
        SimulationContext context = loadFiles(fixture);
        SimulatedMachine machine = findReplica(context);
        SimulatedDisk original = machine.getDisk().copy();
        migrateReplica(context);
        List<NodeStatus.Replica> expected = readStatusAlone(context);
        assertThat(expected)
                .singleElement()
                .matches(replica -> replica.waitingCount() == FormatFixture.UNDECIDED_COUNT);
        int operationCount = 0;
        for (boolean hasCrashed = true; hasCrashed; operationCount++) {
            machine.setDisk(original.copy());
            machine.getDisk().crashAfterOperations(operationCount);
            try {
                if (isPrepared) {
                    prepareReplica(context);
                }
                migrateReplica(context);
                hasCrashed = false;
            } catch (SimulatedDisk.InjectedCrash _) {
                // The next start repeats the migration.
            }
            machine.getDisk().losePower();
            machine.getDisk().cancelPendingFaults();
            migrateReplica(context);
            assertThat(readStatusAlone(context))
                    .as("operationCount=" + operationCount)
                    .isEqualTo(expected);
            assertThat(events)
                    .as("operationCount=" + operationCount)
                    .noneMatch(event -> event.matches("(replica_rebuilding|migration_restarted).*"));
        }
        assertThat(operationCount).isGreaterThan(20);
        assertThat(context.getCluster().getLogEvents()).map(LogEvent::name).doesNotContain("replica_rebuilding");
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-v1", "format-v2", "format-v3-release"})
    void preparationChangesNoOldFileAndLeavesNoNeedForTheArchive(String fixture) throws IOException {
        SimulationContext context = loadFiles(fixture);
        SimulatedDisk disk = findReplica(context).getDisk();
        SimulatedDisk original = disk.copy();

        assertThat(prepareReplica(context)).isPositive().isEqualTo(prepareReplica(context));
        assertThat(original.listPaths())
                .allSatisfy(path -> assertThat(disk.readFile(path)).isEqualTo(original.readFile(path)));
        assertThat(disk.exists(COMMIT_MARKER)).isFalse();

        context.getCluster().getArchive().setFailureProbability(1);
        migrateReplica(context);
        assertThat(readStatusAlone(context).getFirst().waitingCount()).isEqualTo(FormatFixture.UNDECIDED_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"format-v1,true", "format-v3-release,true", "format-v1,false", "format-v3-release,false"})
    void oldFilesAreDeletedOnlyOnceTheReplicaServes(String fixture, boolean isLogLost) throws IOException {
        SimulationContext context = FormatFixture.open(fixture).loadCluster();
        if (isLogLost) {
            context.findMachines(node -> node.role() == Role.SEQUENCER)
                    .forEach(machine -> machine.setDisk(
                            new SimulatedDisk(context.getScheduler().getRandom())));
        }
        SimulatedDisk disk = findReplica(context).getDisk();
        List<String> oldNames = disk.list(OLD_HISTORY);
        assertThat(oldNames).isNotEmpty();
        startCluster(context);
        assertThat(disk.list(OLD_HISTORY)).isEqualTo(isLogLost ? oldNames : List.of());
    }

    @Test
    void migrationResumesAfterAFullDisk() throws IOException {
        int transferCount = 60_000;
        SimulationContext context = loadFiles("format-v1");
        SimulatedDisk disk = findReplica(context).getDisk();
        deleteFiles(disk, "ledgers/USD/checkpoints-1");
        deleteFiles(disk, OLD_HISTORY);
        new Version1HistoryWriter(transferCount).writeFiles(disk, OLD_HISTORY);
        long oldBytes = disk.getUsedBytes();

        disk.setCapacityBytes(oldBytes * 4 / 3);
        assertThatThrownBy(() -> migrateReplica(context)).isInstanceOf(UncheckedIOException.class);
        assertThat(disk.exists(COMMIT_MARKER)).isFalse();

        disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        migrateReplica(context);
        assertThat(readStatusAlone(context).getFirst().position()).isEqualTo(transferCount);
    }

    /** The ids take about 10 B for each record of 170 B, and twice that during a merge. */
    @Test
    void migrationNeedsNoDiskSpaceForTheHistory() throws IOException {
        int transferCount = 20_000;
        SimulationContext version1 = loadFiles("format-v1");
        Map<String, String> settings = Map.of(
                "history_segment_bytes",
                Integer.toString(Version2HistoryWriter.SEGMENT_BYTES),
                "replica_disk_reserve_bytes",
                "0");
        ArchivedConfigurationTest.editSettings(findReplica(version1), settings);
        SimulatedDisk segmentDisk = findReplica(version1).getDisk();
        deleteFiles(segmentDisk, "ledgers/USD/checkpoints-1");
        replaceHistory(segmentDisk, 0, LongStream.rangeClosed(1, transferCount).toArray());
        migrateReplica(version1);
        SimulationContext context = loadFiles("format-v3-release");
        SimulatedDisk disk = findReplica(context).getDisk();
        Stream.of(OLD_HISTORY, "ledgers/USD/checkpoints-1", "ledgers/USD/ids-1")
                .forEach(directory -> deleteFiles(disk, directory));
        SimulatedArchive archive = context.getCluster().getArchive();
        archive.getObjects().clear();
        var history =
                new Version2HistoryWriter(segmentDisk, "ledgers/USD/history-" + ReplicaDirectory.MIGRATED_GENERATION);
        history.writeFiles(disk, OLD_HISTORY, archive);
        disk.setCapacityBytes(disk.getUsedBytes() + history.getByteCount() / 4);
        ArchivedConfigurationTest.editSettings(findReplica(context), settings);

        migrateReplica(context);

        assertThat(events).noneMatch(event -> event.startsWith("replica_rebuilding"));
        disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        assertThat(readStatusAlone(context).getFirst().position())
                .isEqualTo(history.getEndPosition())
                .isGreaterThan(transferCount * 9 / 10);
    }

    @Test
    @ExpectedFailure("the upgrade passes a lost segment")
    void clusterWithALostSegmentIsUpgraded() throws IOException {
        SimulationContext context = loadFiles("format-v3-release");
        context.getCluster().getArchive().getObjects().remove(FIRST_SEGMENT_KEY);

        assertThat(catchThrowableOfType(MigrationException.class, () -> migrateReplica(context)))
                .as("the upgrade passes a lost segment")
                .isNull();
    }

    /** No derived file is read, so no damage in one can make a retry execute again or misplace a segment. */
    @ParameterizedTest
    @ValueSource(strings = {"format-v2", "format-v3-release"})
    void idFilesAndCatalogsAreBuiltAgain(String name) throws IOException {
        FormatFixture fixture = FormatFixture.open(name);
        SimulationContext context = fixture.loadFiles();
        for (SimulatedMachine machine : context.getCluster().getMachines()) {
            SimulatedDisk disk = machine.getDisk();
            disk.listPaths().stream()
                    .filter(path -> path.matches(".*/(ids-1/.*|catalog)"))
                    .forEach(disk::loseFile);
            FormatFixture.migrateMachine(context, machine);
        }
        FormatVersionTest.verifyCluster(context, fixture.recoverOrder());
    }

    /** Its files pass the migration, because they are consistent in themselves. */
    @Test
    void migratedReplicaOfAnotherLogDoesNotFollowThisOne() throws IOException {
        FormatFixture fixture = FormatFixture.open("format-v3-release");
        SimulationContext context = fixture.loadCluster();
        findReplica(context)
                .setDisk(findReplica(FormatFixture.open("format-v3").loadCluster())
                        .getDisk());
        new Supervisor(context).restoreAll();
        context.getScheduler().runFor(20 * SECOND);

        assertThat(findReplica(context).getStatus().ready()).isFalse();
        assertThat(findReplica(context).getStatus().problems())
                .anyMatch(problem -> problem.contains("answers nothing"));
        assertThat(context.getCluster().getLogEvents())
                .map(LogEvent::name)
                .doesNotContain("replica_rebuilding", "snapshot_installed");

        findReplica(context).crash();
        findReplica(context).setDisk(new SimulatedDisk(context.getRandom().source()));

        assertThat(FormatFixture.startAndReadOrder(context)).isEqualTo(fixture.recoverOrder());
    }

    @Test
    void historyWithDescendingPositionsIsRefused() throws IOException {
        requireRebuild(
                "format-v1", "has position=3 after position=6", disk -> replaceHistory(disk, 0, 1, 2, 5, 6, 3, 4));
    }

    @Test
    void historyOfAnotherLedgerIsRefused() throws IOException {
        requireRebuild("format-v1", "another ledger's record", disk -> replaceHistory(disk, 1, 1, 2, 3));
    }

    @Test
    void historyThatContradictsItsCheckpointIsRefused() throws IOException {
        requireRebuild(
                "format-v1",
                "other outcomes than its checkpoint",
                disk -> replaceHistory(disk, 0, LongStream.rangeClosed(1, 2000).toArray()));
    }

    @Test
    void segmentAtAnotherLocationIsRefused() throws IOException {
        requireRebuild(
                "format-v1",
                "holds another segment",
                disk -> disk.replaceFile(
                        OLD_HISTORY + "/000000001000.segment", disk.readFile(OLD_HISTORY + "/000000003000.segment")));
    }

    @Test
    void historyWithoutItsJournalIsRefused() throws IOException {
        requireRebuild("format-v3-release", "journal is missing", disk -> disk.loseFile(OLD_HISTORY + "/journal"));
    }

    @Test
    void balanceThatTheHistoryDoesNotYieldIsRefused() throws IOException {
        requireRebuild("format-v1", "differ in accountCount=1, such as account=5000", disk -> {
            String directory = "ledgers/USD/checkpoints-1";
            String path = directory + "/" + disk.list(directory).getFirst();
            byte[] bytes = disk.readFile(path);
            byte[] account =
                    new ByteWriter().writeVarint(5000).writeSignedVarint(5000).toByteArray();
            int offset = IntStream.range(0, bytes.length)
                    .filter(start -> Arrays.equals(bytes, start, start + account.length, account, 0, account.length))
                    .findFirst()
                    .orElseThrow();
            bytes[offset + 2] ^= 2;
            disk.replaceFile(path, resealBlocks(bytes));
        });
    }

    @Test
    void archiveOutageStopsTheMigration() throws IOException {
        requireStop("format-v3-release", "archive is unavailable", archive -> archive.setFailureProbability(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-v2", "format-v3-release"})
    void lostArchivedSegmentStopsTheMigration(String fixture) throws IOException {
        requireStop(
                fixture,
                FIRST_SEGMENT_KEY + " is missing",
                archive -> archive.getObjects().remove(FIRST_SEGMENT_KEY));
    }

    @ParameterizedTest
    @ValueSource(ints = {40, -1})
    void damagedArchivedSegmentStopsTheMigration(int byteOffset) throws IOException {
        requireStop("format-v2", FIRST_SEGMENT_KEY, archive -> {
            byte[] bytes = archive.readAll(FIRST_SEGMENT_KEY).clone();
            bytes[Math.floorMod(byteOffset, bytes.length)] ^= 1;
            archive.getObjects().put(FIRST_SEGMENT_KEY, bytes);
        });
    }

    @Test
    void anotherLedgersArchivedSegmentStopsTheMigration() throws IOException {
        requireStop(
                "format-v3-release",
                "another ledger's record",
                archive -> Stream.of("", ".receipt", ".confirmation")
                        .map(suffix -> FIRST_SEGMENT_KEY + suffix)
                        .forEach(key -> archive.getObjects().put(key, archive.readAll(key.replace("USD", "EUR")))));
    }

    @Test
    void segmentThatTwoZonesDidNotConfirmStopsTheMigration() throws IOException {
        String key = FIRST_SEGMENT_KEY + ".receipt";
        requireStop("format-v2", "contradicts the archive's receipt", archive -> {
            byte[] bytes = archive.readAll(key).clone();
            // The checksums follow a size of two bytes.
            bytes[ChecksummedBlock.HEADER_BYTES + 2] ^= 1;
            archive.getObjects().put(key, resealBlocks(bytes));
        });
    }

    /** The migration must commit nothing during the fault, and succeed after it. */
    private void requireStop(String fixture, String expectedMessage, Consumer<SimulatedArchive> fault)
            throws IOException {
        SimulationContext context = loadFiles(fixture);
        SimulatedArchive archive = context.getCluster().getArchive();
        var intactObjects = new TreeMap<>(archive.getObjects());
        fault.accept(archive);
        assertThatThrownBy(() -> prepareReplica(context))
                .isInstanceOf(MigrationException.class)
                .hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> migrateReplica(context))
                .isInstanceOf(MigrationException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(findReplica(context).getDisk().exists(COMMIT_MARKER)).isFalse();

        archive.setFailureProbability(0);
        archive.getObjects().putAll(intactObjects);
        migrateReplica(context);
        assertThat(readStatusAlone(context).getFirst().waitingCount()).isEqualTo(FormatFixture.UNDECIDED_COUNT);
    }

    /** The replica must keep nothing of the damaged history, and then reach its siblings' state. */
    private void requireRebuild(String fixture, String expectedCause, Consumer<SimulatedDisk> damage)
            throws IOException {
        SimulationContext context = loadFiles(fixture);
        SimulatedMachine machine = findReplica(context);
        damage.accept(machine.getDisk());
        migrateReplica(context);
        assertThat(readStatusAlone(context).getFirst().position()).isZero();
        assertThat(events).anyMatch(event -> event.startsWith("replica_rebuilding") && event.contains(expectedCause));

        context.getCluster().getMachines().forEach(other -> FormatFixture.migrateMachine(context, other));
        startCluster(context);
        SimulatedMachine sibling =
                context.findMachines(node -> node.id().equals("ledger-usd-1")).getFirst();
        assertThat(machine.getStatus().position()).isPositive();
        assertThat(machine.getStatus().replicas()).isEqualTo(sibling.getStatus().replicas());
    }

    private long prepareReplica(SimulationContext context) {
        return NodeMigration.prepareNode(
                        FormatFixture.createMigrationContext(context, findReplica(context), events), Runnable::run)
                .firstEntry()
                .getValue();
    }

    private void migrateReplica(SimulationContext context) {
        NodeMigration.migrateNode(
                FormatFixture.createMigrationContext(context, findReplica(context), events), Runnable::run);
    }

    private static List<NodeStatus.Replica> readStatusAlone(SimulationContext context) {
        SimulatedMachine machine = findReplica(context);
        machine.start(NodeFactory::createNode);
        context.getScheduler().runFor(SECOND / 2);
        List<NodeStatus.Replica> replicas = machine.getStatus().replicas();
        machine.crash();
        return replicas;
    }

    private static void startCluster(SimulationContext context) {
        context.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        context.getScheduler().runFor(20 * SECOND);
    }

    private static byte[] resealBlocks(byte[] bytes) {
        var out = new ByteWriter();
        while (out.getLength() < bytes.length) {
            int offset = out.getLength();
            out.writeBytes(bytes, offset, ChecksummedBlock.HEADER_BYTES + Bytes.getInt(bytes, offset));
            ChecksummedBlock.seal(out, offset, offset);
        }
        return out.toByteArray();
    }

    private static void replaceHistory(SimulatedDisk disk, int ledger, long... positions) {
        deleteFiles(disk, OLD_HISTORY);
        new Version1HistoryWriter(ledger, positions).writeFiles(disk, OLD_HISTORY);
    }

    private static void deleteFiles(SimulatedDisk disk, String directory) {
        disk.list(directory).forEach(name -> disk.delete(directory + "/" + name));
    }

    private static SimulationContext loadFiles(String fixture) throws IOException {
        return FormatFixture.open(fixture).loadFiles();
    }

    private static SimulatedMachine findReplica(SimulationContext context) {
        return context.findMachines(node -> node.id().equals("ledger-usd-0")).getFirst();
    }
}
