package com.hexmoor.client;

import java.util.concurrent.TimeUnit;

/** Exponentially growing delays between retries. */
final class Backoff {
    static final long FIRST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

    private long delayNanos = FIRST_DELAY_NANOS;

    long takeDelayNanos() {
        long currentNanos = delayNanos;
        delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
        return currentNanos;
    }

    void resetDelay() {
        delayNanos = FIRST_DELAY_NANOS;
    }
}
