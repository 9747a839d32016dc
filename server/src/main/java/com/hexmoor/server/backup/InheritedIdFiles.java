package com.hexmoor.server.backup;

import com.hexmoor.server.ledger.archive.ArchivedSnapshot;
import com.hexmoor.server.ledger.archive.RestoreImage;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.ledger.ids.ArchivedIdCheck;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.objects.SplitObject;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The inherited id files that one ledger of a restored cluster needs. A replica uploads no file that it finds in the old
 * archive, so they include those inside the image's snapshot. A restore by an earlier build has also inherited the files that the
 * replicas seal after loading that snapshot. Methods block, and throw ArchiveException or CorruptDataException.
 */
final class InheritedIdFiles {
    private final RestoreSource source;
    private final int ledger;
    private final RestoreSource.LedgerExtent extent;
    private final Archive old;
    private final Archive target;

    /** Null if target has no snapshot in the image, as after a change of archive_url. */
    private final @Nullable ArchivedIdCheck imageCheck;

    private final List<ArchivedIdCheck> laterChecks;

    /** The sealed files inside the snapshots of imageCheck and laterChecks, by the key that each has in the archive. */
    private final Map<String, SplitObject> snapshotFilesByKey = new TreeMap<>();

    /** The checks whose snapshots have sealed every partition through extent.idPosition. */
    private final Set<ArchivedIdCheck> completeChecks = new HashSet<>();

    InheritedIdFiles(RestoreSource source, int ledger, Archive old, Archive target) {
        this.source = source;
        this.ledger = ledger;
        this.old = old;
        this.target = target;
        extent = source.ledgers().get(ledger);
        ArchivedSnapshot snapshot = new RestoreImage(target, extent.code()).getSnapshot();
        SnapshotManifest manifest = snapshot.readManifest();
        imageCheck =
                manifest == null ? null : ChecksummedObjects.retryIfDamaged(() -> loadSnapshot(snapshot, manifest));
        laterChecks = listLaterChecks();
    }

    /** Adds the id files inside snapshot to snapshotFilesByKey, and returns the check of those that it omits. */
    private ArchivedIdCheck loadSnapshot(ArchivedSnapshot snapshot, SnapshotManifest manifest) {
        ArchivedIdCheck check = snapshot.createIdCheck(manifest, extent.code());
        for (SnapshotManifest.FileEntry entry : manifest.files()) {
            if (entry.part() == ReplicaPart.IDS && ArchivedIdCheck.isIdFile(entry.name())) {
                snapshotFilesByKey.putIfAbsent(check.getKey(entry.name()), snapshot.getObject(entry));
            }
        }
        boolean hasLaterRecords = readIfIntact(() -> Optional.of(snapshot.readHistoryTip(manifest)))
                .map(tip -> tip.position() > manifest.checkpointPosition())
                .orElse(true);
        if (check.isSealedThrough(
                extent.idPosition(), hasLaterRecords ? manifest.checkpointPosition() : manifest.endPosition())) {
            completeChecks.add(check);
        }
        return check;
    }

    /**
     * Copies by name, or rebuilds, the files that target lacks. Returns at least one key if any file stays lost, and the
     * ledger's id directory if no intact snapshot in target lists the files through extent.idPosition.
     */
    List<String> copyMissingFiles() {
        var lostKeys = new ArrayList<String>();
        var otherKeys = new ArrayList<>(snapshotFilesByKey.keySet());
        if (imageCheck != null) {
            copyListedFiles(imageCheck).ifPresent(lostKeys::add);
            if (inheritsLaterFiles()) {
                otherKeys.addAll(imageCheck.listLaterKeys(old, extent.idPosition()));
            }
        }
        otherKeys.stream()
                .filter(key -> source.isInherited(key) && !copyFile(key))
                .forEach(lostKeys::add);
        boolean isVerified = !inheritsLaterFiles() || completeChecks.contains(imageCheck);
        for (ArchivedIdCheck check : laterChecks) {
            isVerified |= readIfIntact(() -> {
                        copyListedFiles(check).ifPresent(lostKeys::add);
                        return Optional.of(completeChecks.contains(check));
                    })
                    .orElse(false);
        }
        if (!isVerified) {
            lostKeys.add("ledgers/" + extent.code() + "/ids/");
        }
        return lostKeys;
    }

    /** Returns whether no replica can need the id file at key. Returns false if damage prevents the check. */
    boolean isUnused(String key) {
        return readIfIntact(() -> Optional.ofNullable(imageCheck).filter(check -> check.isUnused(key)))
                .isPresent();
    }

    /** Returns whether it has written the id file at key to target, from a snapshot or from the history in old. */
    boolean rebuildFile(String key) {
        if (copyFromSnapshot(key)) {
            return true;
        }
        var backup = new LedgerBackup(old, ledger, extent.code());
        return Stream.concat(Stream.ofNullable(imageCheck), laterChecks.stream())
                .anyMatch(check -> backup.rebuildIdPartition(key, check, target, source.clusterId()));
    }

    /** Returns the key of the first inherited file of check that stays lost. */
    private Optional<String> copyListedFiles(ArchivedIdCheck check) {
        Set<String> triedKeys = new HashSet<>();
        String key = check.findLostKey();
        // The check names the next lost file only once target has the previous one.
        while (key != null && source.isInherited(key) && triedKeys.add(key) && copyFile(key)) {
            key = check.findLostKey();
        }
        return Optional.ofNullable(key).filter(source::isInherited);
    }

    private boolean copyFile(String key) {
        return RestoreSource.copyIfMissing(key, ledger, old, target) || rebuildFile(key);
    }

    private boolean copyFromSnapshot(String key) {
        return readIfIntact(() -> Optional.ofNullable(snapshotFilesByKey.get(key))
                        .filter(object -> {
                            target.replace(
                                    key,
                                    ArchiveContent.of(ArchiveCache.createSequential(target)
                                            .open(object)));
                            return ArchivedIdCheck.matchesName(target, key);
                        }))
                .isPresent();
    }

    private boolean inheritsLaterFiles() {
        return extent.idPosition() > (imageCheck == null ? 0 : imageCheck.getSealedPosition());
    }

    /** Returns the checks of the restored cluster's own snapshots, if those can list inherited files that the image does not. */
    private List<ArchivedIdCheck> listLaterChecks() {
        // One damaged listing must not hide a snapshot.
        return Stream.generate(() -> ArchivedSnapshot.listSnapshots(target, extent.code()))
                .limit(inheritsLaterFiles() ? 2 : 0)
                .flatMap(List::stream)
                .distinct()
                .flatMap(snapshot -> readIfIntact(() -> Optional.ofNullable(snapshot.readManifest())
                                .map(manifest -> loadSnapshot(snapshot, manifest)))
                        .stream())
                .toList();
    }

    /** Returns empty if read finds an object damaged or missing, as when the running cluster has deleted a snapshot. */
    private static <T> Optional<T> readIfIntact(Supplier<Optional<T>> read) {
        try {
            return ChecksummedObjects.retryIfDamaged(read);
        } catch (CorruptDataException | ArchiveException unusable) {
            ArchiveException.rethrowIfUnavailable(unusable);
            return Optional.empty();
        }
    }
}
