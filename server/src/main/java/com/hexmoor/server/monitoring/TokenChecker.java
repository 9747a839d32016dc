package com.hexmoor.server.monitoring;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.gateway.TokenSecrets;
import com.hexmoor.server.process.net.ClientConnector;
import com.hexmoor.server.process.net.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Checks the tokens of metrics and status requests. Only gateways hold the token table, so another node asks one, and
 * keeps its last verdict for when none answers: monitoring then continues through an outage of all gateways.
 */
public final class TokenChecker {
    enum TokenVerdict {
        /** The token may read the log, and so anything derived from it. */
        READS_LOG,
        /** The token is valid, but scoped or only for monitoring. */
        RESTRICTED,
        INVALID,
        UNKNOWN
    }

    private static final int MAX_TOKEN_LENGTH = 1024;
    private static final int MAX_ASKED_GATEWAYS = 3;
    private static final long ANSWER_TIMEOUT_MILLIS = 1000;

    private final ClusterConfig cluster;
    private final NodeConfig self;
    private final ClientConnector connector;
    private final Executor executor;
    private final ControlClient control;
    private final Map<String, TokenVerdict> acceptedVerdicts = new ConcurrentHashMap<>();

    public TokenChecker(Transport transport, NodeConfig self, ClientConnector connector, ControlClient control) {
        this.cluster = transport.getCluster();
        this.executor = transport.getLoop().getEventLoop();
        this.self = self;
        this.connector = connector;
        this.control = control;
    }

    /** Blocks for a few seconds at most. */
    TokenVerdict check(String token) {
        if (token.length() > MAX_TOKEN_LENGTH) {
            return TokenVerdict.INVALID;
        }
        TokenVerdict verdict = self.role() == Role.GATEWAY ? checkLocally(token).join() : askGateways(token);
        String hash = TokenSecrets.hashSecret(token);
        switch (verdict) {
            case READS_LOG, RESTRICTED -> acceptedVerdicts.put(hash, verdict);
            case INVALID -> acceptedVerdicts.remove(hash);
            case UNKNOWN -> {}
        }
        return acceptedVerdicts.getOrDefault(hash, verdict);
    }

    /** Authenticates with this process's gateway, as a client would. */
    CompletableFuture<TokenVerdict> checkLocally(String token) {
        if (self.role() != Role.GATEWAY) {
            return CompletableFuture.completedFuture(TokenVerdict.UNKNOWN);
        }
        var verdict = new CompletableFuture<TokenVerdict>();
        ClientConnector.Connection connection = connector.connect(executor, new ClientConnector.Listener() {
            @Override
            public void onFrame(ByteReader frame) {
                if (frame.readByte() == FrameType.WELCOME) {
                    Welcome welcome = Welcome.decode(frame);
                    boolean readsLog = welcome.role().includes(TokenRole.READ)
                            && welcome.scope().isEmpty();
                    verdict.complete(readsLog ? TokenVerdict.READS_LOG : TokenVerdict.RESTRICTED);
                } else {
                    verdict.complete(
                            Reply.Failure.decodeBody(frame).code().isRetryable()
                                    ? TokenVerdict.UNKNOWN
                                    : TokenVerdict.INVALID);
                }
            }

            @Override
            public void onClosed() {
                verdict.complete(TokenVerdict.UNKNOWN);
            }
        });
        var hello = new ByteWriter();
        new Hello(token).encode(hello);
        connection.send(hello.getArray(), 0, hello.getLength());
        verdict.thenRun(connection::close);
        return verdict.completeOnTimeout(TokenVerdict.UNKNOWN, ANSWER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private TokenVerdict askGateways(String token) {
        List<NodeConfig> gateways = cluster.findNodes(Role.GATEWAY);
        ByteWriter request =
                new ByteWriter().writeByte(ControlProtocol.CHECK_TOKEN).writeString(token);
        for (int attempt = 0; attempt < Math.min(gateways.size(), MAX_ASKED_GATEWAYS); attempt++) {
            NodeConfig gateway = gateways.get((self.index() + attempt) % gateways.size());
            TokenVerdict verdict = control.sendRequest(gateway.index(), request)
                    .thenApply(reply -> TokenVerdict.valueOf(reply.readString()))
                    .orTimeout(ANSWER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> TokenVerdict.UNKNOWN)
                    .join();
            if (verdict != TokenVerdict.UNKNOWN) {
                return verdict;
            }
        }
        return TokenVerdict.UNKNOWN;
    }
}
