package com.hexmoor.server.ledger.archive;

import com.google.protobuf.ByteString;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.snapshot.OpenSnapshot;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest.FileEntry;
import com.hexmoor.server.ledger.snapshot.SnapshotVerifier;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.FilePrefix;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.ObjectKeys;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.schema.SnapshotManifestProto;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A snapshot in a tree. The entry's metadata is its manifest, and its objects are the files. Methods block, and throw ArchiveException. */
public final class ArchivedSnapshot {
    private final TreeEntry entry;
    private final ObjectReader reader;
    private final SnapshotManifest manifest;

    public ArchivedSnapshot(TreeEntry entry, ObjectReader reader) {
        this.entry = entry;
        this.reader = reader;
        manifest = SnapshotManifest.fromProto(
                SchemaMessages.parseBody(SnapshotManifestProto.parser(), SchemaMessages.readField(entry.metadata())));
    }

    /** Stores the files, and returns their entry. Throws CorruptDataException unless a replica could start from them. */
    public static TreeEntry storeSnapshot(Archive store, ObjectKeys keys, OpenSnapshot snapshot) {
        snapshot.measureFiles();
        SnapshotManifest manifest = snapshot.manifest();
        long position = manifest.endPosition();
        try {
            var refs = new ArrayList<ObjectRef>();
            for (FileEntry file : manifest.files()) {
                String name = file.part().name().toLowerCase(Locale.ROOT) + "-" + file.name();
                refs.add(Reconciler.storeObject(
                        store,
                        hash -> keys.formatSnapshotKey(position, name, hash),
                        new FilePrefix(snapshot.handles().get(refs.size()), file.byteCount())));
            }
            ByteString metadata = manifest.toProto().toByteString();
            var entry = new TreeEntry(EntryKind.SNAPSHOT, position, "", 0, position, 0, metadata, refs);
            new ArchivedSnapshot(entry, new ObjectReader(List.of(store))).verifyFiles();
            return entry;
        } catch (CorruptDataException damage) {
            snapshot.onDamage().run();
            throw damage;
        }
    }

    public SnapshotManifest getManifest() {
        return manifest;
    }

    public ObjectRef getObject(FileEntry file) {
        return entry.objects().get(manifest.files().indexOf(file));
    }

    public DiskFile openFile(FileEntry file) {
        return reader.open(getObject(file));
    }

    /** Opens all files with one small cache, for a reader that reads them in order. */
    public OpenSnapshot openFiles() {
        return new OpenSnapshot(manifest, reader.openAll(entry.objects()), () -> {});
    }

    public byte[] readIdManifest() {
        return SnapshotVerifier.readIdManifest(getLocation(), getOwner(), manifest, this::openFile);
    }

    public void visitAccounts(AccountVisitor visitor) {
        SnapshotVerifier.visitAccounts(getLocation(), getOwner(), manifest, this::openFile, visitor);
    }

    /** Throws CorruptDataException unless a replica could start from the files, at the entry's position. */
    void verifyFiles() {
        if (manifest.endPosition() != entry.ordinal()
                || manifest.files().size() != entry.objects().size()) {
            throw new CorruptDataException("snapshot=%s has endPosition=%d and fileCount=%d, expected %d and %d"
                    .formatted(
                            getLocation(),
                            manifest.endPosition(),
                            manifest.files().size(),
                            entry.ordinal(),
                            entry.objects().size()));
        }
        // The verifier reads the other parts whole.
        manifest.files().stream()
                .filter(file -> file.part() == ReplicaPart.HISTORY)
                .forEach(file ->
                        file.part().verifyFile(openFile(file), getLocation() + "/" + file.name(), file.isCanonical()));
        SnapshotVerifier.verifySnapshot(getLocation(), getOwner(), manifest, this::openFile);
    }

    /** Calls {@link HistoryVerifier#compareRecords} for the records that the checkpoint does not certify. */
    boolean compareRecentRecords(HistoryScanner own) {
        return SnapshotVerifier.openHistory(getLocation(), getOwner(), manifest, this::openFile)
                .compareRecords(manifest.decidedPosition(), own);
    }

    /** Returns the common prefix of the keys, "ledgers/CODE/snapshots/POSITION". */
    private String getLocation() {
        String key = entry.objects().getFirst().key();
        return key.substring(0, key.indexOf('-', key.lastIndexOf('/')));
    }

    private FileOwner getOwner() {
        return FileOwner.ofLedger(getLocation().split("/", 3)[1]);
    }
}
