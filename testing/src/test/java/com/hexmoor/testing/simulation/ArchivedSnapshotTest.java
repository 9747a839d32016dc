package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.backup.ClusterBackup;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest.FileEntry;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Snapshots whose blocks are all valid, but from which no replica could start. */
class ArchivedSnapshotTest {
    private static final String MANIFEST_NAME = "manifest";

    private final DamageCluster cluster = new DamageCluster(Map.of(
            "archive_url",
            "file:/archive",
            "archive_interval_millis",
            "200",
            "common_checkpoint_positions",
            "128",
            "history_segment_bytes",
            "1048576"));
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();

    @Test
    void uploaderReplacesItsDamagedCheckpoint() {
        advancePosition(511);
        // No operation of USD causes another checkpoint.
        for (SimulatedMachine replica : cluster.replicas) {
            replica.getDisk().listPaths().stream()
                    .filter(path -> path.matches(".*/checkpoints-1/.*full"))
                    .forEach(path -> replica.getDisk().truncateFile(path, 0));
        }
        cluster.commitTransfers("EUR", 2);
        String directory = listSnapshots().getLast();
        assertThat(readManifest(archive, directory).files())
                .filteredOn(entry -> entry.name().endsWith(".full"))
                .singleElement()
                .matches(entry -> entry.byteCount() > 0);
    }

    /** An earlier release uploaded such snapshots. */
    @ParameterizedTest
    @CsvSource({"full, true", "full, false", "journal, false", "run, false", "segment, false"})
    void restoreUsesTheOlderSnapshot(String nameSuffix, boolean keepsFirstBlock) {
        advancePosition(1300);
        List<String> directories = listSnapshots();
        assertThat(directories).hasSize(2);
        SnapshotManifest manifest = readManifest(archive, directories.getLast());
        assertThat(restoreManifest()).isEqualTo(manifest);
        FileEntry entry = manifest.files().stream()
                .filter(file -> file.name().endsWith(nameSuffix))
                .findFirst()
                .orElseThrow();
        manifest.files().remove(entry);
        if (keepsFirstBlock) {
            String key = directories.getLast() + "checkpoints-" + entry.name();
            int byteCount = ChecksummedBlock.HEADER_BYTES + Bytes.getInt(archive.readAll(key), 0);
            archive.getObjects().put(key, Arrays.copyOf(archive.readAll(key), byteCount));
            manifest.files().add(new FileEntry(entry.part(), entry.name(), byteCount, false));
        }
        ChecksummedObjects.write(archive, directories.getLast() + MANIFEST_NAME, manifest.encode(new ByteWriter()));

        assertThat(restoreManifest()).isEqualTo(readManifest(archive, directories.getFirst()));
    }

    @Test
    void uploaderDeletesAbandonedSnapshotsButNotASiblingsUpload() {
        List<String> siblingKeys = cluster.replicas.stream()
                .map(replica -> "ledgers/USD/snapshots/%016x-%016x/ids-1.run"
                        .formatted(1, replica.getConfig().index()))
                .toList();
        String abandonedKey = "ledgers/USD/snapshots/%016x-%016x/ids-1.run".formatted(1, 999);
        siblingKeys.forEach(key -> archive.getObjects().put(key, new byte[1]));
        archive.getObjects().put(abandonedKey, new byte[1]);

        advancePosition(600);

        assertThat(archive.getObjects().keySet())
                .doesNotContain(abandonedKey)
                .filteredOn(siblingKeys::contains)
                .hasSize(2);
    }

    @Test
    void restoreUsesTheOlderSnapshotIfTheNewerNeedsALostIdFile() {
        var old = new DamageCluster(Map.of(
                "archive_url",
                "file:/archive",
                "archive_interval_millis",
                "200",
                "common_checkpoint_positions",
                "256",
                "id_partition_positions",
                "256"));
        for (long firstId = 1; firstId < 2200; firstId += 100) {
            old.started.workload.submitOperations(
                    old.started.workload.getAdmin(),
                    LongStream.range(firstId, firstId + 100)
                            .<LedgerOperation>mapToObj(id -> Transfer.of(
                                    TransferId.of(id),
                                    "USD",
                                    AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                                    AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                                    1))
                            .toList());
            old.runFor(5);
        }
        SimulatedArchive source = old.context.getCluster().getArchive();
        assertThat(restoreSnapshot(source).endPosition()).isGreaterThan(2000);

        assertThat(source.getObjects()
                        .keySet()
                        .removeIf(key -> key.contains("/ids/") && key.contains("-%016x".formatted(1280))))
                .isTrue();

        assertThat(restoreSnapshot(source).endPosition()).isBetween(1000L, 1280L);
    }

    private SnapshotManifest restoreSnapshot(SimulatedArchive source) {
        var target = new SimulatedArchive(cluster.context.getRandom().source());
        new ClusterBackup(source)
                .copyImages(
                        target,
                        4096,
                        "file:/old",
                        cluster.context.getCluster().getConfig().clusterId());
        return readManifest(target, "ledgers/USD/restore/snapshot/");
    }

    private SnapshotManifest restoreManifest() {
        var target = new SimulatedArchive(cluster.context.getRandom().source());
        new ClusterBackup(archive)
                .copyImages(
                        target,
                        4096,
                        "file:/old",
                        cluster.context.getCluster().getConfig().clusterId());
        return readManifest(target, "ledgers/USD/restore/snapshot/");
    }

    private void advancePosition(long position) {
        while (cluster.started.getDecidedPosition() < position) {
            cluster.commitTransfers("USD", (int) Math.min(100, position - cluster.started.getDecidedPosition()));
        }
    }

    private List<String> listSnapshots() {
        return archive.getObjects().keySet().stream()
                .filter(key -> key.startsWith("ledgers/USD/snapshots/") && key.endsWith(MANIFEST_NAME))
                .map(key -> key.replace(MANIFEST_NAME, ""))
                .toList();
    }

    private static SnapshotManifest readManifest(SimulatedArchive source, String directory) {
        return SnapshotManifest.decode(
                Objects.requireNonNull(ChecksummedObjects.read(source, directory + MANIFEST_NAME)));
    }
}
