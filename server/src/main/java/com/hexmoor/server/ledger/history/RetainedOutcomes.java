package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * The last outcomes that deleted segments share with each other ledger, until every ledger has archived them. A ledger whose copies all
 * crash forgets its unsynced outcomes, and must find them here if it returns while the archive is down. For the node thread.
 */
public final class RetainedOutcomes {
    /** A replica syncs every second, unless its disk is slow. */
    private static final long RETENTION_MILLIS = 10_000;

    private static final int BYTES_PER_OUTCOME = Long.BYTES + Integer.BYTES;

    /** The first uses in one segment that name one other ledger, in ascending order. */
    static final class Part {
        private final LongArrayList positions = new LongArrayList();
        private final IntArrayList outcomes = new IntArrayList();
        private long lastTimeMillis;
    }

    private final Map<Integer, ArrayDeque<Part>> partsByLedger = new TreeMap<>();
    private final long maxOutcomeCount;
    private long outcomeCount;
    private long restorablePosition;

    RetainedOutcomes(long memoryBytes) {
        maxOutcomeCount = memoryBytes / 64 / BYTES_PER_OUTCOME;
    }

    /** Reads the outcomes in (afterPosition, lastPosition] by other ledger. It blocks. */
    static Map<Integer, Part> readParts(HistoryScanner scanner, long afterPosition, long lastPosition) {
        int ownLedger = scanner.store.ledger;
        if (ownLedger == SegmentStore.ANY_LEDGER || afterPosition >= lastPosition) {
            return Map.of();
        }
        Map<Integer, Part> parts = new TreeMap<>();
        HistoryRecord record = scanner.record;
        var payload = new ByteReader();
        var participants = new int[Operation.MAX_PARTICIPANTS];
        for (boolean isFound = scanner.seekPosition(afterPosition + 1);
                isFound && record.position <= lastPosition;
                isFound = scanner.next()) {
            int count = Outcome.isFirstUse(record.outcome)
                    ? RecordPayload.decodeParticipants(record.wrapPayload(payload), participants)
                    : 0;
            for (int index = 0; index < count; index++) {
                if (participants[index] != ownLedger) {
                    Part part = parts.computeIfAbsent(participants[index], _ -> new Part());
                    part.positions.addLong(record.position);
                    part.outcomes.addInt(record.outcome);
                    part.lastTimeMillis = record.timeMillis;
                }
            }
        }
        return parts;
    }

    /** Returns the outcome at position if it is retained for ledger, and otherwise UNDECIDED. */
    public int findOutcome(int ledger, long position) {
        for (Part part : partsByLedger.getOrDefault(ledger, new ArrayDeque<>(0))) {
            int index = position > part.positions.getLast() ? -1 : Collections.binarySearch(part.positions, position);
            if (index >= 0) {
                return part.outcomes.getInt(index);
            }
        }
        return Outcome.UNDECIDED;
    }

    /** Drops the outcomes through position, which the archive has for every ledger. */
    public void setRestorablePosition(long position) {
        restorablePosition = position;
        for (ArrayDeque<Part> parts : partsByLedger.values()) {
            while (!parts.isEmpty() && parts.element().positions.getLast() <= position) {
                removeOldest(parts);
            }
        }
    }

    long getRestorablePosition() {
        return restorablePosition;
    }

    /** A lost ledger gets no later part, so only the ledgers that still execute lose theirs. */
    void addParts(Map<Integer, Part> added) {
        added.forEach((ledger, part) -> {
            ArrayDeque<Part> parts = partsByLedger.computeIfAbsent(ledger, _ -> new ArrayDeque<>());
            parts.add(part);
            outcomeCount += part.positions.size();
            while (!parts.isEmpty()
                    && (outcomeCount > maxOutcomeCount
                            || parts.element().lastTimeMillis < part.lastTimeMillis - RETENTION_MILLIS)) {
                removeOldest(parts);
            }
        });
    }

    private void removeOldest(ArrayDeque<Part> parts) {
        outcomeCount -= parts.remove().positions.size();
    }
}
