package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.sequencer.raft.RaftMessage.VoteReply;
import com.hexmoor.server.sequencer.raft.RaftMessage.VoteRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Pre-votes and votes. A candidate needs a majority of trusted votes and votes from two sites, or the vote of every voter and the {@link LostDiskRule}.
 * If a majority has several of its peers, it then asks them again on the same links. That proves that they all had its term
 * at one time, after which none can forget the term: a voter that loses its disk hears it from another.
 */
final class Election {
    private static final int NO_VOTE = -1;

    private enum Phase {
        IDLE,
        PRE_VOTE,
        VOTE,
        VOTE_CHECK,
        WON
    }

    private final RaftState state;
    private final RestartRule restartRule;
    private final LostDiskRule lostDiskRule;
    private final BitSet emptiedVoters = new BitSet();
    private final BitSet votes = new BitSet();
    private final BitSet trustedVotes = new BitSet();

    /** The links on which the votes have arrived; during VOTE_CHECK, those that have not repeated theirs. */
    private final List<Link> voteLinks = new ArrayList<>();

    private Phase phase = Phase.IDLE;
    private boolean hasTrustedMajority;
    private int votedFor = NO_VOTE;
    private long phaseStartNanos;
    private long deadlineNanos;

    Election(RaftState state, RestartRule restartRule, LostDiskRule lostDiskRule) {
        this.lostDiskRule = lostDiskRule;
        this.state = state;
        this.restartRule = restartRule;
        deadlineNanos = state.timeout.drawDeadline();
    }

    /** Returns whether a pre-vote has succeeded, so that the caller should start a term and call startVote. */
    boolean hasWonPreVote() {
        return phase == Phase.PRE_VOTE && hasQuorum();
    }

    /** Returns true once for each election that this node wins. */
    boolean claimVictory() {
        if (phase == Phase.VOTE && hasQuorum()) {
            startVoteCheck();
        }
        boolean hasWon = phase == Phase.VOTE_CHECK && voteLinks.isEmpty();
        phase = hasWon ? Phase.WON : phase;
        return hasWon;
    }

    /** Describes the votes of this node's last candidacy. */
    boolean hasTrustedMajority() {
        return hasTrustedMajority;
    }

    void onNewTerm() {
        votedFor = NO_VOTE;
        postpone();
    }

    /** Ends this node's own candidacy and restarts its timer. */
    void postpone() {
        phase = Phase.IDLE;
        deadlineNanos = state.timeout.drawDeadline();
    }

    /** Starts a pre-vote soon, because the leader's link has closed. */
    void expedite() {
        long delayNanos = state.runtime.getRandom().nextLong(state.timeout.getHeartbeatIntervalNanos() / 2);
        deadlineNanos = Math.min(deadlineNanos, state.runtime.getNanoTime() + delayNanos);
    }

    /** Starts a pre-vote if the timer has expired, and returns the next deadline. */
    long checkTimer(long nowNanos) {
        // The election timer restarts, because time spent saving the term is not the peers' silence.
        if (!state.isTermDurable()
                || !state.getMembers().isVoter()
                || !restartRule.isTermConfirmed()
                || state.refusal.isAbstaining(nowNanos)) {
            deadlineNanos = state.timeout.drawDeadline();
        } else if (nowNanos >= deadlineNanos) {
            requestVotes(Phase.PRE_VOTE);
        }
        return deadlineNanos;
    }

    /** Votes for this node in the term that it has just started. */
    void startVote() {
        votedFor = state.self;
        requestVotes(Phase.VOTE);
    }

    void onVoteRequest(Link link, VoteRequest request, boolean hasLiveLeader) {
        int logOrder = request.lastTerm() != state.log.getLastTerm()
                ? Long.compare(request.lastTerm(), state.log.getLastTerm())
                : Long.compare(request.lastIndex(), state.log.getLastIndex());
        boolean isGranted = request.term() == state.getTerm()
                && (request.isPreVote()
                        ? !hasLiveLeader && decidePreVote(link.getPeer(), logOrder)
                        : decideVote(link.getPeer(), logOrder));
        if (isGranted && !request.isPreVote() && request.lastIndex() == 0) {
            lostDiskRule.markCurrent();
        }
        state.send(
                link,
                new VoteReply(
                        state.getTerm(),
                        request.isPreVote(),
                        isGranted,
                        restartRule.isTrusted(),
                        lostDiskRule.isEmptied()));
    }

    void onVoteReply(Link link, VoteReply reply) {
        if (!reply.isGranted()
                || reply.term() != state.getTerm()
                || !state.getMembers().votingPeers().contains(link.getPeer())) {
            return;
        }
        if (phase == (reply.isPreVote() ? Phase.PRE_VOTE : Phase.VOTE)) {
            voteLinks.add(link);
            countVote(link.getPeer(), reply.isTrusted(), reply.isEmptied());
        } else if (phase == Phase.VOTE_CHECK && !reply.isPreVote()) {
            voteLinks.remove(link);
        }
    }

    private void startVoteCheck() {
        phase = Phase.VOTE_CHECK;
        if (state.getMembers().getMajority() <= 2) {
            // This node had the term when the one vote that it needs was cast.
            voteLinks.clear();
        }
        voteLinks.forEach(link -> state.send(link, createRequest(false)));
    }

    private VoteRequest createRequest(boolean isPreVote) {
        return new VoteRequest(state.getTerm(), isPreVote, state.log.getLastIndex(), state.log.getLastTerm());
    }

    private boolean decidePreVote(int candidate, int logOrder) {
        long nowNanos = state.runtime.getNanoTime();
        if (logOrder < 0) {
            // This node starts its own election at once, because the candidate cannot get this vote, but would give its
            // own.
            deadlineNanos = phase == Phase.VOTE || phase == Phase.VOTE_CHECK ? deadlineNanos : nowNanos;
            return false;
        }
        if (phase == Phase.PRE_VOTE) {
            // Of two simultaneous candidates exactly one withdraws, which avoids a split vote.
            if (logOrder == 0
                    && state.self < candidate
                    && nowNanos - phaseStartNanos < state.timeout.getRequestCrossingNanos()) {
                return false;
            }
            phase = Phase.IDLE;
        }
        return restartRule.mayVoteIn(state.getTerm() + 1);
    }

    private boolean decideVote(int candidate, int logOrder) {
        if (logOrder < 0 || !restartRule.mayVoteIn(state.getTerm()) || (votedFor != NO_VOTE && votedFor != candidate)) {
            return false;
        }
        votedFor = candidate;
        postpone();
        return true;
    }

    private void requestVotes(Phase newPhase) {
        phase = newPhase;
        phaseStartNanos = state.runtime.getNanoTime();
        deadlineNanos = state.timeout.drawDeadline();
        votes.clear();
        voteLinks.clear();
        trustedVotes.clear();
        emptiedVoters.clear();
        lostDiskRule.pollConsent();
        countVote(state.self, restartRule.isTrusted(), lostDiskRule.isEmptied());
        VoteRequest request = createRequest(newPhase == Phase.PRE_VOTE);
        state.getMembers().votingPeers().forEach(peer -> state.send(state.links.getLink(peer), request));
    }

    private void countVote(int voter, boolean isTrusted, boolean isEmptied) {
        emptiedVoters.set(voter, isEmptied);
        votes.set(voter);
        trustedVotes.set(voter, isTrusted);
    }

    private boolean hasQuorum() {
        hasTrustedMajority = trustedVotes.cardinality() >= state.getMembers().getMajority();
        // Voters of one site would elect a leader that cannot commit, and would depose it again and again.
        return (hasTrustedMajority && state.getMembers().findQuorumValue(1, peer -> votes.get(peer) ? 1 : 0) == 1)
                || (votes.cardinality() == state.getMembers().getVoterCount()
                        && lostDiskRule.permitsElection(emptiedVoters));
    }
}
