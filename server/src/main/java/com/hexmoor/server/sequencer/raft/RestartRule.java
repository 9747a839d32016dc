package com.hexmoor.server.sequencer.raft;

import java.lang.System.Logger.Level;
import java.util.BitSet;
import java.util.List;

/**
 * A restarted sequencer distrusts its disk, because an old copy of it looks intact. Its term is confirmed once all other voters
 * have reported theirs, or a majority of the voters whose own terms are confirmed. It votes only after that, and never in the term
 * reached by then. Its votes and acknowledgements count toward a majority only after it has also caught up with a leader.
 * model/restart.pml and model/group.pml check this rule.
 */
final class RestartRule {
    /** The ids of the sequencers, separated by commas, that the operator declares to have a current disk. */
    static final String OVERRIDE_SETTING = "trusted_sequencers";

    private final RaftState state;
    private final boolean isOverridden;
    private final BitSet answeredPeers = new BitSet();
    private final BitSet confirmedPeers = new BitSet();
    private boolean isTermConfirmed;
    private boolean isTrusted;
    private long lastNonVotingTerm;
    private long nextQueryNanos;

    RestartRule(RaftState state) {
        this.state = state;
        // The override does not apply to an empty log, because an empty log is certainly not the disk that the operator
        // has vouched for.
        isOverridden = state.log.getLastIndex() > 0
                && state.runtime.getCluster().settings().getTrustedSequencers().contains(state.getNodeId(state.self));
        isTrusted = isOverridden;
        lastNonVotingTerm = state.getTerm();
        isTermConfirmed = isOverridden;
    }

    boolean isTrusted() {
        return isTrusted;
    }

    boolean isTermConfirmed() {
        return isTermConfirmed;
    }

    /** Returns whether this node certainly cast no vote in term before it restarted. */
    boolean mayVoteIn(long term) {
        return isTermConfirmed() && term > lastNonVotingTerm;
    }

    /** Handles a peer's reply, whose term the caller has already adopted if it was higher. */
    void onTermReply(int peer, boolean isPeerConfirmed) {
        if (!isTermConfirmed) {
            answeredPeers.set(peer);
            confirmedPeers.set(peer, isPeerConfirmed || confirmedPeers.get(peer));
            Members members = state.getMembers();
            isTermConfirmed = members.countVotingPeers(answeredPeers)
                            == members.votingPeers().size()
                    || members.countVotingPeers(confirmedPeers) >= members.getMajority();
            lastNonVotingTerm = state.getTerm();
        }
    }

    void onVotersChanged() {
        answeredPeers.clear();
        confirmedPeers.clear();
        nextQueryNanos = 0;
    }

    /** Reports that the log holds everything that the current term's leader had after this node restarted. */
    void onCaughtUp() {
        if (!isTrusted && isTermConfirmed()) {
            isTrusted = true;
            state.runtime.log(Level.INFO, "sequencer_trusted", "term", state.getTerm());
        }
    }

    void sendQueries(long nowNanos) {
        if (!isTermConfirmed() && nowNanos >= nextQueryNanos) {
            nextQueryNanos = nowNanos + state.timeout.getHeartbeatIntervalNanos();
            state.getMembers().votingPeers().stream()
                    .filter(peer -> !confirmedPeers.get(peer))
                    .forEach(peer -> state.send(state.links.getLink(peer), new RaftMessage.TermQuery(state.getTerm())));
        }
    }

    void addProblems(List<String> problems) {
        if (isOverridden) {
            problems.add("The setting " + OVERRIDE_SETTING + " makes this sequencer trust its disk after a restart;"
                    + " remove it once all sequencers run.");
        } else if (!isTermConfirmed()) {
            problems.add("Restarted, and neither votes nor counts toward a commit until it hears from "
                    + String.join(
                            " and ",
                            state.getMembers().votingPeers().stream()
                                    .filter(peer -> !answeredPeers.get(peer))
                                    .map(state::getNodeId)
                                    .toList())
                    + ". Start or replace the missing sequencer, or override with the setting " + OVERRIDE_SETTING
                    + ".");
        } else if (!isTrusted) {
            problems.add("Restarted, and does not count toward a majority until it has caught up with a leader.");
        }
    }
}
