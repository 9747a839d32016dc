package com.hexmoor.server.config;

import java.util.List;

/**
 * One node of the cluster.
 *
 * @param index the node's index in {@link ClusterConfig#nodes()}, which names it in messages and never on disk
 * @param zone 0, 1 or 2
 * @param port the port for other nodes
 * @param httpPort the port for health, metrics and, on a gateway, the HTTP API
 * @param clientPort a gateway's port for the binary protocol; otherwise 0
 * @param ledgers the indexes of the ledgers that a ledger or standby node hosts
 */
public record NodeConfig(
        int index,
        String id,
        Role role,
        int zone,
        String host,
        int port,
        int httpPort,
        int clientPort,
        List<Integer> ledgers) {}
