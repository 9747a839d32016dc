package com.hexmoor.server.http;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Limits how many large bodies of a principal are read at once. On a link that is slower than the principal's rate, this
 * bounds the bytes in flight, and so the queueing delay of everyone else. Thread-safe.
 */
final class UploadQueue {
    private final int concurrency;
    private final Map<String, Queue<CompletableFuture<?>>> latestUploadsByOwner = new HashMap<>();

    UploadQueue(int concurrency) {
        this.concurrency = concurrency;
    }

    /** Adds an upload that ends when the caller completes finished, and returns the future of its turn. */
    synchronized CompletableFuture<?> addUpload(String owner, CompletableFuture<?> finished) {
        Queue<CompletableFuture<?>> latest = latestUploadsByOwner.computeIfAbsent(owner, _ -> new ArrayDeque<>());
        latest.add(finished);
        return latest.size() > concurrency ? latest.remove() : CompletableFuture.completedFuture(true);
    }
}
