package com.hexmoor.server.config;

import java.util.List;

/**
 * The id shards of a cluster. A shard's replicas are the nodes with its index among the shard nodes of each zone. They are
 * a prototype for measurements, which cannot restart; see journal/id-shards.md.
 */
public record IdShards(ClusterConfig cluster) {
    public boolean isEnabled() {
        return getShardCount() > 0;
    }

    public int getShardCount() {
        return findInZone(0).size();
    }

    public List<NodeConfig> findInZone(int zone) {
        return cluster.findNodes(Role.SHARD).stream()
                .filter(node -> node.zone() == zone)
                .toList();
    }

    public int getShardIndex(NodeConfig node) {
        return findInZone(node.zone()).stream().map(NodeConfig::index).toList().indexOf(node.index());
    }

    public List<NodeConfig> findReplicas(int shardIndex) {
        return cluster.findNodes(Role.SHARD).stream()
                .filter(node -> getShardIndex(node) == shardIndex)
                .toList();
    }
}
