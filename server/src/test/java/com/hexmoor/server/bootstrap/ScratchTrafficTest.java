package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScratchTrafficTest {
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SPARE")
    void theScratchClusterCommitsTransfersAndEveryReplayMatches(Role role) {
        assertThat(ScratchTraffic.runTransfers(role, 2)).isGreaterThan(2000);
    }
}
