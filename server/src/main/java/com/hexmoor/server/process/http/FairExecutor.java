package com.hexmoor.server.process.http;

import com.hexmoor.server.rpc.FairQueue;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The threads that parse and write large JSON documents. The next task belongs to the principal with the fewest running
 * ones, and the last thread is only for a principal with none, so that long tasks do not delay the others' short ones.
 */
final class FairExecutor {
    private final FairQueue<String, Runnable> queue = new FairQueue<>(Long.MAX_VALUE, this::countRunningTasks);
    private final Executor threads;
    private final int threadCount;
    private int runningCount;

    /** Lets one principal use half of coreCount. */
    FairExecutor(int coreCount) {
        this(Executors.newCachedThreadPool(new DefaultThreadFactory("json", true)), Math.max(1, coreCount / 2) + 1);
    }

    FairExecutor(Executor threads, int threadCount) {
        this.threads = threads;
        this.threadCount = threadCount;
    }

    synchronized void execute(String principal, Runnable task) {
        queue.addTask(principal, task, 1);
        startTasks();
    }

    private long countRunningTasks(String principal) {
        return queue.getRunningCost(principal);
    }

    private void startTasks() {
        for (String next = queue.peekOwner(); next != null && hasThreadFor(next); next = queue.peekOwner()) {
            FairQueue.Entry<String, Runnable> entry = Objects.requireNonNull(queue.startNextTask());
            runningCount++;
            threads.execute(() -> runTask(entry));
        }
    }

    private boolean hasThreadFor(String principal) {
        return runningCount < threadCount - (countRunningTasks(principal) == 0 ? 0 : 1);
    }

    private void runTask(FairQueue.Entry<String, Runnable> entry) {
        try {
            entry.getTask().run();
        } finally {
            finishTask(entry);
        }
    }

    private synchronized void finishTask(FairQueue.Entry<String, Runnable> entry) {
        runningCount--;
        queue.removeEntry(entry);
        startTasks();
    }
}
