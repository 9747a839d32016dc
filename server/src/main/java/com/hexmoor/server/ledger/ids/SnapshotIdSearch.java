package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.runtime.DiskFile;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Searches the id files of an archived snapshot, without a replica. It blocks, and throws ArchiveException or CorruptDataException. */
public final class SnapshotIdSearch {
    private final IdManifest manifest;
    private final String ledgerCode;
    private final Version2Hash version2Hash;
    private final Function<String, DiskFile> openSnapshotFile;
    private final Function<String, DiskFile> openObject;
    private final Map<IdKey, NavigableSet<Long>> positionsByKey = new HashMap<>();

    /** openSnapshotFile takes a file name, and openObject the archive key of a file that the snapshot omits. */
    public SnapshotIdSearch(
            byte[] idManifest,
            String ledgerCode,
            Version2Hash version2Hash,
            Function<String, DiskFile> openSnapshotFile,
            Function<String, DiskFile> openObject) {
        // A manifest without its own hasher has no keyed file.
        manifest = new IdManifest(idManifest, new SipHash(0, 0));
        this.ledgerCode = ledgerCode;
        this.version2Hash = version2Hash;
        this.openSnapshotFile = openSnapshotFile;
        this.openObject = openObject;
    }

    /** Returns the positions of the records that may have claimed each of keys, which need not have the index's hash. */
    public Map<IdKey, NavigableSet<Long>> findCandidates(Collection<IdKey> keys) {
        Stream.concat(
                        manifest.openRuns.values().stream(),
                        Stream.of(
                                manifest.hotRuns,
                                manifest.coldRuns,
                                manifest.version2HotRuns,
                                manifest.version2ColdRuns))
                .flatMap(List::stream)
                .forEach(run -> {
                    try (DiskFile file = openSnapshotFile.apply(run.name())) {
                        searchPages(file, run.name(), run.layout(), keys);
                    }
                });
        for (String name : manifest.openSummaryNames) {
            try (DiskFile file = openSnapshotFile.apply(name)) {
                searchSummary(file, name, keys);
            }
        }
        return positionsByKey;
    }

    private void searchSummary(DiskFile summary, String summaryName, Collection<IdKey> keys) {
        for (IdSummary.Child child : IdSummary.decode(new IdFile(summaryName, summary).readAll(), summaryName)
                .children()) {
            List<IdKey> coveredKeys = keys.stream()
                    .filter(key -> child.intervals()
                            .contains(IdKey.getDomain(key.space(), key.high(), key.low()), key.high(), key.low()))
                    .toList();
            if (coveredKeys.isEmpty()) {
                continue;
            }
            SealedName name = child.name();
            IdLayout layout = child.layout();
            try (DiskFile file = manifest.progress.isArchived(name)
                    ? openObject.apply(IdArchive.getKey(ledgerCode, name))
                    : openSnapshotFile.apply(name.text())) {
                if (layout == null) {
                    searchSummary(file, name.text(), coveredKeys);
                } else {
                    searchPages(file, name.text(), layout, coveredKeys);
                }
            }
        }
    }

    /** Sorted keys read the file sequentially. */
    private void searchPages(DiskFile file, String name, IdLayout layout, Collection<IdKey> keys) {
        var entries = new IdEntries();
        IdLayout.PageReader reader =
                (offset, target, length) -> ChecksummedBlock.readFully(file, name, offset, target, length);
        keys.stream()
                .collect(Collectors.groupingBy(key -> computeFileKey(layout, key), TreeMap::new, Collectors.toSet()))
                .forEach((fileKey, collidingKeys) -> {
                    entries.count = 0;
                    layout.readRange(reader, name, fileKey, fileKey + 1, entries);
                    for (int index = 0; index < entries.count; index++) {
                        for (IdKey key : collidingKeys) {
                            positionsByKey
                                    .computeIfAbsent(key, _ -> new TreeSet<>())
                                    .add(entries.values[index] >>> IdSource.TAG_BITS);
                        }
                    }
                });
    }

    private long computeFileKey(IdLayout layout, IdKey key) {
        long hash = layout.isKeyed
                ? manifest.hasher.hashLongs(key.space(), key.high(), key.low())
                : version2Hash.hashKey(key.space(), key.high(), key.low());
        return hash >>> IdSource.KEY_SHIFT;
    }
}
