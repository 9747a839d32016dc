package com.hexmoor.server.process.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.runtime.ClientContention;
import org.junit.jupiter.api.Test;

class BandwidthLimiterTest {
    private long nowNanos;
    private ClientContention contention = ClientContention.HIGH;
    private final BandwidthLimiter limiter = new BandwidthLimiter(1000, () -> nowNanos, () -> contention);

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

    @Test
    void delaysNothingWithoutAnotherPrincipal() {
        contention = ClientContention.NONE;

        assertThat(limiter.chargeBytes("busy", 1_000_000)).isZero();
        assertThat(limiter.chargeBytes("busy", 1_000_000)).isZero();
    }

    @Test
    void rateRisesOnlyWhileItIsUsedAndLatencyIsLow() {
        contention = ClientContention.LOW;
        sendForSeconds(3);
        assertThat(sendForSeconds(1)).isGreaterThan(20_000);

        contention = ClientContention.HIGH;
        sendForSeconds(3);
        assertThat(sendForSeconds(1)).isBetween(900L, 1100L);

        contention = ClientContention.LOW;
        sendForSeconds(3);
        nowNanos += 3_000_000_000L;
        assertThat(sendForSeconds(1)).isLessThan(2000);
    }

    @Test
    void pagesRaiseNoRate() {
        contention = ClientContention.LOW;
        for (int count = 0; count < 500; count++) {
            nowNanos += limiter.chargePageBytes("busy", 10);
        }

        assertThat(nowNanos).isBetween(4_900_000_000L, 5_000_000_000L);
    }

    private long sendForSeconds(int seconds) {
        long byteCount = 0;
        for (long endNanos = nowNanos + seconds * 1_000_000_000L; nowNanos < endNanos; byteCount += 10) {
            nowNanos += limiter.chargeBytes("busy", 10);
        }
        return byteCount;
    }
}
