package com.hexmoor.server.messages;

/**
 * A feed section with one byte: whether the relay hears no other copy of the ledger that keeps up. It is sent at each
 * change, and the value is false for a newly attached replica.
 */
public final class LastCopyNotice {
    /** One of the section kinds of {@link FeedProtocol}. */
    public static final int KIND = 10;

    private LastCopyNotice() {}
}
