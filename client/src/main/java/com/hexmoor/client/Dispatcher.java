package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands calls from any thread to the {@link ClientSession} on its executor, in order. The single operations that
 * arrive before the executor takes them form one batch, so batching adds no delay.
 */
final class Dispatcher {
    private final EventExecutor executor;
    private final MemoryBudget budget;
    private final ClientSession session;
    private final ConflictLookups conflicts = new ConflictLookups(this);
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    // Guarded by this.
    private List<Runnable> queue = new ArrayList<>();
    private @Nullable FutureBatch openBatch;
    private boolean isClosed;

    // Executor only.
    private boolean isTickScheduled;

    Dispatcher(GatewayTransport transport, EventExecutor executor, String token, ClientOptions options) {
        this.executor = executor;
        int firstGateway = options.preferredGateway() == ClientOptions.RANDOM_GATEWAY
                ? ThreadLocalRandom.current().nextInt()
                : options.preferredGateway();
        budget = new MemoryBudget(options.maxPendingBytes());
        session = new ClientSession(
                transport, token, options, firstGateway, SendWindow.DEFAULT_BYTES, budget, System::nanoTime);
    }

    ClientSession getSession() {
        return session;
    }

    CompletableFuture<Void> connect() {
        executor.execute(this::drainQueue);
        return session.getFirstConnection();
    }

    <T> CompletableFuture<T> createFuture() {
        return new CallFuture<>(executor);
    }

    ConflictLookups getConflicts() {
        return conflicts;
    }

    /** Throws only if nothing was submitted; otherwise listener gets a result for every operation. */
    void submitBatch(OperationBatch batch, ResultListener listener, long timeoutNanos) {
        checkOpen();
        int start = 0;
        try {
            while (start < batch.getCount()) {
                start = submitRange(batch, start, listener, timeoutNanos);
            }
        } catch (HexmoorException interrupted) {
            refuseBatch(
                    copyRange(batch, start, batch.getCount(), listener, timeoutNanos),
                    new Refusal(interrupted.getCode(), interrupted.getMessage()));
        } catch (IllegalStateException clientClosed) {
            refuseBatch(copyRange(batch, start, batch.getCount(), listener, timeoutNanos), ClientSession.CLOSED);
        }
    }

    /** Submits the operations from start on that fit one frame, and returns the index after them. */
    private int submitRange(OperationBatch batch, int start, ResultListener listener, long timeoutNanos) {
        int end = Math.min(batch.getCount(), start + FrameLimits.MAX_ITEMS);
        while (end - start > 1 && batch.getByteCount(start, end) > PendingBatch.MAX_BYTES) {
            end = start + (end - start) / 2;
        }
        acquireBytes(batch.getByteCount(start, end) + (long) (end - start) * PendingBatch.OPERATION_OVERHEAD_BYTES);
        PendingBatch pending = copyRange(batch, start, end, listener, timeoutNanos);
        synchronized (this) {
            enqueueTask(() -> session.addBatch(pending));
            openBatch = null;
        }
        return end;
    }

    private static PendingBatch copyRange(
            OperationBatch batch, int start, int end, ResultListener listener, long timeoutNanos) {
        var copy = new OperationBatch(end - start, batch.getByteCount(start, end));
        copy.addRange(batch, start, end);
        return new PendingBatch(copy, listener, new RetrySchedule(System.nanoTime(), timeoutNanos));
    }

    /** Calls the listener on the executor, or here once the executor has made its last call. */
    private void refuseBatch(PendingBatch batch, Refusal reason) {
        synchronized (this) {
            if (!isClosed) {
                enqueueTask(() -> batch.failUnsent(reason));
                return;
            }
        }
        waitUntilClosed();
        batch.failUnsent(reason);
    }

    CompletableFuture<Result> submitOne(Operation operation, LedgerOperation source, long timeoutNanos) {
        var item = new OperationBatch(1, 64);
        item.add(operation, 0);
        acquireBytes(item.getByteCount(0, 1) + PendingBatch.OPERATION_OVERHEAD_BYTES);
        var future = new ResultFuture(source, createFuture());
        synchronized (this) {
            if (openBatch == null || !openBatch.canAdd(timeoutNanos)) {
                var batch = new FutureBatch(timeoutNanos);
                enqueueTask(() -> session.addBatch(new PendingBatch(batch.operations, batch, batch.schedule)));
                openBatch = batch;
            }
            item.setTag(0, openBatch.futures.size());
            openBatch.operations.addRange(item, 0, 1);
            openBatch.futures.add(future);
        }
        return future.result;
    }

    CompletableFuture<Reply> sendRequest(Request request, long timeoutNanos) {
        acquireBytes(PendingRequest.getBudgetedBytes(request));
        var pending = new PendingRequest(request, new RetrySchedule(System.nanoTime(), timeoutNanos), createFuture());
        enqueueTask(() -> session.addRequest(pending));
        return pending.future;
    }

    /** Completes the pending calls as refused or unknown, and waits for that unless called on the executor. */
    void close() {

        synchronized (this) {
            if (isClosed) {
                return;
            }
            enqueueTask(() -> {
                session.close();
                closed.complete(null);
            });
            isClosed = true;
            openBatch = null;
        }
        waitUntilClosed();
    }

    private void waitUntilClosed() {
        if (!executor.inEventLoop()) {
            closed.join();
        }
    }

    private void acquireBytes(long byteCount) {
        checkOpen();
        budget.acquireBytes(byteCount, !executor.inEventLoop());
    }

    private synchronized void checkOpen() {
        if (isClosed) {
            throw new IllegalStateException("the client is closed");
        }
    }

    private synchronized void enqueueTask(Runnable task) {
        checkOpen();
        if (queue.isEmpty()) {
            executor.execute(this::drainQueue);
        }
        queue.add(task);
    }

    private void drainQueue() {
        List<Runnable> tasks;
        synchronized (this) {
            tasks = queue;
            queue = new ArrayList<>();
            openBatch = null;
        }
        tasks.forEach(Runnable::run);
        session.flush();
        scheduleTick();
    }

    private void scheduleTick() {
        if (!isTickScheduled && session.hasPendingCalls()) {
            isTickScheduled = true;
            executor.schedule(this::runTick, GatewayConnector.TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void runTick() {
        isTickScheduled = false;
        session.onTick();
        scheduleTick();
    }

    private record ResultFuture(LedgerOperation operation, CompletableFuture<Result> result) {}

    /** Single operations, each tagged with the index of its future. */
    private final class FutureBatch implements ResultListener {
        final OperationBatch operations = new OperationBatch();
        final List<ResultFuture> futures = new ArrayList<>();
        final RetrySchedule schedule;
        private final long timeoutNanos;

        FutureBatch(long timeoutNanos) {
            this.timeoutNanos = timeoutNanos;
            schedule = new RetrySchedule(System.nanoTime(), timeoutNanos);
        }

        boolean canAdd(long operationTimeoutNanos) {
            int count = operations.getCount();
            return operationTimeoutNanos == timeoutNanos
                    && count < FrameLimits.MAX_ITEMS
                    && operations.getByteCount(0, count) < PendingBatch.MAX_BYTES;
        }

        @Override
        public void onOutcome(long tag, int outcome, long position, long timeMillis) {
            ResultFuture future = futures.get((int) tag);
            conflicts.completeResult(
                    future.operation,
                    Result.fromOutcome(future.operation.id(), outcome, position, timeMillis),
                    schedule.getDeadlineNanos(),
                    future.result::complete);
        }

        @Override
        public void onFailure(long tag, ResultCode code, String message) {
            ResultFuture future = futures.get((int) tag);
            future.result.complete(Result.fromFailure(future.operation.id(), code, message));
        }
    }
}
