package com.hexmoor.server.messages;

import com.google.protobuf.MessageLite;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.schema.ActivePrincipal;
import com.hexmoor.server.schema.ArchivedIdIntervals;
import com.hexmoor.server.schema.BatchesUnavailable;
import com.hexmoor.server.schema.CancelQuery;
import com.hexmoor.server.schema.CheckSecret;
import com.hexmoor.server.schema.CheckTokens;
import com.hexmoor.server.schema.ChunkRefused;
import com.hexmoor.server.schema.ClockReading;
import com.hexmoor.server.schema.CloseSnapshotSession;
import com.hexmoor.server.schema.CommandDone;
import com.hexmoor.server.schema.CommittedRoots;
import com.hexmoor.server.schema.CompareState;
import com.hexmoor.server.schema.CurrentLayout;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.schema.ExecuteCommand;
import com.hexmoor.server.schema.FetchClock;
import com.hexmoor.server.schema.FetchFilePiece;
import com.hexmoor.server.schema.FetchHistory;
import com.hexmoor.server.schema.FetchIdIntervals;
import com.hexmoor.server.schema.FetchIdResults;
import com.hexmoor.server.schema.FetchLayout;
import com.hexmoor.server.schema.FetchLogEnd;
import com.hexmoor.server.schema.FetchLogSegment;
import com.hexmoor.server.schema.FetchOutcomeDigest;
import com.hexmoor.server.schema.FetchOutcomes;
import com.hexmoor.server.schema.FetchPosition;
import com.hexmoor.server.schema.FetchSlice;
import com.hexmoor.server.schema.FetchSnapshotRange;
import com.hexmoor.server.schema.FilePiece;
import com.hexmoor.server.schema.GatewayHello;
import com.hexmoor.server.schema.GetStatus;
import com.hexmoor.server.schema.IdResults;
import com.hexmoor.server.schema.LeaderState;
import com.hexmoor.server.schema.LogEnd;
import com.hexmoor.server.schema.OpenSnapshotSession;
import com.hexmoor.server.schema.OutcomeConflict;
import com.hexmoor.server.schema.OutcomeDigest;
import com.hexmoor.server.schema.Ping;
import com.hexmoor.server.schema.Pong;
import com.hexmoor.server.schema.QueryRequest;
import com.hexmoor.server.schema.RelayHealthProto;
import com.hexmoor.server.schema.ReportRoots;
import com.hexmoor.server.schema.SecretVerdict;
import com.hexmoor.server.schema.ShadowEndpoints;
import com.hexmoor.server.schema.SiblingStatusProto;
import com.hexmoor.server.schema.SilentNodes;
import com.hexmoor.server.schema.SnapshotOffer;
import com.hexmoor.server.schema.StateMatch;
import com.hexmoor.server.schema.StatusReply;
import com.hexmoor.server.schema.StoreReport;
import com.hexmoor.server.schema.SubscribeBatches;
import com.hexmoor.server.schema.SubscribeResults;
import com.hexmoor.server.schema.TokenTableUpdate;
import com.hexmoor.server.schema.TokenVersion;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first byte of every message between nodes. Replies travel on the link of their request.
 *
 * <p>A control message has a schema, which documents it; see {@link SchemaMessages}. The others are encoded by hand, because they
 * carry bulk data or are sent for each transfer or batch.
 */
public enum MessageType {
    FETCH_LOG_SEGMENT(8, FetchLogSegment.class),

    /** Reply to FETCH_LOG_SEGMENT: the committed entries of the first such segment, or nothing. */
    LOG_SEGMENT(9),

    /** Between sequencers: long wall-clock time and varint layout version of the sender, then a RaftMessage. */
    RAFT(10),

    HELLO(20, GatewayHello.class),

    LEADER_STATE(21, LeaderState.class),

    /** Gateway to leader: a {@link SubmittedChunk}. */
    APPEND_CHUNK(22),

    /** Leader to gateway: items of varint sequence number, varint first position and varint time. */
    PLACEMENTS(23),

    /** Gateway to leader: varint request id. */
    READ_INDEX(24),

    /** Leader to gateway: varint request id, varint position. It also answers every lower request id. */
    READ_POSITION(25),

    TOKEN_TABLE(26, TokenTableUpdate.class),

    COMMAND(27, ExecuteCommand.class),

    COMMAND_DONE(28, CommandDone.class),

    CHECK_TOKENS(29, CheckTokens.class),

    TOKEN_VERSION(30, TokenVersion.class),

    CHUNK_REFUSED(31, ChunkRefused.class),

    SUBSCRIBE_BATCHES(40, SubscribeBatches.class),

    /**
     * Sequencer to relay: varint committed position, then zero or more {@link Batch}es with their hashes. Also sent as
     * a heartbeat.
     */
    BATCHES(41),

    BATCHES_UNAVAILABLE(42, BatchesUnavailable.class),

    FETCH_SLICE(43, FetchSlice.class),

    /** Sequencer to replica: varint ledger, varint request id, a {@link Slice} status byte, and the slice if the status is OK. */
    SLICE(44),

    DURABLE_POSITIONS(45, DurablePositions.class),

    PING(46, Ping.class),

    PONG(47, Pong.class),

    SUBSCRIBE_RESULTS(50, SubscribeResults.class),

    /** Relay to gateway; see {@link ResultStream}. */
    RESULTS(51),

    HEALTH(52, RelayHealthProto.class),

    /**
     * Gateway to relay: varint minPosition, varint target position, varint nanoseconds to wait for that target, then
     * items of varint id, varint ledger and varint account. All items are read at one position, at least minPosition.
     * Each is answered by itself in RESULTS, or never.
     */
    READ_BALANCES(53),

    /** Gateway to ledger node: varint ledger, varint request id, then varint indexes with sized operations. */
    PROBE_WAITS(55),

    /**
     * Reply to PROBE_WAITS: varint request id, the sized bit set of the indexes of the operations that could wait, and two
     * zero bytes, which a gateway of cluster version 4 reads.
     */
    WAITS(56),

    /** Only a gateway of cluster version 4 sends it, after a varint ledger. Replicas ignore it. */
    RELEASE_DEBITS(57),

    ACTIVE_PRINCIPAL(58, ActivePrincipal.class),

    /** Root to gateway: like RESULTS, for outcomes that two computations have produced. */
    CONFIRMED_RESULTS(59),

    /** Relay to ledger node. */
    FEED(60),

    /** Ledger node to relay. */
    PUBLICATION(61),

    /** Between a root relay and a leaf or another root; see {@link FeedProtocol}. */
    EXCHANGE(62),

    FETCH_OUTCOMES(63, FetchOutcomes.class),

    /** Reply to FETCH_OUTCOMES: its ledger of the reply and send time, then a {@link ResultStream}. */
    OUTCOMES(64),

    FETCH_HISTORY(65, FetchHistory.class),

    /** A piece of the reply to FETCH_HISTORY: the varints ledger, request id and afterPosition, boolean isLast, history records. */
    HISTORY(66),

    FETCH_POSITION(67, FetchPosition.class),

    POSITION(68, SiblingStatusProto.class),

    OUTCOME_CONFLICT(69, OutcomeConflict.class),

    QUERY(70, QueryRequest.class),

    /** Reply to QUERY: varint request id, then a Reply of the client protocol, or none while the replica computes it. */
    QUERY_REPLY(71),

    CANCEL_QUERY(72, CancelQuery.class),

    FETCH_FILE_PIECE(77, FetchFilePiece.class),

    FILE_PIECE(78, FilePiece.class),

    /** Gateway to follower or root relay, and the reply to FETCH_CHUNKS: the set of recipients, then a chunk. */
    CHUNK_COPY(80),

    /** Sequencer to sequencer or relay: another message as sized sections, with a chunk id between each two. */
    COMPACT(81),

    /** To the sender of a COMPACT message: chunk ids. */
    FETCH_CHUNKS(82),

    /** The reply to FETCH_CHUNKS for a chunk that the sequencer no longer caches: its id. */
    CHUNK_UNAVAILABLE(83),

    FETCH_LOG_END(90, FetchLogEnd.class),

    LOG_END(91, LogEnd.class),

    SILENT_NODES(100, SilentNodes.class),

    OPEN_SNAPSHOT(92, OpenSnapshotSession.class),

    SNAPSHOT_MANIFEST(93, SnapshotOffer.class),

    FETCH_SNAPSHOT_RANGE(94, FetchSnapshotRange.class),

    /**
     * A piece of the reply to FETCH_SNAPSHOT_RANGE: the varints ledger, request id, file index and offset, then bytes.
     */
    SNAPSHOT_RANGE(95),

    CLOSE_SNAPSHOT(96, CloseSnapshotSession.class),

    /** Gateway to ledger node; see {@link RetryProtocol}. */
    FIND_ORIGINALS(110),

    /** A reply to FIND_ORIGINALS. */
    ORIGINALS(111),

    FETCH_ID_INTERVALS(112, FetchIdIntervals.class),

    ID_INTERVALS(113, ArchivedIdIntervals.class),

    FETCH_ID_RESULTS(114, FetchIdResults.class),

    ID_RESULTS(115, IdResults.class),

    ENDPOINTS(117, ShadowEndpoints.class),

    /** To the forwarding node: varint index of the target, then a message. */
    FORWARD(118),

    /** From the forwarding node: varint index of the source, then a message. */
    FORWARDED(119),

    /** A Handshake, whose encoding every release can read, then the HandshakeDetails. */
    HANDSHAKE(120),

    FETCH_LAYOUT(121, FetchLayout.class),

    LAYOUT(122, CurrentLayout.class),

    /** The type of a fragment: varint length of the whole message, then its next bytes. */
    FRAGMENT(123),

    FETCH_CLOCK(125, FetchClock.class),

    CLOCK(126, ClockReading.class),

    // On a control link, a varint request id precedes the type.
    GET_STATUS(150, GetStatus.class),
    STATUS(151, StatusReply.class),
    CHECK_SECRET(152, CheckSecret.class),
    SECRET_VERDICT(153, SecretVerdict.class),

    REPORT_ROOTS(130, ReportRoots.class),

    COMMITTED_ROOTS(131, CommittedRoots.class),

    STORE_REPORT(132, StoreReport.class),

    COMPARE_STATE(140, CompareState.class),

    STATE_MATCH(141, StateMatch.class),

    FETCH_OUTCOME_DIGEST(142, FetchOutcomeDigest.class),

    OUTCOME_DIGEST(143, OutcomeDigest.class);

    private static final @Nullable MessageType[] TYPES_BY_NUMBER = new MessageType[256];

    private static final Map<Class<?>, MessageType> TYPES_BY_SCHEMA = new HashMap<>();

    static {
        for (MessageType type : values()) {
            TYPES_BY_NUMBER[type.number] = type;
            if (type.schema != null) {
                TYPES_BY_SCHEMA.put(type.schema, type);
            }
        }
    }

    private final int number;
    private final @Nullable Class<? extends MessageLite> schema;

    /** Defines a type that is encoded by hand. */
    MessageType(int number) {
        this(number, null);
    }

    MessageType(int number, @Nullable Class<? extends MessageLite> schema) {
        this.number = number;
        this.schema = schema;
    }

    /** Returns the type whose schema is the class of body. */
    static MessageType getByBody(MessageLite body) {
        MessageType type = TYPES_BY_SCHEMA.get(body.getClass());
        if (type == null) {
            throw new IllegalArgumentException(
                    "no message type has schema=" + body.getClass().getSimpleName());
        }
        return type;
    }

    /** Reads the type of message, or throws MalformedDataException. */
    public static MessageType read(ByteReader message) {
        return getByNumber(message.readByte());
    }

    /** Like {@link #read}, but does not advance message. */
    public static MessageType peek(ByteReader message) {
        if (!message.hasRemaining()) {
            throw new MalformedDataException("a message is empty");
        }
        return getByNumber(message.getArray()[message.getOffset()] & 0xFF);
    }

    public int getNumber() {
        return number;
    }

    /** Returns null if the type is encoded by hand. */
    @Nullable
    Class<? extends MessageLite> getSchema() {
        return schema;
    }

    /** Returns a new writer that has this type's number. */
    public ByteWriter startMessage() {
        return startMessage(new ByteWriter());
    }

    /** Appends the number of this type, which must have no schema, to out, and returns out. */
    public ByteWriter startMessage(ByteWriter out) {
        if (schema != null) {
            throw new IllegalStateException("type=" + this + " has a schema, so SchemaMessages must encode it");
        }
        return out.writeByte(number);
    }

    private static MessageType getByNumber(int number) {
        MessageType type = TYPES_BY_NUMBER[number];
        if (type == null) {
            throw new MalformedDataException("unknown message type=" + number);
        }
        return type;
    }
}
