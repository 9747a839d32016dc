package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class AuditWorkloadTest {
    /** The audit looks an id up on any participant, so a stale one would be reported as a lost id. */
    @Test
    void reusedOperationKeepsNoParticipantOfTheEarlierOne() {
        var workload = new AuditWorkload(5, 1000, 1000, 1, true);
        var reused = new Operation();
        for (int key = 0; key < 5000; key++) {
            var expected = new Operation();
            workload.fillOperation(key, expected);
            workload.fillOperation(key, reused);
            assertThat(Arrays.copyOf(reused.participants, reused.participantCount))
                    .as("participants of key=%d", key)
                    .isEqualTo(Arrays.copyOf(expected.participants, expected.participantCount));
        }
    }
}
