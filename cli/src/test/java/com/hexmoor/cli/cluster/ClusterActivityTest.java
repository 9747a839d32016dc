package com.hexmoor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.runtime.ArchiveException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ClusterActivityTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Test
    void waitOutlastsAShortOutage() {
        assertThat(ClusterActivity.waitThroughOutages(createCondition(2), TIMEOUT))
                .isTrue();
    }

    @Test
    void outageThatOutlastsTheTimeoutIsThrown() {
        assertThatThrownBy(() -> ClusterActivity.waitThroughOutages(createCondition(1000), Duration.ZERO))
                .isInstanceOf(ArchiveException.class);
    }

    @Test
    void outageAbortsTheWaitForAHeartbeat() {
        assertThatThrownBy(() -> ClusterActivity.waitUntil(createCondition(1), TIMEOUT))
                .isInstanceOf(ArchiveException.class);
    }

    private static BooleanSupplier createCondition(int failureCount) {
        var callCount = new AtomicInteger();
        return () -> {
            if (callCount.incrementAndGet() <= failureCount) {
                throw new ArchiveException(ArchiveException.Kind.UNAVAILABLE, "fence-acknowledgement", null);
            }
            return true;
        };
    }
}
