package com.hexmoor.server.backup;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the originals of {@link UnresolvedDuplicates} in an archive that has lost objects. Methods block, and throw
 * ArchiveException, or LostHistoryException for the first duplicate whose original has no known position. For one search.
 */
final class ArchivedOriginals {
    /** The record that claimed an id on this ledger. timeMillis is 0 if that record is lost. */
    record FirstUse(long position, long timeMillis) {}

    private final LedgerBackup backup;
    private final ArchivedHistory reader;
    private final ClusterBackup.LostIdHandler lostIds;
    private final Map<IdKey, FirstUse> firstUsesByKey = new HashMap<>();
    private final Map<Long, Boolean> decisionsBySegment = new HashMap<>();
    private final ByteWriter records = new ByteWriter();
    private final Operation operation = new Operation();

    ArchivedOriginals(LedgerBackup backup, ClusterBackup.LostIdHandler lostIds) {
        this.backup = backup;
        this.lostIds = lostIds;
        reader = backup.createReader();
    }

    /** Returns the key that record claims, with a hash that only serves hash tables. It overwrites operation. */
    static IdKey decodeKey(HistoryRecord record, Operation operation) {
        long space = IdKeys.getSpace(record.decodeOperation(operation), operation);
        long low = IdKeys.getLow(operation);
        return new IdKey(Objects.hash(space, operation.idHigh, low), space, operation.idHigh, low);
    }

    /**
     * Returns the first uses by the duplicate's position, given the id index's candidates. It omits a duplicate whose
     * candidates all have other ids, because its replicas need no lost object.
     */
    Map<Long, FirstUse> matchCandidates(
            NavigableMap<Long, IdKey> keysByPosition, Map<IdKey, NavigableSet<Long>> candidates) {
        var positions = new TreeSet<Long>();
        candidates.values().forEach(positions::addAll);
        var lostPositions = new HashSet<Long>();
        for (long position : positions) {
            try {
                readFirstUses(position - 1, position, 0, candidates.keySet(), false);
            } catch (LostHistoryException loss) {
                lostPositions.add(position);
            }
        }
        var firstUses = new TreeMap<Long, FirstUse>();
        keysByPosition.forEach((position, key) -> {
            List<Long> lostCandidates = candidates.getOrDefault(key, Collections.emptyNavigableSet()).stream()
                    .filter(lostPositions::contains)
                    .toList();
            if (!firstUsesByKey.containsKey(key) && !lostCandidates.isEmpty()) {
                long candidate = lostCandidates.getFirst();
                if (lostCandidates.size() > 1 || !acceptLostRecord(candidate)) {
                    throw createLoss(position);
                }
                firstUsesByKey.put(key, new FirstUse(candidate, 0));
            }
            FirstUse firstUse = firstUsesByKey.get(key);
            if (firstUse != null) {
                firstUses.put(position, firstUse);
            }
        });
        return firstUses;
    }

    /** Like {@link #matchCandidates} without an id index. It reads the history from its start until it has found every key. */
    Map<Long, FirstUse> scanHistory(NavigableMap<Long, IdKey> keysByPosition) {
        var keys = new HashSet<>(keysByPosition.values());
        long endPosition = keysByPosition.lastKey();
        boolean hasGap = false;
        for (long afterPosition = 0; afterPosition < endPosition && firstUsesByKey.size() < keys.size(); ) {
            try {
                afterPosition = readFirstUses(afterPosition, endPosition, LedgerBackup.SCAN_PIECE_BYTES, keys, hasGap);
            } catch (LostHistoryException loss) {
                hasGap = true;
                afterPosition = reader.listSegmentEnds(afterPosition, endPosition).stream()
                        .findFirst()
                        .orElse(endPosition);
            }
        }
        var firstUses = new TreeMap<Long, FirstUse>();
        keysByPosition.forEach((position, key) -> {
            FirstUse firstUse = firstUsesByKey.get(key);
            if (firstUse == null) {
                throw createLoss(position);
            }
            firstUses.put(position, firstUse);
        });
        return firstUses;
    }

    /** Returns the position that it has reached. If hasGap, earlier records are lost, so only an outcome proves a first use. */
    private long readFirstUses(
            long afterPosition, long throughPosition, int maxBytes, Set<IdKey> keys, boolean hasGap) {
        long reachedPosition = backup.readRecords(reader, afterPosition, throughPosition, maxBytes, records.clear());
        LedgerBackup.visitRecords(records, record -> {
            IdKey key = decodeKey(record, operation);
            if (keys.contains(key) && (!hasGap || Outcome.isFirstUse(record.outcome))) {
                firstUsesByKey.putIfAbsent(key, new FirstUse(record.position, record.timeMillis));
            }
        });
        return reachedPosition;
    }

    /** Asks once for each segment. */
    private boolean acceptLostRecord(long position) {
        return decisionsBySegment.computeIfAbsent(
                reader.countSegments(position - 1), number -> lostIds.acceptLoss(reader.getSegmentKey(number), false));
    }

    private LostHistoryException createLoss(long position) {
        return new LostHistoryException(
                backup.ledgerCode,
                position - 1,
                new CorruptDataException("the operation at position " + position
                        + " repeats an id whose first use is in missing or damaged objects"));
    }
}
