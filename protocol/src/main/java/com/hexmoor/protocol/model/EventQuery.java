package com.hexmoor.protocol.model;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects one page of events.
 *
 * @param cursor the previous page's nextCursor, or null to start at fromPosition
 * @param fromPosition the first position; it must be 0 with a cursor
 * @param ledgers the ledgers to read, or empty for all
 * @param maxWait how long to wait for an event, up to a minute; it is added to the client's timeout
 */
public record EventQuery(
        @Nullable String cursor, long fromPosition, List<String> ledgers, int limit, Duration maxWait) {
    public static final int DEFAULT_LIMIT = 1000;

    public EventQuery {
        ledgers = List.copyOf(ledgers);
    }

    /** Selects the events of all ledgers from position on, without waiting. */
    public static EventQuery fromPosition(long position) {
        return new EventQuery(null, position, List.of(), DEFAULT_LIMIT, Duration.ZERO);
    }

    /** Selects the events of all ledgers after cursor, without waiting. */
    public static EventQuery fromCursor(String cursor) {
        return fromPosition(0).withCursor(cursor);
    }

    /** Returns the query for the page after newCursor. */
    public EventQuery withCursor(String newCursor) {
        return new EventQuery(newCursor, 0, ledgers, limit, maxWait);
    }

    public EventQuery withLedgers(String... newLedgers) {
        return new EventQuery(cursor, fromPosition, List.of(newLedgers), limit, maxWait);
    }

    public EventQuery withLimit(int newLimit) {
        return new EventQuery(cursor, fromPosition, ledgers, newLimit, maxWait);
    }

    public EventQuery withMaxWait(Duration newMaxWait) {
        return new EventQuery(cursor, fromPosition, ledgers, limit, newMaxWait);
    }
}
