package com.hexmoor.server.gateway.events;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PagePacerTest {
    private static final long SECOND = 1_000_000_000;

    private final PagePacer pacer = new PagePacer();
    private long nowNanos;
    private boolean isCongested;

    @Test
    void intervalGrowsOnlyAboveTheTargetRate() {
        assertThat(recordPages(PagePacer.TARGET_PAGES_PER_SECOND / 2)).isEqualTo(PagePacer.MIN_INTERVAL_NANOS);
        assertThat(recordPages(PagePacer.TARGET_PAGES_PER_SECOND * 2)).isEqualTo(PagePacer.MAX_INTERVAL_NANOS);
        assertThat(recordPages(1)).isEqualTo(PagePacer.MIN_INTERVAL_NANOS);
    }

    @Test
    void congestionLengthensTheIntervalOnlyAboveItsOwnRate() {
        isCongested = true;
        assertThat(recordPages(PagePacer.CONGESTED_PAGES_PER_SECOND / 2)).isEqualTo(PagePacer.MIN_INTERVAL_NANOS);
        assertThat(recordPages(PagePacer.CONGESTED_PAGES_PER_SECOND * 2))
                .isEqualTo(PagePacer.MAX_CONGESTED_INTERVAL_NANOS);
        assertThat(pacer.getIntervalNanos(nowNanos)).isEqualTo(PagePacer.MAX_CONGESTED_INTERVAL_NANOS);
        assertThat(pacer.getIntervalNanos(nowNanos + 2 * SECOND)).isZero();

        isCongested = false;
        for (int round = 0; round < 3; round++) {
            recordPages(PagePacer.TARGET_PAGES_PER_SECOND * 2);
        }
        assertThat(recordPages(PagePacer.TARGET_PAGES_PER_SECOND * 2)).isEqualTo(PagePacer.MAX_INTERVAL_NANOS);
    }

    /** Returns the interval after two seconds. */
    private long recordPages(long pagesPerSecond) {
        long intervalNanos = 0;
        for (long page = 0; page < 2 * pagesPerSecond; page++) {
            nowNanos += SECOND / pagesPerSecond;
            if (isCongested) {
                pacer.recordCongestion();
            }
            intervalNanos = pacer.recordPage(nowNanos) - nowNanos;
        }
        return intervalNanos;
    }
}
