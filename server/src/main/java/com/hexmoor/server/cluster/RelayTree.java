package com.hexmoor.server.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;

/**
 * The relays of each zone. Each slices the log for a share of the zone's ledger nodes. The first is the root, which also
 * decides the operations that span ledgers; any others are its leaves.
 */
public record RelayTree(ClusterConfig cluster) {
    /** Above this many ledger nodes a zone, one relay's messages lengthen its tick; see journal/relay-topology.md. */
    private static final int MAX_NODES_WITHOUT_LEAVES = 20;

    private static final int NODES_PER_RELAY = 25;

    // The costs of a peer's messages and of the evaluation, in units of the busiest ledger's bytes.
    private static final double PEER_COST = 0.15;
    private static final double EVALUATION_COST = 0.5;

    /** The default of relay_direct_nodes: the root gets as many nodes as equalize the relays' costs. */
    private static final int BALANCED = -1;

    /** Returns the number of leaves that suits a zone with ledgerNodeCount nodes. */
    public static int recommendLeafCount(int ledgerNodeCount) {
        return ledgerNodeCount <= MAX_NODES_WITHOUT_LEAVES ? 0 : Math.ceilDiv(ledgerNodeCount, NODES_PER_RELAY);
    }

    /** Returns the roots among relays. Both lists are in index order. */
    public static <T> List<T> findRoots(List<T> relays, Function<T, Integer> getZone) {
        var rootsByZone = new LinkedHashMap<Integer, T>();
        relays.forEach(relay -> rootsByZone.putIfAbsent(getZone.apply(relay), relay));
        return List.copyOf(rootsByZone.values());
    }

    public NodeConfig getRoot(int zone) {
        return cluster.layout().getRootRelay(zone);
    }

    /** Returns the roots in index order. */
    public List<NodeConfig> findRoots() {
        return findRoots(cluster.findNodes(Role.RELAY), NodeConfig::zone);
    }

    /**
     * Returns, by ledger, the relay of zone that serves it and then the substitutes for that relay. All replicas of a
     * ledger use the same list, so that one relay sees its majority. The ledgers of one of the zone's nodes share a list.
     */
    public List<List<NodeConfig>> computeRoutes(int zone) {
        List<NodeConfig> relays = findRelays(zone);
        var routes = new ArrayList<>(Collections.nCopies(cluster.ledgers().size(), List.of(relays.getFirst())));
        var costs = new double[relays.size()];
        costs[0] = EVALUATION_COST + PEER_COST * (relays.size() - 1);
        var nodeCounts = new int[relays.size()];
        // The busiest nodes are assigned first, so that a new ledger seldom changes the route of another.
        List<NodeConfig> nodes = cluster.findNodes(Role.LEDGER).stream()
                .filter(node -> node.zone() == zone && !findVotingLedgers(node).isEmpty())
                .sorted(Comparator.comparingInt(node -> Collections.min(findVotingLedgers(node))))
                .toList();
        int directNodeCount = cluster.settings().getInt(SettingKeys.RELAY_DIRECT_NODES, BALANCED);
        for (int rank = 0; rank < nodes.size(); rank++) {
            // The busiest ledger is in most multi-ledger operations, whose records the root receives in any case.
            boolean isDirect = relays.size() == 1 || rank < (directNodeCount == BALANCED ? 1 : directNodeCount);
            int chosen = findRelayOnHost(relays, nodes.get(rank));
            if (chosen < 0) {
                chosen = isDirect ? 0 : findCheapest(costs, directNodeCount == BALANCED ? 0 : 1);
            }
            List<NodeConfig> route = createRoute(relays, chosen, nodeCounts[chosen]++);
            costs[chosen] += PEER_COST;
            for (int ledger : findVotingLedgers(nodes.get(rank))) {
                costs[chosen] += LedgerPlacement.estimateLoad(ledger);
                routes.set(ledger, route);
            }
        }
        return routes;
    }

    private List<Integer> findVotingLedgers(NodeConfig node) {
        return node.ledgers().stream()
                .filter(ledger -> cluster.isVoter(node.index(), ledger))
                .toList();
    }

    /** Returns the index of the only relay on node's machine, whose slices need not cross the network, or -1. */
    private static int findRelayOnHost(List<NodeConfig> relays, NodeConfig node) {
        List<String> hosts = relays.stream().map(NodeConfig::host).toList();
        int index = hosts.indexOf(node.host());
        return index == hosts.lastIndexOf(node.host()) ? index : -1;
    }

    private static int findCheapest(double[] costs, int firstIndex) {
        int cheapest = firstIndex;
        for (int index = firstIndex; index < costs.length; index++) {
            cheapest = costs[index] < costs[cheapest] ? index : cheapest;
        }
        return cheapest;
    }

    /** A zone decides nothing without its root, so the root has no substitute. The nodes of a leaf differ in theirs. */
    private static List<NodeConfig> createRoute(List<NodeConfig> relays, int relayIndex, int nodeRank) {
        if (relayIndex == 0) {
            return List.of(relays.getFirst());
        }
        var otherLeaves = new ArrayList<>(relays.subList(1, relays.size()));
        NodeConfig leaf = otherLeaves.remove(relayIndex - 1);
        return otherLeaves.isEmpty()
                ? List.of(leaf, relays.getFirst())
                : List.of(leaf, otherLeaves.get(nodeRank % otherLeaves.size()), relays.getFirst());
    }

    private List<NodeConfig> findRelays(int zone) {
        return cluster.findNodes(Role.RELAY).stream()
                .filter(node -> node.zone() == zone)
                .toList();
    }
}
