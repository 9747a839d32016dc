package com.hexmoor.server.sequencer;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.messages.AdminCommand;
import com.hexmoor.server.messages.GatewayProtocol;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Placement;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.SubmittedChunk;
import com.hexmoor.server.messages.TokenUpdates;
import com.hexmoor.server.rpc.chunks.ChunkCache;
import com.hexmoor.server.rpc.chunks.ChunkCopy;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.schema.CheckTokens;
import com.hexmoor.server.schema.ChunkRefused;
import com.hexmoor.server.schema.CommandDone;
import com.hexmoor.server.schema.ExecuteCommand;
import com.hexmoor.server.schema.GatewayHello;
import com.hexmoor.server.schema.LeaderState;
import com.hexmoor.server.schema.TokenVersion;
import com.hexmoor.server.sequencer.batching.Proposer;
import com.hexmoor.server.sequencer.raft.Raft;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The sequencer's side of {@link GatewayProtocol}. Requests die with the term; the gateway resends them. */
final class GatewayService {
    /** A gateway with more unread gets no token table, nor the replies that must follow one. */
    private static final long MAX_QUEUED_BYTES = 1 << 20;

    private record PendingRead(long requestId, long round) {}

    /**
     * A reply that depends on the log through index, and so waits for its commit. It also waits for round, because a deposed
     * leader has nothing to commit for a refusal, and may lack a token.
     */
    private record PendingReply(ByteWriter message, long index, long round) {}

    private record DeferredCommand(long requestId, AdminCommand command, long clockRound) {}

    private static final class Gateway {
        final Link link;
        final long session;
        final ByteWriter placements = new ByteWriter();
        final ArrayDeque<PendingRead> reads = new ArrayDeque<>();
        final ArrayDeque<PendingReply> replies = new ArrayDeque<>();

        /** Commands wait for the rollback check, because their versions could hide the loss of archived ones. */
        final ArrayDeque<DeferredCommand> commands = new ArrayDeque<>();

        /** The chunks that have arrived while a token command waits for the pending ones to get their time. */
        final ArrayDeque<SubmittedChunk> deferredChunks = new ArrayDeque<>();

        /** The checksum of the table that the gateway has, or will have after the updates that are under way. */
        long tableChecksum;

        /** Whether the gateway has got an update since its last GatewayHello, and in this term. */
        boolean hasTokenUpdate;

        AccountQuotas sentQuotas = AccountQuotas.NONE;
        long nextHeartbeatNanos;

        /** Whether the leader has dropped a chunk for its ledgers, which holds up the session's later chunks too. */
        boolean isBlocked;

        Gateway(Link link, long session) {
            this.link = link;
            this.session = session;
        }
    }

    private final Raft raft;
    private final SequencerState committedState;
    private final ChunkCache chunkCache;
    private final BooleanSupplier mayLogBeLost;
    private final BooleanSupplier mayLackRevocation;
    private final Map<Link, Gateway> gateways = new LinkedHashMap<>();

    /** The last check of each link whose answer confirmed nothing. It is answered again as soon as it can be confirmed. */
    private final Map<Link, CheckTokens> unconfirmedChecks = new LinkedHashMap<>();

    private final ByteWriter out = new ByteWriter();
    private @Nullable Proposer proposer;
    private boolean isAdmitting;
    private boolean isTokenCommandWaiting;
    private long deferredBytes;
    private long admissionEpoch;
    private BitSet refusedLedgers = new BitSet();
    private boolean dropsRefusedLedgers;

    GatewayService(
            Raft raft,
            SequencerState committedState,
            ChunkCache chunkCache,
            BooleanSupplier mayLogBeLost,
            BooleanSupplier mayLackRevocation) {
        this.mayLackRevocation = mayLackRevocation;
        this.mayLogBeLost = mayLogBeLost;
        this.chunkCache = chunkCache;
        this.raft = raft;
        this.committedState = committedState;
    }

    /** Starts serving a term as its leader, or stops if newProposer is null. */
    void setProposer(@Nullable Proposer newProposer) {
        proposer = newProposer;
        isTokenCommandWaiting = false;
        deferredBytes = 0;
        for (Gateway gateway : gateways.values()) {
            gateway.reads.clear();
            gateway.replies.clear();
            gateway.commands.clear();
            gateway.deferredChunks.clear();
            gateway.placements.clear();
            gateway.hasTokenUpdate = false;
            sendLeaderState(gateway);
        }
    }

    /** Returns a view of the links on which gateways have sent their hello. */
    Set<Link> getLinks() {
        return gateways.keySet();
    }

    long getDeferredBytes() {
        return deferredBytes;
    }

    void setAdmitting(boolean admits) {
        if (admits != isAdmitting) {
            isAdmitting = admits;
            startAdmissionEpoch();
        }
    }

    /** Tells the gateways to refuse operations of ledgers. If dropsChunks, it also drops the chunks that name one. */
    void setRefusedLedgers(BitSet ledgers, boolean dropsChunks) {
        boolean mayUnblock = dropsRefusedLedgers && !(dropsChunks && ledgers.equals(refusedLedgers));
        if (mayUnblock && gateways.values().stream().anyMatch(gateway -> gateway.isBlocked)) {
            startAdmissionEpoch();
        }
        refusedLedgers = ledgers;
        dropsRefusedLedgers = dropsChunks;
    }

    void onMessage(Link link, MessageType type, ByteReader message) {
        if (type == MessageType.HELLO) {
            GatewayHello hello = SchemaMessages.parseBody(GatewayHello.parser(), message);
            Gateway sender = gateways.computeIfAbsent(link, _ -> new Gateway(link, hello.getSession()));
            sender.tableChecksum = hello.getTableChecksum();
            sender.hasTokenUpdate = false;
            sender.sentQuotas = AccountQuotas.NONE;
            return;
        }
        if (type == MessageType.CHECK_TOKENS) {
            CheckTokens check = SchemaMessages.parseBody(CheckTokens.parser(), message);
            Gateway sender = gateways.get(link);
            if (sender != null && !sender.hasTokenUpdate) {
                sender.tableChecksum = check.getTableChecksum();
            }
            if (sender != null && proposer == null && !raft.isCurrent()) {
                // Without a leader, only this tells the gateway the branch of the last committed positions.
                sendLeaderState(sender);
            }
            answerTokenCheck(link, check);
            return;
        }
        Gateway gateway = gateways.get(link);
        if (gateway == null || proposer == null) {
            return;
        }
        switch (type) {
            case APPEND_CHUNK -> onChunk(gateway, proposer, SubmittedChunk.decode(message));
            case READ_INDEX -> gateway.reads.add(new PendingRead(message.readVarint(), raft.requestRound()));
            case COMMAND -> {
                ExecuteCommand request = SchemaMessages.parseBody(ExecuteCommand.parser(), message);
                gateway.commands.add(new DeferredCommand(
                        request.getRequestId(),
                        AdminCommand.fromRequest(request),
                        raft.getClockRounds().startRound()));
                executeCommands(gateway, proposer);
            }
            default -> throw new MalformedDataException("unknown gateway message type=" + type);
        }
    }

    void onClosed(Link link) {
        gateways.remove(link);
        unconfirmedChecks.remove(link);
    }

    /** Queues a committed placement for the session's gateway. */
    void onPlacement(long session, Placement placement) {
        if (proposer == null) {
            return;
        }
        for (Gateway gateway : gateways.values()) {
            if (gateway.session == session) {
                placement.encode(gateway.placements);
            }
        }
    }

    /** Executes the commands that no longer wait, and then offers the chunks that were deferred for them. */
    void executeDeferredCommands(Proposer currentProposer) {
        refuseExpiredChunks(currentProposer);
        isTokenCommandWaiting = false;
        for (Gateway gateway : gateways.values()) {
            executeCommands(gateway, currentProposer);
        }
        if (deferredBytes > 0 && !isTokenCommandWaiting) {
            deferredBytes = 0;
            for (Gateway gateway : gateways.values()) {
                while (!gateway.deferredChunks.isEmpty()) {
                    offerChunk(gateway, currentProposer, gateway.deferredChunks.removeFirst());
                }
            }
        }
    }

    void sendOutput(long nowNanos, boolean answersReads) {
        if (!unconfirmedChecks.isEmpty() && !mayLackRevocation.getAsBoolean()) {
            new LinkedHashMap<>(unconfirmedChecks).forEach(this::answerTokenCheck);
        }
        if (proposer == null) {
            return;
        }
        for (Gateway gateway : gateways.values()) {
            if (nowNanos >= gateway.nextHeartbeatNanos) {
                gateway.nextHeartbeatNanos = nowNanos + GatewayProtocol.HEARTBEAT_INTERVAL_NANOS;
                sendLeaderState(gateway);
            }
            if (!gateway.placements.isEmpty()) {
                gateway.link.send(
                        MessageType.PLACEMENTS.startMessage(out.clear()).writeBytes(gateway.placements));
                gateway.placements.clear();
            }
            if (gateway.link.getQueuedBytes() > MAX_QUEUED_BYTES) {
                continue;
            }
            // Token replies wait for a commit in this term, because until then the table could lack a revocation that
            // an earlier leader committed.
            if (raft.hasCommittedInTerm()) {
                sendTokenReplies(gateway);
            }
            if (answersReads) {
                sendReadPosition(gateway);
            } else {
                // Only the last read request is kept, because the answer to the last request covers the earlier ones.
                while (gateway.reads.size() > 1) {
                    gateway.reads.removeFirst();
                }
            }
        }
    }

    private void startAdmissionEpoch() {
        admissionEpoch++;
        for (Gateway gateway : gateways.values()) {
            gateway.isBlocked = false;
            gateway.nextHeartbeatNanos = 0;
        }
    }

    private void onChunk(Gateway gateway, Proposer currentProposer, SubmittedChunk submitted) {
        if (!submitted.recipients().isEmpty()) {
            chunkCache.addCopy(new ChunkCopy(submitted.recipients(), submitted.chunk()));
        }
        Placement placement = committedState
                .getSessions()
                .findPlacement(gateway.session, submitted.chunk().sequenceNumber());
        if (placement != null) {
            placement.encode(gateway.placements);
        } else if (dropsRefusedLedgers && submitted.ledgers().intersects(refusedLedgers)) {
            gateway.isBlocked = true;
        } else if (isAdmitting && isTokenCommandWaiting) {
            gateway.deferredChunks.add(submitted);
            deferredBytes += submitted.chunk().length();
        } else if (isAdmitting) {
            offerChunk(gateway, currentProposer, submitted);
        }
    }

    private void offerChunk(Gateway gateway, Proposer currentProposer, SubmittedChunk submitted) {
        long[] revokedIds = currentProposer.offerChunk(gateway.link.getPeer(), submitted);
        if (revokedIds.length > 0) {
            ByteWriter reply = SchemaMessages.encodeMessage(ChunkRefused.newBuilder()
                    .setSequenceNumber(submitted.chunk().sequenceNumber())
                    .addAllRevokedTokenIds(Arrays.stream(revokedIds).boxed().toList())
                    .setEvictionLimitPosition(currentProposer.getEvictionLimitPosition())
                    .build());
            gateway.replies.add(new PendingReply(reply, currentProposer.getLastIndex(), raft.requestRound()));
        }
    }

    private void refuseExpiredChunks(Proposer currentProposer) {
        for (SubmittedChunk expired; (expired = currentProposer.pollExpiredChunk()) != null; ) {
            for (Gateway gateway : gateways.values()) {
                if (gateway.session == expired.chunk().session()) {
                    offerChunk(gateway, currentProposer, expired);
                }
            }
        }
    }

    private void executeCommands(Gateway gateway, Proposer currentProposer) {
        while (!gateway.commands.isEmpty() && !mayLogBeLost.getAsBoolean()) {
            DeferredCommand deferred = gateway.commands.getFirst();
            if (!currentProposer.canAppendCommand(deferred.command, deferred.clockRound)) {
                isTokenCommandWaiting |= deferred.command.entryType() == SequencerState.TOKEN_ENTRY;
                return;
            }
            gateway.commands.removeFirst();
            onCommand(gateway, currentProposer, deferred.requestId, deferred.command);
        }
    }

    private void onCommand(Gateway gateway, Proposer currentProposer, long requestId, AdminCommand command) {
        var reply = CommandDone.newBuilder().setRequestId(requestId);
        Reply.Failure refusal = currentProposer.executeCommand(command);
        if (refusal != null) {
            var body = new ByteWriter();
            refusal.encodeBody(body);
            reply.setRefusal(SchemaMessages.toField(body));
        }
        gateway.replies.add(new PendingReply(
                SchemaMessages.encodeMessage(reply.build()), currentProposer.getLastIndex(), raft.requestRound()));
    }

    private void answerTokenCheck(Link link, CheckTokens check) {
        unconfirmedChecks.remove(link);
        if (!raft.isCurrent() || link.getQueuedBytes() > MAX_QUEUED_BYTES) {
            return;
        }
        TokenTable tokens = committedState.getTokens();
        boolean isUnknown = mayLackRevocation.getAsBoolean();
        var reply = TokenVersion.newBuilder().setCheckNanos(check.getCheckNanos());
        if (isUnknown) {
            unconfirmedChecks.put(link, check);
        } else {
            reply.setTableVersion(tokens.getVersion())
                    .setBranchId(committedState.getLogBranches().getCurrentId());
            if (tokens.getVersion() > check.getTableVersion()) {
                reply.setUpdate(TokenUpdates.createUpdate(tokens, check.getTableChecksum()));
            }
        }
        MessageFragments.sendMessage(link, SchemaMessages.encodeMessage(reply.build()));
    }

    private void sendLeaderState(Gateway gateway) {
        // A leader sends its proposer's state, because the gateway must know this term's branch before it sends a
        // chunk, although it may not be committed yet.
        SequencerState state = proposer == null ? committedState : proposer.getState();
        ByteString newQuotas = ByteString.EMPTY;
        if (proposer != null && !state.getAccountQuotas().equals(gateway.sentQuotas)) {
            gateway.sentQuotas = state.getAccountQuotas();
            newQuotas = SchemaMessages.toField(gateway.sentQuotas.encode(new ByteWriter()));
        }
        LeaderState message = LeaderState.newBuilder()
                .setAccountQuotas(newQuotas)
                .setTerm(raft.getTerm())
                .setClockMillis(proposer == null ? 0 : raft.getClockRounds().estimateEpochMillis())
                .setIsLeader(proposer != null)
                .setAdmissionEpoch(isAdmitting && !gateway.isBlocked ? admissionEpoch : 0)
                .setCommittedPosition(committedState.getPosition())
                .addAllRefusedLedgers(refusedLedgers.stream().boxed().toList())
                .addAllBranches(state.getLogBranches().toProto())
                .build();
        MessageFragments.sendMessage(gateway.link, SchemaMessages.encodeMessage(message));
    }

    private void sendTokenReplies(Gateway gateway) {
        TokenTable tokens = committedState.getTokens();
        if (!gateway.hasTokenUpdate || tokens.getChecksum() != gateway.tableChecksum) {
            MessageFragments.sendMessage(
                    gateway.link,
                    SchemaMessages.encodeMessage(TokenUpdates.createUpdate(tokens, gateway.tableChecksum)));
            gateway.tableChecksum = tokens.getChecksum();
            gateway.hasTokenUpdate = true;
        }
        while (!gateway.replies.isEmpty()
                && gateway.replies.getFirst().index <= raft.getCommitIndex()
                && raft.isRoundConfirmed(gateway.replies.getFirst().round)) {
            MessageFragments.sendMessage(gateway.link, gateway.replies.removeFirst().message);
        }
    }

    private void sendReadPosition(Gateway gateway) {
        PendingRead confirmed = null;
        while (!gateway.reads.isEmpty() && raft.isRoundConfirmed(gateway.reads.getFirst().round)) {
            confirmed = gateway.reads.removeFirst();
        }
        if (confirmed != null) {
            MessageType.READ_POSITION.startMessage(out.clear()).writeVarint(confirmed.requestId);
            gateway.link.send(out.writeVarint(committedState.getPosition()));
        }
    }
}
