package com.hexmoor.cli.cluster;

import static com.hexmoor.server.cluster.Role.GATEWAY;
import static com.hexmoor.server.cluster.Role.LEDGER;
import static com.hexmoor.server.cluster.Role.RELAY;
import static com.hexmoor.server.cluster.Role.SEQUENCER;
import static com.hexmoor.server.cluster.Role.SPARE;
import static com.hexmoor.server.cluster.Role.STANDBY;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LedgerPlacement;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.cluster.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the roles of one zone's hosts from their cores; see journal/host-layout.md. Each node costs its relays a packet for
 * every batch, and the busiest ledger's thread limits the rate, so hosts that could not raise that rate become spares.
 */
final class ZoneLayout {
    /** A relay on its ledgers' host sends their slices over loopback, but each relay adds a copy of every chunk. */
    private static final int MAX_HOSTS_WITH_OWN_RELAY = 4;

    private static final int CORES_PER_PROCESS = 3;
    private static final int MAX_STANDBYS_PER_HOST = 3;
    private static final int MIN_CORES_FOR_OWN_RELAY = 4;

    private static final int MIN_HOSTS_FOR_DEDICATED_ROOT = 8;
    private static final int MIN_HOSTS_FOR_DEDICATED_SECOND_SEQUENCER = 12;
    private static final int LEDGER_HOSTS_PER_DEDICATED_RELAY = 2;

    /** Three zones of these pass more transfers than the busiest ledger's thread allows. */
    private static final int MAX_GATEWAY_HOSTS = 3;

    /** The load of a host with several ledgers, relative to the busiest ledger's. It leaves room for another distribution. */
    private static final double SHARED_HOST_RELATIVE_LOAD = 0.25;

    /** The mean at which the replicas' fixed costs justify another host. */
    private static final int MAX_LEDGERS_PER_HOST = 16;

    private final int zone;
    private final int ledgerCount;
    private final List<HostsFile.Entry> nodes = new ArrayList<>();
    private final int maxCoreCount;
    private int ownRelayCount;

    private ZoneLayout(int zone, int ledgerCount, int maxCoreCount) {
        this.zone = zone;
        this.ledgerCount = ledgerCount;
        this.maxCoreCount = maxCoreCount;
    }

    /** Returns one entry with a role and a zone for each node. A second sequencer needs a second host. */
    static List<HostsFile.Entry> assignRoles(
            List<HostsFile.Entry> hosts, int zone, List<String> ledgers, boolean hasSecondSequencer) {
        List<HostsFile.Entry> remaining = new ArrayList<>(hosts);
        remaining.sort(Comparator.comparingInt(HostsFile.Entry::coreCount).reversed());
        var layout = new ZoneLayout(zone, ledgers.size(), remaining.getFirst().coreCount());
        if (hosts.size() >= MIN_HOSTS_FOR_DEDICATED_ROOT && layout.maxCoreCount < MIN_CORES_FOR_OWN_RELAY) {
            layout.addNode(remaining.remove(1), RELAY, List.of());
        }
        for (List<Role> roles : selectBaseLayout(hosts.size())) {
            HostsFile.Entry host = remaining.removeFirst();
            List<Role> neededRoles = roles.stream().filter(layout::canAdd).toList();
            (neededRoles.isEmpty() ? List.of(SPARE) : neededRoles).forEach(role -> layout.assignRole(host, role));
        }
        boolean hasDedicatedSequencer = hasSecondSequencer
                && hosts.size() >= MIN_HOSTS_FOR_DEDICATED_SECOND_SEQUENCER
                && layout.isLarge(remaining.getFirst());
        if (hasDedicatedSequencer) {
            layout.addNode(remaining.removeFirst(), SEQUENCER, List.of());
        }
        // Gateways get equal loads, so a small host would be their bottleneck, but it suits a quiet ledger.
        Map<Boolean, List<HostsFile.Entry>> bySize =
                remaining.stream().collect(Collectors.partitioningBy(layout::isLarge));
        layout.assignRemainingHosts(
                bySize.getOrDefault(true, List.of()), new ArrayList<>(bySize.getOrDefault(false, List.of())));
        layout.splitStandbyNodes();
        layout.splitLedgerNodes(ledgers);
        if (hasSecondSequencer && !hasDedicatedSequencer) {
            HostsFile.Entry host = layout.selectSecondSequencerHost(hosts);
            layout.nodes.removeIf(node -> node.role() == SPARE && node.host().equals(host.host()));
            layout.addNode(host, SEQUENCER, List.of());
        }
        return layout.nodes;
    }

    private boolean isLarge(HostsFile.Entry host) {
        return 4 * host.coreCount() > maxCoreCount;
    }

    /** Avoids the ledger nodes' hosts, which are the busiest, and then the gateways', whose chunks would need a clock round. */
    private HostsFile.Entry selectSecondSequencerHost(List<HostsFile.Entry> hosts) {
        return hosts.stream()
                .filter(host -> !hasRole(host, SEQUENCER))
                .min(Comparator.<HostsFile.Entry, Boolean>comparing(host -> hasRole(host, LEDGER))
                        .thenComparing(host -> hasRole(host, GATEWAY))
                        .thenComparingInt(host -> -host.coreCount()))
                .orElseThrow(
                        () -> new IllegalArgumentException("five sequencers need two different hosts in zone " + zone));
    }

    private boolean hasRole(HostsFile.Entry host, Role role) {
        return findNodes(role).anyMatch(node -> node.host().equals(host.host()));
    }

    /** Both lists have the largest host first. */
    private void assignRemainingHosts(List<HostsFile.Entry> largeHosts, List<HostsFile.Entry> smallHosts) {
        int maxNodeCount = ledgerCount - Math.min(largeHosts.size(), MAX_HOSTS_WITH_OWN_RELAY - 1);
        while (!smallHosts.isEmpty() && countNodes(LEDGER) < maxNodeCount) {
            assignRole(smallHosts.removeLast(), LEDGER);
        }
        for (int index = 0; index < largeHosts.size(); index++) {
            Role role = selectRole(largeHosts.get(index));
            // A large ledger host brings a relay of its own, so only the last hosts become dedicated relays.
            boolean needsRelay = largeHosts.size() - index <= getMaxCount(RELAY) - countNodes(RELAY);
            assignRole(largeHosts.get(index), role != LEDGER && needsRelay ? RELAY : role);
        }
        smallHosts.forEach(host -> assignRole(host, canAdd(LEDGER) ? LEDGER : canAdd(STANDBY) ? STANDBY : SPARE));
    }

    /** A large host gets several processes, because part of each replica's work stays on its node's one thread. */
    private static int countProcesses(HostsFile.Entry host) {
        return Math.max(1, (host.coreCount() + 1) / CORES_PER_PROCESS);
    }

    /** A standby node whose thread falls behind makes every other copy read its history; see journal/national-scale.md. */
    private void splitStandbyNodes() {
        for (HostsFile.Entry node : findNodes(STANDBY).toList()) {
            int processCount = Math.min(MAX_STANDBYS_PER_HOST, countProcesses(node) - (hasRole(node, LEDGER) ? 1 : 0));
            for (int process = 1; process < processCount && canAdd(STANDBY); process++) {
                addNode(node, STANDBY, List.of());
            }
        }
    }

    private void splitLedgerNodes(List<String> ledgers) {
        List<HostsFile.Entry> unsplit = findNodes(LEDGER).toList();
        List<List<Integer>> groups = LedgerPlacement.place(
                LedgerPlacement.listLedgers(ledgerCount),
                unsplit.stream().map(HostsFile.Entry::coreCount).toList());
        nodes.removeIf(node -> node.role() == LEDGER);
        for (int index = 0; index < unsplit.size(); index++) {
            List<Integer> group = groups.get(index);
            int processCount = Math.min(countProcesses(unsplit.get(index)), group.size());
            for (List<Integer> part : LedgerPlacement.place(group, Collections.nCopies(processCount, 1))) {
                addNode(
                        unsplit.get(index),
                        LEDGER,
                        part.stream().map(ledgers::get).toList());
            }
        }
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

    /** Returns the role that has the fewest cores for its work, or SPARE if none could use another host. */
    private Role selectRole(HostsFile.Entry host) {
        return Stream.of(LEDGER, GATEWAY, STANDBY)
                .filter(role -> canAdd(role) && countLargeHosts(role) < getMaxLargeHostCount(role))
                .min(Comparator.comparingDouble(role -> countUsableCores(role, host) / getRelativeCost(role)))
                .orElse(SPARE);
    }

    private int countLargeHosts(Role role) {
        return (int) findNodes(role).filter(this::isLarge).count();
    }

    /** The three zones' standby hosts have two copies of each ledger. */
    private int getMaxLargeHostCount(Role role) {
        double otherLoad = 1 / LedgerPlacement.estimateShare(List.of(0), ledgerCount) - 1;
        int ledgerHostCount = Math.max(
                1 + (int) Math.ceil(otherLoad / SHARED_HOST_RELATIVE_LOAD),
                Math.ceilDiv(ledgerCount, MAX_LEDGERS_PER_HOST));
        return switch (role) {
            case GATEWAY -> MAX_GATEWAY_HOSTS;
            case STANDBY -> Math.ceilDiv(2 * ledgerHostCount, ClusterConfig.ZONE_COUNT);
            default -> ledgerHostCount;
        };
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
        return countNodes(role) < getMaxCount(role);
    }

    private int getMaxCount(Role role) {
        return switch (role) {
            case SEQUENCER -> 1;
            case RELAY ->
                Math.max(
                        1 + RelayTree.recommendLeafCount(countNodes(LEDGER)),
                        Math.min(
                                MAX_HOSTS_WITH_OWN_RELAY,
                                (countLargeHosts(LEDGER) - 1) / LEDGER_HOSTS_PER_DEDICATED_RELAY));
            case GATEWAY -> Integer.MAX_VALUE;
            case SPARE -> 0;
            case LEDGER -> ledgerCount;
            case STANDBY -> Math.ceilDiv(ledgerCount - zone, ClusterConfig.ZONE_COUNT);
        };
    }

    private int countNodes(Role role) {
        return (int) findNodes(role).count();
    }

    private Stream<HostsFile.Entry> findNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role);
    }

    private void assignRole(HostsFile.Entry host, Role role) {
        addNode(host, role, List.of());
        boolean fitsRelay = host.coreCount() >= MIN_CORES_FOR_OWN_RELAY && ownRelayCount < MAX_HOSTS_WITH_OWN_RELAY;
        if (role == LEDGER && (fitsRelay || countNodes(RELAY) == 0)) {
            ownRelayCount++;
            addNode(host, RELAY, List.of());
        }
    }

    private void addNode(HostsFile.Entry host, Role role, List<String> ledgers) {
        nodes.add(new HostsFile.Entry(host.host(), role, zone, host.region(), host.coreCount(), ledgers, null));
    }
}
