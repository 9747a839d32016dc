package com.hexmoor.server.bootstrap;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One node of a group that runs on the caller's thread: its links are in memory, and its disk discards all writes. */
final class ScratchRuntime implements NodeRuntime {
    private static final long MEMORY_BYTES = 64 << 20;
    private static final long STEP_NANOS = 1_000_000;

    /** The nodes, their pending events and their clock. */
    static final class Group {
        private final ClusterConfig cluster;
        private final Map<Integer, Node> nodes = new TreeMap<>();
        private final ArrayDeque<Runnable> events = new ArrayDeque<>();
        private final RandomGenerator random = new SplittableRandom(1);
        private long nowNanos = 1_000_000_000;

        Group(ClusterConfig cluster) {
            this.cluster = cluster;
        }

        NodeRuntime createRuntime(int nodeIndex) {
            return new ScratchRuntime(this, nodeIndex);
        }

        /** A node that is absent drops its messages. */
        Map<Integer, Node> getNodes() {
            return nodes;
        }

        /** Advances the clock by a millisecond, delivers the pending events, and lets each node work. */
        void runStep() {
            nowNanos += STEP_NANOS;
            while (!events.isEmpty()) {
                events.removeFirst().run();
            }
            nodes.values().forEach(node -> node.doWork(nowNanos));
        }
    }

    private final Group group;
    private final int selfIndex;

    private ScratchRuntime(Group group, int selfIndex) {
        this.group = group;
        this.selfIndex = selfIndex;
    }

    @Override
    public ClusterConfig getCluster() {
        return group.cluster;
    }

    @Override
    public NodeConfig getSelf() {
        return group.cluster.nodes().get(selfIndex);
    }

    @Override
    public long getNanoTime() {
        return group.nowNanos;
    }

    @Override
    public long getEpochMillis() {
        return group.nowNanos / STEP_NANOS;
    }

    @Override
    public RandomGenerator getRandom() {
        return group.random;
    }

    @Override
    public Link connect(int peer) {
        return new MemoryLink(peer, null);
    }

    @Override
    public Disk getDisk() {
        return new NullDisk();
    }

    @Override
    public BackgroundQueue createBackgroundQueue(String name) {
        return (task, onCompleted) -> group.events.addAll(List.of(task, onCompleted));
    }

    @Override
    public WorkerPool getWorkers() {
        throw new UnsupportedOperationException("a scratch node has no workers");
    }

    @Override
    public long getMemoryBytes() {
        return MEMORY_BYTES;
    }

    @Override
    public void log(System.Logger.Level level, String event, Object... fields) {}

    @Override
    public void registerMetric(String name, String help, DoubleSupplier value, String... labels) {}

    private final class MemoryLink implements Link {
        private final int peer;
        private final MemoryLink remote;

        MemoryLink(int peer, @Nullable MemoryLink remote) {
            this.peer = peer;
            this.remote = remote == null ? new MemoryLink(selfIndex, this) : remote;
        }

        @Override
        public int getPeer() {
            return peer;
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            var message = new ByteReader(Arrays.copyOfRange(bytes, offset, offset + length));
            Node receiver = group.nodes.get(peer);
            if (receiver != null) {
                group.events.add(() -> receiver.onMessage(remote, message));
            }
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
        public void close() {}
    }

    private static final class NullDisk implements Disk, DiskFile {
        @Override
        public DiskFile open(String path) {
            return this;
        }

        @Override
        public boolean exists(String path) {
            return false;
        }

        @Override
        public List<String> list(String directory) {
            return List.of();
        }

        @Override
        public void rename(String source, String target) {}

        @Override
        public void link(String source, String target) {}

        @Override
        public void delete(String path) {}

        @Override
        public void syncDirectory(String directory) {}

        @Override
        public long getFreeBytes() {
            return Integer.MAX_VALUE;
        }

        @Override
        public long getSize() {
            return 0;
        }

        @Override
        public int read(long fileOffset, byte[] target, int offset, int length) {
            return 0;
        }

        @Override
        public void write(long fileOffset, byte[] source, int offset, int length) {}

        @Override
        public void truncate(long size) {}

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
