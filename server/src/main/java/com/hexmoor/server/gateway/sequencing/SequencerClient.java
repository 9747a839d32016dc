package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.messages.AdminCommand;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.ChunkTokens;
import com.hexmoor.server.messages.GatewayProtocol;
import com.hexmoor.server.messages.LogBranches;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Placement;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.chunks.ChunkCopier;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.ChunkRefused;
import com.hexmoor.server.schema.GatewayHello;
import com.hexmoor.server.schema.LeaderState;
import com.hexmoor.server.schema.TokenTableUpdate;
import com.hexmoor.server.schema.TokenVersion;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's connection to the sequencer group. It keeps a link to every sequencer and a new leader announces itself
 * on its link, so failover needs no timeout here, even when the old leader is only paused.
 *
 * <p>The embedding node forwards the sequencers' messages to {@link #onMessage}, and calls {@link #doWork} at the
 * end of its own, which is when requests are sent. Callbacks run inside those two calls and may call this object.
 */
public final class SequencerClient {
    public static final int MAX_CHUNK_BYTES = 256 << 10;

    /** The result of a read-position request that no leader answered within two seconds. */
    public static final long NO_POSITION = -1;

    private static final long LEADER_TIMEOUT_NANOS = 2_000_000_000;

    /** Receives what the leader reports. */
    public interface Listener {
        /** Reports a committed chunk: once for each sequence number, in ascending order. */
        void onChunkPlaced(long sequenceNumber, long firstPosition, long timeMillis);

        /**
         * Reports the offsets of operations that were removed from an unplaced chunk, because their tokens are revoked.
         * The others close up; a chunk with none left is never placed. If mayBeSequenced, an earlier send
         * of the chunk may be in the log, so the status of those operations is unknown.
         */
        void onOperationsRemoved(long sequenceNumber, BitSet offsets, boolean mayBeSequenced);

        /** Reports a new {@link #getTokenTable()}. */
        void onTokenTableChanged(TokenTable table);

        /** Reports new branches in {@link #getHistory()}, before any chunk is sent to their leader. */
        default void onBranchesChanged() {}
    }

    /** A leader of a term below leaderTerm, and the id of the READ_INDEX whose answer would show that it has a quorum. */
    private record LowerTermLeader(Link link, long term, long requestId) {}

    private final NodeRuntime runtime;
    private final long session;
    private final Listener listener;
    private final PeerLinks peerLinks;

    /** The link to each sequencer on which the hello was sent, by node index. */
    private final Map<Integer, Link> helloLinks = new TreeMap<>();

    private final ChunkCopier copier;
    private final ChunkQueue chunks;
    private final TokenCache tokens;
    private final ReadIndexRequests reads = new ReadIndexRequests();
    private final KnownHistory history;
    private final ByteWriter out = new ByteWriter();

    private @Nullable Layout layout;
    private List<Integer> sequencers = List.of();
    private @Nullable Link leaderLink;
    private long leaderTerm;
    private @Nullable LowerTermLeader lowerTermLeader;
    private long admissionEpoch;
    private long lastLeaderMessageNanos;
    private long committedPosition;
    private long leaderClockMillis;
    private long leaderClockNanos;
    private BitSet refusedLedgers = new BitSet();
    private AccountQuotas accountQuotas = AccountQuotas.NONE;

    private final CommandQueue commands = new CommandQueue();

    /** session is a random non-zero number that identifies this gateway process. */
    public SequencerClient(NodeRuntime runtime, PeerLinks peerLinks, long session, Listener listener) {
        this.runtime = runtime;
        this.session = session;
        this.listener = listener;
        history = new KnownHistory(runtime::getNanoTime);
        copier = new ChunkCopier(runtime, peerLinks);
        chunks = new ChunkQueue(session, copier);
        tokens = new TokenCache(listener::onTokenTableChanged);
        this.peerLinks = peerLinks;
    }

    public KnownHistory getHistory() {
        return history;
    }

    public ChunkCopier getCopier() {
        return copier;
    }

    /** Returns whether a leader has been heard from recently. It is false during an election after a crash. */
    public boolean isLeaderKnown() {
        return leaderLink != null
                && leaderLink.isOpen()
                && runtime.getNanoTime() - lastLeaderMessageNanos < LEADER_TIMEOUT_NANOS;
    }

    /** Returns whether a leader is known and takes chunks, which it does not while its disk is nearly full. */
    public boolean isAcceptingChunks() {
        return admissionEpoch != 0 && isLeaderKnown();
    }

    /** Returns whether the leader has no room for further operations of ledger. */
    public boolean isLedgerRefused(int ledger) {
        return refusedLedgers.get(ledger);
    }

    public AccountQuotas getAccountQuotas() {
        return accountQuotas;
    }

    /** Returns the highest committed position that a leader has reported. It is not a linearizable read position. */
    public long getCommittedPosition() {
        return committedPosition;
    }

    /** Returns the sequencers' time, by the leader's last heartbeat. It ignores this node's wall clock. */
    public long estimateEpochMillis() {
        return leaderClockMillis + (runtime.getNanoTime() - leaderClockNanos) / 1_000_000;
    }

    /** Returns the time by which this gateway refuses expired tokens, so that its slow clock extends none. */
    public long getTokenTimeMillis() {
        return Math.max(runtime.getEpochMillis(), estimateEpochMillis());
    }

    /** Returns the newest token table, or null until a leader has sent one. */
    public @Nullable TokenTable getTokenTable() {
        return tokens.getTable();
    }

    /** Returns the latest time at which a sequencer confirmed that {@link #getTokenTable()} lacks no revocation. */
    public long getTokensConfirmedNanos() {
        return tokens.getConfirmedNanos();
    }

    /** Returns the send time of the latest check of the token table that a sequencer has answered in any way. */
    public long getTokenCheckAnsweredNanos() {
        return tokens.getAnsweredNanos();
    }

    /** Queues a copy of the records as the next chunk, empties chunkTokens, and returns the sequence number. */
    public long appendChunk(ChunkTokens chunkTokens, byte[] records, int offset, int length) {
        return chunks.appendChunk(
                chunkTokens.takeCopy(), records, offset, length, runtime.getNanoTime(), committedPosition + 1);
    }

    /** Returns the highest sequence number ever sent. Higher ones have certainly not been sequenced. */
    public long getLastSentSequenceNumber() {
        return chunks.getLastSentSequenceNumber();
    }

    /** Drops the chunks after {@link #getLastSentSequenceNumber()}. Later chunks reuse their sequence numbers. */
    public void discardUnsentChunks() {
        chunks.discardUnsentChunks();
    }

    /** Returns the size of the chunks that are appended and not yet placed. */
    public long getUnplacedBytes() {
        return chunks.getUnplacedBytes();
    }

    /** Returns the time since the oldest unplaced chunk was appended, or 0 if there is none. */
    public long getUnplacedAgeNanos(long nowNanos) {
        return chunks.getUnplacedAgeNanos(nowNanos);
    }

    /**
     * Passes onPosition a committed position that is at least every position committed before this call, or {@link
     * #NO_POSITION}. Requests made between two sends share one message.
     */
    public void requestReadPosition(LongConsumer onPosition) {
        reads.addRequest(onPosition, runtime.getNanoTime());
    }

    /**
     * Runs command, retrying across failovers. onDone receives the leader's refusal, or null once {@link
     * #getTokenTable()} reflects the command.
     */
    public void changeTokens(long callerTokenId, TokenCommand command, Consumer<Reply.@Nullable Failure> onDone) {
        var payload = new ByteWriter();
        command.encode(payload);
        addCommand(callerTokenId, AdminCommand.TOKEN_ENTRY, payload.toByteArray(), onDone);
    }

    /** Proposes next. onDone receives the refusal, or null once this node has next or another layout of its version. */
    public void proposeLayout(long callerTokenId, Layout next, Consumer<Reply.@Nullable Failure> onDone) {
        addCommand(callerTokenId, AdminCommand.LAYOUT_ENTRY, next.toBytes(), onDone);
    }

    /**
     * onDone receives null once every batch through timeMillis is committed and no other can follow. Otherwise it receives
     * the refusal, which is retryable if the leader's clock is about to pass that time.
     */
    public void advanceTimePast(long timeMillis, Consumer<Reply.@Nullable Failure> onDone) {
        advanceTimePast(timeMillis, true, onDone);
    }

    /** isRateLimited may be false only if the caller then appends an operation, so that such calls cannot fill an idle log. */
    public void advanceTimePast(long timeMillis, boolean isRateLimited, Consumer<Reply.@Nullable Failure> onDone) {
        var payload = new ByteWriter(11).writeSignedVarint(timeMillis).writeBoolean(isRateLimited);
        addCommand(0, AdminCommand.TIME_ENTRY, payload.toByteArray(), onDone);
    }

    /** Handles a message whose first byte, type, has already been read. */
    public void onMessage(Link link, MessageType type, ByteReader message) {
        if (type == MessageType.TOKEN_VERSION) {
            onTokenVersion(link, SchemaMessages.parseBody(TokenVersion.parser(), message));
            return;
        }
        if (type == MessageType.LEADER_STATE) {
            onLeaderState(link, SchemaMessages.parseBody(LeaderState.parser(), message));
        }
        if (!link.equals(leaderLink)) {
            if (type == MessageType.READ_POSITION) {
                onQuorumConfirmed(link, message.readVarint());
            }
            return;
        }
        lastLeaderMessageNanos = runtime.getNanoTime();
        switch (type) {
            case LEADER_STATE -> {}
            case PLACEMENTS -> onPlacements(message);
            case READ_POSITION -> onReadPosition(message.readVarint(), message.readVarint());
            case TOKEN_TABLE -> {
                if (!tokens.onLeaderUpdate(SchemaMessages.parseBody(TokenTableUpdate.parser(), message))) {
                    // The GatewayHello of the next link names the table that this gateway has.
                    leaderLink = null;
                    link.close();
                }
            }
            case COMMAND_DONE -> commands.onCommandDone(message);
            case CHUNK_REFUSED -> onChunkRefused(SchemaMessages.parseBody(ChunkRefused.parser(), message));
            default -> throw new MalformedDataException("unknown sequencer message type=" + type);
        }
    }

    /** Sends what is pending, and returns the time at which to call again at the latest. */
    public long doWork(long nowNanos) {
        sendHellos();
        tokens.sendChecksIfDue(helloLinks.values(), nowNanos);
        reads.expireRequests(nowNanos);
        long deadlineNanos = nowNanos + GatewayProtocol.HEARTBEAT_INTERVAL_NANOS;
        Link link = leaderLink;
        if (link == null || !isLeaderKnown()) {
            return deadlineNanos;
        }
        long sentSequenceNumber = chunks.getLastSentSequenceNumber();
        if (admissionEpoch != 0) {
            chunks.sendChunks(link, runtime.getEpochMillis(), out);
        }
        commands.sendCommands(link);
        boolean hasSentChunk = chunks.getLastSentSequenceNumber() > sentSequenceNumber;
        return Math.min(deadlineNanos, reads.sendRequest(link, out, nowNanos, hasSentChunk));
    }

    private void sendHello(Link link) {
        link.send(SchemaMessages.encodeMessage(GatewayHello.newBuilder()
                .setSession(session)
                .setTableChecksum(tokens.getChecksum())
                .build()));
    }

    @SuppressWarnings("ReferenceEquality") // Each change of the layout creates a new instance.
    private void sendHellos() {
        if (layout != runtime.getCluster().layout()) {
            layout = runtime.getCluster().layout();
            sequencers = layout.findSequencers().stream().map(NodeConfig::index).toList();
            helloLinks.keySet().retainAll(sequencers);
        }
        for (int sequencer : sequencers) {
            Link link = peerLinks.getLink(sequencer);
            if (!link.equals(helloLinks.put(sequencer, link))) {
                sendHello(link);
            }
        }
    }

    /** A leader of release 3.0.0 names no branch, but reports each new one earlier on its link. */
    private void onTokenVersion(Link link, TokenVersion reply) {
        tokens.onTokenVersion(reply);
        if (reply.hasTableVersion()
                && (link.equals(leaderLink) || reply.getBranchId() == history.getCurrentBranchId())) {
            history.renewBranchLease(reply.getCheckNanos());
        }
    }

    private void onLeaderState(Link link, LeaderState state) {
        long term = state.getTerm();
        long epoch = state.getAdmissionEpoch();
        boolean isCurrent = link.equals(leaderLink);
        if (!state.getIsLeader()) {
            leaderLink = isCurrent ? null : leaderLink;
            history.recordFollowerCommit(
                    LogBranches.fromProto(state.getBranchesList()).createMark(state.getCommittedPosition()));
            return;
        }
        if (term < leaderTerm) {
            if (!isLeaderKnown()) {
                requestQuorumConfirmation(link, term);
            }
            return;
        }
        boolean isNewLeader = !isCurrent || term != leaderTerm;
        if (isNewLeader) {
            lowerTermLeader = null;
            sendHello(link);
            commands.requeueCommands();
            reads.resendRequest();
        }
        if (isNewLeader || epoch != admissionEpoch) {
            chunks.resendChunksInFlight();
        }
        leaderLink = link;
        leaderTerm = term;
        admissionEpoch = epoch;
        leaderClockMillis = state.getClockMillis();
        leaderClockNanos = runtime.getNanoTime();
        refusedLedgers = SchemaMessages.toLedgerSet(state.getRefusedLedgersList());
        if (!state.getAccountQuotas().isEmpty()) {
            accountQuotas = AccountQuotas.decode(SchemaMessages.readField(state.getAccountQuotas()));
        }
        boolean hasNewBranches = history.setBranches(LogBranches.fromProto(state.getBranchesList()));
        recordCommit(state.getCommittedPosition());
        if (hasNewBranches) {
            listener.onBranchesChanged();
        }
    }

    /**
     * A lower term leads after a restore from old disks. Otherwise its leader is deposed, has an older token table, and can
     * confirm no read that is requested now. It drops reads until its log is verified, so each heartbeat repeats the request.
     */
    private void requestQuorumConfirmation(Link link, long term) {
        if (lowerTermLeader == null || !lowerTermLeader.link.equals(link) || lowerTermLeader.term != term) {
            lowerTermLeader = new LowerTermLeader(link, term, reads.allocateRequestId());
        }
        link.send(MessageType.READ_INDEX.startMessage(out.clear()).writeVarint(lowerTermLeader.requestId));
    }

    /** The gateway follows that leader from its next heartbeat on. */
    private void onQuorumConfirmed(Link link, long requestId) {
        if (lowerTermLeader != null && lowerTermLeader.link.equals(link) && lowerTermLeader.requestId == requestId) {
            leaderTerm = lowerTermLeader.term;
            leaderLink = null;
            lowerTermLeader = null;
        }
    }

    private void onPlacements(ByteReader message) {
        while (message.hasRemaining()) {
            Placement placement = Placement.decode(message);
            Batch.Chunk chunk = chunks.removePlacedChunk(placement.sequenceNumber());
            if (chunk != null) {
                recordCommit(placement.firstPosition() + chunk.operationCount() - 1);
                listener.onChunkPlaced(placement.sequenceNumber(), placement.firstPosition(), placement.timeMillis());
            }
        }
    }

    private void recordCommit(long position) {
        committedPosition = Math.max(committedPosition, position);
        history.recordCommit(position);
    }

    private void onReadPosition(long requestId, long position) {
        recordCommit(position);
        reads.completeRequests(requestId, position);
    }

    private void addCommand(
            long callerTokenId, int entryType, byte[] payload, Consumer<Reply.@Nullable Failure> onDone) {
        long revocationCount =
                Objects.requireNonNullElse(tokens.getTable(), TokenTable.EMPTY).getRevocationCount();
        commands.addCommand(new AdminCommand(callerTokenId, revocationCount, entryType, payload), onDone);
    }

    private void onChunkRefused(ChunkRefused refusal) {
        long sequenceNumber = refusal.getSequenceNumber();
        long[] revokedIds = refusal.getRevokedTokenIdsList().stream()
                .mapToLong(Long::longValue)
                .toArray();
        boolean mayBeSequenced = chunks.mayHaveEvictedPlacement(refusal.getEvictionLimitPosition());
        BitSet offsets = chunks.removeRevokedOperations(sequenceNumber, revokedIds);
        if (!offsets.isEmpty()) {
            listener.onOperationsRemoved(sequenceNumber, offsets, mayBeSequenced);
        }
    }
}
