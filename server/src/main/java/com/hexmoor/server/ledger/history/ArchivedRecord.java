package com.hexmoor.server.ledger.history;

import java.util.Comparator;

/** The position and batch time of a record that the archive object at key has. */
public record ArchivedRecord(String key, long position, long timeMillis) {
    /** Equals the order of the positions within one log. */
    public static final Comparator<ArchivedRecord> TIME_ORDER =
            Comparator.comparingLong(ArchivedRecord::timeMillis).thenComparingLong(ArchivedRecord::position);
}
