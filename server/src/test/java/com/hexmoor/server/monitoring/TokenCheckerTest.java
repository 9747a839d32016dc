package com.hexmoor.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.monitoring.TokenChecker.TokenVerdict;
import com.hexmoor.server.process.net.ClientConnector;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenCheckerTest {
    private static final int NO_NODE = -1;

    private ClusterConfig cluster = createCluster(1);
    private long nowNanos;

    @Test
    void findsTheOnlyAnsweringGatewayAmongThoseAddedSinceTheStart() {
        var checker = new TokenChecker(
                () -> cluster,
                Runnable::run,
                cluster.nodes().getFirst(),
                null,
                () -> false,
                (node, _) -> node == cluster.findNodes(Role.GATEWAY).getLast().index()
                        ? CompletableFuture.completedFuture(TokenVerdict.INVALID)
                        : CompletableFuture.failedFuture(new IOException("refused")),
                () -> nowNanos);
        cluster = createCluster(6);

        assertThat(checker.check("token")).isEqualTo(TokenVerdict.UNKNOWN);
        assertThat(checker.check("token")).isEqualTo(TokenVerdict.INVALID);
        assertThat(checker.check("token")).isEqualTo(TokenVerdict.INVALID);
    }

    @ParameterizedTest
    @CsvSource({"INVALID,INVALID", "READS_LOG,READS_LOG", "UNKNOWN,UNKNOWN"})
    void gatewayWithAnExpiredLeaseDefersToAnother(String otherVerdict, TokenVerdict expected) {
        cluster = createCluster(2);
        List<NodeConfig> gateways = cluster.findNodes(Role.GATEWAY);
        var welcome = new ByteWriter();
        new Welcome(List.of("USD"), "member", TokenRole.READ, List.of()).encode(welcome);
        ClientConnector connector = (_, listener) -> new ClientConnector.Connection() {
            @Override
            public void send(byte[] frame, int offset, int length) {
                listener.onFrame(new ByteReader(welcome.toByteArray()));
            }

            @Override
            public void close() {}
        };
        var checker = new TokenChecker(
                () -> cluster,
                Runnable::run,
                gateways.getFirst(),
                connector,
                () -> true,
                (node, _) -> CompletableFuture.completedFuture(
                        TokenVerdict.valueOf(node == gateways.getLast().index() ? otherVerdict : "UNKNOWN")),
                () -> nowNanos);

        assertThat(checker.check("token")).isEqualTo(expected);
    }

    @Test
    void uncheckedTokenSeesNoHashesAndItsUseExtendsNothing() {
        var cache = new VerdictCache();
        long limit = VerdictCache.MAX_AGE_NANOS;

        assertThat(cache.resolveVerdict("hash", TokenVerdict.READS_LOG, 0)).isEqualTo(TokenVerdict.READS_LOG);
        assertThat(cache.resolveVerdict("hash", TokenVerdict.UNKNOWN, limit)).isEqualTo(TokenVerdict.RESTRICTED);

        assertThat(cache.resolveVerdict("hash", TokenVerdict.UNKNOWN, limit + 1))
                .isEqualTo(TokenVerdict.UNKNOWN);
    }

    @Test
    void scopedTokenStaysScopedWhileNoGatewayAnswers() {
        var cache = new VerdictCache();
        cache.resolveVerdict("hash", TokenVerdict.SCOPED, 0);
        assertThat(cache.resolveVerdict("hash", TokenVerdict.UNKNOWN, 1)).isEqualTo(TokenVerdict.SCOPED);
    }

    @Test
    void tokenRevokedJustBeforeAGatewayOutageIsRefused() {
        checkRevocationBeforeOutage(
                false, cluster.findNodes(Role.SEQUENCER).getLast().index(), 0);
    }

    @Test
    void isolatedNodeRefusesARevokedTokenAfter60SecondsOfUse() {
        checkRevocationBeforeOutage(false, NO_NODE, 61);
    }

    @Test
    void revokedTokenThatWasUsedBeforeAGatewayOutageIsRefused() {
        checkRevocationBeforeOutage(true, NO_NODE, 0);
    }

    private void checkRevocationBeforeOutage(boolean isUsedAfterRevocation, int reachableNode, int outageSeconds) {
        var hasOutage = new AtomicBoolean();
        var gatewayVerdict = new AtomicReference<>(TokenVerdict.READS_LOG);
        var checker = new TokenChecker(
                () -> cluster,
                Runnable::run,
                cluster.nodes().getFirst(),
                null,
                () -> false,
                (node, _) -> hasOutage.get() && node != reachableNode
                        ? CompletableFuture.failedFuture(new IOException("refused"))
                        : CompletableFuture.completedFuture(gatewayVerdict.get()),
                () -> nowNanos);
        assertThat(checker.check("token")).isEqualTo(TokenVerdict.READS_LOG);
        gatewayVerdict.set(TokenVerdict.INVALID);
        if (isUsedAfterRevocation) {
            assertThat(checker.check("token")).isEqualTo(TokenVerdict.INVALID);
        }
        hasOutage.set(true);
        for (int second = 0; second < outageSeconds; second++) {
            checker.check("token");
            nowNanos += 1_000_000_000;
        }

        assertThat(checker.check("token"))
                .as("the verdict on a revoked token")
                .isIn(TokenVerdict.INVALID, TokenVerdict.UNKNOWN);
    }

    private static ClusterConfig createCluster(int gatewayCount) {
        return new Topology(List.of("USD"), 1, gatewayCount, 0)
                .createCluster(new UUID(0, 1), "", new Settings(Map.of()));
    }
}
