package com.hexmoor.protocol.frame;

/** The stated limits of the binary protocol. */
public final class FrameLimits {
    /** The largest frame that a client may send, without its length prefix. */
    public static final int MAX_CLIENT_FRAME_BYTES = 4 << 20;

    /** The most operations in a submission, accounts in a balance read, or items in a page. */
    public static final int MAX_ITEMS = 10_000;

    /** A page of the published order may be larger, because each costs a round trip to every ledger. */
    public static final int MAX_LOG_RECORDS = 100_000;

    /** A longer timeout is shortened to this. */
    public static final int MAX_TIMEOUT_MILLIS = 600_000;

    /** The longest wait for an event. It is below the idle timeout of an HTTP connection. */
    public static final int MAX_EVENT_WAIT_MILLIS = 60_000;

    public static final int MAX_SCOPE_RANGES = 1024;

    /** The length of an opaque approval. Terms with the most legs and conditions fit. */
    public static final int MAX_APPROVAL_BYTES = 3000;

    /** The resolutions of one request. */
    public static final int MAX_RESOLUTIONS = 1000;

    private FrameLimits() {}
}
