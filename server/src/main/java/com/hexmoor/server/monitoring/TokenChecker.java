package com.hexmoor.server.monitoring;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.process.net.ClientConnector;
import com.hexmoor.server.process.net.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Checks the tokens of metrics and status requests. Gateways accept or refuse them. While none answers, the sequencers
 * still report revocations.
 */
public final class TokenChecker {
    enum TokenVerdict {
        /** The token may read the log, and so anything derived from it. */
        READS_LOG,
        /** The token is valid and unscoped, but only for monitoring. */
        RESTRICTED,
        /** The token is valid and scoped, so it is a member's, which sees no server path or exception. */
        SCOPED,
        INVALID,
        /** No gateway with a current token table has answered. */
        UNKNOWN
    }

    private static final int MAX_TOKEN_LENGTH = 1024;
    private static final int MAX_ASKED_GATEWAYS = 3;
    private static final long ANSWER_TIMEOUT_MILLIS = 1000;

    private final Supplier<ClusterConfig> cluster;
    private final NodeConfig self;
    private final ClientConnector connector;
    private final BooleanSupplier isLeaseExpired;
    private final Executor executor;
    private final BiFunction<Integer, String, CompletableFuture<TokenVerdict>> sendRequest;
    private final LongSupplier nanoClock;
    private final VerdictCache verdicts = new VerdictCache();

    /** The number, modulo the count of gateways, of the one that is asked first. */
    private volatile int firstGateway;

    public TokenChecker(
            Transport transport,
            NodeConfig self,
            ClientConnector connector,
            BooleanSupplier isLeaseExpired,
            ControlClient control) {
        this(
                transport::getCluster,
                transport.getLoop().getEventLoop(),
                self,
                connector,
                isLeaseExpired,
                control::checkToken,
                System::nanoTime);
    }

    TokenChecker(
            Supplier<ClusterConfig> cluster,
            Executor executor,
            NodeConfig self,
            ClientConnector connector,
            BooleanSupplier isLeaseExpired,
            BiFunction<Integer, String, CompletableFuture<TokenVerdict>> sendRequest,
            LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.cluster = cluster;
        this.executor = executor;
        this.self = self;
        this.connector = connector;
        this.isLeaseExpired = isLeaseExpired;
        this.sendRequest = sendRequest;
        firstGateway = self.index();
    }

    /** Blocks for a few seconds at most. */
    TokenVerdict check(String token) {
        if (token.length() > MAX_TOKEN_LENGTH) {
            return TokenVerdict.INVALID;
        }
        TokenVerdict verdict = askGateways(token, checkLocally(token).join());
        if (verdict == TokenVerdict.UNKNOWN && isRevokedAtAnySequencer(token)) {
            verdict = TokenVerdict.INVALID;
        }
        return verdicts.resolveVerdict(TokenSecrets.hashSecret(token), verdict, nanoClock.getAsLong());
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
                    verdict.complete(
                            isLeaseExpired.getAsBoolean()
                                    ? TokenVerdict.UNKNOWN
                                    : classifyToken(Welcome.decode(frame)));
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

    private static TokenVerdict classifyToken(Welcome welcome) {
        if (!welcome.scope().isEmpty()) {
            return TokenVerdict.SCOPED;
        }
        return welcome.role().includes(TokenRole.READ) ? TokenVerdict.READS_LOG : TokenVerdict.RESTRICTED;
    }

    private boolean isRevokedAtAnySequencer(String token) {
        List<CompletableFuture<TokenVerdict>> answers = cluster.get().findNodes(Role.SEQUENCER).stream()
                .map(sequencer -> askNode(sequencer, token))
                .toList();
        return answers.stream().anyMatch(answer -> answer.join() == TokenVerdict.INVALID);
    }

    private CompletableFuture<TokenVerdict> askNode(NodeConfig node, String token) {
        return sendRequest
                .apply(node.index(), token)
                .orTimeout(ANSWER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> TokenVerdict.UNKNOWN);
    }

    /** Returns the first verdict other than UNKNOWN, starting with localVerdict. */
    private TokenVerdict askGateways(String token, TokenVerdict localVerdict) {
        if (localVerdict != TokenVerdict.UNKNOWN) {
            return localVerdict;
        }
        List<NodeConfig> gateways = cluster.get().findNodes(Role.GATEWAY).stream()
                .filter(gateway -> gateway.index() != self.index())
                .toList();
        int start = firstGateway;
        for (int attempt = 0; attempt < Math.min(gateways.size(), MAX_ASKED_GATEWAYS); attempt++) {
            NodeConfig gateway = gateways.get((start + attempt) % gateways.size());
            TokenVerdict verdict = askNode(gateway, token).join();
            if (verdict != TokenVerdict.UNKNOWN) {
                return verdict;
            }
            firstGateway = (start + attempt + 1) % gateways.size();
        }
        return TokenVerdict.UNKNOWN;
    }
}
