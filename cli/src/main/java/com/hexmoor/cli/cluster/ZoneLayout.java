package com.hexmoor.cli.cluster;

import static com.hexmoor.server.config.Role.GATEWAY;
import static com.hexmoor.server.config.Role.LEDGER;
import static com.hexmoor.server.config.Role.RELAY;
import static com.hexmoor.server.config.Role.SEQUENCER;
import static com.hexmoor.server.config.Role.STANDBY;

import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.RelayTree;
import com.hexmoor.server.config.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the roles of one zone's hosts from their cores; see journal/host-layout.md. */
final class ZoneLayout {
    /** The roles of a zone's largest hosts, the largest first, for one to five or more hosts. */
    private static final List<List<List<Role>>> BASE_LAYOUTS = List.of(
            List.of(List.of(SEQUENCER, RELAY, GATEWAY, LEDGER, STANDBY)),
            List.of(List.of(RELAY, LEDGER), List.of(SEQUENCER, GATEWAY, STANDBY)),
            List.of(List.of(LEDGER), List.of(SEQUENCER, RELAY), List.of(GATEWAY, STANDBY)),
            List.of(List.of(LEDGER), List.of(SEQUENCER, RELAY), List.of(GATEWAY, STANDBY), List.of(LEDGER)),
            List.of(List.of(LEDGER), List.of(SEQUENCER, RELAY), List.of(GATEWAY), List.of(STANDBY), List.of(LEDGER)));

    private final int zone;
    private final int ledgerCount;
    private final List<HostsFile.Entry> nodes = new ArrayList<>();

    private ZoneLayout(int zone, int ledgerCount) {
        this.zone = zone;
        this.ledgerCount = ledgerCount;
    }

    /** Returns one entry with a role and a zone for each node. */
    static List<HostsFile.Entry> assignRoles(List<HostsFile.Entry> hosts, int zone, int ledgerCount) {
        var layout = new ZoneLayout(zone, ledgerCount);
        List<HostsFile.Entry> remaining = new ArrayList<>(hosts);
        remaining.sort(Comparator.comparingInt(HostsFile.Entry::coreCount).reversed());
        int maxCoreCount = remaining.getFirst().coreCount();
        for (List<Role> roles : BASE_LAYOUTS.get(Math.min(hosts.size(), BASE_LAYOUTS.size()) - 1)) {
            HostsFile.Entry host = remaining.removeFirst();
            roles.stream().filter(layout::canAdd).forEach(role -> layout.addNode(host, role));
        }
        // Gateways get equal loads, so a small host would be their bottleneck, but it suits a quiet ledger.
        while (!remaining.isEmpty() && 4 * remaining.getLast().coreCount() <= maxCoreCount && layout.canAdd(LEDGER)) {
            layout.addNode(remaining.removeLast(), LEDGER);
        }
        remaining.forEach(host -> layout.addNode(host, layout.selectRole()));
        return layout.nodes;
    }

    /** Returns the role that has the fewest cores for its work. */
    private Role selectRole() {
        if (canAdd(RELAY)) {
            return RELAY;
        }
        return Stream.of(LEDGER, GATEWAY, STANDBY)
                .filter(this::canAdd)
                .min(Comparator.comparingDouble(role ->
                        findNodes(role).mapToInt(HostsFile.Entry::coreCount).sum() / getRelativeCost(role)))
                .orElseThrow();
    }

    /** Returns the CPU that a zone spends on a transfer in role, relative to its ledger nodes. */
    private static double getRelativeCost(Role role) {
        return role == GATEWAY ? 0.5 : role == STANDBY ? 1.0 / ClusterConfig.ZONE_COUNT : 1;
    }

    private boolean canAdd(Role role) {
        int maxCount = switch (role) {
            case SEQUENCER -> 1;
            case RELAY ->
                1 + RelayTree.recommendLeafCount((int) findNodes(LEDGER).count());
            case GATEWAY -> Integer.MAX_VALUE;
            case LEDGER -> ledgerCount;
            case STANDBY -> Math.ceilDiv(ledgerCount - zone, ClusterConfig.ZONE_COUNT);
        };
        return findNodes(role).count() < maxCount;
    }

    private Stream<HostsFile.Entry> findNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role);
    }

    private void addNode(HostsFile.Entry host, Role role) {
        nodes.add(new HostsFile.Entry(host.host(), role, zone, host.coreCount(), List.of(), null));
    }
}
