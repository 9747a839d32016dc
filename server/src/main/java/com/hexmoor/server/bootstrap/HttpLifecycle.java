package com.hexmoor.server.bootstrap;

import com.hexmoor.server.process.http.HttpResources;
import com.hexmoor.server.process.http.HttpRoutes;
import com.hexmoor.server.process.net.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Starts and ends a gateway's HTTP service so that no request of a proxy fails; see docs/proxies.md. Thread-safe. */
final class HttpLifecycle {
    private static final long START_TIMEOUT_MILLIS = 10_000;
    private static final long START_POLL_MILLIS = 10;

    private final Transport transport;
    private final HttpResources resources;
    private final CompletableFuture<Boolean> started = new CompletableFuture<>();
    private volatile boolean isStopping;

    HttpLifecycle(Transport transport, HttpResources resources) {
        this.transport = transport;
        this.resources = resources;
    }

    /** Returns routes that wait for the start, because a proxy without health checks uses a port as soon as it is bound. */
    HttpRoutes deferUntilStarted(HttpRoutes routes, Executor eventLoop) {
        return exchange -> started.isDone()
                ? routes.handle(exchange)
                : started.thenComposeAsync(_ -> routes.handle(exchange), eventLoop);
    }

    /** Ends that wait once isReady holds on the node thread, or after START_TIMEOUT_MILLIS. */
    void startWhenReady(BooleanSupplier isReady) {
        started.completeOnTimeout(false, START_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        pollReadiness(isReady);
    }

    boolean isStopping() {
        return isStopping;
    }

    /** Serves for delayMillis, closes the listeners, and serves the open connections for half as long, until the proxies no longer reuse them. */
    CompletableFuture<Void> leaveLoadBalancers(long delayMillis) {
        isStopping = true;
        return waitMillis(delayMillis)
                .thenRun(() -> {
                    transport.closeClientListeners();
                    resources.endKeepAlive();
                })
                .thenCompose(_ -> waitMillis(delayMillis / 2))
                .thenAccept(_ -> {});
    }

    private void pollReadiness(BooleanSupplier isReady) {
        if (started.isDone() || isReady.getAsBoolean()) {
            started.complete(true);
        } else {
            waitMillis(START_POLL_MILLIS).thenRunAsync(() -> pollReadiness(isReady), transport.getLoop()::post);
        }
    }

    private static CompletableFuture<Boolean> waitMillis(long delayMillis) {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS);
    }
}
