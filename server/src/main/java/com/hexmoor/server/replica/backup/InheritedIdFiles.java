package com.hexmoor.server.replica.backup;

import com.hexmoor.server.replica.recovery.ReplicaPart;
import com.hexmoor.server.replica.snapshot.SnapshotManifest;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.archive.ArchiveCache;
import com.hexmoor.server.storage.archive.ChecksummedObjects;
import com.hexmoor.server.storage.archive.RestoreSource;
import com.hexmoor.server.storage.archive.SplitObject;
import com.hexmoor.server.storage.ids.ArchivedIdCheck;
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

    /** Null if the image has no snapshot. */
    private final @Nullable ArchivedIdCheck imageCheck;

    /** The sealed files inside the image's snapshot, by the key that each has in the archive. */
    private final Map<String, SplitObject> imageFilesByKey = new TreeMap<>();

    InheritedIdFiles(RestoreSource source, int ledger, Archive old, Archive target) {
        this.source = source;
        this.ledger = ledger;
        this.old = old;
        this.target = target;
        extent = source.ledgers().get(ledger);
        ArchivedSnapshot snapshot = new RestoreImage(target, extent.code()).getSnapshot();
        SnapshotManifest manifest = snapshot.readManifest();
        if (manifest == null) {
            imageCheck = null;
            return;
        }
        imageCheck = ChecksummedObjects.retryIfDamaged(() -> snapshot.createIdCheck(manifest, extent.code()));
        for (SnapshotManifest.FileEntry entry : manifest.files()) {
            if (entry.part() == ReplicaPart.IDS && ArchivedIdCheck.isIdFile(entry.name())) {
                imageFilesByKey.put(imageCheck.getKey(entry.name()), snapshot.getObject(entry));
            }
        }
    }

    /** Copies by name, or rebuilds, the files that target lacks. Returns at least one key if any file stays lost. */
    List<String> copyMissingFiles() {
        if (imageCheck == null) {
            return List.of();
        }
        var lostKeys = new ArrayList<String>();
        copyListedFiles(imageCheck).ifPresent(lostKeys::add);
        var otherKeys = new ArrayList<>(imageFilesByKey.keySet());
        if (inheritsLaterFiles()) {
            otherKeys.addAll(imageCheck.listLaterKeys(old, extent.idPosition()));
        }
        otherKeys.stream()
                .filter(key -> source.isInherited(key) && !copyFile(key))
                .forEach(lostKeys::add);
        for (ArchivedIdCheck check : listLaterChecks()) {
            readIfIntact(() -> copyListedFiles(check)).ifPresent(lostKeys::add);
        }
        return lostKeys;
    }

    /** Returns whether no replica can need the id file at key. Returns false if damage prevents the check. */
    boolean isUnused(String key) {
        return readIfIntact(() -> Optional.ofNullable(imageCheck).filter(check -> check.isUnused(key)))
                .isPresent();
    }

    /** Returns whether it has written the id file at key to target, from the image or from the history in old. */
    boolean rebuildFile(String key) {
        if (copyFromImage(key)) {
            return true;
        }
        var backup = new LedgerBackup(old, ledger, extent.code());
        return Stream.concat(Stream.ofNullable(imageCheck), listLaterChecks().stream())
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

    private boolean copyFromImage(String key) {
        return readIfIntact(() -> Optional.ofNullable(imageFilesByKey.get(key)).filter(object -> {
                    target.replace(
                            key,
                            ArchiveContent.of(
                                    ArchiveCache.createSequential(target).open(object)));
                    return ArchivedIdCheck.matchesName(target, key);
                }))
                .isPresent();
    }

    private boolean inheritsLaterFiles() {
        return imageCheck != null && extent.idPosition() > imageCheck.getSealedPosition();
    }

    /** Returns the checks of the restored cluster's own snapshots, if those can list inherited files that the image does not. */
    private List<ArchivedIdCheck> listLaterChecks() {
        // One damaged listing must not hide a snapshot.
        return Stream.generate(() -> ArchivedSnapshot.listSnapshots(target, extent.code()))
                .limit(inheritsLaterFiles() ? 2 : 0)
                .flatMap(List::stream)
                .distinct()
                .flatMap(snapshot -> readIfIntact(() -> Optional.ofNullable(snapshot.readManifest())
                                .map(manifest -> snapshot.createIdCheck(manifest, extent.code())))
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
