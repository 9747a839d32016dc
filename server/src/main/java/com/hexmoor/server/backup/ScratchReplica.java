package com.hexmoor.server.backup;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.archive.ArchivedSnapshot;
import com.hexmoor.server.ledger.lifecycle.InlineRuntime;
import com.hexmoor.server.ledger.lifecycle.ReplicaWriter;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LocalTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;
import java.util.Map;

/** A temporary replica of one ledger, which starts from a committed snapshot. Closing it deletes its files. */
final class ScratchReplica implements AutoCloseable {
    private final Disk disk;
    private final long historyBytes;
    private final Generation generation;
    private final LedgerSource source;
    private final long decidedPosition;
    private final ReplicaWriter writer;

    /** Throws CorruptDataException or HistoryUnavailableException if the snapshot does not load. */
    ScratchReplica(Backup backup, LedgerSource source, long restoredPosition, ScratchSpace scratch) {
        this.source = source;
        disk = scratch.disk();
        historyBytes = scratch.historyBytes();
        generation = new Generation(FileOwner.ofLedger(source.getCode()).root(), 1);
        decidedPosition = copyNewestSnapshot();
        String historyDirectory = generation.getDirectory(ReplicaPart.HISTORY);
        if (source.tree().hasRoot()) {
            LocalTree.install(disk, historyDirectory, source.tree());
        }
        List<Archive> stores = backup.stores();
        var objects = new LedgerObjects(stores.getFirst(), source.getCode(), new LocalTree(disk, historyDirectory));
        objects.setFallbackStores(stores.subList(1, stores.size()));
        ClusterConfig old = backup.parseConfiguration();
        // The marks of archived records have no input hash.
        ClusterConfig cluster = old.withSettings(
                old.settings().withOverrides(Map.of("restored_position", Long.toString(restoredPosition))));
        NodeConfig host = cluster.nodes().getFirst().withLedgers(List.of(source.ledger()));
        var runtime = new InlineRuntime(cluster, host, disk, scratch.memoryBytes(), decidedPosition, (_, _, _) -> {});
        writer = new ReplicaWriter(runtime, source.ledger(), generation, objects);
    }

    /** Returns the position through which two copies have certified the start state. */
    long getCertifiedPosition() {
        return decidedPosition;
    }

    ReplicaWriter getWriter() {
        return writer;
    }

    /** Keeps the disk's use independent of the history's length. The records through position must be decided. */
    void deleteSegmentsThrough(long position) {
        writer.deleteSegments(Math.min(position, source.tree().getLastPosition(EntryKind.SEGMENT)), historyBytes);
    }

    @Override
    public void close() {
        writer.close();
        deleteFiles();
    }

    /** Returns its decided position, or 0 without one. A snapshot with later records than the tree's would spare them the id checks. */
    private long copyNewestSnapshot() {
        for (TreeEntry entry :
                source.tree().streamEntries(EntryKind.SNAPSHOT).toList().reversed()) {
            var snapshot = new ArchivedSnapshot(entry, source.reader());
            if (entry.ordinal() <= source.committedPosition() && tryCopy(snapshot)) {
                return snapshot.getManifest().decidedPosition();
            }
        }
        deleteFiles();
        return 0;
    }

    private boolean tryCopy(ArchivedSnapshot snapshot) {
        deleteFiles();
        for (SnapshotManifest.FileEntry entry : snapshot.getManifest().files()) {
            try (DiskFile file = disk.open(generation.getDirectory(entry.part()) + "/" + entry.name())) {
                source.reader()
                        .readPieces(
                                snapshot.getObject(entry),
                                (offset, piece, length) -> file.write(offset, piece, 0, length));
            } catch (ArchiveException failure) {
                ArchiveException.rethrowIfUnavailable(failure);
                return false;
            }
        }
        return true;
    }

    private void deleteFiles() {
        for (ReplicaPart part : ReplicaPart.values()) {
            String directory = generation.getDirectory(part);
            disk.list(directory).forEach(name -> disk.delete(directory + "/" + name));
        }
    }
}
