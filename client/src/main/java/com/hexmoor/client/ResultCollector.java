package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Encodes a list of operations, each tagged with its index, and gathers their results. */
final class ResultCollector implements ResultListener, PendingBatch.AttemptChecks {
    private final List<? extends LedgerOperation> operations;
    private final Result[] results;
    private final AtomicInteger remainingCount;
    private final CompletableFuture<List<Result>> future;
    private final ConflictLookups conflicts;
    private final long deadlineNanos;
    private final @Nullable Runnable attemptCheck;

    ResultCollector(
            List<? extends LedgerOperation> operations,
            @Nullable Runnable attemptCheck,
            Dispatcher dispatcher,
            long timeoutNanos) {
        this.attemptCheck = attemptCheck;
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

    int getCount() {
        return results.length;
    }

    /**
     * Returns the operations that can be encoded, and refuses the others. refreshFailure, if not null, is why ledgers may
     * be incomplete, and replaces unknown_ledger.
     */
    OperationBatch encodeOperations(LedgerCodes ledgers, @Nullable Refusal refreshFailure) {
        var batch = new OperationBatch();
        Operation encoded = HexmoorClient.SCRATCH.get();
        for (int index = 0; index < results.length; index++) {
            try {
                OperationMapper.fillOperation(operations.get(index), ledgers, encoded);
                batch.add(encoded, index);
            } catch (HexmoorException e) {
                if (e.getCode() == ResultCode.UNKNOWN_LEDGER && refreshFailure != null) {
                    onFailure(index, refreshFailure.code(), refreshFailure.message());
                } else {
                    onFailure(index, e.getCode(), e.getMessage());
                }
            }
        }
        return batch;
    }

    @Override
    public @Nullable Runnable findAttemptCheck(long tag) {
        return attemptCheck;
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
