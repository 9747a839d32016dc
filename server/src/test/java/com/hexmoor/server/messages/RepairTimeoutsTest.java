package com.hexmoor.server.messages;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RepairTimeoutsTest {
    @Test
    void eachStepStartsAfterThePreviousOne() {
        ClusterConfig cluster =
                new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", new Settings(Map.of()));
        long gatewayNanos = cluster.settings().get(SettingKeys.GATEWAY_OUTCOME_FETCH_MILLIS) * 1_000_000;

        assertThat(gatewayNanos).isEqualTo(RepairTimeouts.GATEWAY_FETCH_NANOS);
        // A relay counts a silent replica's lag from 1.5 report intervals after its last report.
        assertThat(List.of(
                        RepairTimeouts.REROUTE_LAG_NANOS + FeedProtocol.getReportIntervalNanos(cluster) * 3 / 2,
                        gatewayNanos,
                        RepairTimeouts.SIBLING_FETCH_NANOS,
                        RepairTimeouts.SIBLING_FETCH_NANOS + RepairTimeouts.WIDEN_NANOS))
                .isSorted()
                .doesNotHaveDuplicates();
    }
}
