package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Pem;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeStatus;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Production runtimes in this JVM, around nodes that a test scripts. */
final class TestNodes {
    static final String VALID_TOKEN = "valid-token";
    static final int GATEWAY = 6;
    private static final long TIMEOUT_SECONDS = 60;

    /** A message, or with null bytes the closing of link. */
    record Event(Link link, byte[] bytes) {}

    /** Records its events and, as a gateway, accepts any token that starts with VALID_TOKEN as its own principal. */
    static class RecordingNode implements Node {
        final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
        NodeProcess process;

        @Override
        public void onMessage(Link link, ByteReader message) {
            if (link.getPeer() == Link.CLIENT && message.readByte() == FrameType.HELLO) {
                var reply = new ByteWriter();
                String token = Hello.decode(message).token();
                if (token.startsWith(VALID_TOKEN)) {
                    new Welcome(List.of("USD"), token, TokenRole.ADMIN, List.of()).encode(reply);
                } else {
                    new Reply.Failure(ErrorCode.UNAUTHENTICATED, "unknown")
                            .encodeBody(reply.writeByte(FrameType.GOODBYE));
                }
                link.send(reply);
            }
            events.add(new Event(link, message.getArray()));
        }

        @Override
        public void onClosed(Link link) {
            events.add(new Event(link, null));
        }

        @Override
        public long doWork(long nowNanos) {
            return Long.MAX_VALUE;
        }

        @Override
        public NodeStatus getStatus() {
            return new NodeStatus(true, false, 7, List.of(), List.of("a \"quoted\" problem"));
        }

        Event takeEvent() throws InterruptedException {
            return Objects.requireNonNull(events.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS), "no event arrived");
        }

        <T> T callOnNodeThread(Supplier<T> task) throws Exception {
            return process.getLoop().compute(task).get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }

        Link connectAndSend(int peer, byte[]... messages) throws Exception {
            return callOnNodeThread(() -> {
                Link link = process.connect(peer);
                Stream.of(messages).forEach(message -> link.send(message, 0, message.length));
                return link;
            });
        }
    }

    final ClusterFiles files;
    private final List<NodeProcess> processes = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    TestNodes(Path directory, String host, Map<String, String> settings) {
        this(directory, host, settings, 1);
    }

    TestNodes(Path directory, String host, Map<String, String> settings, int gatewayCount) {
        files = new ClusterFiles(directory);
        ClusterInitializer.initialize(files, (clusterId, tokenHash) -> {
            ClusterConfig cluster = new Topology(List.of("USD"), 1, gatewayCount, 0)
                    .createCluster(clusterId, tokenHash, new Settings(settings));
            int firstPort = findFreePorts(3 * cluster.nodes().size());
            return cluster.withNodes(cluster.nodes().stream()
                    .map(node -> node.withAddress(host, firstPort + 3 * node.index()))
                    .toList());
        });
    }

    /** Searches below the ports of local clusters and of outgoing connections. */
    static int findFreePorts(int count) {
        return new Random()
                .ints(2000, 6900)
                .filter(first -> IntStream.range(first, first + count).allMatch(TestNodes::isFree))
                .findFirst()
                .orElseThrow();
    }

    ClusterConfig readCluster() {
        return ClusterToml.read(files.getClusterFile());
    }

    NodeConfig getNode(int index) {
        return readCluster().nodes().get(index);
    }

    RecordingNode start(int index) throws Exception {
        return start(getNode(index));
    }

    RecordingNode start(NodeConfig self) throws Exception {
        return start(self, new RecordingNode());
    }

    RecordingNode start(NodeConfig self, RecordingNode node) throws Exception {
        ClusterConfig cluster = readCluster();
        var nodes = new ArrayList<>(cluster.nodes());
        nodes.set(self.index(), self);
        node.process = new NodeProcess(
                files,
                cluster.withNodes(nodes),
                self,
                files.directory().resolve(self.id()),
                new EventLog(self.id(), Level.ERROR, System.err),
                fatalErrors::add);
        processes.add(node.process);
        node.process.start(_ -> node);
        node.process.acceptClients();
        return node;
    }

    void stop(RecordingNode node) throws Exception {
        processes.remove(node.process);
        node.process.close();
    }

    void stopAll() throws Exception {
        assertThat(fatalErrors).isEmpty();
        for (NodeProcess process : processes) {
            process.close();
        }
    }

    /** Connects on loopback with TLS, trusting this cluster and presenting the key in keyFile unless it is null. */
    Socket connectWithTls(int port, Path keyFile) throws IOException {
        SslContextBuilder builder = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(Pem.readCertificate(files.getAuthorityCertificateFile()));
        if (keyFile != null) {
            builder.keyManager(Pem.readPrivateKey(keyFile), Pem.readCertificate(keyFile));
        }
        Socket socket = ((JdkSslContext) builder.build())
                .context()
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout((int) TIMEOUT_SECONDS * 1000);
        return socket;
    }

    static void writeFrames(Socket socket, byte[]... frames) throws IOException {
        var bytes = new ByteArrayOutputStream();
        for (byte[] frame : frames) {
            new DataOutputStream(bytes).writeInt(frame.length);
            bytes.write(frame);
        }
        socket.getOutputStream().write(bytes.toByteArray());
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
