package com.hexmoor.server.ledger.recovery;

/** Delays the opening of a replica that has failed a check, for longer after each recent failure. */
public final class ReopenBackoff {
    private static final long INITIAL_DELAY_NANOS = 100_000_000;
    private static final long MAX_DELAY_NANOS = 5_000_000_000L;
    private static final long RESET_INTERVAL_NANOS = 60_000_000_000L;

    private long nextDelayNanos;
    private long lastFailureNanos;
    private long deadlineNanos = Long.MAX_VALUE;

    public void scheduleOpening(long nowNanos, long minDelayNanos) {
        long delayNanos =
                Math.max(minDelayNanos, nowNanos - lastFailureNanos < RESET_INTERVAL_NANOS ? nextDelayNanos : 0);
        nextDelayNanos = Math.clamp(2 * delayNanos, INITIAL_DELAY_NANOS, MAX_DELAY_NANOS);
        lastFailureNanos = nowNanos;
        deadlineNanos = nowNanos + delayNanos;
    }

    public boolean isScheduled() {
        return deadlineNanos != Long.MAX_VALUE;
    }

    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    /** Returns true once for each scheduled opening. */
    public boolean pollOpening(long nowNanos) {
        boolean isDue = nowNanos >= deadlineNanos;
        deadlineNanos = isDue ? Long.MAX_VALUE : deadlineNanos;
        return isDue;
    }
}
