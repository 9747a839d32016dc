package com.hexmoor.server.ledger.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeRepairTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1L << 30, Integer.MAX_VALUE, 1L << 32})
    void twoConsecutiveRoundsAskEveryReplica(long round) {
        for (List<Integer> replicas : List.of(List.of(0, 1), List.of(0, 1, 2), List.of(0, 1, 2, 3))) {
            var asked = new HashSet<>(OutcomeRepair.chooseReplicas(replicas, round));
            asked.addAll(OutcomeRepair.chooseReplicas(replicas, round + 1));

            assertThat(asked).containsExactlyInAnyOrderElementsOf(replicas);
        }
    }
}
