package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScratchTrafficTest {
    @ParameterizedTest
    @CsvSource({
        "0, sequencer-1",
        "0, relay-1",
        "0, gateway-0",
        "0, ledger-1-1",
        "2, sequencer-1",
        "2, relay-1",
        "2, relay-4",
        "2, gateway-0",
        "2, ledger-0-1",
        "2, ledger-3-1",
        "2, standby-0"
    })
    void theScratchClusterCommitsTransfersAndEveryReplayMatches(int leafCount, String nodeId) {
        ClusterConfig cluster = createCluster(40, 8, leafCount);
        assertThat(ScratchTraffic.runTransfers(cluster, cluster.getNode(nodeId), replayCount -> replayCount == 2))
                .isGreaterThan(2000);
    }

    @ParameterizedTest
    @CsvSource({
        "relay-2, relay-0",
        "relay-7, relay-5",
        "ledger-0-1, ledger-0-0",
        "ledger-7-1, ledger-1-2",
        "standby-0, standby-0"
    })
    void aNodeReplaysTheScratchNodeWithItsDuties(String nodeId, String expectedId) {
        ClusterConfig cluster = createCluster(40, 8, 2);
        assertThat(ScratchTraffic.findCounterpart(createCluster(4, 2, 1), cluster, cluster.getNode(nodeId))
                        .id())
                .isEqualTo(expectedId);
    }

    private static ClusterConfig createCluster(int ledgerCount, int ledgerNodesPerZone, int leafCount) {
        return new Topology(LedgerLists.createDefaults(ledgerCount), ledgerNodesPerZone, 1, leafCount, leafCount)
                .createCluster(new UUID(0, 0), "", new Settings(Map.of()));
    }
}
