package com.hexmoor.server.relay.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The target of EUR's move stops after it has reserved 700 accounts, and the move is then cancelled. */
class AccountLimitsTest {
    private static final int USD = 0;
    private static final int EUR = 1;
    private static final String SOURCE_ID = "ledger-eur-0";
    private static final String TARGET_ID = "ledger-usd-0";

    private final ClusterConfig cluster = new Topology(List.of("USD", "EUR"), 2, 1, 0)
            .createCluster(new UUID(0, 1), "0".repeat(64), new Settings(Map.of()));
    private final ClusterConfig movingCluster =
            cluster.withLayout(LayoutChanges.moveReplica(cluster.layout(), "EUR", SOURCE_ID, TARGET_ID));
    private final int targetIndex = cluster.getNode(TARGET_ID).index();
    private final AccountLimits limits = new AccountLimits();

    @Test
    void cancelledMoveFreesItsReservationOnce() {
        limits.onReport(movingCluster, cluster.getNode(SOURCE_ID).index(), EUR, 700, 300);
        limits.onReport(movingCluster, targetIndex, EUR, 0, 300);
        assertThat(estimateFreeCount(movingCluster)).isEqualTo(300);
        assertThat(estimateFreeCount(cluster)).isEqualTo(1000);

        limits.onReport(cluster, targetIndex, USD, 0, 1000);
        assertThat(estimateFreeCount(cluster)).isEqualTo(1000);
    }

    @Test
    void removedLedgerOfUnknownSizeLiftsTheLimit() {
        limits.onReport(movingCluster, targetIndex, USD, 0, 300);
        assertThat(estimateFreeCount(cluster)).isEqualTo(Long.MAX_VALUE);
    }

    private long estimateFreeCount(ClusterConfig config) {
        return limits.estimateFreeCount(config, config.getNode(TARGET_ID));
    }
}
