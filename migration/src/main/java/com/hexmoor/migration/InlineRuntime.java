package com.hexmoor.migration;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.process.ThreadedWorkerPool;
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
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/** Runs one replica's storage and its background tasks on the calling thread, without peers or an archive. Its clock skips idle time. */
final class InlineRuntime implements NodeRuntime {
    private static final long STEP_NANOS = 1_000_000;
    private static final long MAX_IDLE_STEP_NANOS = 10_000_000;

    /** Bounds a wait for a merge that lacks disk space. */
    private static final long TIMEOUT_NANOS = 24 * 3600 * 1_000_000_000L;

    private final MigrationContext context;
    private final NodeConfig self;
    private final Disk disk;
    private final RandomGenerator random;
    private final WorkerPool workers = new ThreadedWorkerPool(1);
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long nowNanos = STEP_NANOS;

    InlineRuntime(MigrationContext context, int ledger, Disk disk, long seed) {
        this.context = context;
        this.disk = disk;
        self = context.self().ledgers().contains(ledger)
                ? context.self()
                : context.self().withLedgers(List.of(ledger));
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
                throw new MigrationException("the replay makes no progress; check the free disk space");
            }
        } while (!isDone.getAsBoolean());
    }

    @Override
    public ClusterConfig getCluster() {
        return context.cluster();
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
        throw new UnsupportedOperationException("a migration has no link to peer=" + peer);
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
        return context.memoryBytes();
    }

    @Override
    public void log(System.Logger.Level level, String event, Object... fields) {
        context.logger().log(level, event, fields);
    }

    @Override
    public void registerMetric(String name, String help, DoubleSupplier value, String... labels) {}
}
