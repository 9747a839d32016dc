package com.hexmoor.server.process;

import com.hexmoor.client.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The node thread. Each iteration polls its own sockets, runs the posted tasks, calls the node's doWork, and flushes
 * each link that was written to, so that a link costs one system call an iteration.
 */
public final class NodeLoop {
    /** Bounds how long a backlog of messages delays timers and output. */
    private static final long MAX_DRAIN_NANOS = 10_000_000;

    private static final long MAX_WAIT_NANOS = 60_000_000_000L;
    private static final long ORIGIN_NANOS = System.nanoTime() - 1_000_000_000;

    private final ManualIoEventLoop eventLoop;
    private final Thread thread;
    private final Consumer<Throwable> onFatalError;
    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isWakeupPending = new AtomicBoolean();
    private final List<Runnable> flushes = new ArrayList<>();
    private volatile @Nullable Supplier<LongUnaryOperator> workFactory;
    private volatile boolean isStopping;
    private long busyNanos;
    private long iterationCount;

    public NodeLoop(Consumer<Throwable> onFatalError) {
        this.onFatalError = onFatalError;
        thread = new DefaultThreadFactory("node", true).newThread(this::run);
        eventLoop = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
        thread.start();
    }

    /** Returns monotonic time, which is positive. */
    public static long getNanoTime() {
        return System.nanoTime() - ORIGIN_NANOS;
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Creates the doWork function on the node thread. Until then sockets are served and posted tasks wait. */
    public void startWork(Supplier<LongUnaryOperator> factory) {
        workFactory = factory;
        eventLoop.execute(() -> {});
    }

    /** Runs task on the node thread, outside any call into the node, and doWork after it. Thread-safe. */
    public void post(Runnable task) {
        inbox.add(task);
        if (!eventLoop.inEventLoop() && !isWakeupPending.getAndSet(true) && !isStopping) {
            eventLoop.execute(() -> isWakeupPending.set(false));
        }
    }

    public <T> CompletableFuture<T> compute(Supplier<T> task) {
        var result = new CompletableFuture<T>();
        post(() -> result.complete(task.get()));
        return result;
    }

    /** Runs flush at the end of this iteration. */
    public void scheduleFlush(Runnable flush) {
        flushes.add(flush);
    }

    /** Returns the time in node logic and in flushes. Node thread only, like {@link #getIterationCount}. */
    public long getBusyNanos() {
        return busyNanos;
    }

    public long getIterationCount() {
        return iterationCount;
    }

    /** Ends the thread after its current iteration, and closes its sockets. */
    public void stop() throws InterruptedException {
        post(() -> isStopping = true);
        thread.join();
    }

    private void run() {
        try {
            Supplier<LongUnaryOperator> factory;
            while ((factory = workFactory) == null) {
                eventLoop.run(MAX_WAIT_NANOS);
            }
            LongUnaryOperator work = factory.get();
            while (!isStopping) {
                long waitNanos = runIteration(work);
                if (waitNanos > 0 && inbox.isEmpty() && !isStopping) {
                    eventLoop.run(waitNanos, MAX_DRAIN_NANOS);
                } else {
                    eventLoop.runNow(MAX_DRAIN_NANOS);
                }
            }
            eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            while (!eventLoop.isTerminated()) {
                eventLoop.runNow();
            }
        } catch (Throwable failure) {
            onFatalError.accept(failure);
        }
    }

    /** Returns the time until the node's next deadline. */
    private long runIteration(LongUnaryOperator work) {
        long startNanos = getNanoTime();
        long nowNanos = startNanos;
        Runnable task;
        while (nowNanos - startNanos < MAX_DRAIN_NANOS && (task = inbox.poll()) != null) {
            task.run();
            nowNanos = getNanoTime();
        }
        long deadlineNanos = Math.clamp(work.applyAsLong(nowNanos), nowNanos, nowNanos + MAX_WAIT_NANOS);
        flushes.forEach(Runnable::run);
        flushes.clear();
        nowNanos = getNanoTime();
        busyNanos += nowNanos - startNanos;
        iterationCount++;
        return deadlineNanos - nowNanos;
    }
}
