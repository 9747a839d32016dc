package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadCountsTest {
    @ParameterizedTest
    @CsvSource({
        "LEDGER, 1, false, 1, 0",
        "LEDGER, 2, false, 1, 0",
        "LEDGER, 2, true, 2, 1",
        "STANDBY, 4, false, 3, 1",
        "LEDGER, 32, false, 8, 1",
        "RELAY, 2, false, 1, 0",
        "SEQUENCER, 4, false, 1, 2",
        "GATEWAY, 2, false, 1, 1",
        "GATEWAY, 32, false, 1, 8"
    })
    void defaultsFollowTheRoleAndTheCores(
            Role role, int coreCount, boolean isHostShared, int workerCount, int ioThreadCount) {
        assertThat(ThreadCounts.selectDefaults(role, coreCount, isHostShared))
                .isEqualTo(new ThreadCounts(workerCount, ioThreadCount));
    }
}
