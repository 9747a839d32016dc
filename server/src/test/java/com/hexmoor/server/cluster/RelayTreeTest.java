package com.hexmoor.server.cluster;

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
        assertThat(new RelayTree(cluster).computeRoutes(1).get(19)).containsExactly(cluster.getNode("relay-1"));
    }

    @Test
    void relaysShareTheLedgersAndTheSubstitutesOfALeafDiffer() {
        ClusterConfig cluster = createCluster(300);
        List<List<NodeConfig>> routes = new RelayTree(cluster).computeRoutes(2);
        NodeConfig root = cluster.getNode("relay-2");
        assertThat(routes.getFirst()).containsExactly(root);
        assertThat(routes).allMatch(route -> route.getLast().equals(root));

        Map<NodeConfig, List<List<NodeConfig>>> routesByRelay =
                routes.stream().collect(Collectors.groupingBy(List::getFirst));
        assertThat(routesByRelay.remove(root)).hasSizeLessThan(10);
        assertThat(routesByRelay).hasSize(12).allSatisfy((leaf, leafRoutes) -> {
            assertThat(leaf.zone()).isEqualTo(2);
            assertThat(leafRoutes).hasSizeBetween(22, 26);
            assertThat(leafRoutes.stream().map(route -> route.get(1)).distinct())
                    .hasSize(11);
        });
    }

    @Test
    void newLedgerChangesNoOtherRoute() {
        assertThat(listRouteIds(createCluster(41)))
                .startsWith(listRouteIds(createCluster(40)).toArray(String[]::new));
    }

    @Test
    void settingFixesTheNodesOfTheRoot() {
        ClusterConfig cluster = createCluster(40).withSettings(new Settings(Map.of("relay_direct_nodes", "2")));
        assertThat(listRouteIds(cluster).lastIndexOf("relay-0")).isEqualTo(1);
    }

    @Test
    void nodeUsesTheRelayOnItsOwnMachine() {
        ClusterConfig cluster = createCluster(40);
        List<String> sharingIds =
                List.of("relay-6", cluster.findReplicas(0).getFirst().id());
        List<NodeConfig> nodes = cluster.nodes().stream()
                .map(node -> node.withAddress(sharingIds.contains(node.id()) ? "shared" : node.id(), 7400))
                .toList();
        assertThat(listRouteIds(cluster.withNodes(nodes)).getFirst()).isEqualTo("relay-6 relay-3 relay-0");
    }

    private static List<String> listRouteIds(ClusterConfig cluster) {
        return new RelayTree(cluster)
                .computeRoutes(0).stream()
                        .map(route -> route.stream().map(NodeConfig::id).collect(Collectors.joining(" ")))
                        .toList();
    }
}
