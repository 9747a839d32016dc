package com.hexmoor.client;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A future that the client's I/O thread completes, and that therefore refuses to let that thread wait for it. */
final class CallFuture<T> extends CompletableFuture<T> {
    private final EventExecutor executor;

    CallFuture(EventExecutor executor) {
        this.executor = executor;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new CallFuture<>(executor);
    }

    @Override
    public T join() {
        checkThread();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        checkThread();
        return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        checkThread();
        return super.get(timeout, unit);
    }

    private void checkThread() {
        if (!isDone() && executor.inEventLoop()) {
            throw new IllegalStateException(
                    "a callback on the client's I/O thread cannot wait for a call, which still runs;"
                            + " use thenCompose, or give the callback its own executor");
        }
    }
}
