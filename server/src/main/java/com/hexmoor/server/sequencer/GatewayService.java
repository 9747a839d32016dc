package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.auth.TokenCommand;
import com.hexmoor.server.auth.TokenTable;
import com.hexmoor.server.chunks.ChunkCache;
import com.hexmoor.server.chunks.ChunkCopy;
import com.hexmoor.server.raft.Raft;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.sequencer.SessionTable.Placement;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sequencer's side of {@link GatewayProtocol}. Requests die with the term; the gateway resends them. */
final class GatewayService {
    /** A request that waits for a heartbeat round, or for the commit of an index. */
    private record PendingRequest(long requestId, long threshold) {}

    private static final class Gateway {
        final Link link;
        final long session;
        final ByteWriter placements = new ByteWriter();
        final ArrayDeque<PendingRequest> reads = new ArrayDeque<>();
        final ArrayDeque<PendingRequest> commands = new ArrayDeque<>();

        @Nullable
        TokenTable sentTokens;

        long nextHeartbeatNanos;

        Gateway(Link link, long session) {
            this.link = link;
            this.session = session;
        }
    }

    private final Raft raft;
    private final SequencerState committedState;
    private final ChunkCache chunkCache;
    private final Map<Link, Gateway> gateways = new LinkedHashMap<>();
    private final ByteWriter out = new ByteWriter();
    private @Nullable Proposer proposer;
    private boolean isAdmitting;
    private long admissionEpoch;

    GatewayService(Raft raft, SequencerState committedState, ChunkCache chunkCache) {
        this.chunkCache = chunkCache;
        this.raft = raft;
        this.committedState = committedState;
    }

    /** Starts serving a term as its leader, or stops if newProposer is null. */
    void setProposer(@Nullable Proposer newProposer) {
        proposer = newProposer;
        for (Gateway gateway : gateways.values()) {
            gateway.reads.clear();
            gateway.commands.clear();
            gateway.placements.clear();
            gateway.sentTokens = null;
            sendLeaderState(gateway);
        }
    }

    void setAdmitting(boolean admits) {
        if (admits != isAdmitting) {
            isAdmitting = admits;
            admissionEpoch++;
            gateways.values().forEach(gateway -> gateway.nextHeartbeatNanos = 0);
        }
    }

    void onMessage(Link link, int type, ByteReader message) {
        if (type == GatewayProtocol.HELLO) {
            long session = message.readLong();
            gateways.computeIfAbsent(link, _ -> new Gateway(link, session)).sentTokens = null;
            return;
        }
        if (type == GatewayProtocol.CHECK_TOKENS) {
            answerTokenCheck(link, message.readLong(), message.readVarint());
            return;
        }
        Gateway gateway = gateways.get(link);
        if (gateway == null || proposer == null) {
            return;
        }
        switch (type) {
            case GatewayProtocol.APPEND_CHUNK -> onChunk(gateway, proposer, SubmittedChunk.decode(message));
            case GatewayProtocol.READ_INDEX ->
                gateway.reads.add(new PendingRequest(message.readVarint(), raft.requestRound()));
            case GatewayProtocol.TOKEN_COMMAND ->
                gateway.commands.add(new PendingRequest(
                        message.readVarint(), proposer.appendTokenCommand(TokenCommand.decode(message))));
            default -> throw new MalformedDataException("unknown gateway message type=" + type);
        }
    }

    void onClosed(Link link) {
        gateways.remove(link);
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

    void sendOutput(long nowNanos, boolean answersReads) {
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
                        out.clear().writeByte(GatewayProtocol.PLACEMENTS).writeBytes(gateway.placements));
                gateway.placements.clear();
            }
            // Until then the table could lack a revocation that an earlier leader committed.
            if (raft.hasCommittedInTerm()) {
                sendTokenReplies(gateway);
            }
            if (answersReads) {
                sendReadPosition(gateway);
            } else {
                gateway.reads.clear();
            }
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
        } else if (isAdmitting) {
            currentProposer.offerChunk(submitted);
        }
    }

    private void answerTokenCheck(Link link, long checkNanos, long gatewayVersion) {
        if (!raft.isCurrent()) {
            return;
        }
        TokenTable tokens = committedState.getTokens();
        out.clear()
                .writeByte(GatewayProtocol.TOKEN_VERSION)
                .writeLong(checkNanos)
                .writeVarint(tokens.getVersion());
        if (tokens.getVersion() > gatewayVersion) {
            tokens.encode(out);
        }
        link.send(out);
    }

    private void sendLeaderState(Gateway gateway) {
        out.clear().writeByte(GatewayProtocol.LEADER_STATE).writeVarint(raft.getTerm());
        out.writeBoolean(proposer != null).writeVarint(isAdmitting ? admissionEpoch : 0);
        gateway.link.send(out.writeVarint(committedState.getPosition()));
    }

    private void sendTokenReplies(Gateway gateway) {
        TokenTable tokens = committedState.getTokens();
        if (!tokens.equals(gateway.sentTokens)) {
            gateway.sentTokens = tokens;
            tokens.encode(out.clear().writeByte(GatewayProtocol.TOKEN_TABLE));
            gateway.link.send(out);
        }
        while (!gateway.commands.isEmpty() && gateway.commands.getFirst().threshold <= raft.getCommitIndex()) {
            out.clear().writeByte(GatewayProtocol.TOKEN_COMMAND_DONE);
            gateway.link.send(out.writeVarint(gateway.commands.removeFirst().requestId));
        }
    }

    private void sendReadPosition(Gateway gateway) {
        PendingRequest confirmed = null;
        while (!gateway.reads.isEmpty() && raft.isRoundConfirmed(gateway.reads.getFirst().threshold)) {
            confirmed = gateway.reads.removeFirst();
        }
        if (confirmed != null) {
            out.clear().writeByte(GatewayProtocol.READ_POSITION).writeVarint(confirmed.requestId);
            gateway.link.send(out.writeVarint(committedState.getPosition()));
        }
    }
}
