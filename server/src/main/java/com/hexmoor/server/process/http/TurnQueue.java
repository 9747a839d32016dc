package com.hexmoor.server.process.http;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Limits how many asynchronous tasks of each owner run at once. Thread-safe. */
final class TurnQueue {
    private final int concurrency;
    private final Map<String, Queue<CompletableFuture<?>>> latestTasksByOwner = new HashMap<>();

    TurnQueue(int concurrency) {
        this.concurrency = concurrency;
    }

    /** Adds a task that ends when the caller completes finished, and returns the future of its turn. */
    synchronized CompletableFuture<?> addTask(String owner, CompletableFuture<?> finished) {
        Queue<CompletableFuture<?>> latest = latestTasksByOwner.computeIfAbsent(owner, _ -> new ArrayDeque<>());
        latest.add(finished);
        return latest.size() > concurrency ? latest.remove() : CompletableFuture.completedFuture(true);
    }
}
