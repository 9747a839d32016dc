package com.hexmoor.server.cluster;

import java.util.List;
import java.util.regex.Pattern;

/**
 * One node of the cluster.
 *
 * @param index the node's index in {@link ClusterConfig#nodes()}, which is permanent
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
        List<Integer> ledgers) {
    /** The peer index of a node's shadow, its second computation of a ledger, exceeds the node's index by this. */
    public static final int SHADOW_INDEX_OFFSET = 1 << 16;

    private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127(\\.[0-9]{1,3}){3}|::1");

    public List<Integer> getPorts() {
        return role == Role.GATEWAY ? List.of(port, httpPort, clientPort) : List.of(port, httpPort);
    }

    /** Returns this node at newHost, with consecutive ports from firstPort. */
    public NodeConfig withAddress(String newHost, int firstPort) {
        int newClientPort = role == Role.GATEWAY ? firstPort + 2 : 0;
        return new NodeConfig(index, id, role, zone, newHost, firstPort, firstPort + 1, newClientPort, ledgers);
    }

    public NodeConfig withLedgers(List<Integer> newLedgers) {
        return new NodeConfig(index, id, role, zone, host, port, httpPort, clientPort, newLedgers);
    }

    /** Describes this node's shadow, which its peers treat as a standby. */
    public NodeConfig toShadow() {
        return new NodeConfig(
                index + SHADOW_INDEX_OFFSET, id + "-shadow", Role.STANDBY, zone, host, port, httpPort, 0, ledgers);
    }

    public static boolean isShadow(int peerIndex) {
        return peerIndex >= SHADOW_INDEX_OFFSET;
    }

    /** Returns the index of the node whose process runs the peer with peerIndex. */
    public static int toNodeIndex(int peerIndex) {
        return peerIndex % SHADOW_INDEX_OFFSET;
    }

    /** Returns which copy of a ledger this node holds: its zone's, or 3 for the standby. */
    public int getReplicaSlot() {
        return role == Role.STANDBY ? ClusterConfig.ZONE_COUNT : zone;
    }

    /** Returns whether the node listens only on loopback. This never depends on name resolution. */
    public boolean isLoopback() {
        return LOOPBACK_HOST.matcher(host).matches();
    }

    public String formatAddress(int onPort) {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + onPort;
    }

    public String getHttpUrl() {
        return (isLoopback() ? "http://" : "https://") + formatAddress(httpPort);
    }
}
