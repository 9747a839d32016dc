package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LayoutWarmUpTest {
    @Test
    void everyChangeReachesTheReceiver() {
        assertThat(LayoutWarmUp.runChanges().version()).isEqualTo(3);
    }
}
