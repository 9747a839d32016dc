package com.hexmoor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BandwidthLimiterTest {
    private long nowNanos;
    private final BandwidthLimiter limiter = new BandwidthLimiter(1000, () -> nowNanos);

    @Test
    void delaysOnlyTheOwnerOfEarlierBytesAndSavesNoIdleTime() {
        assertThat(limiter.chargeBytes("busy", 1005)).isZero();
        assertThat(limiter.chargeBytes("quiet", 1)).isZero();
        assertThat(limiter.chargeBytes("busy", -500)).isEqualTo(1_000_000_000);
        assertThat(limiter.chargeBytes("busy", 0)).isEqualTo(500_000_000);

        nowNanos += 60_000_000_000L;
        assertThat(limiter.chargeBytes("busy", 105)).isZero();
        assertThat(limiter.chargeBytes("busy", 0)).isEqualTo(100_000_000);
    }
}
