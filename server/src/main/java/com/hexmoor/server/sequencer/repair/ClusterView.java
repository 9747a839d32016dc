package com.hexmoor.server.sequencer.repair;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.AccountQuotas;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The input of the planner.
 *
 * @param health by node index
 * @param maxMoveCount the moves above which repair starts one only for a ledger without a majority
 * @param hasRegions whether zone_scope is region
 */
record ClusterView(
        Layout layout,
        List<NodeHealth> health,
        AccountQuotas quotas,
        boolean hasArchive,
        int maxMoveCount,
        boolean hasRegions) {
    /** Returns the view after a step. A node that must restart for it is not live until then. */
    ClusterView withLayout(Layout next) {
        List<NodeHealth> nextHealth = next.nodes().stream()
                .map(node -> next.requiresRestart(node.index(), layout) ? NodeHealth.UNCONFIRMED : getHealth(node))
                .toList();
        return new ClusterView(next, nextHealth, quotas, hasArchive, maxMoveCount, hasRegions);
    }

    NodeHealth getHealth(NodeConfig node) {
        return health.get(node.index());
    }

    NodeConfig getNode(int index) {
        return layout.nodes().get(index);
    }

    /** Returns the nodes that are not removed. */
    Stream<NodeConfig> streamNodes() {
        return layout.nodes().stream().filter(node -> !layout.isRemoved(node.index()));
    }

    /** Returns whether every node of site has been silent for about repair_delay_millis. */
    boolean isSiteDown(int site) {
        return streamNodes()
                .filter(node -> node.site() == site)
                .allMatch(node -> getHealth(node).liveness().compareTo(NodeHealth.Liveness.FAILING) >= 0);
    }

    boolean isDrained(NodeConfig node) {
        return layout.repair().isDrained(node.index());
    }

    /** Returns whether another node has been chosen for node's work. */
    boolean isReplaced(NodeConfig node) {
        return layout.repair().isReplaced(node.index())
                || layout.sequencerChange().leaving().contains(node.index());
    }

    boolean hasWork(NodeConfig node) {
        return node.role().hostsReplicas() ? !listEstablishedLedgers(node).isEmpty() : !layout.isIdle(node.index());
    }

    /** Returns node's ledgers, except those that are still moving to it. */
    List<Integer> listEstablishedLedgers(NodeConfig node) {
        return node.ledgers().stream()
                .filter(ledger -> !layout.isMoveTarget(node.index(), ledger))
                .toList();
    }

    /** Returns ledger's replicas and standbys, without the target of a move. */
    List<NodeConfig> findCopies(int ledger) {
        return streamNodes()
                .filter(node -> node.ledgers().contains(ledger) && !layout.isMoveTarget(node.index(), ledger))
                .toList();
    }

    /** Returns whether two of ledger's three replicas pass isCounted. */
    boolean hasMajority(int ledger, Predicate<NodeConfig> isCounted) {
        return findCopies(ledger).stream()
                        .filter(node -> node.role() == Role.LEDGER && isCounted.test(node))
                        .count()
                >= 2;
    }

    boolean hasMajority(int ledger) {
        return hasMajority(ledger, node -> !getHealth(node).isSilent());
    }
}
