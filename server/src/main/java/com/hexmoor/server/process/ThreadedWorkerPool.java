package com.hexmoor.server.process;

import com.hexmoor.server.runtime.WorkerPool;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fork-join on the calling thread and workerCount - 1 others. Each thread starts at the task with its own index, and then takes
 * unclaimed ones except the caller's, so a late thread delays nothing.
 */
public final class ThreadedWorkerPool implements WorkerPool {
    public static final int MAX_WORKER_COUNT = 8;

    /** A wakeup costs the caller about 25 us, so a thread polls for as long before it parks. */
    private static final long POLL_NANOS = 25_000;

    /** After this time, a polling thread lets any other runnable thread have its core. */
    private static final long SPIN_NANOS = 10_000;

    private final Thread[] threads;
    private volatile @Nullable Job currentJob;

    public ThreadedWorkerPool(int workerCount) {
        if (workerCount < 1 || workerCount > MAX_WORKER_COUNT) {
            throw new IllegalArgumentException(
                    "setting workers is " + workerCount + " but must be 1 to " + MAX_WORKER_COUNT);
        }
        threads = new Thread[workerCount - 1];
        for (int index = 0; index < threads.length; index++) {
            int worker = index + 1;
            threads[index] =
                    Thread.ofPlatform().name("worker-" + worker).daemon().start(() -> serveJobs(worker));
        }
    }

    @Override
    public int getWorkerCount() {
        return threads.length + 1;
    }

    @Override
    public void runAll(int taskCount, IntConsumer task) {
        if (threads.length == 0 || taskCount <= 1) {
            for (int index = 0; index < taskCount; index++) {
                task.accept(index);
            }
            return;
        }
        var job = new Job(taskCount, task);
        currentJob = job;
        wakeChildren(0, taskCount);
        job.runTasks(0);
        parkUntil(() -> job.remainingCount.get() == 0);
        // The task is cleared, because the task may retain a replica that is about to close.
        job.task = _ -> {};
        switch (job.failure.get()) {
            case null -> {}
            case Error error -> throw error;
            case Throwable exception -> throw (RuntimeException) exception;
        }
    }

    @Override
    public void waitUntil(BooleanSupplier condition) {
        pollUntil(condition, Long.MAX_VALUE);
    }

    /** A wakeup delays the thread that causes it, so the caller causes one, and each other worker two at most. */
    private void wakeChildren(int worker, int taskCount) {
        for (int child = Math.max(1, 2 * worker);
                child <= Math.min(2 * worker + 1, Math.min(threads.length, taskCount - 1));
                child++) {
            LockSupport.unpark(threads[child - 1]);
        }
    }

    private void serveJobs(int worker) {
        while (true) {
            Job job = currentJob;
            if (job != null) {
                wakeChildren(worker, job.claims.length());
                job.runTasks(worker);
            }
            parkUntil(() -> !Objects.equals(currentJob, job));
        }
    }

    private static void parkUntil(BooleanSupplier condition) {
        pollUntil(condition, POLL_NANOS);
        while (!condition.getAsBoolean()) {
            LockSupport.park();
        }
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private static void pollUntil(BooleanSupplier condition, long timeoutNanos) {
        if (condition.getAsBoolean()) {
            return;
        }
        long startNanos = System.nanoTime();
        for (long elapsedNanos = 0;
                elapsedNanos < timeoutNanos && !condition.getAsBoolean();
                elapsedNanos = System.nanoTime() - startNanos) {
            if (elapsedNanos < SPIN_NANOS) {
                Thread.onSpinWait();
            } else {
                Thread.yield();
            }
        }
    }

    private static final class Job {
        final Thread caller = Thread.currentThread();
        final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        volatile IntConsumer task;
        final AtomicIntegerArray claims;
        final AtomicInteger remainingCount;

        Job(int taskCount, IntConsumer task) {
            this.task = task;
            claims = new AtomicIntegerArray(taskCount);
            remainingCount = new AtomicInteger(taskCount);
        }

        void runTasks(int worker) {
            int taskCount = claims.length();

            for (int step = 0; step < taskCount; step++) {
                int index = (worker + step) % taskCount;
                if ((index == 0 && worker != 0) || claims.get(index) != 0 || !claims.compareAndSet(index, 0, 1)) {
                    continue;
                }
                try {
                    task.accept(index);
                } catch (RuntimeException | Error e) {
                    failure.compareAndSet(null, e);
                }
                if (remainingCount.decrementAndGet() == 0 && worker != 0) {
                    LockSupport.unpark(caller);
                }
            }
        }
    }
}
