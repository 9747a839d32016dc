package com.hexmoor.client;

import com.hexmoor.protocol.frame.FrameLimits;
import java.util.concurrent.TimeUnit;

/** The deadline of one call, and the backoff of its retries if it is a request. Operations share {@link RetryRounds}. */
final class RetrySchedule {

    /** The gateway enforces the same deadline and knows more about the cause, so its answer is awaited this long. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MAX_QUEUEING_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final long startNanos;
    private final long deadlineNanos;
    private final Backoff backoff = new Backoff();
    private long retryNanos;

    RetrySchedule(long nowNanos, long timeoutNanos) {
        startNanos = nowNanos;
        deadlineNanos = nowNanos + timeoutNanos;
        retryNanos = nowNanos;
    }

    /** Delays the next attempt, and returns false if it would miss the deadline. */
    boolean scheduleRetry(long nowNanos) {
        retryNanos = nowNanos + backoff.takeDelayNanos();
        return allowsRetryAt(retryNanos);
    }

    long getDeadlineNanos() {
        return deadlineNanos;
    }

    boolean allowsRetryAt(long attemptNanos) {
        return attemptNanos - deadlineNanos < 0;
    }

    boolean isDue(long nowNanos) {
        return nowNanos - retryNanos >= 0;
    }

    /**
     * Returns whether a call that waits to be sent should be refused: once it has waited for 2 s or half its timeout, or
     * if it isRetried, once only that much of the timeout is left.
     */
    boolean isOverdue(long nowNanos, boolean isRetried) {
        long limitNanos = Math.min(MAX_QUEUEING_NANOS, (deadlineNanos - startNanos) / 2);
        return isRetried ? deadlineNanos - nowNanos <= limitNanos : nowNanos - startNanos >= limitNanos;
    }

    int compareDeadline(RetrySchedule other) {
        return Long.signum(deadlineNanos - other.deadlineNanos);
    }

    boolean isExpired(long nowNanos, boolean isInFlight) {
        return nowNanos - deadlineNanos >= (isInFlight ? GRACE_NANOS : 0);
    }

    int getRemainingMillis(long nowNanos) {
        long millis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - nowNanos) + 1;
        return (int) Math.max(1, Math.min(millis, FrameLimits.MAX_TIMEOUT_MILLIS));
    }
}
