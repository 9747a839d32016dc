package com.hexmoor.server.cluster;

import static com.hexmoor.server.cluster.ClusterConfig.ZONE_COUNT;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks the placement rules that the node logic relies on. */
public final class ClusterValidator {
    private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,63}");
    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9:][A-Za-z0-9_.:-]{0,252}");

    private ClusterValidator() {}

    /** Throws IllegalArgumentException for the first rule that cluster breaks. */
    public static void validate(ClusterConfig cluster) {
        validateLayout(cluster.layout());
        validateAddresses(cluster.layout(), 0);
        validateSettings(cluster);
    }

    /** Checks everything but the addresses. */
    static void validateLayout(Layout layout) {
        String conflict = ClusterVersion.findConflict(layout.clusterVersion());
        if (conflict != null) {
            throw new IllegalArgumentException(conflict);
        }
        require(LedgerLists.normalize(layout.ledgers()).equals(layout.ledgers()), "ledger codes must be in upper case");
        int nodeCount = layout.nodes().size();
        require(
                nodeCount <= Layout.MAX_NODE_COUNT,
                "a cluster has at most %d nodes, including removed ones",
                Layout.MAX_NODE_COUNT);
        require(layout.removedNodes().stream().allMatch(index -> index < nodeCount), "a removed node does not exist");
        Set<String> ids = new HashSet<>();
        for (NodeConfig node : layout.nodes()) {
            validateNode(layout, node);
            require(ids.add(node.id()), "node id %s is used twice", node.id());
        }
        validateRepair(layout);
        validateRoles(layout);
        layout.moves().forEach(move -> validateMove(layout, move));
        validatePlacement(layout);
    }

    /** Checks the addresses of the nodes from firstNodeIndex on. */
    static void validateAddresses(Layout layout, int firstNodeIndex) {
        Set<String> addresses = new HashSet<>();
        for (NodeConfig node : layout.nodes()) {
            for (int port : node.getPorts()) {
                boolean isUnique = layout.isRemoved(node.index()) || addresses.add(node.formatAddress(port));
                if (node.index() >= firstNodeIndex) {
                    require(
                            port >= 1 && port <= 65535,
                            "node %s has port %d, which must be 1 to 65535",
                            node.id(),
                            port);
                    require(isUnique, "address %s is used twice", node.formatAddress(port));
                }
            }
        }
    }

    private static void validateRoles(Layout layout) {
        SequencerPlacement.validateSequencers(layout);
        List<Integer> zones = layout.findNodes(Role.RELAY).stream()
                .map(NodeConfig::zone)
                .distinct()
                .sorted()
                .toList();
        require(zones.equals(List.of(0, 1, 2)), "each of the 3 zones needs one relay, but they are in zones %s", zones);
        require(!layout.findNodes(Role.GATEWAY).isEmpty(), "the cluster needs a gateway");
    }

    private static void validateRepair(Layout layout) {
        List<NodeConfig> nodes = layout.nodes();
        require(
                layout.repair().drainedNodes().stream().allMatch(index -> index < nodes.size()),
                "a drained node does not exist");
        layout.repair().substitutes().forEach((index, substitute) -> {
            require(
                    index < nodes.size() && substitute < nodes.size(),
                    "a replaced node or its substitute does not exist");
            NodeConfig node = nodes.get(index);
            require(
                    node.role() != Role.SPARE
                            && (node.role() != Role.SEQUENCER || SequencerPlacement.mayHaveSubstitute(layout, node)),
                    "%s node %s cannot have a substitute",
                    node.role().getName(),
                    node.id());
            require(
                    substitute == RepairState.NO_SUBSTITUTE
                            || (!substitute.equals(index)
                                    && nodes.get(substitute).role() == node.role()
                                    && nodes.get(substitute).getReplicaSlot() == node.getReplicaSlot()),
                    "the substitute of node %s must be another node with its role and zone",
                    node.id());
        });
    }

    private static void validateMove(Layout layout, Layout.Move move) {
        List<NodeConfig> hosts = layout.nodes().stream()
                .filter(node -> node.index() == move.source() || node.index() == move.target())
                .filter(node -> node.ledgers().contains(move.ledger()))
                .toList();
        require(
                hosts.size() == 2
                        && hosts.getFirst().getReplicaSlot() == hosts.getLast().getReplicaSlot()
                        && layout.moves().stream()
                                        .filter(other -> other.ledger() == move.ledger())
                                        .count()
                                == 1,
                "%s must be its ledger's only move, between two of its hosts in one zone",
                move);
    }

    private static void validatePlacement(Layout layout) {
        int[][] replicaCounts = new int[layout.ledgers().size()][ZONE_COUNT + 1];
        for (NodeConfig node : layout.nodes()) {
            for (int ledger : node.ledgers()) {
                replicaCounts[ledger][node.getReplicaSlot()] += layout.isMoveTarget(node.index(), ledger) ? 0 : 1;
            }
        }
        for (int ledger = 0; ledger < replicaCounts.length; ledger++) {
            String code = layout.ledgers().get(ledger);
            for (int zone = 0; zone < ZONE_COUNT; zone++) {
                int count = replicaCounts[ledger][zone];
                require(count == 1, "ledger %s has %d replicas in zone %d but needs 1", code, count, zone);
            }
            int standbyCount = replicaCounts[ledger][ZONE_COUNT];
            require(standbyCount <= 2, "ledger %s has %d standby replicas but may have 2", code, standbyCount);
        }
    }

    /** Checks the settings that refer to nodes. Repair does not update cluster.toml, so a spare in it may be a sequencer by now. */
    public static void validateSettings(ClusterConfig cluster) {
        List<String> sequencerIds =
                cluster.findNodes(Role.SEQUENCER).stream().map(NodeConfig::id).toList();
        for (String id : cluster.settings().getTrustedSequencers()) {
            require(
                    cluster.layout()
                            .findNode(id)
                            .filter(node -> node.role() == Role.SEQUENCER || node.role() == Role.SPARE)
                            .isPresent(),
                    "setting trusted_sequencers names \"%s\" but the sequencers are %s",
                    id,
                    sequencerIds);
        }
    }

    private static void validateNode(Layout layout, NodeConfig node) {
        String id = node.id();
        require(NODE_ID.matcher(id).matches(), "node id \"%s\" must be 1 to 64 letters, digits, - and _", id);
        require(
                HOST.matcher(node.host()).matches(),
                "host \"%s\" of node %s is not a host name or address",
                node.host(),
                id);
        require(
                node.zone() >= 0 && node.zone() < ZONE_COUNT,
                "node %s has zone %d, which must be 0, 1 or 2",
                id,
                node.zone());
        require(
                node.site() >= 0 && node.site() < ZONE_COUNT,
                "node %s has site %d, which must be 0, 1 or 2",
                id,
                node.site());
        require(
                node.role().hostsReplicas() || node.ledgers().isEmpty(),
                "%s node %s must have no ledger",
                node.role().getName(),
                id);
        for (int ledger : node.ledgers()) {
            require(
                    ledger < layout.ledgers().size()
                            && node.ledgers().indexOf(ledger) == node.ledgers().lastIndexOf(ledger),
                    "node %s has an unknown or repeated ledger with index %d",
                    id,
                    ledger);
            require(
                    !layout.isRemoved(node.index()),
                    "node %s still has a replica of %s; move it first with hexmoor ledger move",
                    id,
                    layout.ledgers().get(ledger));
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would add a runtime dependency.
    static void require(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new IllegalArgumentException(format.formatted(arguments));
        }
    }
}
