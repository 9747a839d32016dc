package com.hexmoor.server.gateway.events;

/**
 * Chooses the shortest time between two pages of a waiting reader. A page costs far more than an event, so above a rate of pages, busy
 * readers get their events together. A reader that has had no recent page is never delayed.
 */
final class PagePacer {
    static final long TARGET_PAGES_PER_SECOND = 10_000;
    static final long MAX_INTERVAL_NANOS = 60_000_000;

    private static final long STEP_NANOS = 5_000_000;
    private static final long PERIOD_NANOS = 100_000_000;

    private long periodStartNanos;
    private long pageCount;
    private long intervalNanos;

    /** Counts a page, and returns the time from which its reader may get the next one. */
    long recordPage(long nowNanos) {
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            boolean isAboveTarget = pageCount * 1e9 / (double) elapsedNanos > TARGET_PAGES_PER_SECOND;
            long changeNanos = isAboveTarget ? STEP_NANOS : -STEP_NANOS * (elapsedNanos / PERIOD_NANOS);
            intervalNanos = Math.clamp(intervalNanos + changeNanos, 0, MAX_INTERVAL_NANOS);
            periodStartNanos = nowNanos;
            pageCount = 0;
        }
        pageCount++;
        return nowNanos + intervalNanos;
    }
}
