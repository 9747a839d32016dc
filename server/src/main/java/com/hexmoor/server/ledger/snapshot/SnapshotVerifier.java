package com.hexmoor.server.ledger.snapshot;

import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.checkpoint.CheckpointReader;
import com.hexmoor.server.ledger.history.HistoryVerifier;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest.FileEntry;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks that a replica could start from a snapshot that is not on its disk. */
public final class SnapshotVerifier {
    private SnapshotVerifier() {}

    /**
     * Reads the checkpoint as a start does, and checks every id and record against its hashes. It blocks, closes
     * what openFile returns, and throws {@link CorruptDataException}. location is used only in messages.
     */
    public static void verifySnapshot(
            String location, FileOwner owner, SnapshotManifest manifest, Function<FileEntry, DiskFile> openFile) {
        CheckpointMetadata metadata = readMetadata(location, owner, manifest, openFile);
        if (metadata.historyPosition() != manifest.checkpointPosition()
                || metadata.decidedPosition() != manifest.decidedPosition()) {
            throw new CorruptDataException(
                    "the checkpoint of snapshot=%s has position=%d and decidedPosition=%d, expected %d and %d"
                            .formatted(
                                    location,
                                    metadata.historyPosition(),
                                    metadata.decidedPosition(),
                                    manifest.checkpointPosition(),
                                    manifest.decidedPosition()));
        }

        metadata.verifyCopy(
                createOpener(manifest, ReplicaPart.IDS, openFile), openHistory(location, owner, manifest, openFile));
    }

    /** The parameters are those of {@link #verifySnapshot}. */
    public static HistoryVerifier openHistory(
            String location, FileOwner owner, SnapshotManifest manifest, Function<FileEntry, DiskFile> openFile) {
        return new HistoryVerifier(
                location, owner, createOpener(manifest, ReplicaPart.HISTORY, openFile), manifest.checkpointPosition());
    }

    /** Returns the id index's manifest in the snapshot's checkpoint. The parameters are those of {@link #verifySnapshot}. */
    public static byte[] readIdManifest(
            String location, FileOwner owner, SnapshotManifest manifest, Function<FileEntry, DiskFile> openFile) {
        return readMetadata(location, owner, manifest, openFile).idManifest();
    }

    /** Visits each account in the snapshot's checkpoint at least once. The other parameters are those of {@link #verifySnapshot}. */
    public static void visitAccounts(
            String location,
            FileOwner owner,
            SnapshotManifest manifest,
            Function<FileEntry, DiskFile> openFile,
            AccountVisitor visitor) {
        readCheckpoint(location, owner, manifest, openFile, visitor);
    }

    private static CheckpointMetadata readMetadata(
            String location, FileOwner owner, SnapshotManifest manifest, Function<FileEntry, DiskFile> openFile) {
        return readCheckpoint(location, owner, manifest, openFile, _ -> {});
    }

    private static CheckpointMetadata readCheckpoint(
            String location,
            FileOwner owner,
            SnapshotManifest manifest,
            Function<FileEntry, DiskFile> openFile,
            AccountVisitor visitor) {
        Map<String, FileEntry> checkpoints = selectFiles(manifest, ReplicaPart.CHECKPOINTS);
        return CheckpointMetadata.decode(new CheckpointReader(owner, visitor)
                .readChain(
                        location,
                        List.copyOf(checkpoints.keySet()),
                        name -> openFile.apply(Objects.requireNonNull(checkpoints.get(name)))));
    }

    private static Function<String, @Nullable DiskFile> createOpener(
            SnapshotManifest manifest, ReplicaPart part, Function<FileEntry, DiskFile> openFile) {
        Map<String, FileEntry> entries = selectFiles(manifest, part);
        return name -> entries.containsKey(name) ? openFile.apply(entries.get(name)) : null;
    }

    /** Returns the files of part, sorted by name. */
    private static Map<String, FileEntry> selectFiles(SnapshotManifest manifest, ReplicaPart part) {
        var entries = new TreeMap<String, FileEntry>();
        manifest.files().stream()
                .filter(entry -> entry.part() == part)
                .forEach(entry -> entries.put(entry.name(), entry));
        return entries;
    }
}
