package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that an archive has the sealed id files which a snapshot omits. It reads summaries, and lists partitions. */
public final class ArchivedIdCheck {
    private final Archive archive;
    private final String ledgerCode;
    private final IdManifest manifest;
    private final Function<String, byte[]> readSnapshotFile;
    private String listedDirectory = "";
    private Set<String> listedNames = Set.of();

    public ArchivedIdCheck(
            Archive archive, String ledgerCode, byte[] idManifest, Function<String, byte[]> readSnapshotFile) {
        this.archive = archive;
        this.ledgerCode = ledgerCode;
        this.readSnapshotFile = readSnapshotFile;
        // No id is hashed, so any key will do.
        manifest = new IdManifest(idManifest, new SipHash(0, 0));
    }

    public static boolean isIdFile(String key) {
        return SealedName.isValid(getFileName(key));
    }

    /** Returns whether the id file at key has the hash in its name. It blocks, and throws ArchiveException. */
    public static boolean matchesName(Archive archive, String key) {
        return new SealedName(getFileName(key)).matchesPieces(consumer -> archive.readPieces(key, consumer));
    }

    private static String getFileName(String key) {
        return key.substring(key.lastIndexOf('/') + 1);
    }

    /** Returns the position after which the snapshot expects no id file in the archive. */
    public long getArchivedPosition() {
        return manifest.progress.startedPosition();
    }

    /** Returns the position after which a replica that loads the snapshot seals the id files. */
    public long getSealedPosition() {
        return manifest.sealedPosition;
    }

    /** Returns whether the snapshot, which has the claims through indexedPosition, has sealed each partition that ends at or before position. */
    public boolean isSealedThrough(long position, long indexedPosition) {
        long partitionCount = position / manifest.partitionPositions;
        // A partition without claims is never opened or sealed.
        return Math.max(manifest.sealedPosition, indexedPosition) >= partitionCount * manifest.partitionPositions
                && manifest.openRuns.headMap(partitionCount).isEmpty();
    }

    /** Returns the key of the sealed id file with fileName. */
    public String getKey(String fileName) {
        return IdArchive.getKey(ledgerCode, new SealedName(fileName));
    }

    /** Returns the keys of the id files in source that end in (sealed position, throughPosition]. It blocks, and throws ArchiveException. */
    public List<String> listLaterKeys(Archive source, long throughPosition) {
        return IdArchive.listDirectories(ledgerCode, manifest.sealedPosition, throughPosition).stream()
                .flatMap(directory -> source.listConfirmed(directory).stream())
                .filter(SealedName::isValid)
                .map(SealedName::new)
                .filter(name ->
                        name.getLastPosition() > manifest.sealedPosition && name.getLastPosition() <= throughPosition)
                .map(name -> IdArchive.getKey(ledgerCode, name))
                .toList();
    }

    /** Returns the key of a missing file or a damaged summary, or null. It blocks, and throws ArchiveException. */
    public @Nullable String findLostKey() {
        // The caller may have added files since the previous call.
        listedDirectory = "";
        return manifest.openSummaryNames.reversed().stream()
                .map(name -> checkChildren(readSnapshotSummary(name)))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Returns null unless a summary lists a partition at key. It blocks, and throws ArchiveException or CorruptDataException. */
    public @Nullable IdPartitionBuilder createPartitionBuilder(String key, Version2Hash version2Hash) {
        var name = new SealedName(getFileName(key));
        return findChild(name)
                .filter(child -> child.name().isPartition())
                .map(IdSummary.Child::layout)
                .map(layout -> new IdPartitionBuilder(
                        name, layout, layout.isKeyed ? manifest.hasher::hashLongs : version2Hash::hashKey))
                .orElse(null);
    }

    /**
     * Returns whether the snapshot has sealed the positions of the id file at key, and lists another file for them. It blocks,
     * and throws ArchiveException or CorruptDataException.
     */
    public boolean isUnused(String key) {
        var name = new SealedName(getFileName(key));
        return name.getLastPosition() <= manifest.sealedPosition
                && findChild(name).isEmpty();
    }

    private Optional<IdSummary.Child> findChild(SealedName name) {
        return manifest.openSummaryNames.stream()
                .flatMap(summaryName -> findChildren(readSnapshotSummary(summaryName), name))
                .findFirst();
    }

    private Stream<IdSummary.Child> findChildren(IdSummary summary, SealedName name) {
        return summary.children().stream()
                .filter(child -> child.name().getFirstPosition() <= name.getFirstPosition()
                        && name.getLastPosition() <= child.name().getLastPosition())
                .flatMap(child -> child.name().equals(name)
                        ? Stream.of(child)
                        : child.name().isPartition() ? Stream.empty() : findChildren(readSummary(child.name()), name));
    }

    private IdSummary readSummary(SealedName name) {
        return manifest.progress.isArchived(name)
                ? ChecksummedObjects.retryIfDamaged(
                        () -> IdSummary.decode(archive.readAll(IdArchive.getKey(ledgerCode, name)), name.text()))
                : readSnapshotSummary(name.text());
    }

    private IdSummary readSnapshotSummary(String name) {
        return IdSummary.decode(readSnapshotFile.apply(name), name);
    }

    private @Nullable String checkChildren(IdSummary summary) {
        return summary.children().stream()
                .map(child -> checkFile(child.name()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private @Nullable String checkFile(SealedName name) {
        if (!manifest.progress.isArchived(name)) {
            return name.isPartition() ? null : checkChildren(readSummary(name));
        }
        String key = IdArchive.getKey(ledgerCode, name);
        String directory = key.substring(0, key.lastIndexOf('/') + 1);
        if (name.isPartition()) {
            if (!directory.equals(listedDirectory)) {
                listedNames = Set.copyOf(archive.list(directory, "", Integer.MAX_VALUE));
                listedDirectory = directory;
            }
            // The listing may be damaged.
            return listedNames.contains(name.text()) || archive.getSize(key) != Archive.ABSENT ? null : key;
        }
        try {
            return archive.getSize(key) == Archive.ABSENT ? key : checkChildren(readSummary(name));
        } catch (CorruptDataException damage) {
            return key;
        }
    }
}
