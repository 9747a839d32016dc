package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Repeats requests, one thread for each, and records every failure. */
final class ContinuousLoad implements AutoCloseable {
    private static final int PROGRESS_COUNT = 20;

    /** Throws unless it succeeds. */
    interface Request {
        void send() throws Exception;
    }

    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final List<AtomicLong> counts = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    void addRequest(Request request) {
        var count = new AtomicLong();
        counts.add(count);
        threads.execute(() -> {
            while (!threads.isShutdown()) {
                try {
                    request.send();
                } catch (Exception | AssertionError failure) {
                    failures.add(failure);
                }
                count.incrementAndGet();
                LockSupport.parkNanos(5_000_000);
            }
        });
    }

    /** Waits until each request has been repeated, and requires that none has failed so far. */
    void requireProgress(FaultCluster cluster) {
        for (AtomicLong count : counts) {
            long expectedCount = count.get() + PROGRESS_COUNT;
            cluster.waitUntil("more requests finish", () -> count.get() >= expectedCount || !failures.isEmpty());
        }
        assertThat(failures).isEmpty();
    }

    @Override
    public void close() {
        threads.close();
        System.out.println("request counts: " + counts);
    }
}
