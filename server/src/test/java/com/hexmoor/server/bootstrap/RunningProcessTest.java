package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.ExpectedFailure;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunningProcessTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final String EMPTY_BODY = "{\"transfers\":[]}";

    @TempDir
    Path directory;

    private TestNodes nodes;

    @BeforeEach
    void createCluster() {
        nodes = new TestNodes(directory, Topology.LOOPBACK_HOST, Map.of());
    }

    @AfterEach
    void stopNodes() throws Exception {
        nodes.stopAll();
    }

    @Test
    void nodeLogicLearnsAReplacedAddress() throws Exception {
        var changed = new CompletableFuture<ClusterConfig>();
        nodes.start(nodes.getNode(0), new TestNodes.RecordingNode() {
            @Override
            public void onClusterChanged(ClusterConfig previous) {
                changed.complete(process.getCluster());
            }
        });
        ClusterConfig file = nodes.readCluster();
        ClusterConfig replaced = file.withNodes(file.nodes().stream()
                .map(node -> node.id().equals("relay-0") ? node.withAddress("127.0.0.2", node.port()) : node)
                .toList());
        ClusterToml.write(nodes.files.getClusterFile(), replaced);
        assertThat(changed.thenApply(ClusterConfig::layout))
                .succeedsWithin(TIMEOUT)
                .isEqualTo(replaced.layout());
    }

    @Test
    void stoppingGatewayClosesIdleConnectionsAndFinishesItsHttpRequests() throws Exception {
        NodeProcess gateway = nodes.start(TestNodes.GATEWAY).process;
        try (Socket busy = connectToGateway();
                Socket idle = connectToGateway()) {
            BufferedReader idleInput = createReader(idle);
            sendText(idle, "GET /healthz HTTP/1.1\r\n\r\n");
            assertThat(idleInput.readLine()).startsWith("HTTP/1.1 200");
            BufferedReader busyInput = startUpload(busy);

            CompletableFuture<Boolean> stopped = gateway.shutDown();
            assertThat(idleInput.lines()).noneMatch(line -> line.contains("HTTP/1.1"));
            sendText(busy, EMPTY_BODY);
            assertThat(busyInput.lines()).contains("HTTP/1.1 200 OK");
            assertThat(stopped).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    @ExpectedFailure("the gateway stopped during an upload")
    void stoppingGatewayAcceptsWorkUntilAnEarlierUploadEnds() throws Exception {
        nodes = new TestNodes(
                directory.resolve("short-delay"), Topology.LOOPBACK_HOST, Map.of("gateway_stop_delay_millis", "0"));
        var refusesWork = new CountDownLatch(1);
        NodeProcess gateway = nodes.start(nodes.getNode(TestNodes.GATEWAY), new TestNodes.RecordingNode() {
                    @Override
                    public void shutDown(Runnable onStopped) {
                        refusesWork.countDown();
                        onStopped.run();
                    }
                })
                .process;
        try (Socket upload = connectToGateway()) {
            BufferedReader input = startUpload(upload);

            var stopped = gateway.leaveLoadBalancers().thenCompose(_ -> gateway.shutDown());
            assertThat(refusesWork.await(5, TimeUnit.SECONDS))
                    .as("the gateway stopped during an upload")
                    .isFalse();
            sendText(upload, EMPTY_BODY);
            assertThat(input.lines()).contains("HTTP/1.1 200 OK");
            assertThat(stopped).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void stoppingGatewaySendsItsQueuedFramesAndThenEndsItsOutput() throws Exception {
        TestNodes.RecordingNode gateway = nodes.start(TestNodes.GATEWAY);
        var frame = new byte[8 << 20];
        try (Socket client =
                nodes.connectWithTls(nodes.getNode(TestNodes.GATEWAY).clientPort(), null)) {
            TestNodes.writeFrames(client, new byte[] {FrameType.PING});
            Link link = gateway.takeEvent().link();
            gateway.process.getLoop().post(() -> link.send(frame, 0, frame.length));
            var _ = gateway.process.shutDown();
            assertThat(client.getInputStream().readAllBytes().length).isEqualTo(Integer.BYTES + frame.length);
        }
    }

    /** Sends the head of a request with EMPTY_BODY, and waits until the gateway asks for the body. */
    private static BufferedReader startUpload(Socket socket) throws Exception {
        BufferedReader input = createReader(socket);
        sendText(
                socket,
                "POST /v1/transfers HTTP/1.1\r\nAuthorization: Bearer " + TestNodes.VALID_TOKEN
                        + "\r\nExpect: 100-continue\r\nContent-Length: " + EMPTY_BODY.length() + "\r\n\r\n");
        assertThat(input.readLine()).startsWith("HTTP/1.1 100");
        return input;
    }

    private Socket connectToGateway() throws Exception {
        var socket = new Socket(
                InetAddress.getLoopbackAddress(),
                nodes.getNode(TestNodes.GATEWAY).httpPort());
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    private static BufferedReader createReader(Socket socket) throws Exception {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
    }

    private static void sendText(Socket socket, String text) throws Exception {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
    }
}
