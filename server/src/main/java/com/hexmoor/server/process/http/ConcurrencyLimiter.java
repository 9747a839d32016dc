package com.hexmoor.server.process.http;

import com.hexmoor.server.rpc.FairQueue;
import java.util.concurrent.CompletableFuture;

/** Limits how many asynchronous tasks of each owner run at once. Thread-safe. */
final class ConcurrencyLimiter {
    private final FairQueue<String, CompletableFuture<Boolean>> queue;

    ConcurrencyLimiter(int concurrency) {
        queue = new FairQueue<>(concurrency);
    }

    /** Adds a task that ends when the caller completes finished, and returns the future of its start. */
    CompletableFuture<?> addTask(String owner, CompletableFuture<?> finished) {
        var started = new CompletableFuture<Boolean>();
        FairQueue.Entry<String, CompletableFuture<Boolean>> entry;
        synchronized (queue) {
            entry = queue.addTask(owner, started, 1);
        }
        startNextTask();
        var _ = finished.whenComplete((_, _) -> {
            synchronized (queue) {
                queue.removeEntry(entry);
            }
            startNextTask();
        });
        return started;
    }

    /** Each addition or removal lets at most one task start. Its callbacks run outside the lock. */
    private void startNextTask() {
        FairQueue.Entry<String, CompletableFuture<Boolean>> next;
        synchronized (queue) {
            next = queue.startNextTask();
        }
        if (next != null) {
            next.getTask().complete(true);
        }
    }
}
