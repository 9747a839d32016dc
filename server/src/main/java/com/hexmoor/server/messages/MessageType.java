package com.hexmoor.server.messages;

/** The first byte of every message between nodes. Replies travel on the link of their request. */
public final class MessageType {
    /** Types 1-19 are private to the sequencers, and 20-39 are between a gateway and a sequencer. */
    public static final int LAST_SEQUENCER_TYPE = 39;

    /** Relay to sequencer: varint afterPosition, or {@code -1} for the newest committed batch, the selection of records, and a boolean: whether a sequencer that is not current may send its newest batch. */
    public static final int SUBSCRIBE_BATCHES = 40;

    /** Sequencer to relay: varint committed position, then zero or more {@link Batch}es with their hashes. Also sent as a heartbeat. */
    public static final int BATCHES = 41;

    /** Sequencer to relay: no body. The log no longer has afterPosition, or no batch ends there. */
    public static final int BATCHES_UNAVAILABLE = 42;

    /** Replica to sequencer: varint ledger, {@link LogCursor} with its input hash, varint size at which the slice ends. */
    public static final int FETCH_SLICE = 43;

    /** Sequencer to replica: varint ledger, a {@link Slice} status byte, and the slice if the status is OK. */
    public static final int SLICE = 44;

    /** Replica to sequencers: count, then for each hosted replica varint ledger and durable position; then the backfilling ledgers. */
    public static final int DURABLE_POSITIONS = 45;

    /** Ledger node to sequencers: a ReportRoots. */
    public static final int REPORT_ROOTS = 130;

    /** Leader to ledger node, in reply to REPORT_ROOTS and after each change: a CommittedRoots. */
    public static final int COMMITTED_ROOTS = 131;

    /** Sequencer to sequencer: a StoreReport. */
    public static final int STORE_REPORT = 132;

    /** Sequencer to sequencer: varint time of sending. */
    public static final int PING = 46;

    /** Reply to PING: its time, then the varint median round trip to the third sequencer in nanoseconds, or 0. */
    public static final int PONG = 47;

    /** Gateway to relay: long session. Starts the RESULTS and HEALTH messages on this link. */
    public static final int SUBSCRIBE_RESULTS = 50;

    /** Relay to gateway; see {@link ResultStream}. */
    public static final int RESULTS = 51;

    /** Root to gateway: like RESULTS, for outcomes that two computations have produced. */
    public static final int CONFIRMED_RESULTS = 59;

    /** Relay to gateway: a {@link RelayHealth}. */
    public static final int HEALTH = 52;

    /**
     * Gateway to relay: varint minPosition, varint target position, varint nanoseconds to wait for that target, then
     * items of varint id, varint ledger and varint account. All items are read at one position, at least minPosition.
     * Each is answered by itself in RESULTS, or never.
     */
    public static final int READ_BALANCES = 53;

    /** Gateway to ledger node: varint ledger, varint request id, then varint indexes with sized operations. */
    public static final int PROBE_WAITS = 55;

    /**
     * Reply to PROBE_WAITS: varint request id, the sized bit set of the indexes of the operations that could wait, that of the others
     * which a strict probe does not clear, and whether the replica needs strict probes.
     */
    public static final int WAITS = 56;

    /**
     * Gateway to ledger node: varint ledger, then the longs idHigh, idLow and account of each probed debit
     * that will not be admitted without another probe.
     */
    public static final int RELEASE_DEBITS = 57;

    /** Gateway to gateway: the varint number of a principal that has just made a call. */
    public static final int ACTIVE_PRINCIPAL = 58;

    /** Relay to ledger node. */
    public static final int FEED = 60;

    /** Ledger node to relay. */
    public static final int PUBLICATION = 61;

    /** Between a root relay and a leaf or another root; see {@link FeedProtocol}. */
    public static final int EXCHANGE = 62;

    /**
     * Any node to ledger node: varint ledger, varint ledger of the reply, varint send time on the sender's clock, then
     * ascending positions as varint deltas.
     */
    public static final int FETCH_OUTCOMES = 63;

    /** Reply to FETCH_OUTCOMES: its ledger of the reply and send time, then a {@link ResultStream}. */
    public static final int OUTCOMES = 64;

    /** Replica to sibling: varint ledger, varint afterPosition, varint maxBytes. */
    public static final int FETCH_HISTORY = 65;

    /** A piece of the reply to FETCH_HISTORY: varint ledger, varint afterPosition, boolean isLast, history records. */
    public static final int HISTORY = 66;

    /** Replica to sibling: varint ledger. */
    public static final int FETCH_POSITION = 67;

    /** Reply to FETCH_POSITION: varint ledger, boolean isReady, varint history size, a {@link ReplicaReport}. */
    public static final int POSITION = 68;

    /** Replica to sibling: varint ledger, then the nodes that contradict an outcome of the receiver. */
    public static final int OUTCOME_CONFLICT = 69;

    /** Gateway to ledger node: varint ledger, varint request id, then a query. */
    public static final int QUERY = 70;

    /** Reply to QUERY: varint request id, then the answer. */
    public static final int QUERY_REPLY = 71;

    /** Gateway to ledger node; see {@link RetryProtocol}. */
    public static final int FIND_ORIGINALS = 110;

    /** A reply to FIND_ORIGINALS. */
    public static final int ORIGINALS = 111;

    /** Gateway to ledger node: varint ledger. */
    public static final int FETCH_ID_INTERVALS = 112;

    /** Reply to FETCH_ID_INTERVALS: varint ledger, the IdCover of the ids that may need the archive. */
    public static final int ID_INTERVALS = 113;

    /** Replica to sibling: varint ledger, then ascending positions as varint deltas. */
    public static final int FETCH_ID_RESULTS = 114;

    /**
     * Reply to FETCH_ID_RESULTS: varint ledger, then for each decided operation the varints position, original position or 0,
     * and original time, and whether the contents are equal.
     */
    public static final int ID_RESULTS = 115;

    /** Replica to sibling: varint ledger, varint request id, kind and name of an immutable file, varint file offset. */
    public static final int FETCH_SEGMENT = 77;

    /** Reply to FETCH_SEGMENT: varint ledger, varint request id, status; if present, varint file size and the next bytes. */
    public static final int SEGMENT = 78;

    /** Gateway to follower or root relay, and the reply to FETCH_CHUNKS: the set of recipients, then a chunk. */
    public static final int CHUNK_COPY = 80;

    /** Sequencer to sequencer or relay: another message as sized sections, with a chunk id between each two. */
    public static final int COMPACT = 81;

    /** To the sender of a COMPACT message: chunk ids. */
    public static final int FETCH_CHUNKS = 82;

    /** The reply to FETCH_CHUNKS for a chunk that the sequencer no longer caches: its id. */
    public static final int CHUNK_UNAVAILABLE = 83;

    /** Ledger node to sequencers: varint send time. */
    public static final int FETCH_LOG_END = 90;

    /** Reply to FETCH_LOG_END, once the sequencer is trusted: its send time, varint last position of the log. */
    public static final int LOG_END = 91;

    /** Replica to sibling: varint ledger, varint request id. The sibling keeps one snapshot open for the link. */
    public static final int OPEN_SNAPSHOT = 92;

    /** Reply to OPEN_SNAPSHOT: varint ledger, varint request id, backfill range, manifest. */
    public static final int SNAPSHOT_MANIFEST = 93;

    /** Replica to sibling: the varints ledger, file index in the manifest, file offset and byte count. */
    public static final int FETCH_SNAPSHOT_RANGE = 94;

    /** A piece of the reply to FETCH_SNAPSHOT_RANGE: the varints ledger, request id, file index and offset, then bytes. */
    public static final int SNAPSHOT_RANGE = 95;

    /** Replica to sibling: varint ledger. */
    public static final int CLOSE_SNAPSHOT = 96;

    /** Replica to siblings: varint ledger, varint request id, its long input hash and state hash, then long state hashes of common positions. */
    public static final int COMPARE_STATE = 140;

    /** Reply to COMPARE_STATE from a sibling that has one of those state hashes: varint ledger, varint request id. */
    public static final int STATE_MATCH = 141;

    /** Replica to siblings: the varints ledger, afterPosition and endPosition. */
    public static final int FETCH_OUTCOME_DIGEST = 142;

    /** Reply to FETCH_OUTCOME_DIGEST: its fields, then the long digest of the range's outcomes if the sibling has one. */
    public static final int OUTCOME_DIGEST = 143;

    /** Sequencer to any node: no body. Types 118-122 are private to the membership layer. */
    public static final int FETCH_CLOCK = 125;

    /** Reply to FETCH_CLOCK: long wall-clock time in milliseconds. */
    public static final int CLOCK = 126;

    private MessageType() {}
}
