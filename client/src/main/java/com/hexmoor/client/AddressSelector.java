package com.hexmoor.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Chooses among the addresses of a host name. The nodes use it too. Thread-safe. */
public final class AddressSelector {
    /** The delay between two attempts that RFC 8305 recommends. */
    private static final long ATTEMPT_DELAY_MILLIS = 250;

    private static final int CONNECT_TIMEOUT_MILLIS = 2000;
    private static final ExecutorService THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("hexmoor-address-probe", true));

    /** Returns every address of a host name. */
    public interface HostLookup {
        InetAddress[] findAddresses(String host) throws UnknownHostException;
    }

    private final HostLookup lookup;
    private final Map<InetSocketAddress, Integer> selectionCounts = new ConcurrentHashMap<>();

    public AddressSelector(HostLookup lookup) {
        this.lookup = lookup;
    }

    /**
     * Returns an address of host that accepts a TCP connection on port, or any if none does. It blocks, and connects only if there are
     * several. Each call starts with the next address, so that one that accepts and does not work is not chosen forever.
     */
    public InetSocketAddress selectAddress(String host, int port) throws UnknownHostException, InterruptedException {
        InetAddress[] addresses = lookup.findAddresses(host);
        if (addresses.length == 1) {
            return new InetSocketAddress(addresses[0], port);
        }
        int firstIndex = selectionCounts.merge(InetSocketAddress.createUnresolved(host, port), 1, Integer::sum) - 1;
        CompletionService<InetSocketAddress> attempts = new ExecutorCompletionService<>(THREADS);
        int startedCount = 0;
        for (int failedCount = 0; failedCount < addresses.length; ) {
            if (startedCount < addresses.length) {
                InetAddress address = addresses[Math.floorMod(firstIndex + startedCount++, addresses.length)];
                attempts.submit(() -> probeAddress(new InetSocketAddress(address, port)));
            }
            Future<InetSocketAddress> finished = attempts.poll(ATTEMPT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
            try {
                if (finished != null) {
                    return finished.get();
                }
            } catch (ExecutionException unreachable) {
                failedCount++;
            }
        }
        return new InetSocketAddress(addresses[Math.floorMod(firstIndex, addresses.length)], port);
    }

    private static InetSocketAddress probeAddress(InetSocketAddress address) throws IOException {
        try (var socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(address, CONNECT_TIMEOUT_MILLIS);
            return address;
        }
    }
}
