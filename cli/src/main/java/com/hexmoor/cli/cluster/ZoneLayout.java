package com.hexmoor.cli.cluster;

import static com.hexmoor.server.config.Role.GATEWAY;
import static com.hexmoor.server.config.Role.LEDGER;
import static com.hexmoor.server.config.Role.RELAY;
import static com.hexmoor.server.config.Role.SEQUENCER;
import static com.hexmoor.server.config.Role.STANDBY;

import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.LedgerPlacement;
import com.hexmoor.server.config.RelayTree;
import com.hexmoor.server.config.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the roles of one zone's hosts from their cores; see journal/host-layout.md. */
final class ZoneLayout {
    /** A relay on its ledgers' host sends their slices over loopback, but each relay adds a copy of every chunk. */
    private static final int MAX_HOSTS_WITH_OWN_RELAY = 4;

    private static final int CORES_PER_PROCESS = 3;
    private static final int MIN_CORES_FOR_OWN_RELAY = 4;

    private final int zone;
    private final int ledgerCount;
    private final List<HostsFile.Entry> nodes = new ArrayList<>();
    private int ownRelayCount;

    private ZoneLayout(int zone, int ledgerCount) {
        this.zone = zone;
        this.ledgerCount = ledgerCount;
    }

    /** Returns one entry with a role and a zone for each node. */
    static List<HostsFile.Entry> assignRoles(List<HostsFile.Entry> hosts, int zone, List<String> ledgers) {
        var layout = new ZoneLayout(zone, ledgers.size());
        List<HostsFile.Entry> remaining = new ArrayList<>(hosts);
        remaining.sort(Comparator.comparingInt(HostsFile.Entry::coreCount).reversed());
        int maxCoreCount = remaining.getFirst().coreCount();
        for (List<Role> roles : selectBaseLayout(hosts.size())) {
            HostsFile.Entry host = remaining.removeFirst();
            roles.stream().filter(layout::canAdd).forEach(role -> layout.addNode(host, role));
        }
        // Gateways get equal loads, so a small host would be their bottleneck, but it suits a quiet ledger.
        while (!remaining.isEmpty() && 4 * remaining.getLast().coreCount() <= maxCoreCount && layout.canAdd(LEDGER)) {
            layout.addNode(remaining.removeLast(), LEDGER);
        }
        remaining.forEach(host -> layout.addNode(host, layout.selectRole(host)));
        return layout.splitLargeNodes(ledgers);
    }

    /** Gives a large host several processes, because part of each replica's work stays on its node's one thread. */
    private List<HostsFile.Entry> splitLargeNodes(List<String> ledgers) {
        Iterator<List<Integer>> groups = LedgerPlacement.place(
                        LedgerPlacement.listLedgers(ledgerCount),
                        findNodes(LEDGER).map(HostsFile.Entry::coreCount).toList())
                .iterator();
        List<HostsFile.Entry> unsplit = List.copyOf(nodes);
        nodes.removeIf(node -> node.role() == LEDGER);
        for (HostsFile.Entry node : unsplit) {
            int processCount = Math.max(1, (node.coreCount() + 1) / CORES_PER_PROCESS);
            if (node.role() == LEDGER) {
                List<Integer> group = groups.next();
                for (List<Integer> part :
                        LedgerPlacement.place(group, Collections.nCopies(Math.min(processCount, group.size()), 1))) {
                    nodes.add(new HostsFile.Entry(
                            node.host(),
                            LEDGER,
                            zone,
                            node.coreCount(),
                            part.stream().map(ledgers::get).toList(),
                            null));
                }
            } else if (node.role() == STANDBY
                    && processCount > 1
                    && !node.host().equals(unsplit.getFirst().host())
                    && canAdd(STANDBY)) {
                addNode(node, STANDBY);
            }
        }
        return nodes;
    }

    /** Returns the roles of the largest hosts, the largest first. */
    private static List<List<Role>> selectBaseLayout(int hostCount) {
        return switch (hostCount) {
            case 1 -> List.of(List.of(LEDGER, SEQUENCER, GATEWAY, STANDBY));
            case 2, 3 -> List.of(List.of(LEDGER), List.of(SEQUENCER, GATEWAY, STANDBY));
            case 4, 5, 6 -> List.of(List.of(LEDGER), List.of(SEQUENCER, GATEWAY), List.of(GATEWAY, STANDBY));
            default -> List.of(List.of(LEDGER), List.of(GATEWAY), List.of(SEQUENCER), List.of(STANDBY));
        };
    }

    /** Returns the role that has the fewest cores for its work. */
    private Role selectRole(HostsFile.Entry host) {
        Role selected = Stream.of(LEDGER, GATEWAY, STANDBY)
                .filter(this::canAdd)
                .min(Comparator.comparingDouble(role -> countUsableCores(role, host) / getRelativeCost(role)))
                .orElseThrow();
        // A large ledger host brings a relay of its own, so it precedes a dedicated one.
        return selected != LEDGER && canAdd(RELAY) ? RELAY : selected;
    }

    /** Ledger nodes are only as fast as the most loaded one, which matters if nextHost would relieve it. */
    private double countUsableCores(Role role, HostsFile.Entry nextHost) {
        List<Integer> coreCounts =
                findNodes(role).map(HostsFile.Entry::coreCount).toList();
        if (role == LEDGER) {
            double sharePerCore = findHighestSharePerCore(coreCounts);
            if (findHighestSharePerCore(Stream.concat(coreCounts.stream(), Stream.of(nextHost.coreCount()))
                            .toList())
                    < sharePerCore) {
                return 1 / sharePerCore;
            }
        }
        return coreCounts.stream().mapToInt(Integer::intValue).sum();
    }

    private double findHighestSharePerCore(List<Integer> coreCounts) {
        List<List<Integer>> groups = LedgerPlacement.place(LedgerPlacement.listLedgers(ledgerCount), coreCounts);
        return IntStream.range(0, groups.size())
                .mapToDouble(
                        node -> LedgerPlacement.estimateShare(groups.get(node), ledgerCount) / coreCounts.get(node))
                .max()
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
            case SHARD -> 0;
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
        boolean fitsRelay = host.coreCount() >= MIN_CORES_FOR_OWN_RELAY && ownRelayCount < MAX_HOSTS_WITH_OWN_RELAY;
        if (role == LEDGER && (fitsRelay || ownRelayCount == 0)) {
            ownRelayCount++;
            addNode(host, RELAY);
        }
    }
}
