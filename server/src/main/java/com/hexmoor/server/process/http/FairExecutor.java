package com.hexmoor.server.process.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The threads that parse and write large JSON documents. The next task belongs to the principal that has used the least
 * time, and the last thread is only for a principal with none, so that long tasks do not delay the others' short ones.
 */
final class FairExecutor {
    private final Map<String, Share> shares = new HashMap<>();
    private final Executor threads;
    private final int threadCount;
    private int runningCount;

    /** The tasks of one principal. It exists only while one of them waits or runs. */
    private static final class Share {
        final String principal;
        final Queue<Runnable> tasks = new ArrayDeque<>();
        int runningCount;
        long usedNanos;

        Share(String principal, long usedNanos) {
            this.principal = principal;
            this.usedNanos = usedNanos;
        }
    }

    /** Lets one principal use half of coreCount. */
    FairExecutor(int coreCount) {
        this(Executors.newCachedThreadPool(new DefaultThreadFactory("json", true)), Math.max(1, coreCount / 2) + 1);
    }

    FairExecutor(Executor threads, int threadCount) {
        this.threads = threads;
        this.threadCount = threadCount;
    }

    synchronized void execute(String principal, Runnable task) {
        long minUsedNanos = shares.values().stream()
                .mapToLong(share -> share.usedNanos)
                .min()
                .orElse(0);
        shares.computeIfAbsent(principal, _ -> new Share(principal, minUsedNanos - 1))
                .tasks
                .add(task);
        startTasks();
    }

    private void startTasks() {
        while (runningCount < threadCount) {
            Share next = shares.values().stream()
                    .filter(share ->
                            !share.tasks.isEmpty() && (share.runningCount == 0 || runningCount < threadCount - 1))
                    .min(Comparator.comparingLong(share -> share.usedNanos))
                    .orElse(null);
            if (next == null) {
                return;
            }
            Runnable task = next.tasks.remove();
            next.runningCount++;
            runningCount++;
            threads.execute(() -> runTask(next, task));
        }
    }

    private void runTask(Share share, Runnable task) {
        long startNanos = System.nanoTime();
        try {
            task.run();
        } finally {
            finishTask(share, System.nanoTime() - startNanos);
        }
    }

    private synchronized void finishTask(Share share, long elapsedNanos) {
        runningCount--;
        share.usedNanos += elapsedNanos;
        if (--share.runningCount == 0 && share.tasks.isEmpty()) {
            shares.remove(share.principal);
        }
        startTasks();
    }
}
