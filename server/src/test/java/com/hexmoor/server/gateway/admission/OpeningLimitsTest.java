package com.hexmoor.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.messages.AccountQuotas;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Only the node that hosts USD, and is the target of EUR's move, has reported a quota. */
class OpeningLimitsTest {
    private static final int USD = 0;
    private static final int EUR = 1;
    private static final long QUOTA = 1_000_000;
    private static final String TARGET_ID = "ledger-usd-0";

    private final ClusterConfig cluster = new Topology(List.of("USD", "EUR"), 2, 1, 0)
            .createCluster(new UUID(0, 1), "0".repeat(64), new Settings(Map.of()));
    private final ClusterConfig movingCluster =
            cluster.withLayout(LayoutChanges.moveReplica(cluster.layout(), "EUR", "ledger-eur-0", TARGET_ID));

    @Test
    void movingLedgerCountsAgainstItsTargetUntilTheMoveIsCancelled() {
        assertThat(createLimits(movingCluster, 100_000, 700_000).getFreeCount(USD))
                .isEqualTo(200_000);
        assertThat(createLimits(movingCluster, 100_000, 700_000).getFreeCount(EUR))
                .isEqualTo(200_000);

        assertThat(createLimits(cluster, 100_000, 700_000).getFreeCount(USD)).isEqualTo(900_000);
        assertThat(createLimits(cluster, 100_000, 700_000).getFreeCount(EUR)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void moveThatDoesNotFitStopsNoOpenings() {
        assertThat(createLimits(movingCluster, 700_000, 700_000).getFreeCount(USD))
                .isEqualTo(300_000);
        assertThat(createLimits(movingCluster, 700_000, 700_000).getFreeCount(EUR))
                .isEqualTo(Long.MAX_VALUE);
    }

    /** A gateway with the oldest possible count can have its part in flight when the others have reached the quota. */
    @Test
    void openingsInFlightNeverExceedTheReserve() {
        assertThat(createLimits(cluster, 0, 0).getMaxUnreportedCount(USD))
                .isEqualTo(QUOTA / AccountQuotas.RESERVE_DIVISOR);
        assertThat(createLimits(cluster, 999_990, 0).getMaxUnreportedCount(USD)).isEqualTo(5);
        assertThat(createLimits(cluster, 999_999, 0).getMaxUnreportedCount(USD)).isEqualTo(1);
    }

    private static OpeningLimits createLimits(ClusterConfig config, long usdCount, long eurCount) {
        List<Long> quotas = config.nodes().stream()
                .map(node -> node.id().equals(TARGET_ID) ? QUOTA : 0)
                .toList();
        return new OpeningLimits(
                config, new AccountQuotas(quotas, List.of()), ledger -> ledger == USD ? usdCount : eurCount);
    }
}
