package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.hexmoor.migration.LegacyArchive;
import com.hexmoor.migration.legacy.LegacyState;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.backup.Backup;
import com.hexmoor.server.backup.ItemMapper;
import com.hexmoor.server.backup.Restore;
import com.hexmoor.server.backup.RestorePoint;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.TailObjects;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeBuilder;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the objects of an old archive enter a manifest, through an upgrade or a restore. */
class ArchiveMigrationTest {
    private static final String SEGMENT_KEY = "ledgers/USD/history/00000000/0000000000000001.segment";
    private static final String CHECKPOINT_KEY = "ledgers/USD/checkpoints/00000000/0000000000000200.accounts";

    @ParameterizedTest
    @ValueSource(strings = {"format-v2", "format-v3-release"})
    void upgradedClusterCommitsOldSegmentsUnderTheirKeys(String name) throws IOException {
        FormatFixture fixture = FormatFixture.open(name);
        SimulationContext context = fixture.loadCluster();
        SimulatedArchive archive = context.getCluster().getArchive();
        var oldObjects = new TreeMap<>(archive.getObjects());
        assertThat(LegacyArchive.isRequired(archive)).isTrue();

        List<LogEntry> order = FormatFixture.startAndReadOrder(context);
        context.getScheduler().runFor(10 * SECOND);

        assertThat(LegacyArchive.isRequired(archive)).isFalse();
        assertThat(archive.getObjects()).containsAllEntriesOf(oldObjects);
        assertThat(SimulatedRestores.loadTree(archive, 0).streamObjects())
                .contains(ObjectRef.compute(SEGMENT_KEY, archive.readAll(SEGMENT_KEY)));
        assertThat(FormatFixture.startAndReadOrder(SimulatedRestores.restoreCluster(context, archive)))
                .isEqualTo(order);
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-v2", "format-v3-release"})
    void archivedHistoryKeepsItsCommonCheckpointsAndGetsSummaries(String name) throws IOException {
        FormatFixture fixture = FormatFixture.open(name);
        SimulationContext context = fixture.loadCluster();
        SimulatedArchive archive = context.getCluster().getArchive();

        FormatVersionTest.verifyCluster(context, fixture.recoverOrder());

        LedgerTree tree = waitForUsdTree(context);
        assertThat(tree.streamObjects()).contains(ObjectRef.compute(CHECKPOINT_KEY, archive.readAll(CHECKPOINT_KEY)));
        var reader = new ObjectReader(List.of(archive));
        assertThat(new CommonCheckpoints(() -> tree, reader).findIntactAtOrBefore(512, key -> {}))
                .isEqualTo(512);
        assertThat(tree.streamEntries(EntryKind.SEGMENT).limit(2))
                .anyMatch(segment -> segment.objects().getFirst().key().equals(SEGMENT_KEY))
                .allSatisfy(
                        segment -> assertThat(reader.readAll(Objects.requireNonNull(segment.findObject(".summary"))))
                                .isNotEmpty());
    }

    /** A root adds a bounded number of segments, so the first one can end long before the old objects. */
    @ParameterizedTest
    @ValueSource(strings = {"format-v2", "format-v3-release"})
    void oldObjectsAreRestoredWhileTheFirstRootsEndBeforeThem(String name) throws IOException {
        SimulationContext context = FormatFixture.open(name).loadCluster();
        SimulatedArchive archive = context.getCluster().getArchive();
        long oldPosition = restoreArchive(archive, false);
        FormatFixture.startAndReadOrder(context);
        context.getScheduler().runFor(10 * SECOND);
        LedgerTree tree = SimulatedRestores.loadTree(archive, 0);
        long stepPosition =
                Objects.requireNonNull(tree.findEntry(EntryKind.SEGMENT, 0)).lastPosition();
        TreeBuilder builder = LedgerTree.createEmpty("USD").toBuilder();
        tree.streamEntries(EntryKind.SEGMENT).limit(1).forEach(builder::put);
        LedgerTree firstStep = builder.build(new LogCursor(stepPosition, 0), 0, LedgerTree.createEmpty("USD"));
        firstStep.writeNodes(archive);
        Manifest.Builder manifest = SimulatedRestores.readBackup(archive).manifest().toBuilder();
        manifest.setNumber(manifest.getNumber() + 1)
                .setRoots(
                        0,
                        LedgerRoot.newBuilder()
                                .setRoot(firstStep.getRoot().toProto())
                                .setPosition(stepPosition)
                                .setCompletePosition(stepPosition));
        assertThat(ManifestStore.publish(archive, manifest.build())).isTrue();
        assertThat(SimulatedRestores.findPosition(archive)).isLessThan(oldPosition);

        assertThat(LegacyArchive.isRequired(archive)).isTrue();
        assertThat(restoreArchive(archive, false)).isEqualTo(oldPosition);
    }

    /** An abandoned log may have written any of these, and nothing in them shows that. */
    @Test
    void upgradedClusterReadsNoOldSnapshotOrTailAndNoCheckpointWithOtherAccounts() throws IOException {
        FormatFixture fixture = FormatFixture.open("format-v3-release");
        SimulationContext context = fixture.loadFiles();
        SimulatedArchive archive = context.getCluster().getArchive();
        byte[] usdCheckpoint = archive.readAll(CHECKPOINT_KEY);
        archive.getObjects().put(CHECKPOINT_KEY, archive.readAll(CHECKPOINT_KEY.replace("USD", "EUR")));
        archive.getObjects().put(CHECKPOINT_KEY.replace("USD", "EUR"), usdCheckpoint);
        context.getCluster().getMachines().forEach(machine -> FormatFixture.migrateMachine(context, machine));
        var oldKeys = new TreeSet<>(archive.getObjects().keySet());
        assertThat(oldKeys).anyMatch(key -> key.endsWith(".accounts"));
        var readKeys = new TreeSet<String>();
        archive.setReadListener(readKeys::add);

        FormatVersionTest.verifyCluster(context, fixture.recoverOrder());

        // A rebuilt id partition has its hash in its key, so it can equal an old object.
        readKeys.retainAll(oldKeys);
        assertThat(readKeys)
                .contains(SEGMENT_KEY)
                .allMatch(key -> key.endsWith(".segment") || key.endsWith(".partition"));
        assertThat(waitForUsdTree(context).streamObjects().map(ObjectRef::key))
                .contains(SEGMENT_KEY)
                .doesNotContain(CHECKPOINT_KEY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-v2", "format-v3-release"})
    void retriesGetTheirFirstResultsAfterARestore(String name) throws IOException {
        Backup backup = LegacyArchive.convert(
                loadArchive(name), new SimulatedArchive(new SplittableRandom(1)), ItemMapper::mapSerially);
        var restored = new SimulationContext(
                SimulatedRestores.createCluster(1, backup, SimulatedRestores.createOptions(false)),
                Scenario.NO_FAULTS,
                new RandomChoices(new SplittableRandom(1)));
        List<LogEntry> order = FormatFixture.startAndReadOrder(restored);
        var workload = new Workload(restored);
        List<LogEntry> firstUses = order.stream()
                .filter(entry -> entry.operation() instanceof Transfer
                        && entry.principal().equals(workload.getAdmin().getPrincipal())
                        && entry.result().code() != ResultCode.ID_CONFLICT)
                .toList();
        assertThat(firstUses).hasSizeGreaterThan(100);

        List<SimulatedClient.Call> retries = workload.submitOperations(
                workload.getAdmin(), firstUses.stream().map(LogEntry::operation).toList());
        restored.requireProgress("retries finish", 60 * SECOND, workload::isFinished, workload::describeUnfinished);

        assertThat(retries.stream().map(SimulatedClient.Call::getLastResult))
                .allMatch(Result::duplicate)
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("duplicate")
                .containsExactlyElementsOf(
                        firstUses.stream().map(LogEntry::result).toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-v2", "format-v3-release"})
    void logThatIsBehindAnOldArchiveAdmitsNothing(String name) throws IOException {
        SimulationContext context = FormatFixture.open(name).loadFiles();
        for (SimulatedMachine machine : context.getCluster().getMachines()) {
            machine.setDisk(new SimulatedDisk(context.getScheduler().getRandom()));
            machine.start(NodeFactory::createNode);
        }
        context.getScheduler().runFor(20 * SECOND);

        assertThat(context.findMachines(node -> node.role() == Role.SEQUENCER))
                .map(SimulatedMachine::getStatus)
                .noneMatch(status -> status.leader() && status.ready())
                .anyMatch(status -> status.problems().toString().contains("The archive reaches position"));
    }

    /** Like another ledger's segment with the same range, it has valid checksums and only records that name its ledger. */
    @Test
    void restoreRefusesASegmentThatTheOtherLedgersContradict() throws IOException {
        SimulatedArchive archive = loadArchive("format-v2");
        shiftTimes(archive);
        archive.getObjects().keySet().removeIf(key -> key.startsWith(SEGMENT_KEY + "."));
        assertThatThrownBy(() -> restoreArchive(archive, false))
                .hasMessageContaining("records of position")
                .hasMessageContaining("differ");
    }

    @Test
    void restoreRefusesASegmentThatDiffersFromItsReceipt() throws IOException {
        SimulatedArchive archive = loadArchive("format-v2");
        shiftTimes(archive);
        assertThatThrownBy(() -> restoreArchive(archive, false))
                .hasMessageContaining(SEGMENT_KEY + " differs from its confirmed receipt");
    }

    @ParameterizedTest
    @CsvSource({
        "format-v3-release," + SEGMENT_KEY,
        "format-v3-release,ledgers/USD/tails/",
        "format-v2,ledgers/USD/tails/"
    })
    void restorePassesALostObjectOnlyWithConsent(String name, String lostPrefix) throws IOException {
        SimulatedArchive archive = loadArchive(name);
        long intactPosition = restoreArchive(archive, false);
        assertThat(archive.getObjects().keySet().removeIf(key -> key.startsWith(lostPrefix)))
                .isTrue();

        assertThatThrownBy(() -> restoreArchive(archive, false))
                .hasMessageContaining("ledger USD ends at position")
                .hasMessageContaining("--accept-data-loss");
        assertThat(restoreArchive(archive, true)).isPositive().isLessThan(intactPosition);
    }

    @Test
    void restoreFromOldObjectsKeepsTheRevocationsOfTheUpgradedCluster() throws IOException {
        SimulatedArchive archive = loadArchive("format-v3-release");
        Manifest old = LegacyArchive.readManifest(archive);
        TokenTable revoked = Manifests.decodeTokens(old).revokeAllTokens();
        ManifestStore.publish(
                archive,
                old.toBuilder()
                        .setNumber(Manifests.FIRST_NUMBER)
                        .setTokens(revoked.toBytes())
                        .build());
        assertThat(LegacyArchive.isRequired(archive)).isTrue();

        Backup backup =
                LegacyArchive.convert(archive, new SimulatedArchive(new SplittableRandom(1)), ItemMapper::mapSerially);

        assertThat(SimulatedRestores.findPoint(backup).tokens().getRevocationCount())
                .isEqualTo(revoked.getRevocationCount())
                .isGreaterThan(Manifests.decodeTokens(old).getRevocationCount());
    }

    /** The older state has no later position than the intact objects. */
    @Test
    void damagedTailAfterTheStatesPositionNeedsConsent() throws IOException {
        SimulatedArchive archive = loadArchive("format-v3-release");
        long lastPosition = restoreArchive(archive, false);
        archive.getObjects()
                .keySet()
                .removeIf(key -> key.equals(LegacyState.KEY) || key.startsWith("cluster/states/0000000000000231"));
        assertThat(LegacyArchive.readManifest(archive).getPosition()).isLessThanOrEqualTo(lastPosition);
        String key = "ledgers/USD/tails/%016x-%016x".formatted(lastPosition, lastPosition + 9);
        archive.getObjects().put(key, new byte[20]);

        assertThatThrownBy(() -> restoreArchive(archive, false)).hasMessageContainingAll(key, "--accept-data-loss");
    }

    @Test
    void restorePassesAMissingRecordOfOneLedgerOnlyWithConsent() throws IOException {
        var target = new SimulatedArchive(new SplittableRandom(1));
        Backup intact = LegacyArchive.convert(loadArchive("format-v3-release"), target, ItemMapper::mapSerially);
        var reader = new ObjectReader(intact.stores());
        LedgerRoot root = intact.manifest().getRoots(0);
        LedgerTree tree = LedgerTree.load(ObjectRef.fromProto(root.getRoot()), reader::readAll);
        TreeEntry tail = tree.streamEntries(EntryKind.TAIL).findFirst().orElseThrow();
        byte[] records = reader.readAll(tail.objects().getFirst());
        long missingPosition = findSingleLedgerPosition(records);
        var altered = new ByteWriter();
        TailObjects.copyRecords(records, 0, missingPosition - 1, altered);
        TailObjects.copyRecords(records, missingPosition, Long.MAX_VALUE, altered);
        LedgerTree alteredTree = tree.toBuilder()
                .put(TailObjects.storeTail(
                        target, "USD", tail.afterPosition(), tail.lastPosition(), altered.toByteArray()))
                .build(tree.getEnd(), 0, tree);
        alteredTree.writeNodes(target);
        var backup = new Backup(
                intact.manifest().toBuilder()
                        .setRoots(
                                0,
                                root.toBuilder().setRoot(alteredTree.getRoot().toProto()))
                        .build(),
                intact.stores(),
                List.of());

        assertThatThrownBy(() -> Restore.copyStartObjects(backup, target, SimulatedRestores.createOptions(false)))
                .hasMessageContaining("has a record of position " + missingPosition)
                .hasMessageContaining("--accept-data-loss");
        assertThat(Restore.copyStartObjects(backup, target, SimulatedRestores.createOptions(true))
                        .position())
                .isEqualTo(missingPosition - 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-v2", "format-v3-release"})
    void restoreLeavesOutAnAddedLedgerWithoutARecord(String name) throws IOException {
        var target = new SimulatedArchive(new SplittableRandom(1));
        Backup original = LegacyArchive.convert(loadArchive(name), target, ItemMapper::mapSerially);
        Layout layout = LayoutChanges.addLedger(Manifests.decodeLayout(original.manifest()), "CHF", List.of());
        LedgerTree empty = LedgerTree.createEmpty("CHF");
        LedgerTree converted = empty.toBuilder().build(LogCursor.START, 0, empty);
        converted.writeNodes(target);
        Manifest manifest = original.manifest().toBuilder()
                .setLayout(ByteString.copyFrom(layout.toBytes()))
                .addRoots(LedgerRoot.newBuilder().setRoot(converted.getRoot().toProto()))
                .build();

        RestorePoint point = SimulatedRestores.findPoint(new Backup(manifest, original.stores(), List.of()));

        assertThat(point.position()).isEqualTo(restoreArchive(loadArchive(name), false));
        assertThat(point.notes()).anyMatch(note -> note.contains("[CHF] were added after"));
    }

    private static long findSingleLedgerPosition(byte[] records) {
        var record = new HistoryRecord();
        var operation = new Operation();
        for (int offset = 0; offset < records.length; ) {
            offset = record.parse(records, offset);
            if (!record.isMark()) {
                record.decodeOperation(operation);
                if (operation.participantCount == 1) {
                    return record.position;
                }
            }
        }
        throw new AssertionError("each record has several ledgers");
    }

    private static LedgerTree waitForUsdTree(SimulationContext context) {
        SimulatedArchive archive = context.getCluster().getArchive();
        context.requireProgress(
                "a root of USD is published",
                SECOND,
                () -> SimulatedRestores.readBackup(archive)
                        .manifest()
                        .getRoots(0)
                        .hasRoot(),
                () -> "the head manifest has none");
        return SimulatedRestores.loadTree(archive, 0);
    }

    /** Changes the batch times in the first block of the segment, and corrects its checksum. */
    private static void shiftTimes(SimulatedArchive archive) {
        byte[] bytes = archive.readAll(SEGMENT_KEY).clone();
        var in = new ByteReader(bytes);
        in.skip(ChecksummedBlock.HEADER_BYTES);
        // Each record's position and length, and the record count of the first run, precede its time.
        for (long remaining = 2 * in.readVarint() + 1; remaining > 0; remaining--) {
            in.readVarint();
        }
        bytes[in.getOffset()] ^= 2;
        int blockBytes = ChecksummedBlock.HEADER_BYTES + Bytes.getInt(bytes, 0);
        ByteWriter out = new ByteWriter().writeBytes(bytes, 0, blockBytes);
        ChecksummedBlock.seal(out, 0, 0);
        archive.getObjects()
                .put(
                        SEGMENT_KEY,
                        out.writeBytes(bytes, blockBytes, bytes.length - blockBytes)
                                .toByteArray());
    }

    private static long restoreArchive(Archive source, boolean acceptsDataLoss) {
        var target = new SimulatedArchive(new SplittableRandom(1));
        return Restore.copyStartObjects(
                        LegacyArchive.convert(source, target, ItemMapper::mapSerially),
                        target,
                        SimulatedRestores.createOptions(acceptsDataLoss))
                .position();
    }

    private static SimulatedArchive loadArchive(String fixture) throws IOException {
        return FormatFixture.open(fixture).loadFiles().getCluster().getArchive();
    }
}
