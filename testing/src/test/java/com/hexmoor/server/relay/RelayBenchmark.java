package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.WorkerPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * Measures a root relay's node thread per transfer, without sockets and TLS, by replaying a trace of {@link
 * RelayRecorder}. Slicing, which has its own thread in production, is timed separately. Two builds that print the same
 * checksum sent the same bytes.
 *
 * <p>Arguments: trace file, and the number of replays.
 */
public final class RelayBenchmark implements NodeRuntime {
    private final CRC32C outputChecksum = new CRC32C();
    private final Link[] links = new Link[RelayRecorder.CLUSTER.nodes().size()];
    private final ArrayDeque<Runnable> completions = new ArrayDeque<>();
    private long nowNanos = 1;
    private long backgroundNanos;

    private RelayBenchmark() {
        Arrays.setAll(links, ChecksumLink::new);
    }

    public static void main(String[] arguments) throws IOException {
        byte[] trace = Files.readAllBytes(Path.of(arguments[0]));
        for (int replay = 0; replay < Integer.parseInt(arguments[1]); replay++) {
            new RelayBenchmark().replayTrace(new ByteReader(trace));
        }
    }

    private void replayTrace(ByteReader trace) {
        long openedPosition = trace.readVarint();
        var relay = new RelayNode(this);
        while (relay.getStatus().position() < openedPosition) {
            replayEvent(relay, trace);
        }
        backgroundNanos = 0;
        long totalNanos = 0;
        while (trace.hasRemaining()) {
            totalNanos += replayEvent(relay, trace);
        }
        double transferCount = relay.getStatus().position() - openedPosition;
        System.out.printf(
                "node thread %.1f ns, slicer %.1f ns per transfer; output checksum %08x%n",
                (totalNanos - backgroundNanos) / transferCount,
                backgroundNanos / transferCount,
                outputChecksum.getValue());
    }

    /** Returns the time taken. */
    private long replayEvent(RelayNode relay, ByteReader trace) {
        nowNanos = trace.readVarint();
        Link link = links[trace.readVarintAsInt()];
        var message = new ByteReader(trace.readSizedBytes());
        long startNanos = System.nanoTime();
        if (message.hasRemaining()) {
            relay.onMessage(link, message);
        } else {
            relay.doWork(nowNanos);
        }
        while (!completions.isEmpty()) {
            completions.remove().run();
        }
        return System.nanoTime() - startNanos;
    }

    @Override
    public BackgroundQueue createBackgroundQueue(String name) {
        return (task, onCompleted) -> {
            long startNanos = System.nanoTime();
            task.run();
            backgroundNanos += System.nanoTime() - startNanos;
            completions.add(onCompleted);
        };
    }

    @Override
    public ClusterConfig getCluster() {
        return RelayRecorder.CLUSTER;
    }

    @Override
    public NodeConfig getSelf() {
        return RelayRecorder.RELAY;
    }

    @Override
    public long getNanoTime() {
        return nowNanos;
    }

    @Override
    public Link connect(int peer) {
        return links[peer];
    }

    @Override
    public long getMemoryBytes() {
        return RelayRecorder.RELAY_MEMORY_BYTES;
    }

    @Override
    public void log(System.Logger.Level level, String event, Object... fields) {
        System.err.println(level + " " + event + " " + Arrays.toString(fields));
    }

    @Override
    public void registerMetric(String name, String help, DoubleSupplier value, String... labels) {}

    @Override
    public long getEpochMillis() {
        throw new UnsupportedOperationException("a trace has no wall-clock time");
    }

    @Override
    public RandomGenerator getRandom() {
        throw new UnsupportedOperationException("a trace has no random values");
    }

    @Override
    public Disk getDisk() {
        throw new UnsupportedOperationException("a relay has no disk");
    }

    @Override
    public WorkerPool getWorkers() {
        throw new UnsupportedOperationException("a relay has no workers");
    }

    /** The checksum reads each byte once, as the copy into a socket's buffer does. */
    private final class ChecksumLink implements Link {
        private final int peer;

        ChecksumLink(int peer) {
            this.peer = peer;
        }

        @Override
        public int getPeer() {
            return peer;
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            outputChecksum.update(bytes, offset, length);
        }

        @Override
        public long getQueuedBytes() {
            return 0;
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void close() {
            throw new IllegalStateException("the relay closed its link to peer=" + peer + ", unlike in the trace");
        }
    }
}
