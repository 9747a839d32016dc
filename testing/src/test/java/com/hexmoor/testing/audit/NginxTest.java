package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.RepairChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped nginx.conf, in front of mocks of gateway-0 and gateway-1. gateway-2 runs only if a test starts it. */
class NginxTest {
    private static final String RESEND_PROMISE = "the number of gateways that received the request";
    private static final String DRAIN_PROMISE = "the status codes with two gateways in service";

    private final List<HttpsServer> mockGateways = new ArrayList<>();

    @TempDir
    Path directory;

    private ClusterFiles files;
    private FaultCluster cluster;

    @BeforeEach
    void createCluster() {
        assumeTrue(ProxyProcess.isInstalled("nginx"), "needs nginx on PATH");
        files = new ClusterFiles(directory);
        cluster = new FaultCluster(
                directory,
                new Topology(List.of("USD"), 1, 3, 0),
                Map.of("tls_extra_names", "payments.example.net,localhost"));
    }

    @AfterEach
    void stopProcesses() {
        mockGateways.forEach(server -> server.stop(0));
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void postWithoutAResponseIsNotResent() throws Exception {
        assertRequestIsSentOnce("POST", "/v1/transfers");
    }

    @Test
    @ExpectedFailure(RESEND_PROMISE)
    void deleteWithoutAResponseIsNotResent() throws Exception {
        assertRequestIsSentOnce("DELETE", "/v1/approvals/key");
    }

    @Test
    void stoppedGatewayFailsNoRequest() throws Exception {
        assertEveryRequestSucceeds();
    }

    @Test
    @ExpectedFailure(DRAIN_PROMISE)
    void drainedGatewayFailsNoRequest() throws Exception {
        ClusterConfig config = ClusterToml.read(files.getClusterFile());
        Layout drained = RepairChanges.shareWork(
                RepairChanges.drainNode(config.layout(), "gateway-2"), config.getNode("gateway-2"));
        // A gateway on a loopback address would serve plain HTTP.
        ClusterToml.write(
                files.getClusterFile(),
                config.withLayout(drained.withNodes(drained.nodes().stream()
                        .map(node -> node.id().equals("gateway-2") ? node.withAddress("0.0.0.0", node.port()) : node)
                        .toList())));
        cluster.listNodes(node -> node.role() == Role.SEQUENCER || node.id().equals("gateway-2"))
                .forEach(cluster::startNode);
        cluster.waitUntil(
                "the drained gateway is idle",
                () -> cluster.fetchReports().stream().anyMatch(node -> node.id().equals("gateway-2") && node.ready()));

        assertEveryRequestSucceeds();
    }

    private void assertRequestIsSentOnce(String method, String path) throws Exception {
        var receivedCount = new AtomicInteger();
        startMockGateways(exchange -> {
            receivedCount.incrementAndGet();
            throw new IOException("the server closes the connection without a response");
        });

        assertThat(sendRequests(method, path, 1)).containsExactly(502);
        assertThat(receivedCount.get()).as(RESEND_PROMISE).isOne();
    }

    private void assertEveryRequestSucceeds() throws Exception {
        startMockGateways(exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });

        assertThat(sendRequests("POST", "/v1/transfers", 6)).as(DRAIN_PROMISE).containsOnly(200);
    }

    private void startMockGateways(HttpHandler handler) throws IOException {
        for (String id : List.of("gateway-0", "gateway-1")) {
            Path keyFile = files.getNodeKeyFile(id);
            var context = (JdkSslContext)
                    SslContextBuilder.forServer(Pem.readPrivateKey(keyFile), Pem.readCertificate(keyFile))
                            .sslProvider(SslProvider.JDK)
                            .build();
            int port = ClusterToml.read(files.getClusterFile()).getNode(id).httpPort();
            HttpsServer server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
            mockGateways.add(server);
            server.setHttpsConfigurator(new HttpsConfigurator(context.context()));
            server.createContext("/", handler);
            server.start();
        }
    }

    /** Starts nginx, and returns the status code of each request. */
    private List<Integer> sendRequests(String method, String path, int requestCount) throws Exception {
        try (var nginx = ProxyProcess.startNginx(directory, RollingChangeTest.findFreePort());
                var client = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .sslContext(RollingChangeTest.createTlsContext(files.getAuthorityCertificateFile(), null))
                        .build()) {
            cluster.waitUntil("nginx listens", nginx::isListening);
            HttpRequest request = HttpRequest.newBuilder(URI.create("https://localhost:" + nginx.port() + path))
                    .header(
                            "Authorization",
                            "Bearer " + ClientConfig.load(files.getClientFile()).token())
                    .method(method, HttpRequest.BodyPublishers.noBody())
                    .build();
            var statusCodes = new ArrayList<Integer>();
            while (statusCodes.size() < requestCount) {
                statusCodes.add(client.send(request, HttpResponse.BodyHandlers.discarding())
                        .statusCode());
            }
            return statusCodes;
        }
    }
}
