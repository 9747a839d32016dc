package com.hexmoor.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RelayTreeTest {
    private static ClusterConfig createCluster(int ledgerCount) {
        return new Topology(
                        LedgerLists.createDefaults(ledgerCount),
                        ledgerCount,
                        3,
                        0,
                        RelayTree.recommendLeafCount(ledgerCount))
                .createCluster(new UUID(0, 1), "", new Settings(Map.of()));
    }

    @Test
    void aSmallZoneHasOnlyItsRoot() {
        ClusterConfig cluster = createCluster(20);
        assertThat(new RelayTree(cluster).findRoutes(cluster.findReplicas(19).getFirst(), 1))
                .containsExactly(cluster.getNode("relay-1"));
    }

    @Test
    void theBusiestNodesUseTheRootAndTheRestShareTheLeavesEvenly() {
        ClusterConfig cluster = createCluster(306);
        var tree = new RelayTree(cluster);
        Map<NodeConfig, List<NodeConfig>> nodesByRelay = cluster.findNodes(Role.LEDGER).stream()
                .filter(node -> node.zone() == 2)
                .collect(Collectors.groupingBy(node -> tree.findRoutes(node, 2).getFirst()));

        assertThat(nodesByRelay.remove(cluster.getNode("relay-2")))
                .hasSize(6)
                .allMatch(node -> node.ledgers().getFirst() < 6);
        assertThat(nodesByRelay).hasSize(15).allSatisfy((leaf, nodes) -> {
            assertThat(leaf.zone()).isEqualTo(2);
            assertThat(nodes).hasSize(20);
            assertThat(nodes.stream()
                            .map(node -> tree.findRoutes(node, 2).get(1))
                            .distinct())
                    .hasSize(14);
        });
    }
}
