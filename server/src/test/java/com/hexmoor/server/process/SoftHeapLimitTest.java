package com.hexmoor.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SoftHeapLimitTest {
    @ParameterizedTest
    @CsvSource({"768, 4096, 15, 768", "768, 4096, 128, 1536", "768, 2048, 400, 1536", "512, 512, 100, 512"})
    void limitGrowsWithTheCachesWithinTheHeap(
            long initialMebibytes, long maxMebibytes, long cacheMebibytes, long expectedMebibytes) {
        assertThat(SoftHeapLimit.computeLimitBytes(initialMebibytes << 20, maxMebibytes << 20, cacheMebibytes << 20))
                .isEqualTo(expectedMebibytes << 20);
    }
}
