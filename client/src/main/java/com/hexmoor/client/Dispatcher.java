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
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands calls from any thread to the {@link ClientSession} on its executor, in order. The single operations that
 * arrive before the executor takes them form one batch, so batching adds no delay.
 */
final class Dispatcher {
    /** How far an operation's deadline may be from that of the batch which it joins. */
    private static final long MAX_DEADLINE_SKEW_NANOS = TimeUnit.MILLISECONDS.toNanos(GatewayConnector.TICK_MILLIS);

    /** A gateway has an in-process client for each of thousands of waiting readers, and enforces their deadlines itself. */
    private static final long SLOW_TICK_MILLIS = 1000;

    private static final int TYPICAL_OPERATION_BYTES = 64;
    private static final Future<?> NO_PREREQUISITE = CompletableFuture.completedFuture(true);
    private static final Refusal DEFERRED = new Refusal(
            ResultCode.SEQUENCER_UNAVAILABLE, "the deadline passed before a sequencer confirmed the list of ledgers");

    private final EventExecutor executor;
    private final boolean isInProcess;
    private final MemoryBudget budget;
    private final ClientSession session;
    private final ConflictLookups conflicts = new ConflictLookups(this);
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    // Guarded by this.
    private List<Runnable> queue = new ArrayList<>();
    private @Nullable FutureBatch openBatch;
    private boolean isClosed;

    // Executor only.
    private final DeferredBatches deferred = new DeferredBatches(this::addDeferredBatch);
    private boolean isTickScheduled;
    private boolean isSlowTickScheduled;
    private boolean isSessionClosed;

    Dispatcher(GatewayTransport transport, EventExecutor executor, String token, ClientOptions options) {
        this.executor = executor;
        isInProcess = transport.isInProcess();
        int firstGateway = options.preferredGateway() == ClientOptions.RANDOM_GATEWAY
                ? ThreadLocalRandom.current().nextInt()
                : options.preferredGateway();
        budget = new MemoryBudget(options.maxPendingBytes());
        session = new ClientSession(
                transport, token, options, firstGateway, SendWindow.DEFAULT_BYTES, budget, System::nanoTime);
        if (options.preferredGateway() == ClientOptions.RANDOM_GATEWAY) {
            session.preferNearestGateway();
        }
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
        RetrySchedule schedule = startCall(timeoutNanos);
        int start = 0;
        try {
            while (start < batch.getCount()) {
                int end = acquireRange(batch, start, schedule);
                PendingBatch pending = copyRange(batch, start, end, listener, schedule);
                enqueueSubmission(() -> addBatch(pending));
                start = end;
            }
        } catch (HexmoorException e) {
            refuseBatch(
                    copyRange(batch, start, batch.getCount(), listener, schedule),
                    new Refusal(e.getCode(), e.getMessage()));
        }
    }

    /**
     * Submits the operations of collector once {@link #refreshLedgers} has ended, and before those of any later call.
     * Throws {@link HexmoorException} if nothing was submitted.
     */
    void submitAfterRefresh(ResultCollector collector, long timeoutNanos) {
        RetrySchedule schedule = startCall(timeoutNanos);
        long reservedBytes =
                (long) collector.getCount() * (TYPICAL_OPERATION_BYTES + PendingBatch.OPERATION_OVERHEAD_BYTES);
        CompletableFuture<@Nullable Refusal> refresh = refreshLedgers(timeoutNanos);
        acquireBytes(reservedBytes, schedule);
        enqueueSubmission(() -> deferred.addBatches(refresh, schedule, () -> {
            budget.releaseBytes(reservedBytes);
            OperationBatch batch = collector.encodeOperations(session.getLedgers(), refresh.join());
            List<PendingBatch> frames = new ArrayList<>();
            for (int start = 0; start < batch.getCount(); ) {
                int end = acquireRange(batch, start, schedule);
                frames.add(copyRange(batch, start, end, collector, schedule));
                start = end;
            }
            return frames;
        }));
        refresh.thenRun(() -> tryEnqueueTask(deferred::releaseReady));
    }

    /**
     * Completes with null once the session knows every ledger that was added before this call, or else with the reason.
     * The leader's layout precedes its read position, and the gateway's WELCOME precedes its reply.
     */
    CompletableFuture<@Nullable Refusal> refreshLedgers(long timeoutNanos) {
        return enqueueRequest(new Request.ReadPosition(), new RetrySchedule(System.nanoTime(), timeoutNanos))
                .handle((reply, error) -> {
                    if (error instanceof HexmoorException failure) {
                        return failure.getCode() == ResultCode.TIMEOUT
                                ? DEFERRED
                                : new Refusal(failure.getCode(), failure.getMessage());
                    }
                    return null;
                });
    }

    /** Acquires the memory of the operations from start on that fit one frame, and returns the index after them. */
    private int acquireRange(OperationBatch batch, int start, RetrySchedule schedule) {
        int end = Math.min(batch.getCount(), start + FrameLimits.MAX_ITEMS);
        while (end - start > 1 && batch.getByteCount(start, end) > PendingBatch.MAX_BYTES) {
            end = start + (end - start) / 2;
        }
        acquireBytes(
                batch.getByteCount(start, end) + (long) (end - start) * PendingBatch.OPERATION_OVERHEAD_BYTES,
                schedule);
        return end;
    }

    private static PendingBatch copyRange(
            OperationBatch batch, int start, int end, ResultListener listener, RetrySchedule schedule) {
        var copy = new OperationBatch(end - start, batch.getByteCount(start, end));
        copy.addRange(batch, start, end);
        return new PendingBatch(copy, listener, schedule);
    }

    private void addBatch(PendingBatch batch) {
        if (deferred.isEmpty()) {
            session.addBatch(batch);
        } else {
            deferred.addBatches(NO_PREREQUISITE, batch.schedule, () -> List.of(batch));
        }
    }

    private void addDeferredBatch(PendingBatch batch) {
        if (isSessionClosed || batch.schedule.isExpired(System.nanoTime(), false)) {
            batch.failUnsent(isSessionClosed ? ClientSession.CLOSED : DEFERRED);
            budget.releaseBytes(batch.takeCompletedBytes());
        } else {
            session.addBatch(batch);
        }
    }

    /** Calls the listener on the executor, or here once the executor has made its last call. */
    private void refuseBatch(PendingBatch batch, Refusal reason) {
        if (!tryEnqueueTask(() -> batch.failUnsent(reason))) {
            waitUntilClosed();
            batch.failUnsent(reason);
        }
    }

    /** Throws {@link HexmoorException} if operation was not submitted. */
    CompletableFuture<Result> submitOne(
            Operation operation, LedgerOperation source, @Nullable Runnable attemptCheck, long timeoutNanos) {
        RetrySchedule schedule = startCall(timeoutNanos);
        var item = new OperationBatch(1, TYPICAL_OPERATION_BYTES);
        item.add(operation, 0);
        acquireBytes(item.getByteCount(0, 1) + PendingBatch.OPERATION_OVERHEAD_BYTES, schedule);
        var future = new ResultFuture(source, attemptCheck, createFuture());
        synchronized (this) {
            if (openBatch == null || !openBatch.canAdd(schedule)) {
                var batch = new FutureBatch(schedule);
                enqueueTask(() -> addBatch(new PendingBatch(batch.operations, batch, schedule)));
                openBatch = batch;
            }
            item.setTag(0, openBatch.futures.size());
            openBatch.operations.addRange(item, 0, 1);
            openBatch.futures.add(future);
        }
        return future.result;
    }

    /** Throws {@link HexmoorException} if request was not sent. */
    CompletableFuture<Reply> sendRequest(Request request, long timeoutNanos) {
        return enqueueRequest(request, startCall(timeoutNanos));
    }

    /** Like {@link #sendRequest}, but for a call that has begun, so a closed client is a {@link HexmoorException} too. */
    CompletableFuture<Reply> enqueueRequest(Request request, RetrySchedule schedule) {
        return enqueueRequest(new PendingRequest(request, schedule, createFuture()));
    }

    CompletableFuture<Reply> enqueueRequest(PendingRequest pending) {
        acquireBytes(pending.budgetedBytes, pending.schedule);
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
                isSessionClosed = true;
                session.close();
                deferred.releaseReady();
                budget.removeLimit();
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

    private void acquireBytes(long byteCount, RetrySchedule schedule) {
        budget.acquireBytes(byteCount, !executor.inEventLoop(), schedule.getDeadlineNanos());
    }

    /** Returns the schedule of a call that starts now, or throws IllegalStateException if the client is closed. */
    RetrySchedule startCall(long timeoutNanos) {
        synchronized (this) {
            if (isClosed) {
                throw new IllegalStateException("the client is closed");
            }
        }
        return new RetrySchedule(System.nanoTime(), timeoutNanos);
    }

    private synchronized void enqueueSubmission(Runnable task) {
        enqueueTask(task);
        openBatch = null;
    }

    private void enqueueTask(Runnable task) {
        if (!tryEnqueueTask(task)) {
            throw ClientSession.CLOSED.createException();
        }
    }

    /** Returns false if the client is closed. */
    private synchronized boolean tryEnqueueTask(Runnable task) {
        if (isClosed) {
            return false;
        }
        if (queue.isEmpty()) {
            executor.execute(this::drainQueue);
        }
        return queue.add(task);
    }

    private void drainQueue() {
        List<Runnable> tasks;
        synchronized (this) {
            tasks = queue;
            queue = new ArrayList<>();
            openBatch = null;
        }
        tasks.forEach(Runnable::run);
        deferred.releaseReady();
        session.flush();
        scheduleTick();
    }

    private void scheduleTick() {
        if (isTickScheduled || !session.hasPendingCalls()) {
            return;
        }
        if (!isInProcess || !session.awaitsOnlyEvents()) {
            isTickScheduled = true;
            executor.schedule(this::runTick, GatewayConnector.TICK_MILLIS, TimeUnit.MILLISECONDS);
        } else if (!isSlowTickScheduled) {
            isSlowTickScheduled = true;
            executor.schedule(this::runSlowTick, SLOW_TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void runSlowTick() {
        isSlowTickScheduled = false;
        if (!isTickScheduled) {
            runTick();
        }
    }

    private void runTick() {
        isTickScheduled = false;
        deferred.releaseExpired(System.nanoTime());
        session.onTick();
        scheduleTick();
    }

    private record ResultFuture(
            LedgerOperation operation, @Nullable Runnable attemptCheck, CompletableFuture<Result> result) {}

    /** Single operations, each tagged with the index of its future. */
    private final class FutureBatch implements ResultListener, PendingBatch.AttemptChecks {
        final OperationBatch operations = new OperationBatch();
        final List<ResultFuture> futures = new ArrayList<>();
        final RetrySchedule schedule;

        FutureBatch(RetrySchedule schedule) {
            this.schedule = schedule;
        }

        @Override
        public @Nullable Runnable findAttemptCheck(long tag) {
            return futures.get((int) tag).attemptCheck;
        }

        boolean canAdd(RetrySchedule operationSchedule) {
            int count = operations.getCount();
            return Math.abs(operationSchedule.getDeadlineNanos() - schedule.getDeadlineNanos())
                            < MAX_DEADLINE_SKEW_NANOS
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
