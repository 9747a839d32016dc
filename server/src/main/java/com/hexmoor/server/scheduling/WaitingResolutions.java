package com.hexmoor.server.scheduling;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The entries of one queue that {@link Entry#awaitsHold}. Each is settled in the drain that decides its hold, wherever the queue's cursor is, so
 * its verdict equals that of a replica which had the hold's outcome in time.
 */
final class WaitingResolutions {
    private final Map<Long, Entry> entriesByPartHash = new HashMap<>();

    /** The reads that the queue's next advance applies. */
    private final Map<Entry, Long> readsByEntry = new LinkedHashMap<>();

    void addEntry(Entry entry) {
        entriesByPartHash.put(entry.maximum, entry);
    }

    void removeEntry(Entry entry) {
        entriesByPartHash.remove(entry.maximum, entry);
        readsByEntry.remove(entry);
    }

    void onHoldDecided(long partHash, boolean committed) {
        Entry entry = entriesByPartHash.remove(partHash);
        if (entry != null) {
            readsByEntry.put(entry, committed ? LegRead.PASSED : LegRead.HOLD_NOT_OPEN);
        }
    }

    void settleEntries(QueueTracker tracker, DependencyGraph graph) {
        readsByEntry.forEach((entry, read) -> tracker.applyRead(entry, read, graph));
        readsByEntry.clear();
    }
}
