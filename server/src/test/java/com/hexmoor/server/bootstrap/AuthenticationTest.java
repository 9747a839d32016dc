package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.server.bootstrap.TestNodes.RecordingNode;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.monitoring.ControlClient;
import com.hexmoor.server.process.net.FrameDecoder;
import com.hexmoor.server.process.net.LinkPurpose;
import com.hexmoor.server.runtime.Link;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthenticationTest {
    private static final byte[] MESSAGE = {42};

    @TempDir
    Path directory;

    private TestNodes nodes;

    @AfterEach
    void stopNodes() throws Exception {
        nodes.stopAll();
    }

    @ParameterizedTest
    @ValueSource(strings = {"boringssl", "jdk"})
    void nodePortAcceptsOnlyThisClustersNodeKeys(String provider) throws Exception {
        nodes = new TestNodes(directory.resolve("own"), Topology.LOOPBACK_HOST, Map.of("tls_provider", provider));
        var foreign = new TestNodes(directory.resolve("foreign"), Topology.LOOPBACK_HOST, Map.of());
        // The subject and issuer names are right here, and only the signature is wrong.
        var sameNames = new ClusterFiles(directory.resolve("same-names"));
        Path validKeyFile = nodes.files.getNodeKeyFile(nodes.getNode(1).id());
        byte[] certificate = Pem.readCertificate(validKeyFile).getEncoded();
        certificate[certificate.length - 1] ^= 1;
        ClusterFiles.writeSecret(
                sameNames.getNodeKeyFile(nodes.getNode(1).id()),
                Pem.encodePrivateKey(Pem.readPrivateKey(validKeyFile))
                        + Pem.encodeCertificate((X509Certificate) CertificateFactory.getInstance("X.509")
                                .generateCertificate(new ByteArrayInputStream(certificate))));
        RecordingNode node = nodes.start(0);
        int port = nodes.getNode(0).port();
        byte[] preamble = LinkPurpose.NODE.encodePreamble();

        assertClosed(nodes.connectWithTls(port, null), encodeHello(), MESSAGE);
        assertClosed(nodes.connectWithTls(port, null), preamble, MESSAGE);
        assertClosed(nodes.connectWithTls(port, foreign.files.getNodeKeyFile("sequencer-1")), preamble, MESSAGE);
        assertClosed(nodes.connectWithTls(port, sameNames.getNodeKeyFile("sequencer-1")), preamble, MESSAGE);
        assertClosed(nodes.connectWithTls(port, nodes.files.getNodeKeyFile("sequencer-1")), new byte[] {1, 0}, MESSAGE);
        assertThat(node.callOnNodeThread(node.events::size)).isZero();

        try (Socket socket = nodes.connectWithTls(port, nodes.files.getNodeKeyFile("sequencer-1"))) {
            TestNodes.writeFrames(socket, preamble, MESSAGE);
            assertThat(node.takeEvent().link().getPeer()).isEqualTo(1);
        }
    }

    @Test
    void statusRequestOfAnEarlierReleaseClosesOnlyItsLink() throws Exception {
        nodes = new TestNodes(directory, Topology.LOOPBACK_HOST, Map.of());
        nodes.start(0);
        // Request id 1, and the type number that GET_STATUS had.
        byte[] request = {1, 1};

        assertClosed(
                nodes.connectWithTls(nodes.getNode(0).port(), nodes.files.getNodeKeyFile("sequencer-1")),
                LinkPurpose.CONTROL.encodePreamble(),
                request);

        assertThat(nodes.start(TestNodes.GATEWAY).process.getControl().readStatus(0))
                .succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void removedNodeReadsNoStatus() throws Exception {
        nodes = new TestNodes(directory, Topology.LOOPBACK_HOST, Map.of());
        NodeProcess sequencer = nodes.start(0).process;
        ControlClient control = nodes.start(TestNodes.GATEWAY).process.getControl();
        assertThat(control.readStatus(0)).succeedsWithin(Duration.ofMinutes(1));

        Layout initial = nodes.readCluster().layout();
        var next = new Layout(1, initial.ledgers(), initial.nodes(), List.of(TestNodes.GATEWAY), List.of())
                .withClusterVersion(initial.clusterVersion());
        sequencer
                .getLoop()
                .compute(() -> {
                    sequencer.adoptLayout(next);
                    return next;
                })
                .join();

        assertThat(control.readStatus(0))
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .withCauseInstanceOf(ClosedChannelException.class);
    }

    @Test
    void clientPortYieldsOnlyClientLinksAndLimitsTheirFrames() throws Exception {
        nodes = new TestNodes(directory, Topology.LOOPBACK_HOST, Map.of());
        RecordingNode gateway = nodes.start(TestNodes.GATEWAY);
        int port = nodes.getNode(TestNodes.GATEWAY).clientPort();

        assertClosed(nodes.connectWithTls(port, null), new byte[FrameDecoder.MAX_FIRST_FRAME_BYTES + 1]);
        assertThat(gateway.callOnNodeThread(gateway.events::size)).isZero();

        assertClosed(
                nodes.connectWithTls(port, nodes.files.getNodeKeyFile("sequencer-1")),
                encodeHello(),
                new byte[FrameLimits.MAX_CLIENT_FRAME_BYTES + 1]);
        assertThat(gateway.takeEvent().link().getPeer()).isEqualTo(Link.CLIENT);
        assertThat(gateway.takeEvent().bytes()).isNull();

        // A truncated preamble makes the node throw MalformedDataException, which must close only this link.
        assertClosed(nodes.connectWithTls(port, null), new byte[] {FrameType.HELLO});
    }

    @Test
    void replacesOnlyAnonymousConnectionsAtTheLimit() throws Exception {
        nodes = new TestNodes(directory, Topology.LOOPBACK_HOST, Map.of("max_client_connections", "2"));
        RecordingNode gateway = nodes.start(TestNodes.GATEWAY);
        int port = nodes.getNode(TestNodes.GATEWAY).clientPort();
        try (Socket first = nodes.connectWithTls(port, null)) {
            TestNodes.writeFrames(first, encodeHello());
            Link link = gateway.takeEvent().link();
            assertThat(first.getInputStream().read()).isNotNegative();
            var silent = (SSLSocket) nodes.connectWithTls(port, null);
            silent.startHandshake();
            try (Socket late = nodes.connectWithTls(port, null)) {
                TestNodes.writeFrames(late, encodeHello());
                assertThat(late.getInputStream().read()).isNotNegative();
                assertClosed(silent, encodeHello());
                assertThat(gateway.callOnNodeThread(link::isOpen)).isTrue();
            }
        }
    }

    @Test
    void everyPortOfANodeBeyondLoopbackRequiresTls() throws Exception {
        // The node never resolves its own name; the test reaches its wildcard address through loopback.
        nodes = new TestNodes(directory, "gateway.invalid", Map.of());
        nodes.start(TestNodes.GATEWAY);
        NodeConfig gateway = nodes.getNode(TestNodes.GATEWAY);
        byte[] request = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.UTF_8);
        for (int port : gateway.getPorts()) {
            try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                socket.getOutputStream().write(request);
                assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                        .doesNotContain("HTTP");
            }
        }
        try (Socket socket = nodes.connectWithTls(gateway.httpPort(), null)) {
            socket.getOutputStream().write(request);
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 200");
        }
    }

    private static byte[] encodeHello() {
        var hello = new ByteWriter();
        new Hello(TestNodes.VALID_TOKEN).encode(hello);
        return hello.toByteArray();
    }

    /** Sends frames, and fails if the node leaves the connection open. */
    private static void assertClosed(Socket socket, byte[]... frames) {
        try (socket) {
            TestNodes.writeFrames(socket, frames);
            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
            while (socket.getInputStream().read() >= 0) {
                assertThat(System.nanoTime() - deadlineNanos).isNegative();
            }
        } catch (IOException e) {
            assertThat(e).isNotInstanceOf(SocketTimeoutException.class);
        }
    }
}
