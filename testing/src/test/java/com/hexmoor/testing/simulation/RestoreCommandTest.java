package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.Main;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.ledger.archive.ArchivedSnapshot;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.FenceObjects;
import com.hexmoor.server.objects.manifest.Heartbeat;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.manifest.RestoreOrigins;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.process.NetworkNamespace;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.process.tls.CertificateAuthority;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.FenceAcknowledgement;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The restore command, on the archive of a simulated cluster. All of that cluster's nodes have the same address. */
class RestoreCommandTest {
    static final String LOOPBACK_HOSTS = """
            127.0.0.1 sequencer 0
            127.0.0.2 sequencer 1
            127.0.0.3 sequencer 2
            127.0.0.1 relay 0
            127.0.0.2 relay 1
            127.0.0.3 relay 2
            127.0.0.1 ledger 0
            127.0.0.2 ledger 1
            127.0.0.3 ledger 2
            127.0.0.1 gateway 0
            """;

    private static final UUID OLD_ID = new UUID(0, 1);
    private static final Map<String, byte[]> OBJECTS = new TreeMap<>();
    private static long position;

    @TempDir
    Path directory;

    @BeforeAll
    static void runOldCluster() {
        var cluster = new DamageCluster(RestoredBackupTest.SETTINGS);
        var lastId = new AtomicLong(1_000_000);
        RestoredBackupTest.commitOperations(
                cluster.context,
                cluster.started.workload,
                RestoredBackupTest.createTransfers(2400, () -> TransferId.of(lastId.incrementAndGet())));
        position = cluster.started.getDecidedPosition();
        OBJECTS.putAll(cluster.context.getCluster().getArchive().getObjects());
    }

    @BeforeEach
    void writeOldArchive() throws IOException {
        for (Map.Entry<String, byte[]> object : OBJECTS.entrySet()) {
            Files.createDirectories(getOldPath(object.getKey()).getParent());
            Files.write(getOldPath(object.getKey()), object.getValue());
        }
        Files.writeString(directory.resolve("hosts"), LOOPBACK_HOSTS);
    }

    @Test
    void newArchiveIsRestorableFromItsSnapshotBeforeTheFirstStart() throws IOException {
        assertThat(runRestore(0, "old", "first")).contains("no longer needs");
        Files.move(directory.resolve("old"), directory.resolve("deleted"));

        assertThat(runRestore(0, "first", "second")).contains("restored at position " + position);

        assertThat(loadNewTree("second").findLast(EntryKind.SNAPSHOT)).isNotNull();
    }

    @Test
    void twoRestoresOfOneSourceAssignDifferentTokenIds() throws IOException {
        var firstIds = new ArrayList<Long>();
        for (String name : List.of("first", "second")) {
            runRestore(0, "old", name, "--defer-copy");
            TokenTable tokens = Manifests.decodeTokens(
                    SimulatedRestores.readBackup(openNewArchive(name)).manifest());
            // The next token's id is one more than the creations.
            firstIds.add(tokens.getVersion() - tokens.getRevocationCount() + 1);
        }

        assertThat(Math.abs(firstIds.getFirst() - firstIds.getLast())).isGreaterThan(1000);
    }

    @Test
    void missingBaseOfTheNewArchiveIsNamed() {
        Path base = directory.resolve("absent/store");
        List<String> options = List.of(
                "--from", directory.resolve("old").toUri().toString(),
                "--hosts", directory.resolve("hosts").toString(),
                "--set", "archive_url=" + base.toUri());

        assertThat(runCommand(1, "first", options)).contains("the writable directory " + base + ";");
    }

    @Test
    void positionLimitsTheRestore() throws IOException {
        assertThat(runRestore(0, "old", "first", "--position", "1234")).contains("restored at position 1234\n");
        assertThat(runRestore(0, "first", "second")).contains("restored at position 1234\n");
    }

    @Test
    void timeLimitIsInclusive() throws IOException {
        TreeEntry segment =
                loadOldTree().streamEntries(EntryKind.SEGMENT).toList().get(1);
        Instant time = Instant.ofEpochMilli(segment.timeMillis());

        assertThat(runRestore(0, "old", "first", "--at", time.toString()))
                .contains("the last restored operation has the time " + time);
        assertThat(runRestore(0, "old", "second", "--at", time.minusMillis(1).toString()))
                .doesNotContain("has the time " + time);
        assertThat(runRestore(0, "old", "third", "--at", "2200-01-01"))
                .contains("restored at position " + position, "proves no operation after --at");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | --position=9999999           | the archive is complete only through position
            2 | --position=0                 | must be at least 1
            2 | --position=9 --at=2030-01-01 | excludes --at
            1 | --at=1999-01-01              | before the first operation
            1 | --at=yesterday               | expected a time such as
            1 | --keep-authority             | needs the old cluster's ca.pem and ca-key.pem
            """)
    void impossibleOptionFailsBeforeTheFence(int expectedCode, String options, String cause) throws IOException {
        assertThat(runRestore(expectedCode, "old", "first", (options + " --take-over").split(" ")))
                .contains(cause);
        assertThat(isSourceFenced()).isFalse();
    }

    @Test
    void keptAuthoritySignsTheNewKeys() throws Exception {
        var files = new ClusterFiles(Files.createDirectories(directory.resolve("first-cluster")));
        CertificateAuthority.create(files, OLD_ID);
        byte[] oldCertificate = Files.readAllBytes(files.getAuthorityCertificateFile());

        assertThat(runRestore(1, "old", "first", "--keep-authority"))
                .contains("--keep-authority needs the old cluster fenced");
        runRestore(0, "old", "first", "--keep-authority", "--take-over");

        assertThat(files.getAuthorityCertificateFile()).hasBinaryContent(oldCertificate);
        Pem.readCertificate(files.getNodeKeyFile("gateway-0"))
                .verify(Pem.readCertificate(files.getAuthorityCertificateFile()).getPublicKey());
    }

    @ParameterizedTest
    @ValueSource(strings = {"ledgers/USD/history/.*0-.*\\.segment", "ledgers/USD/ids/.*\\.partition"})
    void damagedObjectKeepsTheOldArchiveUntilItIsRecovered(String keyPattern) throws IOException {
        String key = OBJECTS.keySet().stream()
                .filter(name -> name.matches(keyPattern))
                .findFirst()
                .orElseThrow();
        byte[] original = Files.readAllBytes(getOldPath(key));
        byte[] damaged = original.clone();
        damaged[40] ^= 1;
        // With an intact first segment, the first partition would be rebuilt.
        Path segment = getOldPath(listSegmentKeys().getFirst());
        byte[] originalSegment = Files.readAllBytes(segment);
        flipBit(segment);
        Files.write(getOldPath(key), damaged);

        assertThat(runRestore(1, "old", "first")).contains(key).doesNotContain("no longer needs");

        Files.write(segment, originalSegment);
        Files.write(getOldPath(key), original);
        assertThat(runCommand(0, "first", List.of("--resume"))).contains("no longer needs");
        assertThat(getNewPath("first", key)).hasBinaryContent(original);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostIdPartitionsAreRebuiltFromTheHistory(boolean isMissing) throws IOException {
        runRestore(0, "old", "first", "--defer-copy");
        List<String> keys = listKeys("ledgers/USD/ids/.*\\.partition").subList(0, 10);
        for (String key : keys) {
            if (isMissing) {
                Files.delete(getOldPath(key));
            } else {
                flipBit(getOldPath(key));
            }
        }

        assertThat(runCommand(0, "first", List.of("--resume"))).contains("no longer needs");

        keys.forEach(key -> assertThat(getNewPath("first", key)).hasBinaryContent(OBJECTS.get(key)));
    }

    /** Replicas that change the hash at different positions upload different files for one range of positions. */
    @ParameterizedTest
    @ValueSource(strings = {"partition", "summary"})
    void damagedIdFileThatNoSummaryListsNeedsNoConsent(String extension) throws IOException {
        String listedKey = listKeys("ledgers/USD/ids/.*\\.partition").getFirst();
        String unlistedKey = listedKey.replaceFirst("\\p{XDigit}{32}\\.partition$", "0".repeat(32) + "." + extension);
        Files.write(getOldPath(unlistedKey), OBJECTS.get(listedKey));

        assertThat(runRestore(0, "old", "first")).contains("no longer needs").doesNotContain(unlistedKey);
    }

    private static void flipBit(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[40] ^= 1;
        Files.write(file, content);
    }

    @Test
    void idFileThatIsLostBeforeTheCopyNeedsConsent() throws IOException {
        runRestore(0, "old", "first", "--defer-copy");
        String key = OBJECTS.keySet().stream()
                .filter(name -> name.matches("ledgers/USD/ids/.*\\.partition"))
                .findFirst()
                .orElseThrow();
        Files.delete(getOldPath(key));
        flipBit(getOldPath(listSegmentKeys().getFirst()));

        assertThat(runCommand(1, "first", List.of("--resume"))).contains(key);
        assertThat(runCommand(0, "first", List.of("--resume", "--accept-data-loss")))
                .contains(key, "no longer needs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"history_segment_bytes=8192", "id_partition_positions=4096", "hash_range_bits=10"})
    void changeOfAFixedSettingIsRefused(String setting) throws IOException {
        assertThat(runRestore(1, "old", "first", "--set", setting)).contains("cannot set " + setting);
    }

    @Test
    void unusedRehearsalInTheSameStoreIsSkipped() throws IOException {
        runRestore(0, "old", "old");

        assertThat(runRestore(0, "old", "first")).contains("skipping cluster", "restored from " + OLD_ID);
    }

    /** Its source would bring back the operations that --position has dropped. */
    @Test
    void unusedRestoreOfAnEarlierPositionIsNotSkipped() throws IOException {
        runRestore(0, "old", "old", "--take-over", "--position", "1234");

        assertThat(runRestore(1, "old", "first")).contains("at position 1234", "choose one with --cluster");
    }

    /** Its sequencers have published no manifest since its first operation. */
    @Test
    void restoreWithOnlyProposedOperationsIsNotSkipped() throws IOException {
        runRestore(0, "old", "old", "--take-over");
        Files.write(
                getNewPath("old", "ledgers/USD/roots/%016x-%016x-%064x".formatted(999, position + 1, 0)), new byte[1]);

        assertThat(runRestore(1, "old", "first")).contains("choose one with --cluster");
    }

    @Test
    void sourcePathMayHaveReservedCharacters() throws IOException {
        Files.move(directory.resolve("old"), directory.resolve("a%20b #1?"));

        assertThat(runRestore(0, "a%20b #1?", "first")).contains("no longer needs");
    }

    @Test
    void restoreThatEndedBeforeItsLastFileCanBeRepeated() throws IOException {
        runRestore(0, "old", "first", "--defer-copy");
        Path clusterFile = directory.resolve("first-cluster/cluster.toml");
        Files.move(clusterFile, clusterFile.resolveSibling(".cluster.toml.pending"));

        assertThat(runRestore(0, "old", "first")).contains("no longer needs");

        Files.delete(clusterFile);
        assertThat(runRestore(1, "old", "first")).contains("client.toml already exists");
    }

    @Test
    void rehearsalWithoutAnArchiveUrlLeavesTheSourceStoreUnchanged() {
        Path store = directory.resolve("old");
        runCommand(
                0,
                "first",
                List.of(
                        "--from",
                        store.toUri().toString(),
                        "--hosts",
                        directory.resolve("hosts").toString()));

        assertThat(store.toFile().list()).as("the clusters in the source store").containsExactly(OLD_ID.toString());
    }

    @Test
    void rehearsalWithAnArchiveUrlLeavesTheSourceStoreUnchanged() throws IOException {
        runRestore(0, "old", "first");

        assertThat(directory.resolve("old").toFile().list()).containsExactly(OLD_ID.toString());
    }

    @Test
    void heapThatIsTooSmallForTheAccountsIsRefused() throws IOException {
        var cluster = new StartedCluster(Map.of("archive_url", "file:/archive", "common_checkpoint_positions", "4096"));
        RestoredBackupTest.commitOperations(
                cluster.context,
                cluster.workload,
                LongStream.range(4_000_000, 4_007_000)
                        .<LedgerOperation>mapToObj(account -> new AccountOpening("USD", account, 0, 0))
                        .toList());
        cluster.context.getScheduler().runFor(TimeUnit.MINUTES.toNanos(1));
        writeArchive("large", cluster.context.getCluster().getArchive().getObjects());

        assertThat(runRestore(1, "large", "first", "--set=id_memory_percent=68", "--set=heap_mebibytes=16"))
                .contains("need a heap of at least 32 MiB");
        runRestore(0, "large", "first", "--set=id_memory_percent=68", "--set=heap_mebibytes=32");
    }

    /** With keepsInnerSnapshot, the newest snapshot may end inside the damaged segment. */
    @ParameterizedTest
    @CsvSource({"1, 40, false", "2, 40, false", "1, -1, false", "2, -1, false", "1, -1, true", "2, -1, true"})
    void damagedSegmentAfterTheSnapshotNeedsConsent(int distanceFromEnd, int byteOffset, boolean keepsInnerSnapshot)
            throws IOException {

        String key = listSegmentKeys().reversed().get(distanceFromEnd - 1);
        List<Long> segmentEnds = listSegmentEnds().reversed();
        removeSnapshotsAfter(
                keepsInnerSnapshot ? segmentEnds.get(distanceFromEnd - 1) - 1 : segmentEnds.get(distanceFromEnd));
        byte[] content = Files.readAllBytes(getOldPath(key));
        content[Math.floorMod(byteOffset, content.length)] ^= 1;
        Files.write(getOldPath(key), content);

        assertThat(runRestore(1, "old", "first")).contains(key, "--accept-data-loss");
        assertThat(runRestore(0, "old", "first", "--accept-data-loss"))
                .contains(key, "restored at position", "no longer needs")
                .doesNotContain("restored at position " + position);
    }

    @Test
    void addedLedgerWithoutItsFirstSegmentIsLeftOutWithConsent() throws IOException {
        var cluster = new DamageCluster(RestoredBackupTest.SETTINGS);
        cluster.commitTransfers("USD", 100);
        long expectedPosition = cluster.started.getDecidedPosition();
        new Reconfiguration(cluster.context, cluster.started.workload, 1)
                .changeLayout(layout -> LayoutChanges.addLedger(layout, "CHF", List.of()), () -> {});
        cluster.runFor(10);
        RestoredBackupTest.commitOperations(
                cluster.context,
                new Workload(cluster.context),
                LongStream.range(4_000_000, 4_001_000)
                        .<LedgerOperation>mapToObj(account -> new AccountOpening("CHF", account, 0, 0))
                        .toList());
        Map<String, byte[]> objects = cluster.context.getCluster().getArchive().getObjects();
        String key =
                getKey(SimulatedRestores.loadTree(cluster.context.getCluster().getArchive(), 2)
                        .findEntry(EntryKind.SEGMENT, 0));
        assertThat(objects.remove(key)).isNotNull();
        objects.keySet().removeIf(name -> name.startsWith("ledgers/CHF/snapshots/"));
        writeArchive("added", objects);

        assertThat(runRestore(1, "added", "first")).contains(key, "--accept-data-loss");
        assertThat(runRestore(0, "added", "first", "--accept-data-loss"))
                .contains(
                        "restored at position " + expectedPosition + "\n", "[CHF] were added after", "no longer needs");
    }

    @Test
    void addedLedgerWithoutAnyOfItsObjectsNeedsConsent() throws IOException {
        DamageCluster cluster = new DamageCluster(RestoredBackupTest.SETTINGS);
        cluster.commitTransfers("USD", 100);
        long expectedPosition = cluster.started.getDecidedPosition();
        new Reconfiguration(cluster.context, cluster.started.workload, 1)
                .changeLayout(layout -> LayoutChanges.addLedger(layout, "CHF", List.of()), () -> {});
        cluster.runFor(10);
        cluster.commitTransfers("USD", 100);
        Map<String, byte[]> objects = cluster.context.getCluster().getArchive().getObjects();
        objects.keySet().removeIf(name -> name.startsWith("ledgers/CHF/"));
        writeArchive("added", objects);

        assertThat(runRestore(1, "added", "first"))
                .contains("the tree of ledger CHF is unreadable", "--accept-data-loss");
        assertThat(runRestore(0, "added", "first", "--accept-data-loss"))
                .contains("restored at position " + expectedPosition + "\n");
    }

    @Test
    void restoredObjectsGetTheStoresPermissions() throws IOException {
        Files.setPosixFilePermissions(
                Files.createDirectory(directory.resolve("first")), PosixFilePermissions.fromString("rwxrwx---"));

        runRestore(0, "old", "first");

        try (Stream<Path> entries = Files.walk(directory.resolve("first"))) {
            assertThat(entries)
                    .hasSizeGreaterThan(20)
                    .allSatisfy(entry -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(entry)))
                            .isEqualTo(Files.isDirectory(entry) ? "rwxrwx---" : "rw-r-----"));
        }
    }

    /** The old nodes' user may be unable to read a file with the operator's owner and umask. */
    @Test
    void fenceGetsTheOldStoresPermissions() throws IOException {
        Files.setPosixFilePermissions(getOldPath(""), PosixFilePermissions.fromString("rwxr-x---"));

        runRestore(0, "old", "first", "--take-over");

        long number = SimulatedRestores.readBackup(openOldArchive()).manifest().getNumber();
        for (String key : List.of(ManifestStore.formatKey(number), ManifestStore.HINT_KEY, FenceObjects.NOTICE_KEY)) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(getOldPath(key))))
                    .isEqualTo("rw-r-----");
        }
    }

    @Test
    void restoreOfARehearsalStaysARehearsal() throws IOException {
        runRestore(0, "old", "first");

        assertThat(runRestore(0, "first", "second", "--take-over")).contains("cluster " + OLD_ID + " can still commit");

        assertThat(RestoreOrigins.listWarnings(SimulatedRestores.readBackup(openNewArchive("second"))
                        .manifest()
                        .getOrigin()))
                .singleElement()
                .asString()
                .contains("is a rehearsal", "cluster " + OLD_ID + " can still commit");
    }

    @Test
    void hostsInRegionsSetTheZoneScope() throws IOException {
        Files.writeString(directory.resolve("hosts"), """
                127.0.0.1 cores=8 region=east
                127.0.0.2 cores=8 region=west
                127.0.0.3 cores=8 region=north
                """);

        runRestore(0, "old", "first", "--defer-copy");

        assertThat(ClusterToml.read(directory.resolve("first-cluster/cluster.toml"))
                        .settings()
                        .values())
                .containsEntry("zone_scope", "region");
    }

    @Test
    void damagedIdSummaryIsRebuiltFromOlderHistory() throws IOException {
        String key = listKeys("ledgers/USD/ids/.*\\.summary").getFirst();
        flipBit(getOldPath(key));

        assertThat(runRestore(0, "old", "first"))
                .contains("restored at position " + position, key, "rebuilds it", "no longer needs");
        assertThat(loadNewTree("first").streamObjects().map(ObjectRef::key)).doesNotContain(key);
    }

    @Test
    void idSummaryThatBothStoresLoseNeedsConsent() throws IOException {
        runRestore(0, "old", "first", "--defer-copy");
        String key = listKeys("ledgers/USD/ids/.*\\.summary").getFirst();
        flipBit(getOldPath(key));
        flipBit(getNewPath("first", key));

        assertThat(runCommand(1, "first", List.of("--resume")))
                .contains("the objects [" + key + "]")
                .doesNotContain("no longer needs");
        assertThat(runCommand(0, "first", List.of("--resume", "--accept-data-loss")))
                .contains(key, "no longer needs");
    }

    @Test
    void damagedPartitionThatIsOpenInTheSnapshotNeedsNoConsent() throws IOException {
        String key = listKeys("ledgers/USD/ids/.*\\.partition").getLast();
        flipBit(getOldPath(key));

        assertThat(runRestore(0, "old", "first")).contains("no longer needs");
        assertThat(getNewPath("first", key)).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -2})
    void segmentWithAnothersContentIsRefused(int index) throws IOException {
        List<String> keys = listSegmentKeys();
        String key = keys.get(Math.floorMod(index, keys.size()));
        Files.write(getOldPath(key), OBJECTS.get(keys.get(1)));

        assertThat(runRestore(1, "old", "first"))
                .contains(key, "--accept-data-loss")
                .doesNotContain("no longer needs");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostLastTailNeedsConsent(boolean isReplacedByAnotherLedgers) throws IOException {
        String key = getKey(loadOldTree().findLast(EntryKind.TAIL));
        Files.delete(getOldPath(key));
        if (isReplacedByAnotherLedgers) {
            Files.copy(getOldPath(listKeys("ledgers/EUR/tails/.*").getFirst()), getOldPath(key));
        }

        assertThat(runRestore(1, "old", "first")).contains(key, "--accept-data-loss");
        assertThat(runRestore(0, "old", "first", "--accept-data-loss"))
                .contains("the old log reached at least position " + position)
                .doesNotContain("restored at position " + position);
    }

    @Test
    void damagedRootsAndTreeNodesAreReadFromTheirSecondCopies() throws IOException {
        List<ObjectRef> nodes = loadOldTree().streamNodes().toList();
        assertThat(nodes).hasSizeGreaterThan(1);
        for (ObjectRef node : nodes) {
            flipBit(getOldPath(node.key()));
        }

        assertThat(runRestore(0, "old", "first")).contains("restored at position " + position, "no longer needs");
    }

    @Test
    void damagedNewestManifestNeedsConsent() throws IOException {
        String key = listKeys("manifests/.*").getLast();
        flipBit(getOldPath(key));
        assertThat(runRestore(0, "old", "first")).contains("restored at position " + position);

        flipBit(getOldPath(ManifestStore.HINT_KEY));
        assertThat(runRestore(1, "old", "second")).contains(key, "--accept-data-loss");
    }

    @Test
    void missingSegmentsBeforeTheSnapshotDoNotLimitThePosition() throws IOException {
        runRestore(0, "old", "first", "--defer-copy");
        List<String> keys = listSegmentKeys().stream()
                .filter(key -> Files.notExists(getNewPath("first", key)))
                .toList();
        assertThat(keys).hasSizeGreaterThan(listSegmentKeys().size() / 2);
        for (String key : keys) {
            Files.delete(getOldPath(key));
        }

        assertThat(runRestore(1, "old", "second")).contains("restored at position " + position, keys.getFirst());
        assertThat(runCommand(0, "second", List.of("--resume", "--accept-data-loss")))
                .contains(keys.getFirst(), "no longer needs");
    }

    /** Nothing else in the archive determines the balances and ids after the lost records. */
    @Test
    void lostFirstSegmentWithoutASnapshotFailsUntilItIsRecovered() throws IOException {
        for (String key : listKeys("ledgers/USD/snapshots/.*")) {
            Files.delete(getOldPath(key));
        }
        String key = listSegmentKeys().getFirst();
        Files.delete(getOldPath(key));

        assertThat(runRestore(1, "old", "first", "--accept-data-loss", "--take-over"))
                .contains(key, "no position is complete")
                .doesNotContain("restored at position");
        assertThat(directory.resolve("first-cluster/cluster.toml")).doesNotExist();
        assertThat(isSourceFenced()).isFalse();

        Files.write(getOldPath(key), OBJECTS.get(key));
        assertThat(runRestore(0, "old", "first")).contains("restored at position " + position);
    }

    @Test
    void lostLastRecordsOfAClusterThatNeverStartedNeedConsent() throws IOException {
        runRestore(0, "old", "first");
        String key = getKey(loadNewTree("first").findLast(EntryKind.TAIL));
        Files.delete(getNewPath("first", key));

        assertThat(runRestore(1, "first", "second")).contains(key, "--accept-data-loss");
        assertThat(runRestore(0, "first", "second", "--accept-data-loss"))
                .contains("no longer needs")
                .doesNotContain("restored at position " + position + "\n");
    }

    @ParameterizedTest
    @CsvSource({"old, false, true", "first, true, true", "first, false, false"})
    void stoppedSourceIsFencedUnlessTheRestoreIsARehearsal(
            String targetName, boolean takesOver, boolean isFenceExpected) throws IOException {
        String output = runRestore(0, "old", targetName, takesOver ? "--take-over" : "--defer-copy");

        assertThat(isSourceFenced()).isEqualTo(isFenceExpected);
        assertThat(output).contains(isFenceExpected ? "fenced cluster " + OLD_ID : "this is a rehearsal");
        assertThat(SimulatedRestores.readBackup(openNewArchive(targetName))
                        .manifest()
                        .getOrigin()
                        .getIsRehearsal())
                .isNotEqualTo(isFenceExpected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreWithoutAnArchiveUrlLeavesTheStoreOfARunningSourceUnchanged(boolean hasRemoteHosts) throws IOException {
        Path hosts = directory.resolve("hosts");
        if (hasRemoteHosts) {
            Files.writeString(hosts, Files.readString(hosts).replace("127.0.0.", "192.0.2."));
        }
        Archive store = openOldArchive();
        var heartbeatCount = new AtomicLong();
        String output;
        try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
            var _ = executor.scheduleAtFixedRate(
                    () -> ChecksummedObjects.write(
                            store,
                            ManifestStore.HEARTBEAT_KEY,
                            new ByteWriter().writeLong(heartbeatCount.incrementAndGet())),
                    0,
                    100,
                    TimeUnit.MILLISECONDS);
            output = runCommand(
                    hasRemoteHosts ? 1 : 0,
                    "first",
                    List.of("--from", directory.resolve("old").toUri().toString(), "--hosts", hosts.toString()));
        }

        assertThat(output).contains(hasRemoteHosts ? "may still be in use" : "is still running", "--take-over");
        assertThat(directory.resolve("old").toFile().list()).containsExactly(OLD_ID.toString());
        assertThat(isSourceFenced()).isFalse();
    }

    /** The source's store is slow, its interval is longer than the archived one, or it is paused. */
    @Test
    void silentSourceWithAnOpenPortIsNotFenced() throws IOException {
        runRestore(0, "old", "first");
        Archive source = openNewArchive("first");
        NodeConfig sequencer = ClusterToml.read(directory.resolve("first-cluster/cluster.toml"))
                .findNodes(Role.SEQUENCER)
                .getLast();

        try (var _ = new ServerSocket(sequencer.httpPort(), 0, InetAddress.getByName(sequencer.host()))) {
            assertThat(runCommand(1, "second", listSameStoreOptions("first"))).contains("is still running");
        }

        assertThat(SimulatedRestores.readBackup(source).manifest().getSuccessorClusterId())
                .isEmpty();
    }

    /** The source's ports refuse connections in this namespace, and its heartbeat has stalled. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void silentSourceIsFencedOnlyFromItsOwnNetworkNamespace(boolean hasSameNamespace) throws IOException {
        runRestore(0, "old", "first");
        Archive source = openNewArchive("first");
        new Heartbeat(1, hasSameNamespace ? NetworkNamespace.CURRENT_ID : "other/net:[1]").writeTo(source);

        assertThat(runCommand(hasSameNamespace ? 0 : 1, "second", listSameStoreOptions("first")))
                .contains(hasSameNamespace ? "has stopped" : "may still be in use");

        assertThat(Manifests.isFence(SimulatedRestores.readBackup(source).manifest()))
                .isEqualTo(hasSameNamespace);
    }

    /** No host of the source is contacted. */
    @Test
    void silentSourceOnOtherMachinesNeedsTakeOverAndIsNotConfirmed() throws IOException {
        Files.writeString(directory.resolve("hosts"), LOOPBACK_HOSTS.replace("127.0.0.", "192.0.2."));
        runRestore(0, "old", "first");
        Archive source = openNewArchive("first");

        assertThat(runCommand(1, "second", listSameStoreOptions("first"))).contains("may still be in use");
        assertThat(SimulatedRestores.readBackup(source).manifest().getSuccessorClusterId())
                .isEmpty();

        assertThat(runRestore(0, "first", "third", "--take-over"))
                .contains(
                        "has not acknowledged its fence",
                        "make sure that all have stopped",
                        "hold its fence",
                        "before members connect");
    }

    @Test
    void acknowledgedPositionThatTheArchiveLacksNeedsConsent() throws IOException {
        Archive store = openOldArchive();
        Manifest manifest = SimulatedRestores.readBackup(store).manifest();
        FenceObjects.writeAcknowledgement(
                store,
                FenceAcknowledgement.newBuilder()
                        .setLogId(manifest.getLogId())
                        .setPosition(position + 1)
                        .build());

        assertThat(runRestore(1, "old", "first", "--take-over"))
                .contains("has stopped at position " + (position + 1), "--accept-data-loss");
        assertThat(runRestore(0, "old", "first", "--take-over", "--accept-data-loss"))
                .contains("restored at position " + position);
    }

    @Test
    void principalOfTheAcknowledgementIsRestored() throws IOException {
        DamageCluster cluster = FencedLogTest.commitBeforeReadingFence(true);
        writeArchive("member", cluster.context.getCluster().getArchive().getObjects());

        assertThat(runRestore(0, "member", "first", "--take-over"))
                .contains("restored at position " + cluster.started.getDecidedPosition() + "\n");
    }

    /** The acknowledgement is that of cluster version 4. */
    @Test
    void unknownPrincipalIsNamedWithoutAdviceToRetry() throws IOException {
        SimulatedArchive archive = FencedLogTest.commitBeforeReadingFence(true)
                .context
                .getCluster()
                .getArchive();
        FenceObjects.writeAcknowledgement(
                archive,
                FencedLogTest.removeAcknowledgement(archive).clearFinalState().build());
        writeArchive("member", archive.getObjects());

        assertThat(runRestore(1, "member", "first", "--take-over"))
                .contains("a principal that the archived tokens lack", "another attempt gives the same position")
                .doesNotContain("try again");
    }

    private List<String> listSameStoreOptions(String storeName) {
        String url = directory.resolve(storeName).toUri().toString();
        return List.of("--from", url, "--set", "archive_url=" + url);
    }

    @Test
    void secondRestoreNeedsTakeOverAndThenFencesTheFirst() throws IOException {
        runRestore(0, "old", "old");
        Archive first = openNewArchive("old");
        Files.move(directory.resolve("old-cluster"), directory.resolve("first-cluster"));

        assertThat(runRestore(1, "old", "old")).contains("has already been replaced", "--take-over");
        runRestore(0, "old", "old", "--take-over");
        assertThat(SimulatedRestores.readBackup(first).manifest()).matches(Manifests::isFence);
    }

    private boolean isSourceFenced() {
        return Manifests.isFence(SimulatedRestores.readBackup(openOldArchive()).manifest());
    }

    /** Leaves only those of USD's snapshots from which a restore needs every record after maxDecidedPosition. */
    private void removeSnapshotsAfter(long maxDecidedPosition) {
        Archive archive = openOldArchive();
        Map<Boolean, List<TreeEntry>> snapshotsByRemoval = loadOldTree()
                .streamEntries(EntryKind.SNAPSHOT)
                .collect(Collectors.partitioningBy(
                        entry -> new ArchivedSnapshot(entry, new ObjectReader(List.of(archive)))
                                        .getManifest()
                                        .decidedPosition()
                                > maxDecidedPosition));
        assertThat(snapshotsByRemoval.get(false)).as("the remaining snapshots").isNotEmpty();
        snapshotsByRemoval.getOrDefault(true, List.of()).forEach(entry -> archive.delete(getKey(entry)));
    }

    private List<Long> listSegmentEnds() {
        return loadOldTree()
                .streamEntries(EntryKind.SEGMENT)
                .map(TreeEntry::lastPosition)
                .toList();
    }

    private LedgerTree loadOldTree() {
        return SimulatedRestores.loadTree(openOldArchive(), 0);
    }

    private LedgerTree loadNewTree(String storeName) {
        return SimulatedRestores.loadTree(openNewArchive(storeName), 0);
    }

    private Archive openNewArchive(String storeName) {
        return Archives.openRoot(getNewPath(storeName, "").toUri().toString());
    }

    private static String getKey(@Nullable TreeEntry entry) {
        return Objects.requireNonNull(entry).objects().getFirst().key();
    }

    private void writeArchive(String storeName, Map<String, byte[]> objects) throws IOException {
        for (Map.Entry<String, byte[]> object : objects.entrySet()) {
            Path file = directory.resolve(storeName + "/" + OLD_ID + "/" + object.getKey());
            Files.createDirectories(file.getParent());
            Files.write(file, object.getValue());
        }
    }

    private Archive openOldArchive() {
        return Archives.openRoot(getOldPath("").toUri().toString());
    }

    private static List<String> listSegmentKeys() {
        return listKeys("ledgers/USD/history/.*\\.segment");
    }

    private static List<String> listKeys(String pattern) {
        return OBJECTS.keySet().stream().filter(key -> key.matches(pattern)).toList();
    }

    private Path getOldPath(String key) {
        return directory.resolve("old/" + OLD_ID + "/" + key);
    }

    private Path getNewPath(String storeName, String key) {
        UUID id = ClusterToml.read(directory.resolve(storeName + "-cluster/cluster.toml"))
                .clusterId();
        return directory.resolve(storeName + "/" + id + "/" + key);
    }

    private String runRestore(int expectedCode, String sourceName, String targetName, String... options)
            throws IOException {
        Path target = Files.createDirectories(directory.resolve(targetName));
        var arguments = new ArrayList<>(List.of(options));
        arguments.addAll(List.of("--from", directory.resolve(sourceName).toUri().toString()));
        arguments.addAll(List.of("--hosts", directory.resolve("hosts").toString()));
        arguments.addAll(List.of("--set", "archive_url=" + target.toUri()));
        return runCommand(expectedCode, targetName, arguments);
    }

    private String runCommand(int expectedCode, String targetName, List<String> options) {
        var arguments = new ArrayList<>(List.of(
                "restore", "-d", directory.resolve(targetName + "-cluster").toString()));
        arguments.addAll(options);
        var output = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments.toArray(String[]::new));
        assertThat(exitCode).as("%s", output).isEqualTo(expectedCode);
        return output.toString();
    }
}
