package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.FrameLimits;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageSizerTest {
    private static final long SECOND = 1_000_000_000;
    private static final long TIMEOUT_NANOS = 60 * SECOND;

    private record Page(int recordCount, long requestNanos) {}

    private final PageSizer sizer = new PageSizer(TIMEOUT_NANOS);

    @ParameterizedTest
    @ValueSource(ints = {500, 1500, 3000, 7000, 20_000})
    void noPageExpiresOnASlowLink(int recordsPerSecond) {
        assertThat(countExpiredPages(recordsPerSecond)).isZero();
    }

    @Test
    void fullPagesShrinkWhenTheLinkSlows() {
        assertThat(countExpiredPages(1_000_000)).isZero();
        assertThat(sizer.getLimit()).isEqualTo(FrameLimits.MAX_LOG_RECORDS);

        assertThat(countExpiredPages(1000)).isPositive();
        assertThat(countExpiredPages(1000)).isZero();
    }

    /** Downloads 100 pages in order, with a full pipeline after the first. */
    private int countExpiredPages(int recordsPerSecond) {
        Queue<Page> pages = new ArrayDeque<>();
        long nowNanos = 0;
        int expiredCount = 0;
        for (int index = 0; index < 100; index++) {
            while (pages.size() < (index == 0 ? 1 : PageSizer.MAX_PAGES_IN_FLIGHT)) {
                pages.add(new Page(sizer.getLimit(), nowNanos));
            }
            Page page = pages.remove();
            nowNanos += page.recordCount() * SECOND / recordsPerSecond;
            expiredCount += nowNanos - page.requestNanos() > TIMEOUT_NANOS ? 1 : 0;
            sizer.recordPage(page.recordCount(), page.recordCount(), nowNanos - page.requestNanos());
        }
        return expiredCount;
    }
}
