package com.hexmoor.server.cluster;

import static com.hexmoor.server.cluster.ClusterValidator.require;

import java.util.ArrayList;
import java.util.List;

/** The changes of a layout that repair makes, and those that control it. They have the contract of {@link LayoutChanges}. */
public final class RepairChanges {
    private RepairChanges() {}

    public static Layout setPaused(Layout layout, boolean isPaused) {
        return toSuccessor(layout, layout.withRepair(layout.repair().withPaused(isPaused)));
    }

    public static Layout drainNode(Layout layout, String id) {
        return toSuccessor(
                layout,
                layout.withRepair(layout.repair().withDrained(layout.getNode(id).index())));
    }

    /** Returns a drained or replaced node to service. Its replicas stay where they are, and moves in progress continue. */
    public static Layout reinstateNode(Layout layout, String id) {
        NodeConfig node = layout.getNode(id);
        return layout.sequencerChange().leaving().contains(node.index())
                ? LayoutChanges.cancelReplacement(layout, node)
                : toSuccessor(layout, layout.withRepair(layout.repair().without(node.index())));
    }

    /** Takes source out of service, so that the other nodes of its role share its work. */
    public static Layout shareWork(Layout layout, NodeConfig source) {
        return toSuccessor(
                layout, layout.withRepair(layout.repair().withSubstitute(source.index(), RepairState.NO_SUBSTITUTE)));
    }

    /** Gives the work of source to target, which is a spare, or an unused node with source's role and replica slot. */
    public static Layout replaceNode(Layout layout, NodeConfig source, NodeConfig target) {
        require(
                target.role() == Role.SPARE
                        || (target.role() == source.role() && target.getReplicaSlot() == source.getReplicaSlot()),
                "node %s cannot replace %s, because it has another role or zone",
                target.id(),
                source.id());
        var nodes = new ArrayList<>(layout.nodes());
        if (target.role() == Role.SPARE) {
            nodes.set(target.index(), target.withRole(source.role(), source.zone()));
        }
        List<Integer> removedNodes = new ArrayList<>(layout.removedNodes());
        SequencerChange sequencers = layout.sequencerChange();
        RepairState repair = layout.repair().without(target.index());
        repair = source.role() == Role.SEQUENCER
                ? SequencerPlacement.recordSubstitute(layout, repair, source, target.index())
                : repair.withSubstitute(source.index(), target.index());
        if (sequencers.learners().contains(source.index())) {
            removedNodes.add(source.index());
            sequencers = sequencers.without(source.index()).withLearner(target.index());
        } else if (source.role() == Role.SEQUENCER) {
            sequencers = sequencers.withReplacement(source.index(), target.index());
        }
        return toSuccessor(
                layout,
                new Layout(
                        layout.version(),
                        layout.ledgers(),
                        nodes,
                        removedNodes,
                        layout.moves(),
                        sequencers,
                        repair,
                        layout.clusterVersion()));
    }

    private static Layout toSuccessor(Layout layout, Layout changed) {
        if (changed.equals(layout)) {
            return layout;
        }
        Layout next = changed.withVersion(layout.version() + 1);
        LayoutChanges.validateSuccessor(layout, next);
        return next;
    }
}
