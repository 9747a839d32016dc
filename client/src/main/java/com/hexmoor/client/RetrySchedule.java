package com.hexmoor.client;

import com.hexmoor.protocol.frame.FrameLimits;
import java.util.concurrent.TimeUnit;

/** The deadline of one call, and the exponential backoff of its retries. */
final class RetrySchedule {
    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

    /** The gateway enforces the same deadline and knows more about the cause, so its answer is awaited this long. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final long deadlineNanos;
    private long retryNanos;
    private long backoffNanos = FIRST_BACKOFF_NANOS;

    RetrySchedule(long nowNanos, long timeoutNanos) {
        deadlineNanos = nowNanos + timeoutNanos;
        retryNanos = nowNanos;
    }

    /** Delays the next attempt unless it is already delayed, and returns false if it would miss the deadline. */
    boolean scheduleRetry(long nowNanos) {
        if (retryNanos - nowNanos <= 0) {
            retryNanos = nowNanos + backoffNanos;
            backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
        }
        return retryNanos - deadlineNanos < 0;
    }

    boolean isDue(long nowNanos) {
        return nowNanos - retryNanos >= 0;
    }

    boolean isExpired(long nowNanos, boolean isInFlight) {
        return nowNanos - deadlineNanos >= (isInFlight ? GRACE_NANOS : 0);
    }

    int getRemainingMillis(long nowNanos) {
        long millis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - nowNanos) + 1;
        return (int) Math.max(1, Math.min(millis, FrameLimits.MAX_TIMEOUT_MILLIS));
    }
}
