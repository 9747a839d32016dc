package com.hexmoor.client;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Gathers the results of a list of operations, each tagged with its index. */
final class ResultCollector implements ResultListener {
    private final List<? extends LedgerOperation> operations;
    private final Result[] results;
    private final AtomicInteger remainingCount;
    private final CompletableFuture<List<Result>> future;
    private final ConflictLookups conflicts;
    private final long deadlineNanos;

    ResultCollector(List<? extends LedgerOperation> operations, Dispatcher dispatcher, long timeoutNanos) {
        future = dispatcher.createFuture();
        conflicts = dispatcher.getConflicts();
        deadlineNanos = System.nanoTime() + timeoutNanos;
        this.operations = operations;
        results = new Result[operations.size()];
        remainingCount = new AtomicInteger(results.length);
        if (operations.isEmpty()) {
            future.complete(List.of());
        }
    }

    CompletableFuture<List<Result>> getFuture() {
        return future;
    }

    @Override
    public void onOutcome(long tag, int outcome, long position, long timeMillis) {
        LedgerOperation operation = operations.get((int) tag);
        conflicts.completeResult(
                operation,
                Result.fromOutcome(operation.id(), outcome, position, timeMillis),
                deadlineNanos,
                result -> setResult((int) tag, result));
    }

    @Override
    public void onFailure(long tag, ResultCode code, String message) {
        setResult((int) tag, Result.fromFailure(operations.get((int) tag).id(), code, message));
    }

    private void setResult(int index, Result result) {
        results[index] = result;
        if (remainingCount.decrementAndGet() == 0) {
            future.complete(List.of(results));
        }
    }
}
