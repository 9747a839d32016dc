package com.hexmoor.protocol.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Selects one page of an account's statement.
 *
 * @param from the earliest time, inclusive
 * @param to the latest time, exclusive
 * @param cursor the previous page's nextCursor, or null for the first page
 */
public record StatementQuery(
        AccountKey account,
        @Nullable Instant from,
        @Nullable Instant to,
        @Nullable String cursor,
        int limit) {
    public static final int DEFAULT_LIMIT = 1000;

    public StatementQuery(AccountKey account) {
        this(account, null, null, null, DEFAULT_LIMIT);
    }

    public StatementQuery withCursor(String newCursor) {
        return new StatementQuery(account, from, to, newCursor, limit);
    }
}
