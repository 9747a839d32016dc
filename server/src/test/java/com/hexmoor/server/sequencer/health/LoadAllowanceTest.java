package com.hexmoor.server.sequencer.health;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadAllowanceTest {
    private final LoadAllowance allowance = new LoadAllowance();

    @Test
    void steadyModerateLoadExcusesNoSlowMachine() {
        recordLoad(200_000, 30);
        assertThat(allowance.computeNanos()).isLessThan(6 * MILLISECOND);
    }

    @Test
    void saturatingLoadExcusesQueueingFromItsStart() {
        recordLoad(200_000, 30);
        for (int second = 0; second < 30; second++) {
            recordLoad(550_000, 1);
            assertThat(allowance.computeNanos()).isGreaterThan(41 * MILLISECOND);
        }
    }

    private void recordLoad(long operationsPerSecond, int seconds) {
        for (int check = 0; check < 20 * seconds; check++) {
            allowance.recordCheck(true, operationsPerSecond / 20, 50 * MILLISECOND, 0);
        }
    }
}
