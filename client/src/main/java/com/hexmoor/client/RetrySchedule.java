package com.hexmoor.client;

import com.hexmoor.protocol.frame.FrameLimits;
import java.util.concurrent.TimeUnit;

/** The deadline of one call, and the backoff of its retries if it is a request. Operations share {@link RetryRounds}. */
final class RetrySchedule {

    /** The gateway enforces the same deadline and knows more about the cause, so its answer is awaited this long. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final long deadlineNanos;
    private final Backoff backoff = new Backoff();
    private long retryNanos;

    RetrySchedule(long nowNanos, long timeoutNanos) {
        deadlineNanos = nowNanos + timeoutNanos;
        retryNanos = nowNanos;
    }

    /** Delays the next attempt, and returns false if it would miss the deadline. */
    boolean scheduleRetry(long nowNanos) {
        retryNanos = nowNanos + backoff.takeDelayNanos();
        return allowsRetryAt(retryNanos);
    }

    boolean allowsRetryAt(long attemptNanos) {
        return attemptNanos - deadlineNanos < 0;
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
