package com.hexmoor.server.cluster;

import static com.hexmoor.server.cluster.ClusterConfig.ZONE_COUNT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/**
 * The shape of a cluster on one machine, for the launcher and the simulator.
 *
 * @param ledgers ledger codes, the busiest first
 * @param ledgerNodesPerZone the nodes that share a zone's replicas; capped at one for each ledger
 * @param standbyNodeCount the nodes that share the standby replicas, or 0 for none; capped likewise
 * @param leafRelaysPerZone see {@link RelayTree}
 * @param standbysPerLedger 1 or 2; a single standby node has only one
 * @param sequencerCount 3 or 5
 * @param sparesPerZone the idle nodes of each zone
 */
public record Topology(
        List<String> ledgers,
        int ledgerNodesPerZone,
        int gatewayCount,
        int standbyNodeCount,
        int leafRelaysPerZone,
        int standbysPerLedger,
        int sequencerCount,
        int sparesPerZone) {
    public static final String LOOPBACK_HOST = "127.0.0.1";

    public Topology {
        requireAtLeast("the ledger count", ledgers.size(), 1);
        requireAtLeast("the ledger node count", ledgerNodesPerZone, 1);
        requireAtLeast("the gateway count", gatewayCount, 1);
        requireAtLeast("the standby node count", standbyNodeCount, 0);
        requireAtLeast("the leaf relay count", leafRelaysPerZone, 0);
        requireAtLeast("the spare node count", sparesPerZone, 0);
        SequencerPlacement.validateGroupSize(sequencerCount);
    }

    /** Creates a topology with three sequencers and no spare. */
    public Topology(
            List<String> ledgers,
            int ledgerNodesPerZone,
            int gatewayCount,
            int standbyNodeCount,
            int leafRelaysPerZone,
            int standbysPerLedger) {
        this(
                ledgers,
                ledgerNodesPerZone,
                gatewayCount,
                standbyNodeCount,
                leafRelaysPerZone,
                standbysPerLedger,
                ZONE_COUNT,
                0);
    }

    /** Creates a topology with at most one standby for each ledger. */
    public Topology(
            List<String> ledgers,
            int ledgerNodesPerZone,
            int gatewayCount,
            int standbyNodeCount,
            int leafRelaysPerZone) {
        this(ledgers, ledgerNodesPerZone, gatewayCount, standbyNodeCount, leafRelaysPerZone, 1);
    }

    /** Creates a topology without leaf relays. */
    public Topology(List<String> ledgers, int ledgerNodesPerZone, int gatewayCount, int standbyNodeCount) {
        this(ledgers, ledgerNodesPerZone, gatewayCount, standbyNodeCount, 0);
    }

    public Topology withSequencerCount(int count) {
        return new Topology(
                ledgers,
                ledgerNodesPerZone,
                gatewayCount,
                standbyNodeCount,
                leafRelaysPerZone,
                standbysPerLedger,
                count,
                sparesPerZone);
    }

    public Topology withSparesPerZone(int count) {
        return new Topology(
                ledgers,
                ledgerNodesPerZone,
                gatewayCount,
                standbyNodeCount,
                leafRelaysPerZone,
                standbysPerLedger,
                sequencerCount,
                count);
    }

    /**
     * Returns three sequencers (indexes 0 to 2), relays (3 to 5), gateways, ledger nodes, standbys, leaf relays, further
     * sequencers and spares, in that order, on the loopback address with all ports 0.
     */
    public ClusterConfig createCluster(UUID clusterId, String adminTokenHash, Settings settings) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (Role role : List.of(Role.SEQUENCER, Role.RELAY, Role.GATEWAY)) {
            int nodeCount = role == Role.GATEWAY ? gatewayCount : ZONE_COUNT;
            for (int number = 0; number < nodeCount; number++) {
                addNode(nodes, role.getName() + "-" + number, role, number % ZONE_COUNT, List.of());
            }
        }
        List<List<Integer>> groups = placeLedgers(ledgerNodesPerZone);
        for (int number = 0; number < groups.size(); number++) {
            List<Integer> group = groups.get(number);
            String name = groups.size() == ledgers.size()
                    ? ledgers.get(group.getFirst()).toLowerCase(Locale.ROOT)
                    : Integer.toString(number);
            for (int zone = 0; zone < ZONE_COUNT; zone++) {
                addNode(nodes, "ledger-" + name + "-" + zone, Role.LEDGER, zone, group);
            }
        }
        List<List<Integer>> standbyGroups = placeLedgers(standbyNodeCount);
        for (int number = 0; number < standbyGroups.size(); number++) {
            addNode(nodes, "standby-" + number, Role.STANDBY, number % ZONE_COUNT, standbyGroups.get(number));
        }
        for (int number = ZONE_COUNT; number < ZONE_COUNT * (1 + leafRelaysPerZone); number++) {
            addNode(nodes, "relay-" + number, Role.RELAY, number % ZONE_COUNT, List.of());
        }
        for (int number = ZONE_COUNT; number < sequencerCount; number++) {
            addNode(nodes, "sequencer-" + number, Role.SEQUENCER, number % ZONE_COUNT, List.of());
        }
        for (int number = 0; number < ZONE_COUNT * sparesPerZone; number++) {
            addNode(nodes, "spare-" + number, Role.SPARE, number % ZONE_COUNT, List.of());
        }
        List<NodeConfig> placed = LedgerPlacement.addSecondStandbys(
                nodes, LedgerPlacement.listLedgers(ledgers.size()), _ -> standbysPerLedger == 2 ? 1 : 0);
        return new ClusterConfig(clusterId, List.copyOf(ledgers), placed, adminTokenHash, settings);
    }

    private List<List<Integer>> placeLedgers(int nodeCount) {
        if (nodeCount == 0) {
            return List.of();
        }
        return LedgerPlacement.place(
                LedgerPlacement.listLedgers(ledgers.size()),
                Collections.nCopies(Math.min(nodeCount, ledgers.size()), 1));
    }

    private static void addNode(List<NodeConfig> nodes, String id, Role role, int zone, List<Integer> hosted) {
        nodes.add(new NodeConfig(nodes.size(), id, role, zone, LOOPBACK_HOST, 0, 0, 0, hosted));
    }

    private static void requireAtLeast(String name, int value, int minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException(name + " is " + value + " but must be at least " + minimum);
        }
    }
}
