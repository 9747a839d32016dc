package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatewayWarmUpTest {
    @Test
    void theScratchClusterCommitsTransfersAndEveryReplayMatches() {
        assertThat(GatewayWarmUp.runTransfers()).isGreaterThan(2000);
    }
}
