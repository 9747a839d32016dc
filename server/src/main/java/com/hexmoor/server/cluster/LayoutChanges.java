package com.hexmoor.server.cluster;

import static com.hexmoor.server.cluster.ClusterValidator.require;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The changes of a running cluster. Each returns the next version, or layout itself if the change has already been
 * made, and throws IllegalArgumentException if it is refused.
 */
public final class LayoutChanges {
    private final Layout base;
    private final List<String> ledgers;
    private final List<NodeConfig> nodes;
    private final List<Integer> removedNodes;
    private final List<Layout.Move> moves;
    private SequencerChange sequencerChange;
    private RepairState repair;

    private LayoutChanges(Layout base) {
        this.base = base;
        ledgers = new ArrayList<>(base.ledgers());
        nodes = new ArrayList<>(base.nodes());
        removedNodes = new ArrayList<>(base.removedNodes());
        moves = new ArrayList<>(base.moves());
        sequencerChange = base.sequencerChange();
        repair = base.repair();
    }

    /** Adds a ledger on the nodes with nodeIds, and on the least loaded node of each other zone and of the standbys. */
    public static Layout addLedger(Layout layout, String code, List<String> nodeIds) {
        String normalizedCode = LedgerLists.normalize(List.of(code)).getFirst();
        if (layout.ledgers().contains(normalizedCode)) {
            return layout;
        }
        var change = new LayoutChanges(layout);
        int ledger = layout.ledgers().size();
        change.ledgers.add(normalizedCode);
        var hosts =
                new ArrayList<>(nodeIds.stream().distinct().map(layout::getNode).toList());
        Set<Integer> filledSlots =
                hosts.stream().map(NodeConfig::getReplicaSlot).collect(Collectors.toCollection(HashSet::new));
        List<NodeConfig> candidates = layout.nodes().stream()
                .filter(node -> node.role().hostsReplicas() && isInService(layout, node.index()))
                .sorted(Comparator.comparingDouble(node -> LedgerPlacement.estimateShare(node.ledgers(), ledger)))
                .toList();
        for (NodeConfig candidate : candidates) {
            if (filledSlots.add(candidate.getReplicaSlot())) {
                hosts.add(candidate);
            }
        }
        hosts.forEach(node -> change.setHosted(node.index(), ledger, true));
        // A cluster with one standby for each ledger may have no heap for more.
        boolean hasSecondStandbys = layout.nodes().stream()
                        .filter(node -> node.role() == Role.STANDBY
                                && node.ledgers().contains(0)
                                && !layout.isMoveTarget(node.index(), 0))
                        .count()
                == 2;
        LedgerPlacement.addSecondStandbys(
                        change.nodes, List.of(ledger), index -> hasSecondStandbys && isInService(layout, index) ? 1 : 0)
                .forEach(node -> change.nodes.set(node.index(), node));
        return change.buildValidated();
    }

    /**
     * Gives each ledger with one of codes another standby on the node with nodeId. That node must have no replica yet, so
     * that a heap that is too small for them stops no existing copy.
     */
    public static Layout addStandbys(Layout layout, List<String> codes, String nodeId) {
        NodeConfig node = layout.getNode(nodeId);
        List<Integer> added = LedgerLists.findIndexes(codes, layout.ledgers());
        require(
                node.role() == Role.STANDBY,
                "node %s has role %s, not standby",
                nodeId,
                node.role().getName());
        if (node.ledgers().containsAll(added)) {
            return layout;
        }
        require(
                node.ledgers().isEmpty(),
                "node %s already has replicas; create one with hexmoor cluster add-node",
                nodeId);
        var change = new LayoutChanges(layout);
        added.forEach(ledger -> change.setHosted(node.index(), ledger, true));
        return change.buildValidated();
    }

    /** Starts the move of a replica. The reverse of a move in progress cancels it. */
    public static Layout moveReplica(Layout layout, String code, String sourceId, String targetId) {
        int ledger = LedgerLists.findIndexes(List.of(code), layout.ledgers()).getFirst();
        NodeConfig source = layout.getNode(sourceId);
        NodeConfig target = layout.getNode(targetId);
        require(!source.equals(target), "the source and the target are both node %s", sourceId);
        require(
                source.role() == target.role() && source.role().hostsReplicas(),
                "a replica moves between ledger nodes or between standby nodes, but %s has role %s and %s has role %s",
                sourceId,
                source.role().getName(),
                targetId,
                target.role().getName());
        require(
                source.getReplicaSlot() == target.getReplicaSlot(),
                "each zone needs one replica of a ledger, but %s is in zone %d and %s is in zone %d",
                sourceId,
                source.zone(),
                targetId,
                target.zone());
        var move = new Layout.Move(ledger, source.index(), target.index());
        var change = new LayoutChanges(layout);
        if (change.moves.remove(new Layout.Move(ledger, target.index(), source.index()))) {
            change.setHosted(source.index(), ledger, false);
            return change.buildValidated();
        }
        if (layout.moves().contains(move)
                || (target.ledgers().contains(ledger)
                        && !layout.isMoveTarget(target.index(), ledger)
                        && !source.ledgers().contains(ledger))) {
            return layout;
        }
        require(source.ledgers().contains(ledger), "node %s has no replica of ledger %s", sourceId, code);
        require(layout.findMove(ledger).isEmpty(), "another replica of ledger %s is moving; see hexmoor status", code);
        require(!target.ledgers().contains(ledger), "node %s already has a replica of ledger %s", targetId, code);
        change.moves.add(move);
        change.setHosted(target.index(), ledger, true);
        return change.buildValidated();
    }

    /** Retires the source of move. Only the sequencers' leader makes this change. */
    public static Layout finishMove(Layout layout, Layout.Move move) {
        var change = new LayoutChanges(layout);
        change.moves.remove(move);
        change.setHosted(move.source(), move.ledger(), false);
        return change.build();
    }

    /** Makes a new learner a voter or a leaving voter a learner, or removes a leaving learner. Only the sequencers' leader makes this change. */
    public static Layout advanceSequencerChange(Layout layout, int nodeIndex) {
        var change = new LayoutChanges(layout);
        SequencerChange pending = layout.sequencerChange();
        boolean isLearner = pending.learners().contains(nodeIndex);
        if (isLearner && pending.leaving().contains(nodeIndex)) {
            change.removedNodes.add(nodeIndex);
            change.repair = change.repair.withoutSubstitute(nodeIndex);
        }
        change.sequencerChange = isLearner ? pending.without(nodeIndex) : pending.withLearner(nodeIndex);
        return change.build();
    }

    /** Like {@link #addNode} for a sequencer that replaces the one with sourceId, in its zone. */
    public static Layout replaceSequencer(Layout layout, String sourceId, String id, String host, int firstPort) {
        NodeConfig source = layout.findNode(sourceId).orElseGet(() -> layout.getNode(sourceId));
        require(source.role() == Role.SEQUENCER, "node %s is not a sequencer", sourceId);
        if (layout.findNode(id).isPresent()) {
            require(!id.equals(sourceId), "the replacement of %s needs another id", sourceId);
            return addNode(layout, id, Role.SEQUENCER, source.zone(), host, firstPort);
        }
        require(
                !layout.isRemoved(source.index())
                        && !layout.sequencerChange().leaving().contains(source.index()),
                "sequencer %s already has a replacement; see hexmoor status",
                sourceId);
        var change = new LayoutChanges(layout);
        int target = change.appendNode(id, Role.SEQUENCER, source.zone(), host, firstPort);
        change.repair = SequencerPlacement.recordSubstitute(layout, change.repair, source, target);
        if (layout.sequencerChange().learners().contains(source.index())) {
            change.removedNodes.add(source.index());
            change.sequencerChange = change.sequencerChange.without(source.index());
        } else {
            change.sequencerChange = change.sequencerChange.withReplacement(source.index(), target);
        }
        return change.buildValidated();
    }

    /** Adds a node without replicas, which listens on consecutive ports from firstPort. A sequencer starts as a learner. */
    public static Layout addNode(Layout layout, String id, Role role, int zone, String host, int firstPort) {
        NodeConfig existing = layout.findNode(id).orElse(null);
        if (existing != null) {
            require(!layout.isRemoved(existing.index()), "node id %s belongs to a removed node; choose another", id);
            require(
                    existing.role() == role
                            && existing.zone() == zone
                            && existing.host().equals(host),
                    "node %s already exists, with another role, zone or host",
                    id);
            return layout;
        }
        var change = new LayoutChanges(layout);
        change.appendNode(id, role, zone, host, firstPort);
        return change.buildValidated();
    }

    /** Removing a learner cancels the replacement for which it was added. */
    public static Layout removeNode(Layout layout, String id) {
        if (layout.findNode(id).filter(node -> layout.isRemoved(node.index())).isPresent()) {
            return layout;
        }
        var change = new LayoutChanges(layout);
        NodeConfig node = layout.getNode(id);
        require(
                !node.equals(layout.getRootRelay(node.zone())),
                "node %s is the first relay of its zone; replace it first with hexmoor cluster drain",
                id);
        change.removedNodes.add(node.index());
        change.repair = change.repair.without(node.index());
        if (layout.sequencerChange().learners().contains(node.index())) {
            if (!layout.sequencerChange().leaving().contains(node.index())) {
                SequencerPlacement.findReplacedVoter(layout, node).ifPresent(change::keepSequencer);
            }
            change.sequencerChange = change.sequencerChange.without(node.index());
        }
        return change.buildValidated();
    }

    /** Keeps the leaving sequencer in service, and removes the learner that was to replace it. */
    static Layout cancelReplacement(Layout layout, NodeConfig leaving) {
        int learner = SequencerPlacement.getReplacingLearner(layout, leaving).index();
        var change = new LayoutChanges(layout);
        change.keepSequencer(leaving);
        change.removedNodes.add(learner);
        change.sequencerChange = change.sequencerChange.without(learner);
        change.repair = change.repair.without(leaving.index()).without(learner);
        return change.buildValidated();
    }

    /** Throws IllegalArgumentException unless an administrator may replace current with next. */
    public static void validateSuccessor(Layout current, Layout next) {
        require(
                next.version() == current.version() + 1 && next.isExtensionOf(current),
                "layout version %d does not extend version %d",
                next.version(),
                current.version());
        require(
                SequencerPlacement.listIndexes(next.findVoters())
                        .equals(SequencerPlacement.listIndexes(current.findVoters())),
                "a sequencer joins only as a learner, and leaves only when another replaces it");
        ClusterValidator.validateLayout(next);
        SequencerPlacement.validateSites(current, next);
        for (NodeConfig node : next.nodes()) {
            List<Integer> hosted = node.index() < current.nodes().size()
                    ? current.nodes().get(node.index()).ledgers()
                    : List.of();
            require(
                    (node.role() == Role.STANDBY && hosted.isEmpty())
                            || listEstablishedReplicas(
                                            next,
                                            node.index(),
                                            node.ledgers(),
                                            current.ledgers().size())
                                    .equals(listEstablishedReplicas(
                                            current,
                                            node.index(),
                                            hosted,
                                            current.ledgers().size())),
                    "the replicas of node %s may change only by a move",
                    node.id());
        }
        ClusterValidator.validateAddresses(next, current.nodes().size());
    }

    /** Returns layout if it already has at least clusterVersion. */
    public static Layout raiseClusterVersion(Layout layout, int clusterVersion) {
        return clusterVersion <= layout.clusterVersion()
                ? layout
                : layout.withClusterVersion(clusterVersion).withVersion(layout.version() + 1);
    }

    /** Returns the ledgers of hosted below ledgerCount whose replica on nodeIndex is not the target of a move. */
    private static List<Integer> listEstablishedReplicas(
            Layout layout, int nodeIndex, List<Integer> hosted, int ledgerCount) {
        return hosted.stream()
                .filter(ledger -> ledger < ledgerCount && !layout.isMoveTarget(nodeIndex, ledger))
                .toList();
    }

    private void keepSequencer(NodeConfig leaving) {
        sequencerChange = sequencerChange.without(leaving.index());
        repair = repair.withoutSubstitute(leaving.index());
    }

    /** Returns the index of the new node. */
    private int appendNode(String id, Role role, int zone, String host, int firstPort) {
        int index = nodes.size();
        nodes.add(new NodeConfig(index, id, role, zone, host, 0, 0, 0, List.of()).withAddress(host, firstPort));
        sequencerChange = role == Role.SEQUENCER ? sequencerChange.withLearner(index) : sequencerChange;
        return index;
    }

    private static boolean isInService(Layout layout, int nodeIndex) {
        return !layout.isRemoved(nodeIndex)
                && !layout.repair().isDrained(nodeIndex)
                && !layout.repair().isReplaced(nodeIndex);
    }

    /** A replaced node that gets a replica is in service again. */
    private void setHosted(int nodeIndex, int ledger, boolean isHosted) {
        var hosted = new TreeSet<>(nodes.get(nodeIndex).ledgers());
        if (isHosted) {
            require(
                    !repair.isDrained(nodeIndex),
                    "node %s is drained; return it to service with hexmoor cluster drain --cancel",
                    nodes.get(nodeIndex).id());
            repair = repair.without(nodeIndex);
            hosted.add(ledger);
        } else {
            hosted.remove(ledger);
        }
        nodes.set(nodeIndex, nodes.get(nodeIndex).withLedgers(List.copyOf(hosted)));
    }

    private Layout build() {
        return new Layout(
                base.version() + 1,
                ledgers,
                nodes,
                removedNodes,
                moves,
                sequencerChange,
                repair,
                base.clusterVersion());
    }

    private Layout buildValidated() {
        Layout next = build();
        validateSuccessor(base, next);
        return next;
    }
}
