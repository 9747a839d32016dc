package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.model.ResultCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A session's unanswered batches and requests by id, with their deadlines and their share of the memory budget. */
final class PendingCalls {
    static final Refusal NO_ANSWER = new Refusal(ResultCode.TIMEOUT, "no answer before the deadline");

    private static final Refusal CONNECTION_LOST =
            new Refusal(ResultCode.TIMEOUT, "the connection was lost; the command may have taken effect");

    private final MemoryBudget budget;

    /** In submission order, which is the order of resending. */
    private final Map<Long, PendingBatch> batches = new LinkedHashMap<>();

    private final Map<Long, PendingRequest> requests = new LinkedHashMap<>();
    private long lastId;
    private long completedBytes;

    // Results arrive in runs of one batch, so most need no map lookup.
    private long cachedBatchId;
    private @Nullable PendingBatch cachedBatch;

    PendingCalls(MemoryBudget budget) {
        this.budget = budget;
    }

    boolean isEmpty() {
        return batches.isEmpty() && requests.isEmpty();
    }

    boolean hasBatches() {
        return !batches.isEmpty();
    }

    /** Returns the id of batch. */
    long addBatch(PendingBatch batch) {
        batches.put(++lastId, batch);
        return lastId;
    }

    /** Returns the id of request. */
    long addRequest(PendingRequest request) {
        requests.put(++lastId, request);
        return lastId;
    }

    @Nullable
    PendingBatch findBatch(long batchId) {
        if (batchId != cachedBatchId) {
            cachedBatchId = batchId;
            cachedBatch = batches.get(batchId);
        }
        return cachedBatch;
    }

    @Nullable
    PendingRequest findRequest(long id) {
        return requests.get(id);
    }

    void sendWaitingOperations(long nowNanos, Consumer<ByteWriter> send) {
        batches.forEach((id, batch) -> batch.sendUnsent(id, nowNanos, send));
    }

    void sendWaitingRequests(long nowNanos, Consumer<ByteWriter> send) {
        requests.forEach((id, request) -> {
            if (!request.isInFlight && request.schedule.isDue(nowNanos)) {
                request.sendAttempt(id, nowNanos, send);
            }
        });
    }

    /** Counts the operations of batch that have completed, and removes it after the last one. */
    void settleBatch(long id, PendingBatch batch) {
        completedBytes += batch.takeCompletedBytes();
        if (batch.isDone()) {
            batches.remove(id);
            cachedBatchId = 0;
            cachedBatch = null;
        }
    }

    void completeRequest(long id, Reply reply) {
        removeRequest(id).complete(reply);
    }

    void failRequest(long id, Refusal reason) {
        removeRequest(id).completeExceptionally(reason.createException());
    }

    /** Makes the calls in flight wait for another connection, and fails the requests that may not be repeated. */
    void abandonAttempts() {
        batches.values().forEach(PendingBatch::abandonAttempt);
        for (var entry : List.copyOf(requests.entrySet())) {
            PendingRequest request = entry.getValue();
            if (request.isInFlight && !request.isIdempotent()) {
                failRequest(entry.getKey(), CONNECTION_LOST);
            }
            request.isInFlight = false;
        }
    }

    /** Fails the calls whose deadline has passed. unsentReason is for those that are neither in flight nor refused. */
    void expireCalls(long nowNanos, Refusal unsentReason) {
        for (var entry : List.copyOf(batches.entrySet())) {
            PendingBatch batch = entry.getValue();
            if (batch.schedule.isExpired(nowNanos, batch.hasInFlight())) {
                batch.failRemaining(batch.hasInFlight() ? NO_ANSWER : unsentReason);
                settleBatch(entry.getKey(), batch);
            } else {
                batch.compact();
            }
        }
        for (var entry : List.copyOf(requests.entrySet())) {
            PendingRequest request = entry.getValue();
            if (request.schedule.isExpired(nowNanos, request.isInFlight)) {
                Refusal fallback = request.isInFlight ? NO_ANSWER : unsentReason;
                failRequest(entry.getKey(), request.latestRefusal == null ? fallback : request.latestRefusal);
            }
        }
    }

    void failAll(Refusal reason) {
        for (var entry : List.copyOf(batches.entrySet())) {
            entry.getValue().failRemaining(reason);
            settleBatch(entry.getKey(), entry.getValue());
        }
        List.copyOf(requests.keySet()).forEach(id -> failRequest(id, reason));
    }

    /** Returns the memory of the calls completed since the last release, so that a burst takes the lock once. */
    void releaseCompletedBytes() {
        if (completedBytes > 0) {
            budget.releaseBytes(completedBytes);
            completedBytes = 0;
        }
    }

    private CompletableFuture<Reply> removeRequest(long id) {
        PendingRequest request = requests.remove(id);
        if (request == null) {
            throw new IllegalStateException("request id=" + id + " is not pending");
        }
        completedBytes += PendingRequest.getBudgetedBytes(request.request);
        return request.future;
    }
}
