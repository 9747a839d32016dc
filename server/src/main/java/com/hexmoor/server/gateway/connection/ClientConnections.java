package com.hexmoor.server.gateway.connection;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.admission.ActivePrincipals;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.read.RequestHandler;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.gateway.submission.SubmissionQueues;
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

    /** What a held frame costs beyond its bytes. */
    private static final int HELD_FRAME_OVERHEAD_BYTES = 64;

    private static final long REVOCATION_REPLY_NANOS = 100_000_000;
    private static final String INVALID_TOKEN_MESSAGE = "the token is unknown or revoked";

    private final NodeRuntime runtime;
    private final GatewaySettings settings;
    private final SequencerClient sequencer;
    private final Timers timers;
    private final ClientOutput output;
    private final SubmissionQueues submissions;
    private final RequestHandler requests;
    private final ActivePrincipals activePrincipals;
    private final Long2ObjectHashMap<PrincipalUsage> usageByPrincipal = new Long2ObjectHashMap<>();
    private final Map<Link, ClientConnection> connections = new LinkedHashMap<>();
    private final Set<ClientConnection> holdingConnections = new LinkedHashSet<>();
    private List<String> endpoints;
    private long heldBytes;

    public ClientConnections(
            NodeRuntime runtime,
            GatewaySettings settings,
            SequencerClient sequencer,
            Timers timers,
            ClientOutput output,
            SubmissionQueues submissions,
            RequestHandler requests,
            ActivePrincipals activePrincipals) {
        this.activePrincipals = activePrincipals;
        this.runtime = runtime;
        endpoints = listEndpoints(runtime.getCluster());
        this.settings = settings;
        this.sequencer = sequencer;
        this.timers = timers;
        this.output = output;
        this.submissions = submissions;
        this.requests = requests;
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

    /** Ends the connections whose tokens are revoked in table. */
    public void endRevokedConnections(TokenTable table) {
        for (ClientConnection connection : connections.values()) {
            if (connection.isOpen()
                    && table.findValidToken(connection.getToken().hash()) == null) {
                connection.isRevoked = true;
                if (connection.readPermits[PermitKind.QUERIES.getIndex()] == 0) {
                    endRevokedConnection(connection);
                } else {
                    // The pending request may be this very revocation, whose reply follows the table.
                    timers.scheduleAt(
                            runtime.getNanoTime() + REVOCATION_REPLY_NANOS, () -> endRevokedConnection(connection));
                }
            }
        }
    }

    private void endRevokedConnection(ClientConnection connection) {
        output.endConnection(connection, ErrorCode.UNAUTHENTICATED, "the token has been revoked");
    }

    private void handleFrame(ClientConnection connection, ByteReader frame) {
        try {
            switch (connection.state) {
                case OPEN -> dispatchFrame(connection, frame);
                case AWAITING_HELLO -> startAuthentication(connection, frame);
                case AUTHENTICATING -> holdFrame(connection, frame);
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
        if (type == FrameType.SUBMIT || type == FrameType.REQUEST) {
            activePrincipals.onClientCall(connection.getToken().principalNumber(), runtime.getNanoTime());
        }
        switch (type) {
            case FrameType.SUBMIT -> submissions.onSubmit(connection, frame);
            case FrameType.REQUEST -> requests.onRequest(connection, frame);
            case FrameType.PING -> output.sendPong(connection);
            case FrameType.RESUME -> submissions.onResume(connection);
            default -> throw new MalformedDataException("unexpected type=" + type);
        }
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
        String hash = TokenSecrets.hashSecret(hello.token());
        TokenTable table = sequencer.getTokenTable();
        Token token = table == null ? null : table.findByHash(hash);
        if (token != null && token.revoked()) {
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
        if (token == null) {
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
                        endpoints));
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
        connection.heldFrames.forEach(frame -> handleFrame(connection, frame));
        releaseHeldFrames(connection);
    }

    private void releaseHeldFrames(ClientConnection connection) {
        holdingConnections.remove(connection);
        connection.heldFrames.clear();
        heldBytes -= connection.heldBytes;
        connection.heldBytes = 0;
    }

    private void holdFrame(ClientConnection connection, ByteReader frame) {
        int byteCount = frame.getArray().length + HELD_FRAME_OVERHEAD_BYTES;
        holdingConnections.add(connection);
        connection.heldFrames.add(frame);
        connection.heldBytes += byteCount;
        heldBytes += byteCount;
        if (heldBytes > settings.maxBufferedBytes()) {
            // The largest holds at least byteCount, so ending it restores the limit.
            ClientConnection largest =
                    Collections.max(holdingConnections, Comparator.comparingLong(holder -> holder.heldBytes));
            String message = "input that awaits authentication exceeds " + settings.maxBufferedBytes() + " bytes";
            output.endConnection(largest, ErrorCode.OVERLOADED, message);
            releaseHeldFrames(largest);
        }
    }
}
