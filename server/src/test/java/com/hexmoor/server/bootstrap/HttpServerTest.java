package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.RequestFrame;
import com.hexmoor.server.bootstrap.TestNodes.RecordingNode;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.RepairChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.monitoring.ClusterStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpServerTest {
    private static final String EMPTY_BODY = "{\"transfers\":[]}";
    private static final String HEALTH_REQUEST = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";

    @TempDir
    Path directory;

    private TestNodes nodes;

    @BeforeEach
    void createCluster() {
        nodes = new TestNodes(
                directory,
                Topology.LOOPBACK_HOST,
                Map.of(
                        "max_http_body_bytes",
                        "400000",
                        "client_buffer_bytes",
                        "100000",
                        "gateway_stop_delay_millis",
                        "600000"));
    }

    @AfterEach
    void stopNodes() throws Exception {
        nodes.stopAll();
    }

    @Test
    void metricsNeedATokenThatAGatewayHasAccepted() throws Exception {
        RecordingNode sequencer = nodes.start(0);
        sequencer
                .process
                .getLoop()
                .post(() -> sequencer.process.registerMetric("test_total", "Help.", () -> 3, "label", "a\"b\n"));
        assertThat(sendGet(0, "/readyz", null)).startsWith("HTTP/1.1 200");
        assertThat(sendGet(0, "/metrics", null)).startsWith("HTTP/1.1 401");
        assertThat(sendGet(0, "/metrics", TestNodes.VALID_TOKEN)).startsWith("HTTP/1.1 503");

        RecordingNode gateway = nodes.start(TestNodes.GATEWAY);
        assertThat(sendGetUntilChecked(TestNodes.GATEWAY, "/metrics", "other")).startsWith("HTTP/1.1 401");
        assertThat(sendGetUntilChecked(0, "/metrics", "other")).startsWith("HTTP/1.1 401");
        assertThat(sendGetUntilChecked(0, "/metrics", TestNodes.VALID_TOKEN))
                .contains("# TYPE hexmoor_test_total counter\nhexmoor_test_total{label=\"a\\\"b\\n\"} 3\n");

        nodes.stop(gateway);
        assertThat(sendGet(0, "/metrics", TestNodes.VALID_TOKEN)).startsWith("HTTP/1.1 200");
        assertThat(sendGet(0, "/metrics", "other")).startsWith("HTTP/1.1 503");
    }

    @Test
    void replacedGatewayIsNoGatewayInItsMetrics() throws Exception {
        ClusterConfig cluster = nodes.readCluster();
        Layout layout = LayoutChanges.addNode(
                cluster.layout(), "spare", Role.SPARE, 0, Topology.LOOPBACK_HOST, TestNodes.findFreePorts(3));
        layout = RepairChanges.replaceNode(layout, nodes.getNode(TestNodes.GATEWAY), layout.getNode("spare"));
        ClusterToml.write(nodes.files.getClusterFile(), cluster.withLayout(layout));
        nodes.start(TestNodes.GATEWAY);

        assertThat(sendGetUntilChecked(TestNodes.GATEWAY, "/metrics", TestNodes.VALID_TOKEN))
                .contains("hexmoor_node_info{node=\"gateway-0\",role=\"spare\"");
    }

    @Test
    void sequencerReportsARevocationDuringAGatewayOutage() throws Exception {
        nodes.start(0);
        RecordingNode gateway = nodes.start(TestNodes.GATEWAY);
        assertThat(sendGetUntilChecked(0, "/metrics", TestNodes.VALID_TOKEN)).startsWith("HTTP/1.1 200");
        nodes.start(nodes.getNode(1), new RecordingNode() {
            @Override
            public boolean isTokenRevoked(String hash) {
                return hash.equals(TokenSecrets.hashSecret("revoked"));
            }
        });

        nodes.stop(gateway);

        assertThat(sendGetUntilChecked(0, "/metrics", "revoked")).startsWith("HTTP/1.1 401");
        assertThat(sendGet(0, "/metrics", TestNodes.VALID_TOKEN)).startsWith("HTTP/1.1 200");
    }

    @ParameterizedTest
    @CsvSource({"OPTIONS,/", "OPTIONS,*", "OPTIONS,/readyz", "HEAD,/readyz", "GET,/readyz"})
    void healthChecksFollowTheReadiness(String method, String target) throws Exception {
        NodeProcess gateway = nodes.start(TestNodes.GATEWAY).process;
        String request = method + " " + target + " HTTP/1.0\r\n\r\n";
        assertThat(exchange(TestNodes.GATEWAY, request))
                .startsWith("HTTP/1.1 200")
                .containsPattern("date: \\w{3}, .* GMT");

        var _ = gateway.leaveLoadBalancers();

        assertThat(exchange(TestNodes.GATEWAY, request)).startsWith("HTTP/1.1 503");
    }

    @Test
    void apiRoutesAnswerHeadAndOptions() throws Exception {
        nodes.start(TestNodes.GATEWAY);
        String head = formatHead(TestNodes.VALID_TOKEN, "Connection: close");

        assertThat(exchange(TestNodes.GATEWAY, head.replace("POST /v1/transfers", "HEAD /openapi.json")))
                .startsWith("HTTP/1.1 200")
                .endsWith("\r\n\r\n");
        assertThat(exchange(TestNodes.GATEWAY, head.replace("POST", "OPTIONS")))
                .startsWith("HTTP/1.1 200")
                .contains("allow: POST, OPTIONS");
    }

    @Test
    void statusListsEveryNode() throws Exception {
        nodes.start(0);
        nodes.start(TestNodes.GATEWAY);
        String response = sendGetUntilChecked(0, "/v1/status", TestNodes.VALID_TOKEN);
        List<ClusterStatus.NodeReport> reports = ClusterStatus.parseJson(response.substring(response.indexOf('{')))
                .nodes();

        assertThat(reports).hasSize(10);
        assertThat(reports.stream().filter(ClusterStatus.NodeReport::up).map(ClusterStatus.NodeReport::id))
                .containsExactly("sequencer-0", "gateway-0");
        assertThat(reports.getFirst().problems()).containsExactly("a \"quoted\" problem");
    }

    @Test
    void answersPipelinedRequestsInOrderIncludingRefusedOnes() throws Exception {
        nodes.start(TestNodes.GATEWAY);
        String requests = "GET /readyz HTTP/1.1\r\n\r\n" + formatPost(400_001) + formatPost(300_000)
                + formatPost(20_000) + "GET /metrics HTTP/1.1\r\n\r\n" + HEALTH_REQUEST;

        assertThat(listStatusCodes(exchange(TestNodes.GATEWAY, requests)))
                .containsExactly("200", "413", "413", "200", "401", "200");
    }

    @Test
    void reservesTheRefusalsOfInvalidElements() throws Exception {
        nodes.start(TestNodes.GATEWAY);
        String body = "{\"transfers\":[" + "0,".repeat(1999) + "0]}";
        String requests = formatHead(TestNodes.VALID_TOKEN, "Content-Length: " + body.length()) + body + HEALTH_REQUEST;

        assertThat(listStatusCodes(exchange(TestNodes.GATEWAY, requests))).containsExactly("429", "200");
    }

    @Test
    void reservesTheRefusalsOfUnknownLedgers() throws Exception {
        nodes.start(TestNodes.GATEWAY);
        String body = "{\"accounts\":[" + String.join(",", Collections.nCopies(200, "{\"ledger\":\"X\",\"account\":1}"))
                + "]}";
        String head = formatHead(TestNodes.VALID_TOKEN, "Content-Length: " + body.length());
        String requests = head.replace("transfers", "accounts") + body + HEALTH_REQUEST;

        assertThat(listStatusCodes(exchange(TestNodes.GATEWAY, requests))).containsExactly("429", "200");
    }

    @Test
    void requestWithoutAValidTokenReleasesThePrincipalsSlot(@TempDir Path otherDirectory) throws Exception {
        nodes = new TestNodes(otherDirectory, Topology.LOOPBACK_HOST, Map.of("max_client_connections", "2"));
        nodes.start(TestNodes.GATEWAY);
        try (Socket revoked = sendText(
                        TestNodes.GATEWAY,
                        formatPost(20)
                                + formatHead("wrong", "Content-Length: 0").repeat(2));
                var responses = new Scanner(revoked.getInputStream(), StandardCharsets.UTF_8)) {
            assertThat(responses.findAll("HTTP/1.1 401").limit(2).count()).isEqualTo(2);
            try (Socket _ = sendText(TestNodes.GATEWAY, "")) {
                assertThat(exchange(TestNodes.GATEWAY, HEALTH_REQUEST)).startsWith("HTTP/1.1 200");
            }

            assertThatCode(() -> readText(revoked))
                    .as("the read to the end of the evicted connection")
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void closingConnectionLingersWhileRequestsArrive() throws Exception {
        nodes.start(TestNodes.GATEWAY);
        try (Socket socket = sendText(TestNodes.GATEWAY, HEALTH_REQUEST.repeat(2))) {
            for (int count = 0; count < 150; count++) {
                socket.getOutputStream().write(HEALTH_REQUEST.getBytes(StandardCharsets.UTF_8));
                Thread.sleep(20);
            }

            assertThat(listStatusCodes(readText(socket))).containsExactly("200");
        }
    }

    @Test
    void readAtATimeSharesItsTimeoutWithTheSearchForThePosition() throws Exception {
        RecordingNode gateway = nodes.start(TestNodes.GATEWAY);
        String head = formatHead(TestNodes.VALID_TOKEN, "Connection: close");
        try (Socket _ = sendText(
                TestNodes.GATEWAY,
                head.replace("POST /v1/transfers", "GET /v1/ledgers?at=2020-01-01T00:00:00Z&timeout_ms=60000"))) {
            TestNodes.Event search = takeRequest(gateway);
            Thread.sleep(50);
            var reply = new ByteWriter();
            new ReplyFrame(decodeRequest(search).requestId(), new Reply.Position(1)).encode(reply);
            gateway.process.getLoop().post(() -> search.link().send(reply));

            assertThat(decodeRequest(takeRequest(gateway)).timeoutMillis()).isLessThan(59_955);
        }
    }

    @Test
    void balanceReadWhoseResponseExceedsTheBudgetIsRefused() throws Exception {
        RecordingNode gateway = nodes.start(TestNodes.GATEWAY);
        int accountCount = 855;
        String body = "{\"accounts\":["
                + String.join(",", Collections.nCopies(accountCount, "{\"ledger\":\"USD\",\"account\":1}")) + "]}";
        String head = formatHead(TestNodes.VALID_TOKEN, "Connection: close\r\nContent-Length: " + body.length());
        try (Socket socket = sendText(TestNodes.GATEWAY, head.replace("transfers", "balances") + body)) {
            TestNodes.Event read = takeRequest(gateway);
            var accounts = Collections.nCopies(accountCount, new AccountRecord(1, -Long.MAX_VALUE, Long.MAX_VALUE, 0));
            var reply = new ByteWriter();
            new ReplyFrame(decodeRequest(read).requestId(), new Reply.Balances(1, accounts)).encode(reply);
            gateway.process.getLoop().post(() -> read.link().send(reply));

            assertThat(listStatusCodes(readText(socket))).containsExactly("429");
        }
    }

    @Test
    void droppedRequestsDoNotResetTheConnection() throws Exception {
        nodes.start(TestNodes.GATEWAY);
        String nextHead = formatHead(TestNodes.VALID_TOKEN, "Content-Length: 4000000");
        try (Socket socket = sendText(TestNodes.GATEWAY, HEALTH_REQUEST + nextHead)) {
            // More than the socket buffers hold, so a reset fails this write.
            socket.setSendBufferSize(64 << 10);
            socket.getOutputStream().write(new byte[4_000_000]);

            assertThat(listStatusCodes(readText(socket))).containsExactly("200");
        }
    }

    @Test
    void refusesMalformedAndAnnouncedOversizedRequests() throws Exception {
        nodes.start(TestNodes.GATEWAY);

        assertThat(exchange(TestNodes.GATEWAY, "nonsense\r\n\r\n"))
                .startsWith("HTTP/1.1 400")
                .contains("application/problem+json");
        assertThat(exchange(
                        TestNodes.GATEWAY,
                        formatHead(TestNodes.VALID_TOKEN, "Expect: 100-continue\r\nContent-Length: 400001")))
                .startsWith("HTTP/1.1 413")
                .contains("exceeds 400000 bytes");
    }

    @Test
    void namesAnUnsupportedEncodingAndAcceptsChunksAndAbsoluteTargets() throws Exception {
        nodes.start(TestNodes.GATEWAY);
        String requests = formatHead(TestNodes.VALID_TOKEN, "Content-Encoding: gzip\r\nContent-Length: 1") + "x"
                + formatHead(TestNodes.VALID_TOKEN, "Transfer-Encoding: chunked") + "10\r\n" + EMPTY_BODY
                + "\r\n0\r\n\r\n"
                + HEALTH_REQUEST.replace("/healthz", "http://localhost:1/healthz");

        String responses = exchange(TestNodes.GATEWAY, requests);

        assertThat(listStatusCodes(responses)).containsExactly("415", "200", "200");
        assertThat(responses).contains("Content-Encoding 'gzip'");
    }

    @Test
    void answersAHalfClosedConnection() throws Exception {
        nodes.start(TestNodes.GATEWAY);
        try (Socket socket = sendText(
                TestNodes.GATEWAY, formatPost(5000) + formatHead(TestNodes.VALID_TOKEN, "Content-Length: 9"))) {
            socket.shutdownOutput();

            assertThat(listStatusCodes(readText(socket))).containsExactly("200", "400");
        }
    }

    @Test
    void incompleteUploadsTakeOnlyTheirOwnPrincipalsShare() throws Exception {
        nodes.start(TestNodes.GATEWAY);
        String head = formatHead(TestNodes.VALID_TOKEN + "-other", "Expect: 100-continue\r\nContent-Length: 10000");
        try (Socket anonymous =
                        sendText(TestNodes.GATEWAY, formatHead("wrong", "Content-Length: 24000") + " ".repeat(23_000));
                Socket admitted = sendText(TestNodes.GATEWAY, head)) {
            assertThat(anonymous.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 401");
            assertThat(admitted.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");

            assertThat(exchange(TestNodes.GATEWAY, head)).startsWith("HTTP/1.1 429");
            assertThat(exchange(TestNodes.GATEWAY, head.replace("POST /v1/transfers", "GET /v1/log?limit=200")))
                    .startsWith("HTTP/1.1 429");
            for (int count = 0; count < 3; count++) {
                assertThat(exchange(TestNodes.GATEWAY, formatPost(10_000) + HEALTH_REQUEST))
                        .startsWith("HTTP/1.1 200");
            }
        }
    }

    private static TestNodes.Event takeRequest(RecordingNode gateway) throws InterruptedException {
        TestNodes.Event event = gateway.takeEvent();
        return event.bytes()[0] == FrameType.REQUEST ? event : takeRequest(gateway);
    }

    private static RequestFrame decodeRequest(TestNodes.Event event) {
        return RequestFrame.decode(new ByteReader().wrap(event.bytes(), 1, event.bytes().length - 1));
    }

    private static String formatHead(String token, String headers) {
        return "POST /v1/transfers HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n" + headers + "\r\n\r\n";
    }

    private static String formatPost(int bodyBytes) {
        return formatHead(TestNodes.VALID_TOKEN, "Content-Length: " + bodyBytes)
                + EMPTY_BODY
                + " ".repeat(bodyBytes - EMPTY_BODY.length());
    }

    private static List<String> listStatusCodes(String responses) {
        return Pattern.compile("HTTP/1.1 ([0-9]{3})")
                .matcher(responses)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    /** Repeats while the token check times out, as the first one can on a loaded machine. */
    private String sendGetUntilChecked(int node, String path, String token) throws IOException {
        String response = sendGet(node, path, token);
        for (int attempt = 0; attempt < 10 && response.startsWith("HTTP/1.1 503"); attempt++) {
            response = sendGet(node, path, token);
        }
        return response;
    }

    private String sendGet(int node, String path, String token) throws IOException {
        String authorization = token == null ? "" : "Authorization: Bearer " + token + "\r\n";
        return exchange(node, "GET " + path + " HTTP/1.1\r\nConnection: close\r\n" + authorization + "\r\n");
    }

    private String exchange(int node, String requests) throws IOException {
        try (Socket socket = sendText(node, requests)) {
            return readText(socket);
        }
    }

    private Socket sendText(int node, String text) throws IOException {
        var socket =
                new Socket(InetAddress.getLoopbackAddress(), nodes.getNode(node).httpPort());
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private static String readText(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
