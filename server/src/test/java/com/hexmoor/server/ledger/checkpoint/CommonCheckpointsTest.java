package com.hexmoor.server.ledger.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommonCheckpointsTest {
    @ParameterizedTest
    @CsvSource({
        "16777216, 0, 16777216",
        "16777216, 33554431, 16777216",
        "16777216, 33554432, 33554432",
        "16777216, 1000000000, 536870912",
        "256, 1000000, 256",
        "1073741824, 1000000000, 1073741824"
    })
    void intervalGrowsWithTheAccounts(long intervalPositions, long accountCount, long expectedInterval) {
        assertThat(CommonCheckpoints.scaleInterval(intervalPositions, accountCount))
                .isEqualTo(expectedInterval);
    }
}
