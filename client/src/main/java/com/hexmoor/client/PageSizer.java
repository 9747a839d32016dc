package com.hexmoor.client;

import com.hexmoor.protocol.frame.FrameLimits;

/** Sizes the pages of a {@link LogReader}, which queue behind each other, so that the last one arrives within the timeout. */
final class PageSizer {
    static final int MAX_PAGES_IN_FLIGHT = 6;
    private static final int INITIAL_RECORD_COUNT = 4000;
    private static final int MIN_RECORD_COUNT = 250;

    private final long timeoutNanos;
    private int limit = INITIAL_RECORD_COUNT;

    PageSizer(long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
    }

    synchronized int getLimit() {
        return limit;
    }

    /** Notes a page that ended latencyNanos after its request for requestedCount records. A failed one has recordCount 0. */
    synchronized void recordPage(int requestedCount, int recordCount, long latencyNanos) {
        if (latencyNanos > timeoutNanos / 3) {
            limit = Math.max(MIN_RECORD_COUNT, Math.min(limit, requestedCount / 2));
        } else if (latencyNanos < timeoutNanos / (4 * MAX_PAGES_IN_FLIGHT)) {
            // Even if this page was alone, a full pipeline of pages twice its size takes under half of the timeout.
            limit = Math.min(FrameLimits.MAX_LOG_RECORDS, Math.max(limit, 2 * recordCount));
        }
    }
}
