package com.hexmoor.server.process.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConnectionLimitsTest {
    @Test
    void incompleteHandshakesOnBothPortsTakeUnderHalfOfASmallHeap() {
        var limits = new ConnectionLimits(new Settings(Map.of("tls_provider", "jdk")), 256 << 20, 1 << 17);

        assertThat(((long) limits.getMaxClientCount(13) + limits.getMaxNodePortCount(13)) * 32_768)
                .isLessThan(128 << 20);
    }

    @Test
    void heapOfOneGibibyteAllowsTheDefaultLimit() {
        assertThat(new ConnectionLimits(new Settings(Map.of("max_client_connections", "100000")), 1 << 30, 1 << 17)
                        .getMaxClientCount(13))
                .isGreaterThan(16_384);
        assertThat(new ConnectionLimits(new Settings(Map.of()), 1 << 30, 1 << 17).getMaxClientCount(13))
                .isEqualTo(16_384);
    }
}
