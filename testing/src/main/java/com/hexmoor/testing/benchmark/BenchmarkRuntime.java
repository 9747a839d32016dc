package com.hexmoor.testing.benchmark;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.process.ThreadedWorkerPool;
import com.hexmoor.server.process.disk.DataDirectory;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.WorkerPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/** A ledger node's runtime with real files and threads but no network. The creating thread is the node thread. */
public final class BenchmarkRuntime implements NodeRuntime {
    private static final long MAX_PARK_NANOS = 10_000_000;

    private record ClosedLink(int getPeer) implements Link {
        @Override
        public void send(byte[] bytes, int offset, int length) {}

        @Override
        public long getQueuedBytes() {
            return 0;
        }

        @Override
        public boolean isOpen() {
            return false;
        }

        @Override
        public void close() {}
    }

    /** Stands for a sibling with the same state, by returning each message to this node. */
    private final class LoopbackLink implements Link {
        @Override
        public int getPeer() {
            return sibling.index();
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            var message = new ByteReader(Arrays.copyOfRange(bytes, offset, offset + length));
            postCompletion(() -> onSiblingMessage.accept(this, message));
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

    private final NodeConfig sibling = new NodeConfig(2, "ledger-1", Role.LEDGER, 1, "localhost", 0, 0, 0, List.of(0));
    private final NodeConfig self = new NodeConfig(0, "ledger-0", Role.LEDGER, 0, "localhost", 0, 0, 0, List.of(0));
    private final Thread nodeThread = Thread.currentThread();
    private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private final long originNanos = System.nanoTime() - 1;
    private final ClusterConfig cluster;
    private final Disk disk;
    private final WorkerPool workers;
    private BiConsumer<Link, ByteReader> onSiblingMessage = (_, _) -> {};

    public BenchmarkRuntime(Path directory, int workerCount, Map<String, String> settings) throws IOException {
        // A replica selects a sequencer to catch up from, though it never connects here.
        var sequencer = new NodeConfig(1, "sequencer-0", Role.SEQUENCER, 0, "localhost", 0, 0, 0, List.of());
        cluster = new ClusterConfig(
                new UUID(0, 1), List.of("USD"), List.of(self, sequencer, sibling), "", new Settings(settings));
        disk = new DataDirectory(directory, new UUID(0, 1), "ledger-0", this::postFailure);
        workers = new ThreadedWorkerPool(workerCount);
    }

    /** Passes the messages for the sibling, and the replies to them, to listener on the node thread. */
    public void setSiblingListener(BiConsumer<Link, ByteReader> listener) {
        onSiblingMessage = listener;
    }

    /** Runs the completions of finished background tasks, and rethrows their exceptions. */
    public void runCompletions() {
        for (Runnable completion = completions.poll(); completion != null; completion = completions.poll()) {
            completion.run();
        }
    }

    /** Runs completions and a component's doWork at least once, and until condition holds. */
    public void runUntil(LongUnaryOperator doWork, BooleanSupplier condition) {
        while (true) {
            runCompletions();
            long deadlineNanos = doWork.applyAsLong(getNanoTime());
            if (condition.getAsBoolean()) {
                return;
            }
            LockSupport.parkNanos(Math.min(deadlineNanos - getNanoTime(), MAX_PARK_NANOS));
        }
    }

    @Override
    public BackgroundQueue createBackgroundQueue(String name) {
        Executor executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
        return (task, onCompleted) -> executor.execute(() -> {
            try {
                task.run();
                postCompletion(onCompleted);
            } catch (RuntimeException | Error failure) {
                postFailure(failure);
            }
        });
    }

    @Override
    public ClusterConfig getCluster() {
        return cluster;
    }

    @Override
    public NodeConfig getSelf() {
        return self;
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime() - originNanos;
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    /** A replica asks its peers whenever a slow machine leaves an operation undecided for 300 ms. No peer answers that. */
    @Override
    public Link connect(int peer) {
        return peer == sibling.index() ? new LoopbackLink() : new ClosedLink(peer);
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public WorkerPool getWorkers() {
        return workers;
    }

    @Override
    public long getMemoryBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public void log(System.Logger.Level level, String event, Object... fields) {
        System.err.println(level + " " + event + " " + Arrays.toString(fields));
    }

    @Override
    public void registerMetric(String name, String help, DoubleSupplier value, String... labels) {}

    private void postCompletion(Runnable completion) {
        completions.add(completion);
        LockSupport.unpark(nodeThread);
    }

    private void postFailure(Throwable failure) {
        postCompletion(() -> {
            throw new IllegalStateException("a background task failed", failure);
        });
    }
}
