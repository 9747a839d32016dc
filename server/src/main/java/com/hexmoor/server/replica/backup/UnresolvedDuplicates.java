package com.hexmoor.server.replica.backup;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.engine.rules.IdKeys;
import com.hexmoor.server.replica.snapshot.SnapshotManifest;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.archive.ArchiveCache;
import com.hexmoor.server.storage.archive.RestoreSource;
import com.hexmoor.server.storage.history.ArchivedHistory;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.storage.ids.IdKey;
import com.hexmoor.server.storage.ids.Version2Hash;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.UUID;

/**
 * The duplicates and conflicts in a restore's image that have no id result, as in a tail of format version 2. A replica must
 * search for their originals before it can start.
 */
final class UnresolvedDuplicates {
    private final Map<Long, IdKey> keysByPosition = new HashMap<>();

    void addRecords(ByteWriter records) {
        var record = new HistoryRecord();
        var operation = new Operation();
        for (int offset = 0; offset < records.getLength(); ) {
            offset = record.parse(records.getArray(), offset);
            if (record.isIdResult()) {
                keysByPosition.remove(record.position);
            } else if (!record.isMark() && !Outcome.isFirstUse(record.outcome)) {
                long principal = record.decodeOperation(operation);
                keysByPosition.put(
                        record.position,
                        new IdKey(
                                0, IdKeys.getSpace(principal, operation), operation.idHigh, IdKeys.getLow(operation)));
            }
        }
    }

    /** Copies the inherited objects that those searches read from source to the image's archive. It blocks, and throws ArchiveException. */
    void copySearchedObjects(RestoreImage image, RestoreSource.LedgerExtent inherited, Archive source, UUID sourceId) {
        SnapshotManifest manifest =
                keysByPosition.isEmpty() ? null : image.getSnapshot().readManifest();
        if (manifest == null) {
            return;
        }
        Archive target = image.archive();
        try {
            NavigableSet<Long> positions = image.getSnapshot()
                    .createIdSearch(
                            manifest, image.ledgerCode(), new Version2Hash(sourceId.getLeastSignificantBits()), key -> {
                                RestoreSource.copyObject(key, source, target);
                                return ArchiveCache.openSequential(target, key);
                            })
                    .findCandidates(keysByPosition.values());
            new ArchivedHistory(source, image.ledgerCode())
                    .listSegmentKeys(positions, inherited.segmentCount())
                    .forEach(key -> RestoreSource.copyObject(key, source, target));
        } catch (CorruptDataException | ArchiveException unusable) {
            // The copy of all inherited objects reports those that are missing or damaged.
            ArchiveException.rethrowIfUnavailable(unusable);
        }
    }
}
