package com.hexmoor.server.gateway.connection;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.sequencing.HistoryChecks;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;

/** Keeps the clients' connections, authenticates them, and passes on the frames of the authenticated ones. */
public final class ClientConnections {

    /** What a deferred frame costs beyond its bytes. */
    private static final int DEFERRED_FRAME_OVERHEAD_BYTES = 64;

    private static final long REVOCATION_REPLY_NANOS = 100_000_000;
    private static final String INVALID_TOKEN_MESSAGE = "the token is unknown or revoked, or has expired";

    /** Handles the calls of authenticated clients. Each frame is positioned after its type byte. */
    public interface CallHandler {
        void onSubmit(ClientConnection connection, ByteReader frame);

        void onRequest(ClientConnection connection, ByteReader frame);

        void onResume(ClientConnection connection);
    }

    private final NodeRuntime runtime;
    private final GatewaySettings settings;
    private final SequencerClient sequencer;
    private final Timers timers;
    private final ClientOutput output;
    private final CallHandler calls;
    private final Long2ObjectHashMap<PrincipalUsage> usageByPrincipal = new Long2ObjectHashMap<>();
    private final Map<Link, ClientConnection> connections = new LinkedHashMap<>();
    private final Set<ClientConnection> deferringConnections = new LinkedHashSet<>();
    private List<String> endpoints;
    private long deferredBytes;

    public ClientConnections(
            NodeRuntime runtime,
            GatewaySettings settings,
            SequencerClient sequencer,
            Timers timers,
            ClientOutput output,
            CallHandler calls) {
        this.calls = calls;
        this.runtime = runtime;
        endpoints = listEndpoints(runtime.getCluster());
        this.settings = settings;
        this.sequencer = sequencer;
        this.timers = timers;
        this.output = output;

        runtime.registerMetric("hexmoor_gateway_connections", "Open client connections", connections::size);
    }

    public void onFrame(Link link, ByteReader frame) {
        handleFrame(connections.computeIfAbsent(link, ClientConnection::new), frame);
    }

    public void onClosed(Link link) {
        ClientConnection connection = connections.remove(link);
        if (connection != null) {
            connection.state = ClientConnection.State.ENDED;
        }
    }

    /** Tells the clients of new ledgers and gateways. */
    public void onClusterChanged(ClusterConfig previous) {
        endpoints = listEndpoints(runtime.getCluster());
        if (!endpoints.equals(listEndpoints(previous))
                || !runtime.getCluster().ledgers().equals(previous.ledgers())) {
            connections.values().stream()
                    .filter(ClientConnection::isOpen)
                    .toList()
                    .forEach(this::sendWelcome);
        }
    }

    /** Ends the connections whose history marks the log no longer has. Their clients then present those marks again.
     * If there are any, refuseUnsentOperations runs first. */
    public void endRolledBackConnections(Runnable refuseUnsentOperations) {
        List<ClientConnection> rolledBack = connections.values().stream()
                .filter(connection -> connection.isOpen()
                        && !connection.awaitsHistoryCheck
                        && connection.historyMark != null
                        && !sequencer.getHistory().hasBranchOf(connection.historyMark))
                .toList();
        if (!rolledBack.isEmpty()) {
            refuseUnsentOperations.run();
        }
        rolledBack.forEach(connection ->
                output.endConnection(connection, ErrorCode.SEQUENCER_UNAVAILABLE, "the log was rolled back"));
    }

    /** Ends the connections whose tokens are revoked in table, or have expired. */
    public void endRevokedConnections(TokenTable table) {
        for (ClientConnection connection : connections.values()) {
            if (connection.isOpen()
                    && (table.findValidToken(connection.getToken().hash()) == null
                            || connection.getToken().isExpired(sequencer.getTokenTimeMillis()))) {
                connection.isRevoked = true;
                if (connection.readPermits[PermitKind.QUERIES.getIndex()] == 0) {
                    endRevokedConnection(connection);
                } else {
                    // The connection ends after a delay, because the pending request may be this very revocation, whose
                    // reply follows the table.
                    timers.scheduleAt(
                            runtime.getNanoTime() + REVOCATION_REPLY_NANOS, () -> endRevokedConnection(connection));
                }
            }
        }
    }

    private void endRevokedConnection(ClientConnection connection) {
        boolean isExpired = connection.getToken().isExpired(sequencer.getTokenTimeMillis());
        output.endConnection(
                connection,
                ErrorCode.UNAUTHENTICATED,
                isExpired ? "the token has expired" : "the token has been revoked");
    }

    private void handleFrame(ClientConnection connection, ByteReader frame) {
        try {
            switch (connection.state) {
                case OPEN -> {
                    if (connection.awaitsHistoryCheck) {
                        deferFrame(connection, frame);
                    } else {
                        dispatchFrame(connection, frame);
                    }
                }
                case AWAITING_HELLO -> startAuthentication(connection, frame);
                case AUTHENTICATING -> deferFrame(connection, frame);
                case ENDED -> {}
            }
        } catch (MalformedDataException e) {
            output.endConnection(connection, ErrorCode.INVALID_REQUEST, "malformed frame: " + e.getMessage());
        }
    }

    private void dispatchFrame(ClientConnection connection, ByteReader frame) {
        if (connection.isRevoked) {
            endRevokedConnection(connection);
            return;
        }
        if (frame.getRemaining() > FrameLimits.MAX_CLIENT_FRAME_BYTES) {
            throw new MalformedDataException(
                    "length=" + frame.getRemaining() + " exceeds " + FrameLimits.MAX_CLIENT_FRAME_BYTES + " bytes");
        }
        int type = frame.readByte();
        if (connection.historyLoss != null && (type == FrameType.SUBMIT || type == FrameType.REQUEST)) {
            refuseCalls(connection, type, frame, connection.historyLoss);
            return;
        }
        switch (type) {
            case FrameType.SUBMIT -> calls.onSubmit(connection, frame);
            case FrameType.REQUEST -> calls.onRequest(connection, frame);
            case FrameType.HISTORY_MARK -> checkHistory(connection, HistoryMark.decode(frame));
            case FrameType.PING -> output.sendPong(connection);
            case FrameType.RESUME -> calls.onResume(connection);
            default -> throw new MalformedDataException("unexpected type=" + type);
        }
    }

    private void checkHistory(ClientConnection connection, HistoryMark mark) {
        if (connection.historyMark == null) {
            throw new MalformedDataException("a history mark needs a HELLO with tracksHistory");
        }
        connection.historyMark = mark;
        connection.awaitsHistoryCheck = true;
        HistoryChecks.checkMark(sequencer, mark, refusal -> {
            if (refusal != null && refusal.code().isRetryable()) {
                output.endConnection(connection, refusal.code(), refusal.message());
            } else if (refusal != null) {
                connection.historyLoss = refusal;
            }
            connection.awaitsHistoryCheck = false;
            handleDeferredFrames(connection);
        });
    }

    private void refuseCalls(ClientConnection connection, int type, ByteReader frame, Reply.Failure refusal) {
        if (type == FrameType.REQUEST) {
            output.sendReply(connection, frame.readVarint(), refusal);
            return;
        }
        var submitted = new QueuedFrame(frame, 0, 0);
        for (int index = 0; index < submitted.itemCount; index++) {
            output.addError(connection, submitted.firstOperationNumber + index, refusal);
        }
        output.flushLargeResults(connection);
    }

    private void startAuthentication(ClientConnection connection, ByteReader frame) {
        if (frame.readByte() != FrameType.HELLO) {
            output.endConnection(connection, ErrorCode.UNAUTHENTICATED, "the first frame must be HELLO");
            return;
        }
        Hello hello = Hello.decode(frame);
        if (hello.version() != Hello.VERSION) {
            String message = "protocol version=" + hello.version() + " is not supported; use " + Hello.VERSION;
            output.endConnection(connection, ErrorCode.UNSUPPORTED_VERSION, message);
            return;
        }
        connection.fences = hello.fencesRefusals() ? new RefusalFences() : null;
        connection.historyMark = hello.tracksHistory() ? HistoryMark.NONE : null;
        String hash = TokenSecrets.hashSecret(hello.token());
        TokenTable table = sequencer.getTokenTable();
        Token token = table == null ? null : table.findByHash(hash);
        if (token != null && (token.revoked() || token.isExpired(sequencer.getTokenTimeMillis()))) {
            output.endConnection(connection, ErrorCode.UNAUTHENTICATED, INVALID_TOKEN_MESSAGE);
        } else if (!acceptToken(connection, hash)) {
            // The token may have just been created elsewhere. The leader's table precedes its answer to this request.
            connection.state = ClientConnection.State.AUTHENTICATING;
            sequencer.requestReadPosition(position -> finishAuthentication(connection, hash, position));
        }
    }

    private boolean acceptToken(ClientConnection connection, String hash) {
        TokenTable table = sequencer.getTokenTable();
        Token token = table == null ? null : table.findValidToken(hash);
        if (token == null || token.isExpired(sequencer.getTokenTimeMillis())) {
            return false;
        }
        connection.markAuthenticated(
                token, usageByPrincipal.computeIfAbsent(token.principalNumber(), (long _) -> new PrincipalUsage()));
        sendWelcome(connection);
        return true;
    }

    private void sendWelcome(ClientConnection connection) {
        Token token = connection.getToken();
        ClusterConfig cluster = runtime.getCluster();
        output.sendWelcome(
                connection,
                new Welcome(
                        cluster.ledgers(),
                        token.principal(),
                        token.role(),
                        token.scope().ranges(),
                        endpoints,
                        cluster.clusterId().toString()));
    }

    private static List<String> listEndpoints(ClusterConfig cluster) {
        return cluster.findNodes(Role.GATEWAY).stream()
                .map(node -> node.formatAddress(node.clientPort()))
                .toList();
    }

    private void finishAuthentication(ClientConnection connection, String hash, long readPosition) {
        if (connection.state == ClientConnection.State.AUTHENTICATING && !acceptToken(connection, hash)) {
            if (readPosition == SequencerClient.NO_POSITION) {
                String message = "this gateway does not know the token, and no sequencer leader answers";
                output.endConnection(connection, ErrorCode.SEQUENCER_UNAVAILABLE, message);
            } else {
                output.endConnection(connection, ErrorCode.UNAUTHENTICATED, INVALID_TOKEN_MESSAGE);
            }
        }
        handleDeferredFrames(connection);
    }

    private void handleDeferredFrames(ClientConnection connection) {
        List<ByteReader> frames = List.copyOf(connection.deferredFrames);
        releaseDeferredFrames(connection);
        frames.forEach(frame -> handleFrame(connection, frame));
    }

    private void releaseDeferredFrames(ClientConnection connection) {
        deferringConnections.remove(connection);
        connection.deferredFrames.clear();
        deferredBytes -= connection.deferredBytes;
        connection.deferredBytes = 0;
    }

    private void deferFrame(ClientConnection connection, ByteReader frame) {
        int byteCount = frame.getArray().length + DEFERRED_FRAME_OVERHEAD_BYTES;
        deferringConnections.add(connection);
        connection.deferredFrames.add(frame);
        connection.deferredBytes += byteCount;
        deferredBytes += byteCount;
        if (deferredBytes > settings.maxBufferedBytes()) {
            // The largest holds at least byteCount, so ending it restores the limit.
            ClientConnection largest =
                    Collections.max(deferringConnections, Comparator.comparingLong(holder -> holder.deferredBytes));
            String message = "input that awaits authentication exceeds " + settings.maxBufferedBytes() + " bytes";
            output.endConnection(largest, ErrorCode.OVERLOADED, message);
            releaseDeferredFrames(largest);
        }
    }
}
