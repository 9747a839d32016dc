package com.hexmoor.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Paces each principal's large bodies and pages. TCP shares a link by connection, so one principal's connections would
 * otherwise fill the network's queues, where every other client and the gateway's own links then wait. Thread-safe.
 */
final class BandwidthLimiter {
    /** A principal that has been idle may run this far ahead of its rate. */
    private static final long BURST_NANOS = 5_000_000;

    private final double nanosPerByte;
    private final LongSupplier clock;

    /** The time at which each owner's bytes so far have passed, at its rate. */
    private final Map<String, Long> endNanosByOwner = new HashMap<>();

    BandwidthLimiter(long bytesPerSecond, LongSupplier clock) {
        nanosPerByte = 1e9 / bytesPerSecond;
        this.clock = clock;
    }

    /** Charges byteCount, which is negative for a refund, and returns the time that owner's earlier bytes still need. */
    synchronized long chargeBytes(String owner, long byteCount) {
        long nowNanos = clock.getAsLong();
        long delayNanos =
                Math.max(-BURST_NANOS, endNanosByOwner.getOrDefault(owner, nowNanos - BURST_NANOS) - nowNanos);
        endNanosByOwner.put(owner, nowNanos + delayNanos + (long) (byteCount * nanosPerByte));
        return Math.max(0, delayNanos);
    }
}
