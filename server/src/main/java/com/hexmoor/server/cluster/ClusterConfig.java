package com.hexmoor.server.cluster;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * One node's description of its cluster. The layout is replicated; the rest comes from the node's cluster.toml.
 *
 * @param adminTokenHash the hex SHA-256 of the first token, whose principal is "admin"
 */
public record ClusterConfig(UUID clusterId, Layout layout, String adminTokenHash, Settings settings) {
    public static final int ZONE_COUNT = 3;

    /** Describes a new cluster. */
    public ClusterConfig(
            UUID clusterId, List<String> ledgers, List<NodeConfig> nodes, String adminTokenHash, Settings settings) {
        this(
                clusterId,
                new Layout(0, ledgers, nodes, List.of(), List.of()).withClusterVersion(ClusterVersion.NEWEST),
                adminTokenHash,
                settings);
    }

    /** Returns the ledger codes by index. */
    public List<String> ledgers() {
        return layout.ledgers();
    }

    /** Returns the nodes by index, including the removed ones. */
    public List<NodeConfig> nodes() {
        return layout.nodes();
    }

    /** Returns the node with id, or throws IllegalArgumentException if it is unknown or removed. */
    public NodeConfig getNode(String id) {
        return layout.getNode(id);
    }

    /** Returns the text from which nodes derive the key of their hashes. It must never be sent to a client. */
    public String getHashSecret() {
        return settings.getString(SettingKeys.HASH_SECRET, adminTokenHash);
    }

    public ClusterConfig withLayout(Layout newLayout) {
        return new ClusterConfig(clusterId, newLayout, adminTokenHash, settings);
    }

    public ClusterConfig withNodes(List<NodeConfig> newNodes) {
        return withLayout(layout.withNodes(newNodes));
    }

    public ClusterConfig withSettings(Settings newSettings) {
        return new ClusterConfig(clusterId, layout, adminTokenHash, newSettings);
    }

    /** Returns the nodes that are not removed, in index order. */
    public List<NodeConfig> findActiveNodes() {
        return nodes().stream().filter(node -> !layout.isRemoved(node.index())).toList();
    }

    /** See {@link Layout#findNodes}. */
    public List<NodeConfig> findNodes(Role role) {
        return layout.findNodes(role);
    }

    /**
     * Returns the nodes that a client should know: the gateways. It learns later ones from those, so a single gateway is followed
     * by the nodes that may replace it.
     */
    public List<NodeConfig> findClientEndpoints() {
        List<NodeConfig> gateways = findNodes(Role.GATEWAY);
        Stream<NodeConfig> substitutes = findNodes(Role.SPARE).stream()
                .filter(node -> gateways.size() == 1 && node.role().hasClientPort());
        return Stream.concat(gateways.stream(), substitutes).toList();
    }

    /** Returns the nodes that host ledger, including its standby and the target of a move, in index order. */
    public List<NodeConfig> findReplicas(int ledger) {
        return nodes().stream().filter(node -> node.ledgers().contains(ledger)).toList();
    }

    /** Returns every peer that may compute ledger: its replicas, and then their shadows, which run only on demand. */
    public List<NodeConfig> findComputations(int ledger) {
        List<NodeConfig> replicas = findReplicas(ledger);
        return Stream.concat(replicas.stream(), replicas.stream().map(NodeConfig::toShadow))
                .toList();
    }

    /** Returns the node or shadow with peerIndex. */
    public NodeConfig getPeer(int peerIndex) {
        NodeConfig node = nodes().get(NodeConfig.toNodeIndex(peerIndex));
        return NodeConfig.isShadow(peerIndex) ? node.toShadow() : node;
    }

    /** Returns whether nodeIndex has one of the three replicas that count toward ledger's majority. */
    public boolean isVoter(int nodeIndex, int ledger) {
        NodeConfig node = getPeer(nodeIndex);
        return node.role() == Role.LEDGER && node.ledgers().contains(ledger) && !layout.isMoveTarget(nodeIndex, ledger);
    }
}
