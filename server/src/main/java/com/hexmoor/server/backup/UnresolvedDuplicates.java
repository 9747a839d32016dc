package com.hexmoor.server.backup;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.archive.RestoreImage;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.ledger.ids.Version2Hash;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The duplicates and conflicts in a restore's image that have no id result, as in a tail of format version 2. A replica must
 * search for their originals before it can start.
 */
final class UnresolvedDuplicates {
    private final NavigableMap<Long, IdKey> keysByPosition = new TreeMap<>();

    /** The positions after which the image's pieces start. */
    private final NavigableSet<Long> pieceStarts = new TreeSet<>();

    void addPiece(long afterPosition, ByteWriter records) {
        pieceStarts.add(afterPosition);
        var record = new HistoryRecord();
        var operation = new Operation();
        for (int offset = 0; offset < records.getLength(); ) {
            offset = record.parse(records.getArray(), offset);
            if (record.isIdResult()) {
                keysByPosition.remove(record.position);
            } else if (!record.isMark() && !Outcome.isFirstUse(record.outcome)) {
                keysByPosition.put(record.position, ArchivedOriginals.decodeKey(record, operation));
            }
        }
    }

    /**
     * Copies the inherited objects that those searches read from source to the image's archive. If one is missing or damaged, a
     * search would never end, so it adds the id results to the image instead. It blocks, and throws ArchiveException.
     */
    void prepareImage(
            RestoreImage image,
            int ledger,
            RestoreSource.LedgerExtent inherited,
            Archive source,
            UUID sourceId,
            ArchivedOriginals originals) {
        SnapshotManifest manifest =
                keysByPosition.isEmpty() ? null : image.getSnapshot().readManifest();
        if (manifest == null) {
            return;
        }
        Archive target = image.archive();
        Map<IdKey, NavigableSet<Long>> candidates = null;
        try {
            candidates = image.getSnapshot()
                    .createIdSearch(
                            manifest, image.ledgerCode(), new Version2Hash(sourceId.getLeastSignificantBits()), key -> {
                                if (!RestoreSource.copyObject(key, ledger, source, target)) {
                                    throw new ArchiveException(ArchiveException.Kind.MISSING, key, null);
                                }
                                return ArchiveCache.openSequential(target, key);
                            })
                    .findCandidates(keysByPosition.values());
            var positions = new TreeSet<Long>();
            candidates.values().forEach(positions::addAll);
            if (new ArchivedHistory(source, image.ledgerCode())
                    .listSegmentKeys(positions, inherited.segmentCount()).stream()
                            .allMatch(key -> RestoreSource.copyObject(key, ledger, source, target))) {
                return;
            }
        } catch (CorruptDataException | ArchiveException unusable) {
            // The copy of all inherited objects reports those that are missing or damaged.
            ArchiveException.rethrowIfUnavailable(unusable);
        }
        Map<Long, ArchivedOriginals.FirstUse> firstUses = candidates == null
                ? originals.scanHistory(keysByPosition)
                : originals.matchCandidates(keysByPosition, candidates);
        firstUses.keySet().stream()
                .map(pieceStarts::lower)
                .distinct()
                .forEach(afterPosition -> addIdResults(image, afterPosition, firstUses));
    }

    private static void addIdResults(
            RestoreImage image, long afterPosition, Map<Long, ArchivedOriginals.FirstUse> firstUses) {
        ByteReader stored = image.findRecords(afterPosition);
        if (stored == null) {
            throw new ArchiveException(
                    ArchiveException.Kind.UNAVAILABLE,
                    RestoreImage.getRecordDirectory(image.ledgerCode()),
                    new CorruptDataException("no intact piece follows position=" + afterPosition));
        }
        var records = new ByteWriter();
        var record = new HistoryRecord();
        for (int offset = stored.getOffset(); offset < stored.getArray().length; ) {
            offset = record.parse(stored.getArray(), offset);
            ArchivedOriginals.FirstUse firstUse = record.isMark() ? null : firstUses.get(record.position);
            if (firstUse == null) {
                record.encode(records);
            } else {
                boolean isFresh = firstUse.position() == record.position;
                record.originalPosition = isFresh ? 0 : firstUse.position();
                record.originalTimeMillis = isFresh ? 0 : firstUse.timeMillis();
                record.encodeWithIdResult(records);
            }
        }
        image.addRecords(afterPosition, record.position, records);
    }
}
