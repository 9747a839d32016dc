package com.hexmoor.server.gateway.events;

/**
 * Chooses the shortest time between two pages of a waiting reader. A page costs far more than an event, so above a rate of pages, busy
 * readers get their events together. While operations wait for admission, that rate is lower and the interval can be much longer, so
 * readers are slowed before operations are refused. A reader that has had no recent page is never delayed.
 */
final class PagePacer {
    /** The feeds' answers arrive within a few milliseconds, and a reader of many ledgers would otherwise get a page for each. */
    static final long MIN_INTERVAL_NANOS = 5_000_000;

    static final long TARGET_PAGES_PER_SECOND = 10_000;
    static final long MAX_INTERVAL_NANOS = 60_000_000;
    static final long CONGESTED_PAGES_PER_SECOND = 2000;

    /** A ring of the default size covers several times this. */
    static final long MAX_CONGESTED_INTERVAL_NANOS = 1_000_000_000;

    private static final long STEP_NANOS = 5_000_000;
    private static final long PERIOD_NANOS = 100_000_000;

    private long periodStartNanos;
    private long pageCount;
    private long intervalNanos;
    private long throttleEndNanos = Long.MIN_VALUE;
    private boolean isCongested;

    /** Notes that operations have waited for admission in the current period. */
    void recordCongestion() {
        isCongested = true;
    }

    /** Returns whether congestion has recently lengthened the interval, which then also applies to reads that do not wait. */
    boolean isThrottling(long nowNanos) {
        return nowNanos < throttleEndNanos;
    }

    /** Returns how long a busy reader now waits for its next page. */
    long getIntervalNanos(long nowNanos) {
        return nowNanos - periodStartNanos < PERIOD_NANOS + intervalNanos ? intervalNanos : 0;
    }

    /** Counts a page, and returns the time from which its reader may get the next one. */
    long recordPage(long nowNanos) {
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            double pagesPerSecond = pageCount * 1e9 / (double) elapsedNanos;
            if (isCongested && pagesPerSecond > CONGESTED_PAGES_PER_SECOND) {
                intervalNanos =
                        Math.min(intervalNanos + Math.max(STEP_NANOS, intervalNanos / 2), MAX_CONGESTED_INTERVAL_NANOS);
                throttleEndNanos = nowNanos + MAX_CONGESTED_INTERVAL_NANOS;
            } else {
                intervalNanos = computeUncongestedInterval(pagesPerSecond, elapsedNanos / PERIOD_NANOS);
            }
            periodStartNanos = nowNanos;
            pageCount = 0;
            isCongested = false;
        }
        pageCount++;
        return nowNanos + Math.max(intervalNanos, MIN_INTERVAL_NANOS);
    }

    private long computeUncongestedInterval(double pagesPerSecond, long periodCount) {
        if (pagesPerSecond > TARGET_PAGES_PER_SECOND && intervalNanos <= MAX_INTERVAL_NANOS) {
            return Math.min(intervalNanos + STEP_NANOS, MAX_INTERVAL_NANOS);
        }
        return Math.max(0, intervalNanos - periodCount * Math.max(STEP_NANOS, intervalNanos / 16));
    }
}
