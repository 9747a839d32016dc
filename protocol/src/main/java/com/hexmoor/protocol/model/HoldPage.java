package com.hexmoor.protocol.model;

import java.time.Instant;
import java.util.List;

/** An account's open holds at position, in the order of their own positions. */
public record HoldPage(long position, List<Entry> holds, boolean hasMore) {
    /** amount is the account's net amount in the hold at the position hold: negative if it is held, and positive if it is incoming. */
    public record Entry(long hold, Instant until, long amount) {}
}
