package com.hexmoor.server.sequencer;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SequencerChange;
import com.hexmoor.server.cluster.SequencerPlacement;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.sequencer.batching.Proposer;
import com.hexmoor.server.sequencer.raft.Raft;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.List;
import java.util.Optional;

/** Completes the layout's {@link SequencerChange} on the leader, one voter in each layout version. */
final class SequencerChanges {
    private static final long TRANSFER_RETRY_NANOS = 1_000_000_000;

    private final NodeRuntime runtime;
    private final Raft raft;
    private final SequencerState committedState;
    private long nextTransferNanos;

    SequencerChanges(NodeRuntime runtime, Raft raft, SequencerState committedState) {
        this.runtime = runtime;
        this.raft = raft;
        this.committedState = committedState;
    }

    /** On the leader, adds one sentence for each learner that a change waits for. */
    void addProblems(List<String> problems) {
        if (raft.isLeader()) {
            SequencerPlacement.findPromotableLearners(runtime.getCluster().layout()).stream()
                    .filter(learner -> !raft.isPeerCaughtUp(learner.index()))
                    .forEach(learner -> problems.add(learner.id() + " votes once it has caught up with the log."));
        }
    }

    /** Starts the next step if one is possible. The leader must have committed in its term. */
    void advanceChange(Proposer proposer, long nowNanos) {
        Layout layout = runtime.getCluster().layout();
        // A step waits until this node has committed the previous one, even if a peer has reported that layout, so that
        // the step's entry proves it committed to any node that restarts with the entry.
        if (layout.sequencerChange().equals(SequencerChange.NONE)
                || proposer.getState().getLayoutVersion() != committedState.getLayoutVersion()) {
            return;
        }
        Optional<NodeConfig> next = SequencerPlacement.findSurplusSequencer(layout)
                .or(() ->
                        SequencerPlacement.findNextPromotion(layout, learner -> raft.isPeerCaughtUp(learner.index())));
        if (next.isEmpty()) {
            return;
        }
        if (next.get().index() != runtime.getSelf().index()) {
            proposer.changeLayout(
                    LayoutChanges.advanceSequencerChange(layout, next.get().index()));
        } else if (nowNanos >= nextTransferNanos) {
            nextTransferNanos = nowNanos + TRANSFER_RETRY_NANOS;
            raft.transferLeadership();
        }
    }
}
