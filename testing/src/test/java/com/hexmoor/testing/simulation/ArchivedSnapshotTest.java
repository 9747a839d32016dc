package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.archive.ArchivedSnapshot;
import com.hexmoor.server.ledger.snapshot.OpenSnapshot;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest.FileEntry;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.ObjectKeys;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Snapshots from which no replica could start. */
class ArchivedSnapshotTest {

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

        assertThat(new ArchivedSnapshot(listSnapshots().getLast(), new ObjectReader(List.of(archive)))
                        .getManifest()
                        .files())
                .filteredOn(entry -> entry.name().endsWith(".full"))
                .singleElement()
                .matches(entry -> entry.byteCount() > 0);
    }

    @Test
    void restoreRebuildsALostIdFileThatTheSnapshotNeeds() {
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
        assertThat(restoreSnapshot(source).ordinal()).isGreaterThan(2000);
        Map<String, byte[]> lostObjects = new TreeMap<>(source.getObjects());

        assertThat(source.getObjects()
                        .keySet()
                        .removeIf(key -> key.contains("/ids/") && key.contains("-%016x".formatted(1280))))
                .isTrue();

        lostObjects.keySet().removeAll(source.getObjects().keySet());
        SimulatedArchive target = SimulatedRestores.restoreCluster(old.context, source)
                .getCluster()
                .getArchive();
        assertThat(SimulatedRestores.copyHistory(source, target)).isEmpty();
        assertThat(target.getObjects()).containsAllEntriesOf(lostObjects);
    }

    @ParameterizedTest
    @CsvSource({"full, true", "full, false", "journal, false", "run, false", "segment, false"})
    void restoreUsesTheOlderSnapshot(String nameSuffix, boolean keepsFirstBlock) {
        advancePosition(1300);
        List<TreeEntry> snapshots = listSnapshots();
        assertThat(snapshots).hasSize(2);
        assertThat(restoreSnapshot(archive)).isEqualTo(snapshots.getLast());

        String key = snapshots.getLast().objects().stream()
                .map(ObjectRef::key)
                .filter(name -> name.contains(nameSuffix + "-"))
                .findFirst()
                .orElseThrow();
        byte[] content = archive.getObjects().remove(key);
        if (keepsFirstBlock) {
            archive.getObjects()
                    .put(key, Arrays.copyOf(content, ChecksummedBlock.HEADER_BYTES + Bytes.getInt(content, 0)));
        }

        assertThat(restoreSnapshot(archive)).isEqualTo(snapshots.getFirst());
    }

    /** The hashes of such a snapshot would be valid, so a restore could not tell. */
    @ParameterizedTest
    @CsvSource({"full, true", "full, false", "journal, false", "run, false", "segment, false"})
    void incompleteSnapshotGetsNoEntry(String nameSuffix, boolean keepsFirstBlock) {
        advancePosition(1300);
        var reader = new ObjectReader(List.of(archive));
        var snapshot = new ArchivedSnapshot(listSnapshots().getLast(), reader);
        List<FileEntry> files = snapshot.getManifest().files();
        var handles = new ArrayList<>(snapshot.openFiles().handles());
        FileEntry entry = files.stream()
                .filter(file -> file.name().endsWith(nameSuffix))
                .findFirst()
                .orElseThrow();
        int index = files.indexOf(entry);
        if (keepsFirstBlock) {
            int byteCount = ChecksummedBlock.HEADER_BYTES + Bytes.getInt(reader.readAll(snapshot.getObject(entry)), 0);
            files.set(index, new FileEntry(entry.part(), entry.name(), byteCount, false));
        } else {
            files.remove(index);
            handles.remove(index);
        }

        assertThatThrownBy(() -> ArchivedSnapshot.storeSnapshot(
                        archive, new ObjectKeys("USD"), new OpenSnapshot(snapshot.getManifest(), handles, () -> {})))
                .isInstanceOf(CorruptDataException.class);
    }

    /** Each replica uploads one of three snapshots. The altered record follows that replica's checkpoint, and a committed tail has it intact. */
    @Test
    void snapshotWithAWrongOutcomeAfterItsCheckpointIsNotCommitted() {
        var old = new DamageCluster(Map.of(
                "archive_url", "file:/archive",
                "archive_interval_millis", "200",
                "common_checkpoint_positions", "256",
                "checkpoint_interval_millis", "100000",
                "history_segment_bytes", "1048576"));
        SimulatedArchive source = old.context.getCluster().getArchive();
        SimulatedDisk disk = old.replicas.getFirst().getDisk();
        old.context
                .getScheduler()
                .runUntil(
                        () -> disk.list("ledgers/USD/checkpoints-1").stream().anyMatch(name -> name.endsWith(".full")),
                        200 * SECOND);
        Workload workload = old.started.workload;
        long payer = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
        long payee = AccountUniverse.FUNDED_ACCOUNTS.getLast();
        workload.submitOperations(
                workload.getAdmin(),
                List.of(Transfer.of(
                        TransferId.of(1_000_000),
                        new Leg("USD", payer, -1),
                        new Leg("USD", payee, 1),
                        new Leg("EUR", payer, -1),
                        new Leg("EUR", 777, 1))));
        old.commitTransfers("USD", 900);
        assertThat(AlteredFiles.alterOutcome(disk, "USD", Outcome.encodeLegFailure(Outcome.ACCOUNT_NOT_FOUND, 3)))
                .isTrue();

        for (int round = 0; round < 3; round++) {
            old.commitTransfers("EUR", 1024);
            List<LogEntry> restored =
                    FormatFixture.startAndReadOrder(SimulatedRestores.restoreCluster(old.context, source));
            assertThat(restored).isEqualTo(new FinalAudit(old.context, workload.getAdmin()).readLog());
        }
        assertThat(old.context.getCluster().getLogEvents())
                .anyMatch(event -> event.name().equals("archive_conflict")
                        && event.fields().toString().contains("SNAPSHOT"));
    }

    @Test
    void abandonedSnapshotIsDeletedButNotAnUploadInProgress() {
        var keys = new ObjectKeys("USD");
        String abandonedKey = Reconciler.storeObject(
                        archive, hash -> keys.formatSnapshotKey(1, "ids-1.run", hash), new byte[1])
                .key();
        String pendingKey = Reconciler.storeObject(
                        archive, hash -> keys.formatSnapshotKey(601, "ids-1.run", hash), new byte[1])
                .key();
        advancePosition(600);

        assertThat(cluster.context
                        .getScheduler()
                        .runUntil(() -> !archive.getObjects().containsKey(abandonedKey), 1200 * SECOND))
                .isTrue();
        cluster.runFor(5);
        assertThat(archive.getObjects()).containsKey(pendingKey);
    }

    private static TreeEntry restoreSnapshot(SimulatedArchive source) {
        return Objects.requireNonNull(SimulatedRestores.findPoint(SimulatedRestores.readBackup(source))
                .trees()
                .getFirst()
                .findLast(EntryKind.SNAPSHOT));
    }

    private List<TreeEntry> listSnapshots() {
        return SimulatedRestores.loadTree(archive, 0)
                .streamEntries(EntryKind.SNAPSHOT)
                .toList();
    }

    private void advancePosition(long position) {
        while (cluster.started.getDecidedPosition() < position) {
            cluster.commitTransfers("USD", (int) Math.min(100, position - cluster.started.getDecidedPosition()));
        }
    }
}
