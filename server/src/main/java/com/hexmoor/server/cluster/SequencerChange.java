package com.hexmoor.server.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * The pending part of a change of the sequencers. The leader completes it, one voter in each layout version.
 *
 * @param learners the node indexes of the sequencers that receive the log but do not vote
 * @param leaving the node indexes of the sequencers that others replace. Each becomes a learner before it is removed, because a
 *     removed node stops, and the others may need its answers until a majority of them knows that it no longer votes.
 */
public record SequencerChange(List<Integer> learners, List<Integer> leaving) {
    public static final SequencerChange NONE = new SequencerChange(List.of(), List.of());

    public SequencerChange {
        learners = learners.stream().distinct().sorted().toList();
        leaving = leaving.stream().distinct().sorted().toList();
    }

    /** Adds the learner target, which replaces the voter source. The same layout version must make target a sequencer. */
    public SequencerChange withReplacement(int source, int target) {
        return new SequencerChange(addIndex(learners, target), addIndex(leaving, source));
    }

    public SequencerChange withLearner(int nodeIndex) {
        return new SequencerChange(addIndex(learners, nodeIndex), leaving);
    }

    /** Returns this change with nodeIndex neither a learner nor leaving. */
    public SequencerChange without(int nodeIndex) {
        return new SequencerChange(removeIndex(learners, nodeIndex), removeIndex(leaving, nodeIndex));
    }

    private static List<Integer> addIndex(List<Integer> indexes, int index) {
        return Stream.concat(indexes.stream(), Stream.of(index)).toList();
    }

    private static List<Integer> removeIndex(List<Integer> indexes, int index) {
        return indexes.stream().filter(other -> other != index).toList();
    }
}
