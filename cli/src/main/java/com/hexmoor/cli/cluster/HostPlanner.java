package com.hexmoor.cli.cluster;

import static com.hexmoor.server.cluster.ClusterConfig.ZONE_COUNT;

import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.LedgerPlacement;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a hosts file into nodes, choosing the roles, zones, ledgers, ids and ports that it leaves open. */
final class HostPlanner {
    private static final List<Role> ROLE_ORDER =
            List.of(Role.SEQUENCER, Role.RELAY, Role.GATEWAY, Role.LEDGER, Role.STANDBY, Role.SPARE);

    /** A smaller zone may have to put its second sequencer beside a ledger node; see journal/five-sequencers.md. */
    private static final int MIN_ZONE_HOSTS_FOR_FIVE_SEQUENCERS = 4;

    private HostPlanner() {}

    static List<NodeConfig> planNodes(List<HostsFile.Entry> entries, List<String> ledgers, int basePort) {
        boolean isLarge = IntStream.range(0, ZONE_COUNT)
                .allMatch(zone -> listZoneHosts(entries, zone).size() >= MIN_ZONE_HOSTS_FOR_FIVE_SEQUENCERS);
        return planNodes(
                entries,
                ledgers,
                basePort,
                isLarge ? SequencerPlacement.LARGE_GROUP_SIZE : SequencerPlacement.SMALL_GROUP_SIZE);
    }

    /** sequencerCount applies only if the entries have no roles. */
    static List<NodeConfig> planNodes(
            List<HostsFile.Entry> entries, List<String> ledgers, int basePort, int sequencerCount) {
        SequencerPlacement.validateGroupSize(sequencerCount);
        List<HostsFile.Entry> working =
                entries.stream().filter(entry -> entry.role() != Role.SPARE).toList();
        long roleCount = working.stream().filter(entry -> entry.role() != null).count();
        if (roleCount != 0 && roleCount != working.size()) {
            throw new IllegalArgumentException(roleCount + " of " + working.size()
                    + " hosts have a role; give one to all or to none but the spares");
        }
        var planned = new ArrayList<>(roleCount == 0 ? assignRoles(working, ledgers, sequencerCount) : working);
        entries.stream().filter(entry -> entry.role() == Role.SPARE).forEach(planned::add);
        List<NodeConfig> nodes = assignLedgers(planned, ledgers);
        Map<String, Integer> nextPorts = new HashMap<>();
        List<NodeConfig> addressed = new ArrayList<>();
        for (NodeConfig node : nodes) {
            int port = nextPorts.getOrDefault(node.host(), basePort);
            nextPorts.put(node.host(), port + node.getPorts().size());
            addressed.add(node.withAddress(node.host(), port));
        }
        return List.copyOf(addressed);
    }

    /** Puts host n in its region's zone or else in zone n mod 3, and returns an entry for each node, with each role's zones in turn. */
    private static List<HostsFile.Entry> assignRoles(
            List<HostsFile.Entry> hosts, List<String> ledgers, int sequencerCount) {
        if (hosts.size() < ZONE_COUNT) {
            throw new IllegalArgumentException(
                    "the hosts file has " + hosts.size() + " hosts, but each of the 3 zones needs one");
        }
        record Ranked(int rank, HostsFile.Entry node) {}
        List<Ranked> nodes = new ArrayList<>();
        for (int zone = 0; zone < ZONE_COUNT; zone++) {
            List<HostsFile.Entry> zoneHosts = listZoneHosts(hosts, zone);
            Map<Role, Integer> roleCounts = new EnumMap<>(Role.class);
            for (HostsFile.Entry node :
                    ZoneLayout.assignRoles(zoneHosts, zone, ledgers, zone + ZONE_COUNT < sequencerCount)) {
                nodes.add(new Ranked(roleCounts.merge(node.role(), 1, Integer::sum), node));
            }
        }
        nodes.sort(Comparator.<Ranked>comparingInt(
                        ranked -> ROLE_ORDER.indexOf(ranked.node().role()))
                .thenComparingInt(Ranked::rank));
        return nodes.stream().map(Ranked::node).toList();
    }

    private static List<HostsFile.Entry> listZoneHosts(List<HostsFile.Entry> hosts, int zone) {
        return IntStream.range(0, hosts.size())
                .filter(index -> Objects.requireNonNullElse(hosts.get(index).zone(), index % ZONE_COUNT) == zone)
                .mapToObj(hosts::get)
                .toList();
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
        List<NodeConfig> completed = nodes.stream()
                .map(node -> completeNode(node, entries.get(node.index()).id(), hosted.get(node.index()), ledgers))
                .toList();
        return LedgerPlacement.addSecondStandbys(
                completed,
                LedgerPlacement.listLedgers(ledgers.size()),
                index -> entries.get(index).ledgers().isEmpty()
                        ? entries.get(index).coreCount()
                        : 0);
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
