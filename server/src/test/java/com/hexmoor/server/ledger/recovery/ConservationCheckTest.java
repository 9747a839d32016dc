package com.hexmoor.server.ledger.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;

class ConservationCheckTest {
    private final ConservationCheck check = new ConservationCheck();

    @Test
    void eachImbalanceInTheLogCausesOneLoad() {
        assertThat(requiresLoad(5, 10, 0)).isTrue();
        assertThat(requiresLoad(5, 10, 9)).isFalse();
        assertThat(requiresLoad(7, 11, 9)).isTrue();
        assertThat(requiresLoad(0, 9, 0)).isFalse();
        assertThat(requiresLoad(5, 10, 9)).isFalse();
        assertThat(requiresLoad(7, 11, 9)).isFalse();
        assertThat(requiresLoad(7, 12, 11)).isFalse();
        assertThat(requiresLoad(7, 13, 12)).isFalse();
    }

    @Test
    void equalMemoryErrorAfterARecoveryCausesAnotherLoad() {
        assertThat(requiresLoad(5, 10, 10)).isTrue();
        assertThat(requiresLoad(0, 10, 10)).isFalse();
        assertThat(requiresLoad(5, 10, 10)).isTrue();
    }

    private boolean requiresLoad(long imbalance, long executedPosition, long durablePosition) {
        return catchThrowable(() -> check.checkImbalance(imbalance, executedPosition, durablePosition))
                instanceof ConservationCheck.ImbalanceException;
    }
}
