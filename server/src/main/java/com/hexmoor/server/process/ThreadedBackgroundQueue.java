package com.hexmoor.server.process;

import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A background queue with its own thread, which ends when idle, so that a discarded queue needs no closing. */
public final class ThreadedBackgroundQueue implements BackgroundQueue {
    private static final long IDLE_TIMEOUT_SECONDS = 30;

    private final NodeLoop loop;
    private final Consumer<Throwable> onFatalError;
    private final ThreadPoolExecutor executor;

    public ThreadedBackgroundQueue(String name, NodeLoop loop, Consumer<Throwable> onFatalError) {
        this.loop = loop;
        this.onFatalError = onFatalError;
        executor = new ThreadPoolExecutor(
                1,
                1,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name).daemon().factory());
        executor.allowCoreThreadTimeOut(true);
    }

    @Override
    public void execute(Runnable task, Runnable onCompleted) {
        executor.execute(() -> {
            try {
                task.run();
                loop.post(onCompleted);
            } catch (Throwable failure) {
                onFatalError.accept(failure);
            }
        });
    }
}
