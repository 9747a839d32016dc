package com.hexmoor.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterProfileTest {
    private static String formatMetrics(String id, int busySeconds, int fastCount, int totalCount, int refusedCount) {
        return """
                # TYPE hexmoor_stage_seconds histogram
                hexmoor_node_info{node="%s",role="%s",zone="0"} 1
                hexmoor_node_busy_seconds_total %d
                hexmoor_cpu_seconds_total %<d
                hexmoor_stage_seconds_bucket{stage="feed",le="0.002"} %d
                hexmoor_stage_seconds_bucket{stage="feed",le="0.012"} %d
                hexmoor_stage_seconds_bucket{stage="feed",le="+Inf"} %<d
                hexmoor_gateway_refusals_total{cause="backlog",ledger="USD"} %d
                """.formatted(id, id.replaceFirst("-.*", ""), busySeconds, fastCount, totalCount, refusedCount);
    }

    private static ClusterProfile computeProfile(int relayBusySeconds, int refusedCount) {
        MetricSample before = MetricSample.parseAll(List.of(
                formatMetrics("relay-0", 10, 1000, 1000, 0),
                formatMetrics("relay-1", 50, 0, 900, 0),
                formatMetrics("gateway-0", 30, 0, 0, 7)));
        MetricSample after = MetricSample.parseAll(List.of(
                formatMetrics("relay-0", 10 + relayBusySeconds, 1040, 1050, 0),
                formatMetrics("relay-1", 1, 0, 1, 0),
                formatMetrics("gateway-0", 32, 10, 50, 7 + refusedCount),
                ""));
        return ClusterProfile.computeFrom(after.subtractEarlier(before), 10);
    }

    @Test
    void countsOnlyTheRunAndSkipsRestartedNodes() {
        ClusterProfile profile = computeProfile(9, 0);
        assertThat(profile.nodeCount()).isEqualTo(2);
        assertThat(profile.stages().get("feed").p50Millis()).isCloseTo(2, within(1e-9));
        assertThat(profile.stages().get("feed").p99Millis()).isCloseTo(11.8, within(1e-9));
    }

    @Test
    void namesTheBottleneck() {
        assertThat(computeProfile(9, 0).describeBottleneck()).isEqualTo("the node thread of relay-0, 90% busy");
        assertThat(computeProfile(1, 0).describeBottleneck())
                .startsWith("no node thread")
                .contains("gateway-0, 20%");
        assertThat(computeProfile(1, 5).describeBottleneck()).startsWith("backlog USD caused");
    }
}
