package com.hexmoor.server.messages;

/** The messages between a gateway and a sequencer. A gateway keeps a link to every sequencer. */
public final class GatewayProtocol {
    public static final int FIRST_TYPE = 20;

    /** Gateway to sequencer, first on each link and to each new leader, which answers with its tokens: long session. */
    public static final int HELLO = 20;

    /**
     * Sequencer to gateway, on each change and as the leader's heartbeat: varint term, boolean leader, varint
     * admission epoch, varint committed position. The epoch is 0 while the leader drops chunks; a new non-zero value
     * asks the gateway to resend. A sized bit set of the ledgers to refuse and the {@link LogBranches} follow.
     */
    public static final int LEADER_STATE = 21;

    /** Gateway to leader: a {@link SubmittedChunk}. */
    public static final int APPEND_CHUNK = 22;

    /** Leader to gateway: items of varint sequence number, varint first position and varint time. */
    public static final int PLACEMENTS = 23;

    /** Gateway to leader: varint request id. */
    public static final int READ_INDEX = 24;

    /** Leader to gateway: varint request id, varint position. It also answers every lower request id. */
    public static final int READ_POSITION = 25;

    /** Leader to gateway: a {@link TokenTable}. */
    public static final int TOKEN_TABLE = 26;

    /** Gateway to leader: varint request id, then an {@link AdminCommand}. */
    public static final int COMMAND = 27;

    /** Leader to gateway, after a TOKEN_TABLE that reflects the command: varint request id, and any refusal. */
    public static final int COMMAND_DONE = 28;

    /** Gateway to every sequencer: long gateway time, varint version of its token table. */
    public static final int CHECK_TOKENS = 29;

    /**
     * The answer of a sequencer that has everything a leader with a quorum has committed: that long, varint version
     * of its token table, and the table if it is newer than the gateway's.
     */
    public static final int TOKEN_VERSION = 30;

    /**
     * Leader to gateway: varint sequence number of a chunk, the ids of its tokens whose revocation is committed, and
     * the varint {@link SessionTable#getEvictionLimitPosition}.
     */
    public static final int CHUNK_REFUSED = 31;

    /** The version in TOKEN_VERSION while the sequencer may lack a revocation. It confirms no gateway's table. */
    public static final long UNKNOWN_TOKEN_VERSION = Long.MAX_VALUE;

    public static final long HEARTBEAT_INTERVAL_NANOS = 100_000_000;

    private GatewayProtocol() {}
}
