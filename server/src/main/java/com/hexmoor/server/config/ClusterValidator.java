package com.hexmoor.server.config;

import static com.hexmoor.server.config.ClusterConfig.ZONE_COUNT;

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
        Set<String> ids = new HashSet<>();
        Set<String> addresses = new HashSet<>();
        int[][] replicaCounts = new int[cluster.ledgers().size()][ZONE_COUNT + 1];
        for (NodeConfig node : cluster.nodes()) {
            validateNode(node);
            require(ids.add(node.id()), "node id %s is used twice", node.id());
            for (int port : node.getPorts()) {
                require(port >= 1 && port <= 65535, "node %s has port %d, which must be 1 to 65535", node.id(), port);
                require(addresses.add(node.formatAddress(port)), "address %s is used twice", node.formatAddress(port));
            }
            node.ledgers()
                    .forEach(ledger -> replicaCounts[ledger][node.role() == Role.STANDBY ? ZONE_COUNT : node.zone()]++);
        }
        for (Role role : List.of(Role.SEQUENCER, Role.RELAY)) {
            List<Integer> zones = cluster.findNodes(role).stream()
                    .map(NodeConfig::zone)
                    .sorted()
                    .toList();
            // A zone's further relays are leaves of its first.
            require(
                    (role == Role.RELAY ? zones.stream().distinct().toList() : zones).equals(List.of(0, 1, 2)),
                    "each of the 3 zones needs one %s, but they are in zones %s",
                    role.getName(),
                    zones);
        }
        require(!cluster.findNodes(Role.GATEWAY).isEmpty(), "the cluster needs a gateway");
        validateSettings(cluster);
        for (int ledger = 0; ledger < replicaCounts.length; ledger++) {
            String code = cluster.ledgers().get(ledger);
            for (int zone = 0; zone < ZONE_COUNT; zone++) {
                int count = replicaCounts[ledger][zone];
                require(count == 1, "ledger %s has %d replicas in zone %d but needs 1", code, count, zone);
            }
            int standbyCount = replicaCounts[ledger][ZONE_COUNT];
            require(standbyCount <= 1, "ledger %s has %d standby replicas but may have 1", code, standbyCount);
        }
    }

    /** Checks the settings that refer to nodes. */
    public static void validateSettings(ClusterConfig cluster) {
        List<String> sequencerIds =
                cluster.findNodes(Role.SEQUENCER).stream().map(NodeConfig::id).toList();
        for (String id : cluster.settings().getTrustedSequencers()) {
            require(
                    sequencerIds.contains(id),
                    "setting trusted_sequencers names \"%s\" but the sequencers are %s",
                    id,
                    sequencerIds);
        }
    }

    private static void validateNode(NodeConfig node) {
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
        boolean hostsReplicas = node.role().hostsReplicas();
        require(
                hostsReplicas != node.ledgers().isEmpty(),
                "%s node %s must have %s ledger",
                node.role().getName(),
                id,
                hostsReplicas ? "a" : "no");
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would add a runtime dependency.
    private static void require(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new IllegalArgumentException(format.formatted(arguments));
        }
    }
}
