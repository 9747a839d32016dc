package com.hexmoor.server.messages;

/**
 * How a gateway asks a replica whether operations repeat earlier ones.
 *
 * <pre>
 * FIND_ORIGINALS: varint ledger, varint request id, then for each operation a boolean skipsRecord, and its sized principal and encoding
 * ORIGINALS:      varint request id, boolean isLast, then items of a varint index in the request and a status byte
 * </pre>
 *
 * A request has several replies. An operation without ADMIT or DUPLICATE by the last could not be checked. With skipsRecord, its check ends
 * at IN_USE or ARCHIVED_RECORD, because the gateway then refuses it.
 */
public final class RetryProtocol {
    /** The replica knows no decided first use with this content, and needs no archive to check the operation. */
    public static final int ADMIT = 0;

    /** The varint outcome, position and time of the original follow. */
    public static final int DUPLICATE = 1;

    /** The search for the id needs the archive. */
    public static final int ARCHIVED_ID = 2;

    /** The id is almost certainly in use, and the original's record is in the archive. */
    public static final int ARCHIVED_RECORD = 3;

    /** The replica has its limit of local lookups. */
    public static final int BUSY = 4;

    /**
     * The first item of a request's replies. Its index is 0, and it applies to all operations.
     * The varint position follows through which the replica had executed when the request arrived. ADMIT omits later originals.
     */
    public static final int EXECUTED_POSITION = 5;

    /** The id is almost certainly in use, and the original's record is being read from the local disk. */
    public static final int IN_USE = 6;

    /** An unfinished request gets a reply, possibly empty, at least this often. */
    public static final long REPLY_INTERVAL_NANOS = 20_000_000;

    /** The same once all its pending operations wait for records or the archive. It is below the gateway's timeout of silence. */
    public static final long DEFERRED_REPLY_INTERVAL_NANOS = 50_000_000;

    private RetryProtocol() {}
}
