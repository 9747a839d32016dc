package com.hexmoor.server.config;

import java.util.List;
import java.util.UUID;

/**
 * The static description of a cluster, identical on every node.
 *
 * @param ledgers ledger codes; a code's index is permanent, so new ledgers are only appended
 * @param adminTokenHash the hex SHA-256 of the first token, whose principal is "admin"
 */
public record ClusterConfig(
        UUID clusterId, List<String> ledgers, List<NodeConfig> nodes, String adminTokenHash, Settings settings) {
    public static final int ZONE_COUNT = 3;

    /** Returns the node with id, or throws IllegalArgumentException. */
    public NodeConfig getNode(String id) {
        return nodes.stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the cluster has no node with id " + id));
    }

    public ClusterConfig withNodes(List<NodeConfig> newNodes) {
        return new ClusterConfig(clusterId, ledgers, List.copyOf(newNodes), adminTokenHash, settings);
    }

    public ClusterConfig withSettings(Settings newSettings) {
        return new ClusterConfig(clusterId, ledgers, nodes, adminTokenHash, newSettings);
    }

    /** Returns the nodes that have role, in index order. */
    public List<NodeConfig> findNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    /** Returns the nodes that host ledger, including its standby, in index order. */
    public List<NodeConfig> findReplicas(int ledger) {
        return nodes.stream().filter(node -> node.ledgers().contains(ledger)).toList();
    }
}
