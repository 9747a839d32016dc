package com.hexmoor.client;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Resolves host names with the system's blocking resolver, on other threads than the event loop. */
final class BackgroundResolver extends AddressResolverGroup<InetSocketAddress> {
    static final BackgroundResolver SYSTEM = new BackgroundResolver(InetAddress::getAllByName);

    private static final Executor THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("hexmoor-resolver", true));

    interface HostLookup {
        InetAddress[] findAddresses(String host) throws UnknownHostException;
    }

    private final HostLookup lookup;

    BackgroundResolver(HostLookup lookup) {
        this.lookup = lookup;
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
        return new InetNameResolver(eventLoop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> promise) {
                completeInBackground(promise, () -> lookup.findAddresses(host)[0]);
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
                completeInBackground(promise, () -> List.of(lookup.findAddresses(host)));
            }
        }.asAddressResolver();
    }

    private static <T> void completeInBackground(Promise<T> promise, Callable<T> task) {
        THREADS.execute(() -> {
            try {
                promise.trySuccess(task.call());
            } catch (Exception e) {
                promise.tryFailure(e);
            }
        });
    }
}
