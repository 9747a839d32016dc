package com.hexmoor.server.messages;

import com.google.protobuf.MessageLite;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.schema.ActivePrincipal;
import com.hexmoor.server.schema.BatchesUnavailable;
import com.hexmoor.server.schema.CheckSecret;
import com.hexmoor.server.schema.CheckTokens;
import com.hexmoor.server.schema.ChunkRefused;
import com.hexmoor.server.schema.ClockReading;
import com.hexmoor.server.schema.CommandDone;
import com.hexmoor.server.schema.CurrentLayout;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.schema.ExecuteCommand;
import com.hexmoor.server.schema.FetchClock;
import com.hexmoor.server.schema.FetchLayout;
import com.hexmoor.server.schema.FetchLogEnd;
import com.hexmoor.server.schema.FetchLogSegment;
import com.hexmoor.server.schema.FetchPosition;
import com.hexmoor.server.schema.GatewayHello;
import com.hexmoor.server.schema.GetStatus;
import com.hexmoor.server.schema.LeaderState;
import com.hexmoor.server.schema.LogEnd;
import com.hexmoor.server.schema.Ping;
import com.hexmoor.server.schema.Pong;
import com.hexmoor.server.schema.RelayHealthProto;
import com.hexmoor.server.schema.SecretVerdict;
import com.hexmoor.server.schema.ShadowEndpoints;
import com.hexmoor.server.schema.SiblingStatusProto;
import com.hexmoor.server.schema.StatusReply;
import com.hexmoor.server.schema.SubscribeBatches;
import com.hexmoor.server.schema.SubscribeResults;
import com.hexmoor.server.schema.TokenTableUpdate;
import com.hexmoor.server.schema.TokenVersion;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The first byte of every message between nodes. Replies travel on the link of their request. */
public enum MessageType {
    FETCH_LOG_SEGMENT(8, FetchLogSegment.class),

    /** Reply to FETCH_LOG_SEGMENT: the committed entries of the first such segment, or nothing. */
    LOG_SEGMENT(9),

    /** Between sequencers: long wall-clock time of the sender, then a RaftMessage. */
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

    /**
     * Replica to sequencer: varint ledger, {@link LogCursor} with its input hash, varint size at which the slice ends.
     */
    FETCH_SLICE(43),

    /** Sequencer to replica: varint ledger, a {@link Slice} status byte, and the slice if the status is OK. */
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
     * Reply to PROBE_WAITS: varint request id, the sized bit set of the indexes of the operations that could wait, that
     * of the others  which a strict probe does not clear, and whether the replica needs strict probes.
     */
    WAITS(56),

    /**
     * Gateway to ledger node: varint ledger, then the longs idHigh, idLow and account of each probed debit  that will
     * not be admitted without another probe.
     */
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

    /**
     * Any node to ledger node: varint ledger, varint ledger of the reply, varint send time on the sender's clock, then
     * ascending positions as varint deltas.
     */
    FETCH_OUTCOMES(63),

    /** Reply to FETCH_OUTCOMES: its ledger of the reply and send time, then a {@link ResultStream}. */
    OUTCOMES(64),

    /** Replica to sibling: varint ledger, varint afterPosition, varint maxBytes. */
    FETCH_HISTORY(65),

    /** A piece of the reply to FETCH_HISTORY: varint ledger, varint afterPosition, boolean isLast, history records. */
    HISTORY(66),

    FETCH_POSITION(67, FetchPosition.class),

    POSITION(68, SiblingStatusProto.class),

    /** Replica to sibling: varint ledger, then the nodes that contradict an outcome of the receiver. */
    OUTCOME_CONFLICT(69),

    /** Gateway to ledger node: varint ledger, varint request id, then a query. */
    QUERY(70),

    /** Reply to QUERY: varint request id, then the answer. */
    QUERY_REPLY(71),

    /** Replica to sibling: varint ledger, varint request id, kind and name of an immutable file, varint file offset. */
    FETCH_SEGMENT(77),

    /**
     * Reply to FETCH_SEGMENT: varint ledger, varint request id, status; if present, varint file size and the next
     * bytes.
     */
    SEGMENT(78),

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

    /** Replica to sibling: varint ledger, varint request id. The sibling keeps one snapshot open for the link. */
    OPEN_SNAPSHOT(92),

    /** Reply to OPEN_SNAPSHOT: varint ledger, varint request id, backfill range, manifest. */
    SNAPSHOT_MANIFEST(93),

    /** Replica to sibling: the varints ledger, file index in the manifest, file offset and byte count. */
    FETCH_SNAPSHOT_RANGE(94),

    /**
     * A piece of the reply to FETCH_SNAPSHOT_RANGE: the varints ledger, request id, file index and offset, then bytes.
     */
    SNAPSHOT_RANGE(95),

    /** Replica to sibling: varint ledger. */
    CLOSE_SNAPSHOT(96),

    /** Gateway to ledger node; see {@link RetryProtocol}. */
    FIND_ORIGINALS(110),

    /** A reply to FIND_ORIGINALS. */
    ORIGINALS(111),

    /** Gateway to ledger node: varint ledger. */
    FETCH_ID_INTERVALS(112),

    /** Reply to FETCH_ID_INTERVALS: varint ledger, the IdCover of the ids that may need the archive. */
    ID_INTERVALS(113),

    /** Replica to sibling: varint ledger, then ascending positions as varint deltas. */
    FETCH_ID_RESULTS(114),

    /**
     * Reply to FETCH_ID_RESULTS: varint ledger, then for each decided operation the varints position, original position
     * or 0,  and original time, and whether the contents are equal.
     */
    ID_RESULTS(115),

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

    /** Ledger node to sequencers: a ReportRoots. */
    REPORT_ROOTS(130),

    /** Leader to ledger node, in reply to REPORT_ROOTS and after each change: a CommittedRoots. */
    COMMITTED_ROOTS(131),

    /** Sequencer to sequencer: a StoreReport. */
    STORE_REPORT(132),

    /**
     * Replica to siblings: varint ledger, varint request id, its long input hash and state hash, then long state hashes
     * of common positions.
     */
    COMPARE_STATE(140),

    /** Reply to COMPARE_STATE from a sibling that has one of those state hashes: varint ledger, varint request id. */
    STATE_MATCH(141),

    /** Replica to siblings: the varints ledger, afterPosition and endPosition. */
    FETCH_OUTCOME_DIGEST(142),

    /**
     * Reply to FETCH_OUTCOME_DIGEST: its fields, then the long digest of the range's outcomes if the sibling has one.
     */
    OUTCOME_DIGEST(143);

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

    /** Appends this type's number to out, and returns out. */
    public ByteWriter startMessage(ByteWriter out) {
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
