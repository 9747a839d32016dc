package com.hexmoor.server.scheduling;

import java.util.ArrayList;
import java.util.List;

/**
 * Applies the rule of two computations to all checks of one operation at once. It compares verdicts, that is whether a check
 * passes or with which code it fails. Margins depend on timing, so correct copies differ in them.
 */
public final class VerdictQuorum {
    /** The verdicts of one copy of one ledger. */
    public static final class Vote extends ReadSet {
        private final int computation;
        private final int ledger;

        private Vote(int computation, int ledger) {
            this.computation = computation;
            this.ledger = ledger;
        }
    }

    private final List<Vote> votes = new ArrayList<>(4);
    private final ReadSet agreedVerdicts = new ReadSet();

    public int getVoteCount() {
        return votes.size();
    }

    /** Returns the vote of the copy of ledger on the peer computation. The caller changes it, and then calls {@link #countVote}. */
    public Vote getOrAddVote(int computation, int ledger) {
        for (Vote vote : votes) {
            if (vote.computation == computation && vote.ledger == ledger) {
                return vote;
            }
        }
        votes.add(new Vote(computation, ledger));
        return votes.getLast();
    }

    /** Compares vote with those of the other computations, and returns all verdicts that two computations have shared so far. */
    public ReadSet countVote(Vote vote) {
        for (Vote other : votes) {
            if (other.computation != vote.computation) {
                agreedVerdicts.addCommonVerdicts(vote, other);
            }
        }
        return agreedVerdicts;
    }

    public boolean isContradicted(Vote vote) {
        return votes.stream().anyMatch(vote::contradictsVerdicts);
    }

    /** Removes the votes that have no verdict that receiver lacks. */
    public void removeRedundantVotes(ReadSet receiver) {
        votes.removeIf(vote -> !receiver.lacksVerdictOf(vote));
    }
}
