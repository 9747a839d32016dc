package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.raft.RaftMessage.Append;
import com.hexmoor.server.sequencer.raft.RaftMessage.StartRefused;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a SEGMENT_START uncommitted until a majority has computed its content. A follower that has computed other content
 * refuses the entry, and takes nothing from that leader until the others have outvoted it. A leader that so many refuse that
 * no majority remains removes the entry, and lets one of them lead.
 */
final class StartRefusal {
    /** A follower is normally elected within one election timeout. */
    private static final int ABSTENTION_TIMEOUT_COUNT = 10;

    private final RaftState state;
    private final Raft.StartValidator validator;
    /** The last refusal from each peer, by node index. */
    private final Map<Integer, StartRefused> receivedRefusals = new HashMap<>();

    private StartRefused ownRefusal = new StartRefused(0, 0);
    private long abstentionEndNanos;

    StartRefusal(RaftState state, Raft.StartValidator validator) {
        this.state = state;
        this.validator = validator;
    }

    /** Returns whether this follower refuses entry, which is uncommitted and follows the log's last entry. */
    boolean refusesEntry(Link leaderLink, LogEntry entry) {
        if (entry.getType() != LogEntry.SEGMENT_START || validator.acceptsStartEntry(entry)) {
            return false;
        }
        if (entry.getIndex() != ownRefusal.index()) {
            state.runtime.log(
                    Level.ERROR,
                    "segment_start_refused",
                    "leader",
                    state.getNodeId(leaderLink.getPeer()),
                    "index",
                    entry.getIndex());
        }
        ownRefusal = new StartRefused(state.getTerm(), entry.getIndex());
        state.send(leaderLink, ownRefusal);
        return true;
    }

    /** Returns whether this follower still refuses an entry of append's sender, and then repeats the refusal. */
    boolean refusesAppend(Link leaderLink, Append append) {
        boolean isRefused = append.term() == ownRefusal.term() && append.commitIndex() < ownRefusal.index();
        if (isRefused) {
            state.send(leaderLink, ownRefusal);
        }
        return isRefused;
    }

    /** Takes a refusal of the current term on its leader. Returns true if it has removed the entry, so that the caller must step down. */
    boolean onRefused(int peer, StartRefused refusal) {
        receivedRefusals.put(peer, refusal);
        long refusalCount = state.getMembers().votingPeers().stream()
                .map(receivedRefusals::get)
                .filter(refusal::equals)
                .count();
        if (refusal.index() <= state.getCommitIndex()
                || refusalCount < state.getMembers().getBlockingCount()) {
            return false;
        }
        state.log.truncateAfter(refusal.index() - 1);
        abstentionEndNanos = state.runtime.getNanoTime() + ABSTENTION_TIMEOUT_COUNT * state.timeout.getNanos();
        return true;
    }

    /** Returns whether this node must not be a candidate, because it would append the same entry again. */
    boolean isAbstaining(long nowNanos) {
        return nowNanos < abstentionEndNanos;
    }

    void addProblems(List<String> problems) {
        if (state.getCommitIndex() < ownRefusal.index()) {
            problems.add("Has computed other input hashes than the leader, and refuses the entry at index "
                    + ownRefusal.index() + " until the other sequencers decide.");
        }
    }
}
