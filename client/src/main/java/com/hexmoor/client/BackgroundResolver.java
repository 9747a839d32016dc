package com.hexmoor.client;

import io.netty.resolver.AbstractAddressResolver;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Resolves host names with the system's blocking resolver, on other threads than the event loop. */
final class BackgroundResolver extends AddressResolverGroup<InetSocketAddress> {
    static final BackgroundResolver SYSTEM = new BackgroundResolver(InetAddress::getAllByName);

    private static final Executor THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("hexmoor-resolver", true));

    private final AddressSelector selector;

    BackgroundResolver(AddressSelector.HostLookup lookup) {
        selector = new AddressSelector(lookup);
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
        return new AbstractAddressResolver<>(eventLoop, InetSocketAddress.class) {
            @Override
            protected boolean doIsResolved(InetSocketAddress address) {
                return !address.isUnresolved();
            }

            @Override
            protected void doResolve(InetSocketAddress name, Promise<InetSocketAddress> promise) {
                completeInBackground(promise, () -> selector.selectAddress(name.getHostString(), name.getPort()));
            }

            @Override
            protected void doResolveAll(InetSocketAddress name, Promise<List<InetSocketAddress>> promise) {
                completeInBackground(
                        promise, () -> List.of(selector.selectAddress(name.getHostString(), name.getPort())));
            }
        };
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
