package com.hexmoor.server.cluster;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The part of a layout that automatic repair reads and writes. Nodes are given by index.
 *
 * @param isPaused whether the leader repairs only drained nodes
 * @param drainedNodes the nodes that must lose their work, and get none
 * @param substitutes by replaced node, the node that takes its work, or {@link #NO_SUBSTITUTE} if the nodes in service share it. A
 *     replaced relay or gateway is idle, and a replaced ledger node loses its replicas. A sequencer has one while it is leaving, from
 *     cluster version 5 on.
 */
public record RepairState(boolean isPaused, List<Integer> drainedNodes, SortedMap<Integer, Integer> substitutes) {
    public static final RepairState NONE = new RepairState(false, List.of(), new TreeMap<>());
    public static final int NO_SUBSTITUTE = -1;

    public RepairState {
        drainedNodes = List.copyOf(new TreeSet<>(drainedNodes));
        substitutes = Collections.unmodifiableSortedMap(new TreeMap<>(substitutes));
    }

    public boolean isDrained(int nodeIndex) {
        return drainedNodes.contains(nodeIndex);
    }

    public boolean isReplaced(int nodeIndex) {
        return substitutes.containsKey(nodeIndex);
    }

    public int getSubstitute(int nodeIndex) {
        return substitutes.getOrDefault(nodeIndex, NO_SUBSTITUTE);
    }

    RepairState withPaused(boolean newIsPaused) {
        return new RepairState(newIsPaused, drainedNodes, substitutes);
    }

    RepairState withDrained(int nodeIndex) {
        var drained = new TreeSet<>(drainedNodes);
        drained.add(nodeIndex);
        return new RepairState(isPaused, List.copyOf(drained), substitutes);
    }

    RepairState withSubstitute(int nodeIndex, int substitute) {
        var changed = new TreeMap<>(substitutes);
        changed.put(nodeIndex, substitute);
        return new RepairState(isPaused, drainedNodes, changed);
    }

    RepairState withoutSubstitute(int nodeIndex) {
        var changed = new TreeMap<>(substitutes);
        changed.remove(nodeIndex);
        return new RepairState(isPaused, drainedNodes, changed);
    }

    /** Returns this state with nodeIndex neither drained nor replaced. */
    RepairState without(int nodeIndex) {
        return new RepairState(
                isPaused,
                drainedNodes.stream().filter(index -> index != nodeIndex).toList(),
                withoutSubstitute(nodeIndex).substitutes);
    }
}
