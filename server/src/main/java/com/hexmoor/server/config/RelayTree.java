package com.hexmoor.server.config;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;

/**
 * The relays of each zone. The first is the root, and any others are its leaves. The busiest ledger nodes connect to
 * the roots, which saves their bytes a hop; the rest are spread over the leaves.
 */
public record RelayTree(ClusterConfig cluster) {
    /** Above this many ledger nodes a zone, a root's packets limit the throughput; see journal/relay-topology.md. */
    private static final int MAX_NODES_WITHOUT_LEAVES = 24;

    private static final int MIN_LEAVES = 3;
    private static final int NODES_PER_LEAF = 20;

    /** Returns the number of leaves that suits a zone with ledgerNodeCount nodes. */
    public static int recommendLeafCount(int ledgerNodeCount) {
        return ledgerNodeCount <= MAX_NODES_WITHOUT_LEAVES ? 0 : Math.max(MIN_LEAVES, ledgerNodeCount / NODES_PER_LEAF);
    }

    /** Returns the roots among relays. Both lists are in index order. */
    public static <T> List<T> findRoots(List<T> relays, Function<T, Integer> getZone) {
        var rootsByZone = new LinkedHashMap<Integer, T>();
        relays.forEach(relay -> rootsByZone.putIfAbsent(getZone.apply(relay), relay));
        return List.copyOf(rootsByZone.values());
    }

    public NodeConfig getRoot(int zone) {
        return findRelays(zone).getFirst();
    }

    /** Returns the roots in index order. */
    public List<NodeConfig> findRoots() {
        return findRoots(cluster.findNodes(Role.RELAY), NodeConfig::zone);
    }

    /** Returns the relays through which node reaches the root of zone, the preferred one first. */
    public List<NodeConfig> findRoutes(NodeConfig node, int zone) {
        List<NodeConfig> relays = findRelays(zone);
        if (relays.size() == 1) {
            return relays;
        }
        // A zone's nodes are ranked by their busiest ledgers, and assigned to the leaves round-robin.
        int busiestLedger = Collections.min(node.ledgers());
        int rank = (int) cluster.nodes().stream()
                .filter(other -> other.role().hostsReplicas() && other.zone() == node.zone())
                .filter(other -> Collections.min(other.ledgers()) < busiestLedger)
                .count();
        if (rank < cluster.settings().getInt("relay_direct_nodes", 6)) {
            return List.of(relays.getFirst());
        }
        var routes = new ArrayList<>(relays.subList(1, relays.size()));
        int leafCount = routes.size();
        Collections.rotate(routes, -rank);
        // The nodes of one leaf differ in their second choice.
        Collections.rotate(routes.subList(1, leafCount), -(rank / leafCount));
        return routes;
    }

    private List<NodeConfig> findRelays(int zone) {
        return cluster.findNodes(Role.RELAY).stream()
                .filter(node -> node.zone() == zone)
                .toList();
    }
}
