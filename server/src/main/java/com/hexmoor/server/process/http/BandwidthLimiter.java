package com.hexmoor.server.process.http;

import com.hexmoor.server.runtime.ClientContention;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Paces each principal's large bodies and pages while other principals are active. TCP shares a link by connection, so one
 * principal's connections would otherwise fill the network's queues, where every other client and the gateway's own links
 * then wait. A rate that is used up rises until latency does. Thread-safe.
 */
final class BandwidthLimiter {
    /** A principal that has been idle may run this far ahead of its rate. */
    private static final long BURST_NANOS = 5_000_000;

    // The changes of a rate's logarithm in a second.
    private static final double GROWTH_PER_SECOND = 1;
    private static final double DECAY_PER_SECOND = 2;

    private static final class Share {
        /** The time at which the bytes so far have passed. */
        long endNanos;

        long chargeNanos;
        double rateFactor = 1;

        Share(long nowNanos) {
            endNanos = nowNanos - BURST_NANOS;
            chargeNanos = nowNanos;
        }
    }

    private final double nanosPerByte;
    private final LongSupplier clock;
    private final Supplier<ClientContention> contention;
    private final Map<String, Share> sharesByOwner = new HashMap<>();

    BandwidthLimiter(long minBytesPerSecond, LongSupplier clock, Supplier<ClientContention> contention) {
        nanosPerByte = 1e9 / minBytesPerSecond;
        this.clock = clock;
        this.contention = contention;
    }

    /** Like {@link #chargeBytes}, but raises no rate: pages saturate the gateway before the transfers' mean latency shows it. */
    long chargePageBytes(String owner, long byteCount) {
        return contention.get() == ClientContention.NONE ? 0 : chargeBytes(owner, byteCount, ClientContention.HIGH);
    }

    /** Charges byteCount, which is negative for a refund, and returns the time that owner's earlier bytes still need. */
    long chargeBytes(String owner, long byteCount) {
        return chargeBytes(owner, byteCount, contention.get());
    }

    private synchronized long chargeBytes(String owner, long byteCount, ClientContention level) {
        if (level == ClientContention.NONE) {
            return 0;
        }
        long nowNanos = clock.getAsLong();
        Share share = sharesByOwner.computeIfAbsent(owner, _ -> new Share(nowNanos));
        long elapsedNanos = nowNanos - share.chargeNanos;
        long growthNanos =
                level == ClientContention.LOW ? Math.clamp(share.endNanos - share.chargeNanos, 0, elapsedNanos) : 0;
        double exponent = (GROWTH_PER_SECOND * growthNanos - DECAY_PER_SECOND * (elapsedNanos - growthNanos)) / 1e9;
        share.rateFactor = Math.max(1, share.rateFactor * Math.exp(Math.min(exponent, 1)));
        share.chargeNanos = nowNanos;
        long delayNanos = Math.max(-BURST_NANOS, share.endNanos - nowNanos);
        share.endNanos = nowNanos + delayNanos + (long) (byteCount * nanosPerByte / share.rateFactor);
        return Math.max(0, delayNanos);
    }
}
