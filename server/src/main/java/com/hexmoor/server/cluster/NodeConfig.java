package com.hexmoor.server.cluster;

import java.util.List;
import java.util.regex.Pattern;

/**
 * One node of the cluster.
 *
 * @param index the node's index in {@link ClusterConfig#nodes()}, which is permanent
 * @param zone 0, 1 or 2: the computation that the node belongs to, and the replica slot that it fills
 * @param port the port for other nodes
 * @param httpPort the port for health, metrics and, on a gateway, the HTTP API
 * @param clientPort the port of a gateway or spare for the binary protocol; otherwise 0
 * @param ledgers the indexes of the ledgers that a ledger or standby node hosts
 * @param site the zone in which the machine stands. It differs from zone if repair has refilled a slot in another site.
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
        List<Integer> ledgers,
        int site) {
    /** The peer index of a node's shadow, its second computation of a ledger, exceeds the node's index by this. */
    public static final int SHADOW_INDEX_OFFSET = 1 << 16;

    private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127(\\.[0-9]{1,3}){3}|::1");

    /** Describes a node whose site is its zone. */
    public NodeConfig(
            int index,
            String id,
            Role role,
            int zone,
            String host,
            int port,
            int httpPort,
            int clientPort,
            List<Integer> ledgers) {
        this(index, id, role, zone, host, port, httpPort, clientPort, ledgers, zone);
    }

    public List<Integer> getPorts() {
        return role.hasClientPort() ? List.of(port, httpPort, clientPort) : List.of(port, httpPort);
    }

    /** Returns this node at newHost, with consecutive ports from firstPort. */
    public NodeConfig withAddress(String newHost, int firstPort) {
        int newClientPort = role.hasClientPort() ? firstPort + 2 : 0;
        return new NodeConfig(index, id, role, zone, newHost, firstPort, firstPort + 1, newClientPort, ledgers, site);
    }

    /** Returns this node at the address of other, which may describe it before or after it was a spare. */
    NodeConfig withAddressOf(NodeConfig other) {
        int newClientPort = role.hasClientPort() && other.role.hasClientPort() ? other.clientPort : clientPort;
        return new NodeConfig(
                index, id, role, zone, other.host, other.port, other.httpPort, newClientPort, ledgers, site);
    }

    NodeConfig withRole(Role newRole, int newZone) {
        int newClientPort = newRole.hasClientPort() ? clientPort : 0;
        return new NodeConfig(index, id, newRole, newZone, host, port, httpPort, newClientPort, ledgers, site);
    }

    NodeConfig withSite(int newSite) {
        return new NodeConfig(index, id, role, zone, host, port, httpPort, clientPort, ledgers, newSite);
    }

    public NodeConfig withLedgers(List<Integer> newLedgers) {
        return new NodeConfig(index, id, role, zone, host, port, httpPort, clientPort, newLedgers, site);
    }

    /** Describes this node's shadow, which its peers treat as a standby. */
    public NodeConfig toShadow() {
        return new NodeConfig(
                index + SHADOW_INDEX_OFFSET,
                id + "-shadow",
                Role.STANDBY,
                zone,
                host,
                port,
                httpPort,
                0,
                ledgers,
                site);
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
