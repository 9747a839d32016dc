package com.hexmoor.cli.cluster;

import static com.hexmoor.server.config.ClusterConfig.ZONE_COUNT;

import com.hexmoor.server.config.LedgerLists;
import com.hexmoor.server.config.LedgerPlacement;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.RelayTree;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.config.Settings;
import com.hexmoor.server.config.Topology;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns a hosts file into nodes, choosing the roles, zones, ledgers, ids and ports that it leaves open. */
final class HostPlanner {
    private HostPlanner() {}

    static List<NodeConfig> planNodes(List<HostsFile.Entry> entries, List<String> ledgers, int basePort) {
        long roleCount = entries.stream().filter(entry -> entry.role() != null).count();
        if (roleCount != 0 && roleCount != entries.size()) {
            throw new IllegalArgumentException(
                    roleCount + " of " + entries.size() + " hosts have a role; give one to all or to none");
        }
        List<NodeConfig> nodes = roleCount == 0 ? assignRoles(entries, ledgers) : assignLedgers(entries, ledgers);
        Map<String, Integer> nextPorts = new HashMap<>();
        List<NodeConfig> addressed = new ArrayList<>();
        for (NodeConfig node : nodes) {
            int port = nextPorts.getOrDefault(node.host(), basePort);
            nextPorts.put(node.host(), port + node.getPorts().size());
            addressed.add(node.withAddress(node.host(), port));
        }
        return List.copyOf(addressed);
    }

    /** Puts host n in zone n mod 3, and deals each zone's nodes to its hosts in turn. */
    private static List<NodeConfig> assignRoles(List<HostsFile.Entry> entries, List<String> ledgers) {
        if (entries.size() < ZONE_COUNT) {
            throw new IllegalArgumentException(
                    "the hosts file has " + entries.size() + " hosts, but each of the 3 zones needs one");
        }
        int standbyCount = Math.ceilDiv(ledgers.size(), 16);
        int freeHostCount = entries.size() / ZONE_COUNT - 3 - Math.ceilDiv(standbyCount, ZONE_COUNT);
        int leafCount = RelayTree.recommendLeafCount(Math.min(freeHostCount, ledgers.size()));
        var topology =
                new Topology(ledgers, Math.max(1, freeHostCount - leafCount), ZONE_COUNT, standbyCount, leafCount);
        int[] nodeCounts = new int[ZONE_COUNT];
        List<NodeConfig> nodes = new ArrayList<>();
        for (NodeConfig node : topology.createCluster(new UUID(0, 0), "", new Settings(Map.of()))
                .nodes()) {
            int hostCount = Math.ceilDiv(entries.size() - node.zone(), ZONE_COUNT);
            int hostIndex = node.zone() + ZONE_COUNT * (nodeCounts[node.zone()]++ % hostCount);
            nodes.add(node.withAddress(entries.get(hostIndex).host(), 0));
        }
        return nodes;
    }

    private static List<NodeConfig> assignLedgers(List<HostsFile.Entry> entries, List<String> ledgers) {
        Map<Role, Integer> roleCounts = new EnumMap<>(Role.class);
        List<NodeConfig> nodes = new ArrayList<>();
        for (HostsFile.Entry entry : entries) {
            Role role = Objects.requireNonNull(entry.role());
            int number = roleCounts.merge(role, 1, Integer::sum) - 1;
            nodes.add(new NodeConfig(
                    nodes.size(),
                    role.getName() + "-" + number,
                    role,
                    Objects.requireNonNullElse(entry.zone(), number % ZONE_COUNT),
                    entry.host(),
                    0,
                    0,
                    0,
                    LedgerLists.findIndexes(entry.ledgers(), ledgers)));
        }
        List<List<Integer>> hosted =
                new ArrayList<>(nodes.stream().map(NodeConfig::ledgers).toList());
        Map<Integer, List<NodeConfig>> replicaSets = nodes.stream()
                .filter(node -> node.role().hostsReplicas())
                .collect(Collectors.groupingBy(node -> node.role() == Role.STANDBY ? ZONE_COUNT : node.zone()));
        for (List<NodeConfig> replicaSet : replicaSets.values()) {
            List<Integer> unplaced = new ArrayList<>(LedgerPlacement.listLedgers(ledgers.size()));
            replicaSet.forEach(node -> unplaced.removeAll(node.ledgers()));
            List<NodeConfig> emptyNodes =
                    replicaSet.stream().filter(node -> node.ledgers().isEmpty()).toList();
            if (emptyNodes.size() > unplaced.size()) {
                NodeConfig last = emptyNodes.getLast();
                throw new IllegalArgumentException(last.role().getName() + " host " + last.host() + " is one of "
                        + emptyNodes.size() + " that share only " + unplaced.size()
                        + " ledgers; remove hosts or raise --ledger-count");
            }
            if (!emptyNodes.isEmpty()) {
                List<List<Integer>> groups = LedgerPlacement.place(
                        unplaced,
                        emptyNodes.stream()
                                .map(node -> entries.get(node.index()).coreCount())
                                .toList());
                for (int index = 0; index < groups.size(); index++) {
                    hosted.set(emptyNodes.get(index).index(), groups.get(index));
                }
            }
        }
        return nodes.stream()
                .map(node -> completeNode(node, entries.get(node.index()).id(), hosted.get(node.index()), ledgers))
                .toList();
    }

    private static NodeConfig completeNode(
            NodeConfig node, @Nullable String chosenId, List<Integer> hosted, List<String> ledgers) {
        String defaultId = node.role() == Role.LEDGER && hosted.size() == 1
                ? "ledger-" + ledgers.get(hosted.getFirst()).toLowerCase(Locale.ROOT) + "-" + node.zone()
                : node.id();
        return new NodeConfig(
                node.index(),
                Objects.requireNonNullElse(chosenId, defaultId),
                node.role(),
                node.zone(),
                node.host(),
                0,
                0,
                0,
                hosted);
    }
}
