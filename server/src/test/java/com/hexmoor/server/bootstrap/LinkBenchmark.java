package com.hexmoor.server.bootstrap;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.process.NodeLoop;
import com.hexmoor.server.runtime.Link;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Measures links on loopback, with both ends in this JVM. Arguments: an empty directory, then NAME=VALUE settings. */
final class LinkBenchmark {
    private static final int MEASURED_MILLIS = 3000;

    /** Returns every message to its sender, and measures how late its timer fires. */
    private static final class EchoNode extends TestNodes.RecordingNode {
        long messageCount;
        final List<Long> timerDelays = new ArrayList<>();
        long deadlineNanos = Long.MAX_VALUE;

        @Override
        public void onMessage(Link link, ByteReader message) {
            link.send(message.getArray(), 0, message.getRemaining());
            messageCount++;
        }

        @Override
        public long doWork(long nowNanos) {
            if (nowNanos >= deadlineNanos) {
                timerDelays.add(nowNanos - deadlineNanos);
                deadlineNanos = nowNanos + 300_000;
            }
            return deadlineNanos;
        }
    }

    private LinkBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Map<String, String> settings = Stream.of(arguments)
                .skip(1)
                .map(argument -> argument.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        var nodes = new TestNodes(Path.of(arguments[0]), Topology.LOOPBACK_HOST, settings);
        var first = new EchoNode();
        nodes.start(nodes.getNode(0), first);
        nodes.start(nodes.getNode(1), new EchoNode());
        measureEchoes(first, 200, 1);
        measureEchoes(first, 64 << 10, 8);

        first.callOnNodeThread(() -> first.deadlineNanos = NodeLoop.getNanoTime());
        Thread.sleep(1000);
        List<Long> delays =
                first.callOnNodeThread(() -> first.timerDelays.stream().sorted().toList());
        System.out.printf(
                "timer delay: p50 %d us, p99 %d us%n",
                delays.get(delays.size() / 2) / 1000, delays.get(delays.size() * 99 / 100) / 1000);
        nodes.stopAll();
    }

    private static void measureEchoes(EchoNode node, int messageBytes, int window) throws Exception {
        byte[] message = Arrays.copyOf(MessageType.BATCHES.startMessage().toByteArray(), messageBytes);
        Link link = node.connectAndSend(1, Collections.nCopies(window, message).toArray(byte[][]::new));
        Thread.sleep(MEASURED_MILLIS);
        long startCount = node.callOnNodeThread(() -> node.messageCount);
        long startCpuNanos = node.callOnNodeThread(LinkBenchmark::getThreadCpuNanos);
        Thread.sleep(MEASURED_MILLIS);
        long cpuNanos = node.callOnNodeThread(LinkBenchmark::getThreadCpuNanos) - startCpuNanos;
        long count = node.callOnNodeThread(() -> node.messageCount) - startCount;
        node.process.getLoop().post(link::close);
        System.out.printf(
                "%d bytes: %d round trips/s, %.1f us of node thread CPU to receive and send one%n",
                messageBytes, count * 1000 / MEASURED_MILLIS, cpuNanos / 1e3 / count);
    }

    private static long getThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
