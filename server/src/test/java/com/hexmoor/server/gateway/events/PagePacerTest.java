package com.hexmoor.server.gateway.events;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PagePacerTest {
    private static final long SECOND = 1_000_000_000;

    private final PagePacer pacer = new PagePacer();
    private long nowNanos;

    @Test
    void intervalExistsOnlyAboveTheTargetRate() {
        assertThat(recordPages(PagePacer.TARGET_PAGES_PER_SECOND / 2)).isZero();
        assertThat(recordPages(PagePacer.TARGET_PAGES_PER_SECOND * 2)).isEqualTo(PagePacer.MAX_INTERVAL_NANOS);
        assertThat(recordPages(1)).isZero();
    }

    /** Returns the interval after two seconds. */
    private long recordPages(long pagesPerSecond) {
        long intervalNanos = 0;
        for (long page = 0; page < 2 * pagesPerSecond; page++) {
            nowNanos += SECOND / pagesPerSecond;
            intervalNanos = pacer.recordPage(nowNanos) - nowNanos;
        }
        return intervalNanos;
    }
}
