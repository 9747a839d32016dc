package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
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
    private final NavigableSet<PendingCall> callsByDeadline = new TreeSet<>(PendingCalls::compareDeadlines);
    private final List<PendingBatch> compactableBatches = new ArrayList<>();
    private long lastId;
    private int balanceReadCount;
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

    /** Counts operations and requests. */
    boolean hasMoreUnansweredThan(int limit) {
        return batches.size() > limit
                || requests.size()
                                + batches.values().stream()
                                        .mapToLong(PendingBatch::getRemainingCount)
                                        .sum()
                        > limit;
    }

    boolean hasBalanceReads() {
        return balanceReadCount > 0;
    }

    boolean hasRestartedQuery() {
        return requests.values().stream().anyMatch(PendingRequest::isRestartedQuery);
    }

    void addCall(PendingCall call) {
        call.id = ++lastId;
        callsByDeadline.add(call);
        if (call instanceof PendingBatch batch) {
            batches.put(call.id, batch);
        } else if (call instanceof PendingRequest request) {
            requests.put(call.id, request);
            balanceReadCount += request.request instanceof Request.ReadBalances ? 1 : 0;
        }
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

    Stream<PendingBatch> streamUnsentBatches() {
        return batches.values().stream().filter(PendingBatch::hasUnsent);
    }

    Collection<PendingRequest> getRequests() {
        return requests.values();
    }

    /** Counts the operations of batch that have completed, and removes it after the last one. */
    void settleBatch(PendingBatch batch) {
        completedBytes += batch.takeCompletedBytes();
        if (batch.isDone()) {
            batches.remove(batch.id);
            callsByDeadline.remove(batch);
            cachedBatchId = 0;
            cachedBatch = null;
        } else if (batch.requestCompaction()) {
            compactableBatches.add(batch);
        }
    }

    void completeRequest(PendingRequest request, Reply reply) {
        removeRequest(request);
        request.future.complete(reply);
    }

    void failRequest(PendingRequest request, Refusal reason) {
        removeRequest(request);
        request.future.completeExceptionally(reason.createException());
    }

    /** Fails the part of call that is neither in flight nor complete, with its latest refusal or else with reason. */
    void failUnsent(PendingCall call, Refusal reason) {
        if (call instanceof PendingBatch batch) {
            batch.failUnsent(reason);
            settleBatch(batch);
        } else if (call instanceof PendingRequest request && !request.isInFlight && requests.containsKey(call.id)) {
            failRequest(request, request.latestRefusal == null ? reason : request.latestRefusal);
        }
    }

    /** Marks the operations in flight as awaiting results of the connection that the session leaves. */
    void startDraining() {
        batches.values().forEach(PendingBatch::startDraining);
    }

    boolean hasDrainingOperations() {
        return batches.values().stream().anyMatch(PendingBatch::hasDraining);
    }

    /** Makes the calls in flight wait for another connection, and fails the requests that may not be repeated. */
    void abandonAttempts() {
        batches.values().forEach(PendingBatch::abandonAttempt);
        for (PendingRequest request : List.copyOf(requests.values())) {
            if (request.isInFlight && !request.isIdempotent()) {
                failRequest(request, CONNECTION_LOST);
            }
            request.abandonAttempt();
        }
    }

    /** Fails the calls whose deadline has passed. unsentReason is for those that are neither in flight nor refused. */
    void expireCalls(long nowNanos, Refusal unsentReason) {
        List<PendingCall> expiredCalls = callsByDeadline.stream()
                .takeWhile(call -> call.schedule.isExpired(nowNanos, false))
                .filter(call -> call.schedule.isExpired(nowNanos, call.hasInFlight()))
                .toList();
        for (PendingCall call : expiredCalls) {
            Refusal reason = call.hasInFlight() ? NO_ANSWER : unsentReason;
            call.abandonAttempt();
            failUnsent(call, reason);
        }
    }

    void compactBatches() {
        compactableBatches.forEach(PendingBatch::compact);
        compactableBatches.clear();
    }

    void failAll(Refusal reason) {
        for (PendingBatch batch : List.copyOf(batches.values())) {
            batch.abandonAttempt();
            failUnsent(batch, reason);
        }
        List.copyOf(requests.values())
                .forEach(request ->
                        failRequest(request, request.isInFlight && !request.isIdempotent() ? CONNECTION_LOST : reason));
    }

    /** Returns the memory of the calls completed since the last release, so that a burst takes the lock once. */
    void releaseCompletedBytes() {
        if (completedBytes > 0) {
            budget.releaseBytes(completedBytes);
            completedBytes = 0;
        }
    }

    private static int compareDeadlines(PendingCall first, PendingCall second) {
        int order = first.schedule.compareDeadline(second.schedule);
        return order != 0 ? order : Long.compare(first.id, second.id);
    }

    private void removeRequest(PendingRequest request) {
        requests.remove(request.id);
        balanceReadCount -= request.request instanceof Request.ReadBalances ? 1 : 0;
        callsByDeadline.remove(request);
        completedBytes += request.budgetedBytes;
    }
}
