package com.hexmoor.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionPoolTest {
    @ParameterizedTest
    @CsvSource({"1, 1, 1, 1", "1, 1, 6, 6", "2, 4, 6, 6", "2, 3, 6, 2", "1, 4, 6, 3", "4, 1, 2, 4"})
    void defaultConnectionsLoadGatewaysEqually(int threadCount, int instanceCount, int gatewayCount, int expected) {
        assertThat(ConnectionPool.countBalancedConnections(threadCount, instanceCount, gatewayCount))
                .isEqualTo(expected);
    }
}
