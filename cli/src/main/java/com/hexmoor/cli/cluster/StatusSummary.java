package com.hexmoor.cli.cluster;

import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.monitoring.ClusterStatus;
import com.hexmoor.server.monitoring.ClusterStatus.NodeReport;
import com.hexmoor.server.monitoring.ClusterStatus.ReplicaReport;
import com.hexmoor.server.monitoring.RepairReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Renders a cluster's status for an operator: roles, ledgers, and then what is wrong. */
final class StatusSummary {
    private static final int MAJORITY = 2;

    private final List<NodeReport> nodes;
    private final List<RepairReport> repairs;

    StatusSummary(ClusterStatus status) {
        nodes = status.nodes().stream()
                .filter(node -> !node.role().equals(ClusterStatus.REPLACED_ROLE))
                .toList();
        repairs = status.repairs();
    }

    List<String> formatLines() {
        List<String> lines = new ArrayList<>();
        long position =
                findNodes(Role.SEQUENCER).mapToLong(NodeReport::position).max().orElse(0);
        lines.add("leader " + findLeader().orElse("none") + ", position " + position);
        lines.add("");
        lines.add("%-12s %7s %7s".formatted("ROLE", "UP", "READY"));
        for (Role role : Role.values()) {
            long count = findNodes(role).count();
            if (role == Role.SPARE && count == 0) {
                continue;
            }
            lines.add("%-12s %7s %7s"
                    .formatted(
                            role.getName(),
                            findNodes(role).filter(NodeReport::up).count() + "/" + count,
                            findNodes(role).filter(NodeReport::ready).count() + "/" + count));
        }
        lines.add("");
        lines.add("%-12s %7s %7s %12s %9s".formatted("LEDGER", "READY", "STANDBY", "MAX LAG", "WAITING"));
        for (String ledger : listLedgers()) {
            List<ReplicaReport> replicas = findReplicas(ledger);
            lines.add("%-12s %7s %7d %12d %9d"
                    .formatted(
                            ledger,
                            countReady(Role.LEDGER, ledger) + "/3",
                            countReady(Role.STANDBY, ledger),
                            replicas.stream()
                                    .mapToLong(replica -> Math.max(0, position - replica.position()))
                                    .max()
                                    .orElse(0),
                            replicas.stream()
                                    .mapToLong(ReplicaReport::waitingCount)
                                    .max()
                                    .orElse(0)));
        }
        lines.add("");
        nodes.stream()
                .flatMap(node -> Stream.ofNullable(node.diskDaysLeft()))
                .min(Double::compare)
                .ifPresent(days -> lines.add(
                        "no archive, so nothing is deleted: " + days + " days of disk left at the last hour's rate"));
        lines.addAll(describeUpgrade());
        List<String> warnings = nodes.stream()
                .flatMap(node -> node.warnings().stream().map(warning -> "warning: " + node.id() + ": " + warning))
                .toList();
        List<String> problems = listProblems();
        repairs.forEach(repair -> lines.add("repair: " + describeRepair(repair)));
        lines.addAll(warnings);
        lines.addAll(problems);
        if (problems.isEmpty()) {
            lines.add(warnings.isEmpty() ? "no problems" : "no problems yet, but see the warnings");
        }
        return lines;
    }

    /** Returns what affects clients first, and then each node's own problems. */
    List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        if (findLeader().isEmpty()) {
            problems.add("no sequencer leads, so new transfers are refused with sequencer_unavailable");
        }
        for (Role role : List.of(Role.RELAY, Role.GATEWAY)) {
            // A leaf relay is useless without its root.
            Stream<NodeReport> candidates = role == Role.RELAY
                    ? RelayTree.findRoots(findNodes(role).toList(), NodeReport::zone).stream()
                    : findNodes(role);
            if (candidates.noneMatch(NodeReport::up)) {
                problems.add("no " + role.getName() + " is up, so no request is answered");
            }
        }
        for (String ledger : listLedgers()) {
            List<String> downIds = findHosts(Role.LEDGER, ledger)
                    .filter(node -> !node.up())
                    .map(NodeReport::id)
                    .toList();
            if (downIds.size() >= MAJORITY && !hasStandbyForLostZone(ledger)) {
                problems.add(ledger
                        + " has lost its majority, so its new transfers are refused with ledger_unavailable; it waits for "
                        + String.join(", ", downIds));
            }
        }
        for (NodeReport node : nodes) {
            node.problems().forEach(problem -> problems.add(node.id() + ": " + problem));
            if (!node.ready() && node.problems().isEmpty()) {
                problems.add(node.id() + ": not ready");
            }
        }
        return problems;
    }

    private boolean hasStandbyForLostZone(String ledger) {
        return countReady(Role.LEDGER, ledger) > 0
                && countReady(Role.STANDBY, ledger) > 0
                && !RelayTree.findRoots(findNodes(Role.RELAY).toList(), NodeReport::zone).stream()
                        .allMatch(NodeReport::up);
    }

    private static String describeRepair(RepairReport repair) {
        String node = repair.node() + " (" + repair.role() + ", zone " + repair.zone() + ") ";
        String substitute = repair.substitute() == null ? "" : " by " + repair.substitute();
        return node
                + switch (repair.state()) {
                    case RepairReport.DISPLACED -> "runs in site " + repair.site();
                    case RepairReport.REPLACING -> "is being replaced" + substitute;
                    case RepairReport.REPLACED -> "has been replaced" + substitute;
                    default -> "is " + repair.state() + (substitute.isEmpty() ? "" : ", and replaced" + substitute);
                };
    }

    private List<String> describeUpgrade() {
        Map<String, Long> nodeCounts = nodes.stream()
                .flatMap(node -> Stream.ofNullable(node.version()))
                .collect(Collectors.groupingBy(version -> version, TreeMap::new, Collectors.counting()));
        if (nodeCounts.size() > 1) {
            return List.of("nodes by release: " + nodeCounts);
        }
        boolean canRaise = nodes.stream()
                .allMatch(node -> node.up() && !Objects.equals(node.clusterVersion(), node.maxClusterVersion()));
        return canRaise
                ? List.of("the upgrade can still be undone; complete it with hexmoor cluster raise-version")
                : List.of();
    }

    private Optional<String> findLeader() {
        return nodes.stream().filter(NodeReport::leader).map(NodeReport::id).findFirst();
    }

    private Stream<NodeReport> findNodes(Role role) {
        return nodes.stream().filter(node -> node.role().equals(role.getName()));
    }

    private Stream<NodeReport> findHosts(Role role, String ledger) {
        return findNodes(role).filter(node -> node.ledgers().contains(ledger));
    }

    private long countReady(Role role, String ledger) {
        return findHosts(role, ledger).filter(NodeReport::ready).count();
    }

    private List<String> listLedgers() {
        return nodes.stream()
                .flatMap(node -> node.ledgers().stream())
                .distinct()
                .toList();
    }

    private List<ReplicaReport> findReplicas(String ledger) {
        return nodes.stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.ledger().equals(ledger))
                .toList();
    }
}
