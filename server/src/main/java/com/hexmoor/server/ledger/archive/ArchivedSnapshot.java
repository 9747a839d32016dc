package com.hexmoor.server.ledger.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.history.HistoryTip;
import com.hexmoor.server.ledger.ids.ArchivedIdCheck;
import com.hexmoor.server.ledger.ids.SnapshotIdSearch;
import com.hexmoor.server.ledger.ids.Version2Hash;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.snapshot.OpenSnapshot;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest.FileEntry;
import com.hexmoor.server.ledger.snapshot.SnapshotVerifier;
import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.objects.SnapshotDirectories;
import com.hexmoor.server.objects.SplitObject;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A snapshot in a directory of the archive. Its manifest is written last. Methods block, and throw ArchiveException. */
public record ArchivedSnapshot(Archive archive, String directory) {
    private static final String MANIFEST_NAME = "manifest";

    /** Returns the location for a new snapshot. uploadId keeps two uploads at one position apart. */
    static ArchivedSnapshot create(Archive archive, String ledgerCode, long endPosition, int uploadId, int nodeIndex) {
        return new ArchivedSnapshot(
                archive, SnapshotDirectories.formatDirectory(ledgerCode, endPosition, uploadId, nodeIndex));
    }

    /** Returns a ledger's snapshots, complete or not, the newest first. */
    public static List<ArchivedSnapshot> listSnapshots(Archive archive, String ledgerCode) {
        return SnapshotDirectories.listDirectories(archive, ledgerCode).stream()
                .map(directory -> new ArchivedSnapshot(archive, directory))
                .toList();
    }

    /** Returns the position in the name of a snapshot from {@link #listSnapshots}. */
    long getEndPosition() {
        return SnapshotDirectories.parseEndPosition(directory);
    }

    boolean isUploadedBy(int nodeIndex) {
        return directory.endsWith("%08x/".formatted(nodeIndex));
    }

    boolean isComplete() {
        return archive.getSize(directory + MANIFEST_NAME) != Archive.ABSENT;
    }

    /** Returns null if the manifest is missing or damaged. */
    public @Nullable SnapshotManifest readManifest() {
        ByteReader stored = ChecksummedObjects.read(archive, directory + MANIFEST_NAME);
        return stored == null ? null : SnapshotManifest.decode(stored);
    }

    public OpenSnapshot openFiles(SnapshotManifest manifest) {
        ArchiveCache cache = ArchiveCache.createSequential(archive);
        return new OpenSnapshot(
                manifest,
                manifest.files().stream()
                        .map(entry -> cache.open(getObject(entry)))
                        .toList(),
                () -> {});
    }

    /** Throws CorruptDataException, and stays incomplete, unless a replica could start from the uploaded files. */
    public void upload(OpenSnapshot snapshot) {
        snapshot.measureFiles();
        try {
            for (int index = 0; index < snapshot.handles().size(); index++) {
                FileEntry entry = snapshot.manifest().files().get(index);
                getObject(entry).write(snapshot.handles().get(index));
                // The verifier reads the other parts whole.
                if (entry.part() == ReplicaPart.HISTORY) {
                    entry.part().verifyFile(openFile(entry), getKey(entry), entry.isCanonical());
                }
            }
            SnapshotVerifier.verifySnapshot(directory, getOwner(), snapshot.manifest(), this::openFile);
        } catch (CorruptDataException damage) {
            snapshot.onDamage().run();
            throw damage;
        }
        ChecksummedObjects.writeAndVerify(
                archive, directory + MANIFEST_NAME, snapshot.manifest().encode(new ByteWriter()));
    }

    /** Returns the key of a lost id file that this snapshot omits, or null. Throws CorruptDataException if it is damaged. */
    public @Nullable String findLostIdFile(SnapshotManifest manifest, String ledgerCode) {
        return createIdCheck(manifest, ledgerCode).findLostKey();
    }

    public ArchivedIdCheck createIdCheck(SnapshotManifest manifest, String ledgerCode) {
        byte[] idManifest = SnapshotVerifier.readIdManifest(directory, getOwner(), manifest, this::openFile);
        return new ArchivedIdCheck(
                archive,
                ledgerCode,
                idManifest,
                name -> archive.readAll(getKey(new FileEntry(ReplicaPart.IDS, name, 0, false))));
    }

    /** openObject takes the key of an id file that this snapshot omits. */
    public SnapshotIdSearch createIdSearch(
            SnapshotManifest manifest,
            String ledgerCode,
            Version2Hash version2Hash,
            Function<String, DiskFile> openObject) {
        return new SnapshotIdSearch(
                SnapshotVerifier.readIdManifest(directory, getOwner(), manifest, this::openFile),
                ledgerCode,
                version2Hash,
                name -> openFile(manifest.files().stream()
                        .filter(entry ->
                                entry.part() == ReplicaPart.IDS && entry.name().equals(name))
                        .findFirst()
                        .orElseThrow(() -> new CorruptDataException("snapshot=" + directory + " lacks file=" + name))),
                openObject);
    }

    public HistoryTip readHistoryTip(SnapshotManifest manifest) {
        return SnapshotVerifier.readHistoryTip(directory, getOwner(), manifest, this::openFile);
    }

    void visitAccounts(SnapshotManifest manifest, AccountVisitor visitor) {
        SnapshotVerifier.visitAccounts(directory, getOwner(), manifest, this::openFile, visitor);
    }

    public void delete() {
        archive.delete(directory + MANIFEST_NAME);
        archive.list(directory, "", Integer.MAX_VALUE).forEach(name -> archive.delete(directory + name));
    }

    public SplitObject getObject(FileEntry entry) {
        return new SplitObject(archive, getKey(entry), entry.byteCount());
    }

    private String getKey(FileEntry entry) {
        return directory + entry.part().name().toLowerCase(Locale.ROOT) + "-" + entry.name();
    }

    private DiskFile openFile(FileEntry entry) {
        return ArchiveCache.createSequential(archive).open(getObject(entry));
    }

    /** Every snapshot's directory starts with "ledgers/CODE/". */
    private FileOwner getOwner() {
        return FileOwner.ofLedger(directory.split("/", 3)[1]);
    }
}
