package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Runs one replica's storage and its background tasks on the calling thread, without peers or an archive. Its clock skips idle time. */
public final class InlineRuntime implements NodeRuntime {
    /** Thread-safe; see {@link NodeRuntime#log}. */
    public interface EventLogger {
        void log(System.Logger.Level level, String event, Object... fields);
    }

    private static final long STEP_NANOS = 1_000_000;
    private static final long MAX_IDLE_STEP_NANOS = 10_000_000;

    /** Bounds a wait for a merge that lacks disk space. */
    private static final long TIMEOUT_NANOS = 24 * 3600 * 1_000_000_000L;

    private final ClusterConfig cluster;
    private final NodeConfig self;
    private final Disk disk;
    private final RandomGenerator random;
    private final long memoryBytes;
    private final EventLogger logger;
    private final WorkerPool workers = new SingleWorker();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long nowNanos = STEP_NANOS;

    /** self must host the replica's ledger. seed determines the names of new files. */
    public InlineRuntime(
            ClusterConfig cluster, NodeConfig self, Disk disk, long memoryBytes, long seed, EventLogger logger) {
        this.cluster = cluster;
        this.self = self;
        this.disk = disk;
        this.memoryBytes = memoryBytes;
        this.logger = logger;
        random = new SplittableRandom(seed);
    }

    /** Alternates doWork, which returns a deadline, with the pending tasks until isDone holds after both. */
    void runUntil(BooleanSupplier isDone, LongUnaryOperator doWork) {
        long timeoutNanos = nowNanos + TIMEOUT_NANOS;
        do {
            long deadlineNanos = doWork.applyAsLong(nowNanos);
            nowNanos += tasks.isEmpty()
                    ? Math.clamp(deadlineNanos - nowNanos, STEP_NANOS, MAX_IDLE_STEP_NANOS)
                    : STEP_NANOS;
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            if (nowNanos > timeoutNanos) {
                throw new HistoryUnavailableException("the replay makes no progress; check the free disk space");
            }
        } while (!isDone.getAsBoolean());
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
        return nowNanos;
    }

    @Override
    public long getEpochMillis() {
        return nowNanos / 1_000_000;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Link connect(int peer) {
        throw new UnsupportedOperationException("a replay has no link to peer=" + peer);
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public BackgroundQueue createBackgroundQueue(String name) {
        return (task, onCompleted) -> tasks.addAll(List.of(task, onCompleted));
    }

    @Override
    public WorkerPool getWorkers() {
        return workers;
    }

    @Override
    public long getMemoryBytes() {
        return memoryBytes;
    }

    @Override
    public void log(System.Logger.Level level, String event, Object... fields) {
        logger.log(level, event, fields);
    }

    @Override
    public void registerMetric(String name, String help, DoubleSupplier value, String... labels) {}

    private static final class SingleWorker implements WorkerPool {
        @Override
        public int getWorkerCount() {
            return 1;
        }

        @Override
        public void runAll(int taskCount, IntConsumer task) {
            IntStream.range(0, taskCount).forEach(task);
        }

        @Override
        public void waitUntil(BooleanSupplier condition) {
            if (!condition.getAsBoolean()) {
                throw new IllegalStateException("the only worker waits for another task");
            }
        }
    }
}
