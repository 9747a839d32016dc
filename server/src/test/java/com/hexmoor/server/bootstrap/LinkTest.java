package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.bootstrap.TestNodes.RecordingNode;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinkTest {
    private static final byte[] MESSAGE = {42};

    @TempDir
    Path directory;

    private TestNodes nodes;

    @AfterEach
    void stopNodes() throws Exception {
        nodes.stopAll();
    }

    private void createCluster(Map<String, String> settings) {
        nodes = new TestNodes(directory, Topology.LOOPBACK_HOST, settings);
    }

    @ParameterizedTest
    @CsvSource({"0, boringssl", "2, boringssl", "1, jdk"})
    void deliversMessagesInOrderAndThenTheClose(String ioThreads, String provider) throws Exception {
        createCluster(Map.of("io_threads", ioThreads, "tls_provider", provider));
        RecordingNode sender = nodes.start(0);
        RecordingNode receiver = nodes.start(1);
        var random = new Random(1);
        byte[][] messages = new byte[300][];
        for (int index = 0; index < messages.length; index++) {
            messages[index] = new byte[index == 100 ? 9 << 20 : 1 + random.nextInt(1 << random.nextInt(17))];
            random.nextBytes(messages[index]);
            // The runtime reserves some message types.
            messages[index][0] = MESSAGE[0];
        }
        Link link = sender.connectAndSend(1, messages);
        Link accepted = null;
        for (byte[] message : messages) {
            TestNodes.Event event = receiver.takeEvent();
            assertThat(Arrays.mismatch(event.bytes(), message)).isEqualTo(-1);
            accepted = event.link();
        }
        assertThat(accepted.getPeer()).isZero();

        Link replyLink = accepted;
        receiver.process.getLoop().post(() -> {
            replyLink.send(MESSAGE, 0, 1);
            replyLink.close();
        });
        assertThat(sender.takeEvent().bytes()).isEqualTo(MESSAGE);
        assertThat(sender.takeEvent()).isEqualTo(new TestNodes.Event(link, null));
        assertThat(receiver.takeEvent()).isEqualTo(new TestNodes.Event(accepted, null));
        assertThat(sender.callOnNodeThread(link::getQueuedBytes)).isZero();
        assertThat(sender.events).isEmpty();
    }

    @Test
    void queuedBytesCountTheMemoryOfSmallMessages() throws Exception {
        createCluster(Map.of());
        RecordingNode sender = nodes.start(0);
        RecordingNode receiver = nodes.start(1);
        Link link = sender.connectAndSend(1, MESSAGE);
        receiver.takeEvent();

        long queuedBytes = sender.callOnNodeThread(() -> {
            link.send(MESSAGE, 0, 1);
            link.send(MESSAGE, 0, 1);
            return link.getQueuedBytes();
        });

        assertThat(queuedBytes).isGreaterThan(2048);
    }

    @Test
    void stopsReadingWhileTheNodeThreadIsBehind() throws Exception {
        createCluster(Map.of("io_threads", "1", "inbound_buffer_bytes", "1000000", "link_timeout_millis", "60000"));
        RecordingNode sender = nodes.start(0);
        RecordingNode receiver = nodes.start(1);
        var release = new Semaphore(0);
        receiver.process.getLoop().post(release::acquireUninterruptibly);
        byte[][] messages = new byte[1000][];
        Arrays.fill(messages, Arrays.copyOf(MESSAGE, 100_000));
        Link link = sender.connectAndSend(1, messages);
        Thread.sleep(2000);
        long queuedBytes = sender.callOnNodeThread(link::getQueuedBytes);
        release.release();

        assertThat(queuedBytes).isPositive();
        for (byte[] message : messages) {
            assertThat(receiver.takeEvent().bytes()).hasSameSizeAs(message);
        }
    }

    @Test
    void closesALinkToASilentPeerButKeepsAnIdleOne() throws Exception {
        createCluster(Map.of("io_threads", "0"));
        RecordingNode sender = nodes.start(0);
        RecordingNode idle = nodes.start(1);
        RecordingNode paused = nodes.start(2);
        Link idleLink = sender.connectAndSend(1, MESSAGE);
        idle.takeEvent();
        Link pausedLink = sender.connectAndSend(2, MESSAGE);
        paused.takeEvent();
        var release = new Semaphore(0);
        paused.process.getLoop().post(release::acquireUninterruptibly);
        TestNodes.Event event = sender.takeEvent();
        release.release();

        assertThat(event).isEqualTo(new TestNodes.Event(pausedLink, null));
        assertThat(sender.callOnNodeThread(idleLink::isOpen)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "1"})
    void reachesAReplacedNodeAtItsNewAddressWithoutARestart(String ioThreads) throws Exception {
        createCluster(Map.of("io_threads", ioThreads));
        RecordingNode sender = nodes.start(0);
        Link failed = sender.connectAndSend(1, MESSAGE);
        assertThat(sender.takeEvent()).isEqualTo(new TestNodes.Event(failed, null));

        ClusterInitializer.updateNode(
                nodes.files,
                nodes.readCluster(),
                nodes.getNode(1).withAddress("localhost", 7000 + new Random().nextInt(300)));
        RecordingNode replacement = nodes.start(1);
        sender.connectAndSend(1, MESSAGE);
        assertThat(replacement.takeEvent().bytes()).isEqualTo(MESSAGE);
    }

    @Test
    void sendsNothingToAnotherNodeAtThePeersAddress() throws Exception {
        createCluster(Map.of());
        RecordingNode sender = nodes.start(0);
        RecordingNode other = nodes.start(nodes.getNode(2)
                .withAddress(Topology.LOOPBACK_HOST, nodes.getNode(1).port()));
        Link link = sender.connectAndSend(1, MESSAGE);

        assertThat(sender.takeEvent()).isEqualTo(new TestNodes.Event(link, null));
        assertThat(other.callOnNodeThread(other.events::size)).isZero();
    }
}
