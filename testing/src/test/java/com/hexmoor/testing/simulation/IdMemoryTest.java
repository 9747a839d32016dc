package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.simulation.ExpectedFailure;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Applies the long-run scenarios' limit to the id filters: at most 2% growth once the load has started. */
class IdMemoryTest {
    private static final String PROMISE = "memory is level under a steady load";

    @Test
    @ExpectedFailure(PROMISE)
    void defaultBudgetKeepsMemoryLevel() {
        checkGrowth(Map.of());
    }

    @Test
    void configuredBudgetKeepsMemoryLevel() {
        checkGrowth(Map.of("id_memory_percent", "33"));
    }

    private static void checkGrowth(Map<String, String> settings) {
        var cluster = new StartedCluster(settings);
        double earlierBytes = measureFilterAfterLoad(cluster, 10);
        assertThat(earlierBytes).isPositive();
        assertThat(measureFilterAfterLoad(cluster, 90)).as(PROMISE).isLessThanOrEqualTo(1.02 * earlierBytes);
    }

    private static double measureFilterAfterLoad(StartedCluster cluster, int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            cluster.submitTransfers(100);
            cluster.context.getScheduler().runFor(SECOND / 20);
        }
        cluster.requireFinished(SECOND);
        return cluster.getMachine("ledger-usd-0").getRunningProcess().sumMetric("hexmoor_replica_id_filter_bytes");
    }
}
