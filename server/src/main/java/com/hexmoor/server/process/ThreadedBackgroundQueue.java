package com.hexmoor.server.process;

import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A background queue with its own thread, which ends when idle, so that a discarded queue needs no closing. */
public final class ThreadedBackgroundQueue implements BackgroundQueue {
    private static final long IDLE_TIMEOUT_SECONDS = 30;

    private final Executor nodeThread;
    private final Consumer<Throwable> onFatalError;
    private final Executor worker;

    /** A ThreadPoolExecutor whose thread has just ended runs a new task before a queued one, so the order is kept here. */
    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();

    private record Task(Runnable action, Runnable onCompleted) {}

    /** mayPreempt says whether a new task may take the core of the thread that submits it. */
    public ThreadedBackgroundQueue(String name, boolean mayPreempt, NodeLoop loop, Consumer<Throwable> onFatalError) {
        this(createWorker(name, mayPreempt), loop::post, onFatalError);
    }

    /** worker must run one task at a time, in any order. */
    ThreadedBackgroundQueue(Executor worker, Executor nodeThread, Consumer<Throwable> onFatalError) {
        this.worker = worker;
        this.nodeThread = nodeThread;
        this.onFatalError = onFatalError;
    }

    @Override
    public void execute(Runnable task, Runnable onCompleted) {
        tasks.add(new Task(task, onCompleted));
        worker.execute(this::runOldestTask);
    }

    private void runOldestTask() {
        try {
            Task task = tasks.remove();
            task.action().run();
            nodeThread.execute(task.onCompleted());
        } catch (Throwable failure) {
            onFatalError.accept(failure);
        }
    }

    private static Executor createWorker(String name, boolean mayPreempt) {
        var executor = new ThreadPoolExecutor(
                1,
                1,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                serveTasks -> Thread.ofPlatform().name(name).daemon().unstarted(() -> {
                    if (!mayPreempt) {
                        BatchScheduling.applyToCurrentThread();
                    }
                    serveTasks.run();
                }));
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
