package com.hexmoor.server.bootstrap;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.process.ThreadedWorkerPool;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One node of a group that runs on the caller's thread: its links and its disk are in memory. */
final class ScratchRuntime implements NodeRuntime {
    private static final long MEMORY_BYTES = 64 << 20;
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** The nodes, their pending events and their clock. */
    static final class Group {
        private final ClusterConfig cluster;
        private final Map<Integer, Node> nodes = new TreeMap<>();
        private final ArrayDeque<Runnable> events = new ArrayDeque<>();
        private final Set<MemoryLink> blockedLinks = new LinkedHashSet<>();
        private long nowNanos = 1_000_000_000;

        Group(ClusterConfig cluster) {
            this.cluster = cluster;
        }

        ScratchRuntime createRuntime(int nodeIndex) {
            return new ScratchRuntime(this, nodeIndex);
        }

        /** Messages to an absent node wait for their link's next message, or for {@link #restoreNode}. */
        Map<Integer, Node> getNodes() {
            return nodes;
        }

        /** Adds a node that was absent, and delivers the messages that have waited for it. */
        void restoreNode(int nodeIndex, Node node) {
            nodes.put(nodeIndex, node);
            blockedLinks.removeIf(MemoryLink::deliverMessages);
        }

        void setNanoTime(long nanos) {
            nowNanos = nanos;
        }

        void runStep() {
            runStep(1);
        }

        /** Advances the clock, delivers the pending events, and lets each node work. */
        void runStep(int stepMillis) {
            nowNanos += stepMillis * NANOS_PER_MILLI;
            runTasks(events);
            nodes.values().forEach(node -> node.doWork(nowNanos));
        }
    }

    private final Group group;
    private final int selfIndex;
    private final RandomGenerator random;
    private final Disk disk = new MemoryDisk();
    private final WorkerPool workers = new ThreadedWorkerPool(1);

    /** In the order in which the node opened them or first got a message. */
    private final List<MemoryLink> links = new ArrayList<>();

    private ArrayDeque<Runnable> backgroundTasks;

    private ScratchRuntime(Group group, int selfIndex) {
        this.group = group;
        this.selfIndex = selfIndex;
        random = new SplittableRandom(selfIndex);
        backgroundTasks = group.events;
    }

    /** Leaves the background tasks to {@link #runDeferredTasks}, which fixes their order among the node's inputs. */
    void deferBackgroundTasks() {
        backgroundTasks = new ArrayDeque<>();
    }

    void runDeferredTasks() {
        runTasks(backgroundTasks);
    }

    private static void runTasks(ArrayDeque<Runnable> tasks) {
        while (!tasks.isEmpty()) {
            tasks.removeFirst().run();
        }
    }

    long getSentBytes() {
        return links.stream().mapToLong(link -> link.sentBytes).sum();
    }

    int findLinkIndex(Link link) {
        if (!links.contains(link)) {
            links.add((MemoryLink) link);
        }
        return links.indexOf(link);
    }

    /** Returns the counterpart of the link that had linkIndex in a recorded run. */
    Link getOrAcceptLink(int linkIndex, int peer) {
        return linkIndex < links.size() ? links.get(linkIndex) : connect(peer);
    }

    @Override
    public ClusterConfig getCluster() {
        return group.cluster;
    }

    /** A scratch log has only the layout of its group. */
    @Override
    public void adoptLayout(Layout layout) {}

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
        return group.nowNanos / NANOS_PER_MILLI;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Link connect(int peer) {
        links.add(new MemoryLink(peer, null));
        return links.getLast();
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public BackgroundQueue createBackgroundQueue(String name) {
        return (task, onCompleted) -> backgroundTasks.addAll(List.of(task, onCompleted));
    }

    @Override
    public WorkerPool getWorkers() {
        return workers;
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
        private final ArrayDeque<ByteReader> unsentMessages = new ArrayDeque<>();
        private long sentBytes;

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
            // FETCH_CLOCK is dropped, because the group has no membership layer to answer it, and all of its clocks are
            // equal.
            if (peer != Link.CLIENT && bytes[offset] == MessageType.FETCH_CLOCK.getNumber()) {
                return;
            }
            sentBytes += length;
            unsentMessages.add(new ByteReader(Arrays.copyOfRange(bytes, offset, offset + length)));
            if (!deliverMessages()) {
                group.blockedLinks.add(this);
            }
        }

        /** Returns false if the peer is absent. */
        private boolean deliverMessages() {
            Node receiver = group.nodes.get(peer);
            while (receiver != null && !unsentMessages.isEmpty()) {
                ByteReader message = unsentMessages.removeFirst();
                group.events.add(() -> receiver.onMessage(remote, message));
            }
            return receiver != null;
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
}
