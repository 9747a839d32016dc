package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.monitoring.ClusterStatus;
import com.hexmoor.server.process.net.LinkPurpose;
import com.hexmoor.server.process.tls.NodeKeys;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Routine changes of a running cluster, under requests that nobody retries. */
class RollingChangeTest {
    /** A stall of the test's machine must not count as an outage or as overload. */
    static final Map<String, String> STALL_TOLERANT_SETTINGS = Map.of(
            "election_timeout_millis", "2000",
            "link_timeout_millis", "30000",
            "gateway_outage_hold_millis", "60000",
            "gateway_overload_grace_millis", "60000");

    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void restartOfAllGatewaysBehindProxiesFailsNoRequest() throws Exception {
        assumeTrue(
                ProxyProcess.isInstalled("nginx") && ProxyProcess.isInstalled("haproxy"),
                "needs nginx and haproxy on PATH");
        var settings = new HashMap<>(STALL_TOLERANT_SETTINGS);
        settings.put("tls_extra_names", "payments.example.net,localhost");
        settings.put("gateway_stop_delay_millis", "8000");
        try (var cluster = new FaultCluster(directory, new Topology(List.of("USD"), 1, 3, 0), settings)) {
            List<String> gateways = cluster.listNodes(node -> node.role() == Role.GATEWAY);
            // A gateway on a loopback address would serve plain HTTP, and skip its warm-up.
            var files = new ClusterFiles(directory);
            ClusterConfig config = ClusterToml.read(files.getClusterFile());
            ClusterToml.write(
                    files.getClusterFile(),
                    config.withNodes(config.nodes().stream()
                            .map(node -> node.role() == Role.GATEWAY ? node.withAddress("0.0.0.0", node.port()) : node)
                            .toList()));
            cluster.listNodes(_ -> true).forEach(cluster::startNode);
            waitUntilReady(cluster);
            openAccounts(cluster);

            try (var nginx = ProxyProcess.startNginx(directory, findFreePort());
                    var haproxy = startHaproxyAfter(cluster, nginx);
                    var client = HttpClient.newBuilder()
                            .version(HttpClient.Version.HTTP_1_1)
                            .sslContext(createTlsContext(files.getAuthorityCertificateFile(), null))
                            .build();
                    var load = new ContinuousLoad()) {
                cluster.waitUntil("HAProxy listens", haproxy::isListening);
                String token = ClientConfig.load(files.getClientFile()).token();
                for (ProxyProcess proxy : List.of(nginx, nginx, haproxy, haproxy)) {
                    load.addRequest(() -> submitOverHttp(client, proxy.port(), token));
                }
                load.requireProgress(cluster);
                for (String gateway : gateways) {
                    cluster.terminateNodes(List.of(gateway));
                    cluster.startNode(gateway);
                    waitUntilReady(cluster);
                    load.requireProgress(cluster);
                }
            }
        }
    }

    @Test
    void rotationOfTheAuthorityRefusesNothing() throws Exception {
        var files = new ClusterFiles(directory);
        try (var cluster =
                new FaultCluster(directory, new Topology(List.of("USD"), 1, 1, 0), STALL_TOLERANT_SETTINGS)) {
            cluster.startAllNodes();
            openAccounts(cluster);
            Path oldKeyFile = Files.copy(files.getNodeKeyFile("relay-0"), directory.resolve("old-key.pem"));
            ClientConfig config = ClientConfig.load(files.getClientFile());
            ClientOptions options = ClientOptions.DEFAULTS.withTimeout(TIMEOUT).withRetryRefusals(false);
            try (var client = HexmoorClient.connect(config, options)) {
                try (var load = new ContinuousLoad()) {
                    load.addRequest(() -> submitTransfer(client));
                    load.addRequest(() -> {
                        try (var newClient = HexmoorClient.connect(config, options)) {
                            submitTransfer(newClient);
                        }
                    });
                    for (int step = 1; step <= 3; step++) {
                        cluster.changeCluster("rotate-keys");
                        cluster.waitUntil("every node has loaded its files", () -> hasLoadedKeys(cluster, files));
                        cluster.terminateNodes(List.of("ledger-usd-" + (step - 1)));
                        cluster.startAllNodes();
                        load.requireProgress(cluster);
                    }
                }
                // This client was created before the rotation, and now needs a new connection.
                cluster.killNodes(List.of("gateway-0"));
                cluster.startAllNodes();
                submitTransfer(client);
            }
            int port = ClusterToml.read(files.getClusterFile())
                    .getNode("sequencer-0")
                    .port();
            assertThat(isKeyAccepted(files, files.getNodeKeyFile("relay-0"), port))
                    .isTrue();
            assertThat(isKeyAccepted(files, oldKeyFile, port)).isFalse();
        }
    }

    static void openAccounts(FaultCluster cluster) {
        try (HexmoorClient client = cluster.connectClient()) {
            cluster.commitOperation(client, new AccountOpening("USD", 1, 1_000_000_000, 0));
            cluster.commitOperation(client, new AccountOpening("USD", 2, 0, 0));
        }
    }

    static void submitTransfer(HexmoorClient client) {
        assertThat(client.submit(Transfer.of(TransferId.parse(UUID.randomUUID().toString()), "USD", 1, 2, 1))
                        .join())
                .matches(Result::isCommitted);
    }

    private ProxyProcess startHaproxyAfter(FaultCluster cluster, ProxyProcess nginx) throws IOException {
        cluster.waitUntil("nginx listens", nginx::isListening);
        return ProxyProcess.startHaproxy(directory, findFreePort());
    }

    private static void waitUntilReady(FaultCluster cluster) {
        cluster.waitUntil(
                "every node is ready", () -> cluster.fetchReports().stream().allMatch(ClusterStatus.NodeReport::ready));
    }

    private static boolean hasLoadedKeys(FaultCluster cluster, ClusterFiles files) {
        ClusterConfig config = ClusterToml.read(files.getClusterFile());
        return cluster.fetchReports().stream()
                .allMatch(node -> NodeKeys.read(files, config, config.getNode(node.id()))
                        .computeFingerprint()
                        .equals(node.keyFingerprint()));
    }

    /** A node pings a link that it has accepted. */
    private static boolean isKeyAccepted(ClusterFiles files, Path keyFile, int port) throws IOException {
        SSLContext context = createTlsContext(files.getAuthorityCertificateFile(), keyFile);
        try (Socket socket = context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
            byte[] preamble = LinkPurpose.CONTROL.encodePreamble();
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(Integer.BYTES + preamble.length)
                            .putInt(preamble.length)
                            .put(preamble)
                            .array());
            return socket.getInputStream().read() >= 0;
        } catch (IOException refusal) {
            return false;
        }
    }

    private static void submitOverHttp(HttpClient client, int port, String token) throws Exception {
        String body = """
                {"transfers": [{"id": "%s", "legs": [
                  {"ledger": "USD", "account": 1, "amount": -1}, {"ledger": "USD", "account": 2, "amount": 1}]}]}
                """.formatted(UUID.randomUUID());
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("https://localhost:" + port + "/v1/transfers?timeout_ms=60000"))
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
                .contains("\"committed\"");
    }

    static SSLContext createTlsContext(Path authorityFile, Path keyFile) throws IOException {
        SslContextBuilder builder =
                SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(authorityFile.toFile());
        if (keyFile != null) {
            builder.keyManager(Pem.readPrivateKey(keyFile), Pem.readCertificate(keyFile));
        }
        return ((JdkSslContext) builder.build()).context();
    }

    /** Searches below the ports of local clusters and of outgoing connections. */
    static int findFreePort() {
        for (int port = 8000; ; port++) {
            try (var socket = new ServerSocket(port)) {
                return socket.getLocalPort();
            } catch (IOException inUse) {
                // The next port is tried.
            }
        }
    }
}
