package com.hexmoor.server.relay.evaluation;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.scheduling.LegRead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Withholds a root's multi-ledger outcomes until two zones have computed them from their own replicas. A replica cannot check
 * another ledger's part of an outcome, so it would otherwise store the error of one diverged replica.
 *
 * <p>An outcome that no zone contradicts is also released if no further zone can vote, after a timeout, or at the memory limit.
 */
public final class OutcomeQuorum {
    private static final int REQUIRED_VOTE_COUNT = 2;

    /** Receives the end of each proposal. */
    interface Listener {
        /** operations has the participants of proposal. */
        void onReleased(PendingOperations operations, Proposal proposal);

        /** The proposed outcome at position is invalid. newOutcome is UNDECIDED if the correct one is unknown. */
        void onWithdrawn(long position, int newOutcome);
    }

    /** An outcome that this root has computed. */
    static final class Proposal {
        final long position;
        final int operation;
        int outcome;

        /** UNSETTLED unless a merge of passing reads decided the operation. */
        long mergedRead;

        /** False if the reads may have come from another zone's replica. */
        boolean isOwnVote;

        private long deadlineNanos;
        private boolean isContradicted;
        private boolean isRemoved;

        private Proposal(long position, int operation) {
            this.position = position;
            this.operation = operation;
        }
    }

    /** The votes that the other roots have not yet been sent. */
    public final ResultStream unsentVotes = new ResultStream();

    public final ZoneVoter ownZone = new ZoneVoter(1);
    public final List<ZoneVoter> otherZones = new ArrayList<>();

    private final int maxProposalCount;
    private final Listener listener;
    private final PendingOperations operations = new PendingOperations();
    private final Long2ObjectHashMap<Proposal> proposalsByPosition = new Long2ObjectHashMap<>();

    // The proposals before their timeout, and the contradicted ones after it. Both may contain removed ones.
    private final ArrayDeque<Proposal> waitingProposals = new ArrayDeque<>();
    private final ArrayDeque<Proposal> disputedProposals = new ArrayDeque<>();

    OutcomeQuorum(int maxProposalCount, Listener listener) {
        this.maxProposalCount = maxProposalCount;
        this.listener = listener;
    }

    boolean isWithheld(long position) {
        return proposalsByPosition.containsKey(position);
    }

    boolean hasCommitVote(long position) {
        return otherZones.stream().anyMatch(zone -> zone.findVote(position) == Outcome.COMMITTED);
    }

    /** Returns whether another zone can vote on operation, and has not yet. */
    boolean expectsVote(PendingOperations source, int operation) {
        for (int index = 0; index < otherZones.size(); index++) {
            if (otherZones.get(index).isVotePending(source, operation)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether outcome counts as this zone's vote. */
    boolean proposeOutcome(PendingOperations source, int operation, int outcome, long mergedRead, long nowNanos) {
        long position = source.getPosition(operation);
        if (isWithheld(position)) {
            return false;
        }
        var proposal = new Proposal(position, operations.copyOperation(source, operation));
        operations.setFirstLink(proposal.operation, RecordPool.NONE);
        proposal.outcome = outcome;
        proposal.mergedRead = mergedRead;
        proposal.isOwnVote = ownZone.hasAllParticipants(source, operation);
        proposal.deadlineNanos = nowNanos + FeedProtocol.SECOND_ANSWER_TIMEOUT_NANOS;
        if (proposal.isOwnVote) {
            unsentVotes.addOutcome(position, outcome, 0, 0);
        }
        if (checkVotes(proposal) || (!proposal.isContradicted && proposalsByPosition.size() >= maxProposalCount)) {
            releaseProposal(proposal);
        } else {
            proposalsByPosition.put(position, proposal);
            waitingProposals.add(proposal);
        }
        return proposal.isOwnVote;
    }

    public void addVotes(ZoneVoter zone, ByteReader votes) {
        ResultStream.decode(votes, new ResultStream.Handler() {
            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                zone.setVote(position, outcome);
                Proposal proposal = proposalsByPosition.get(position);
                if (proposal != null) {
                    releaseIfAccepted(proposal);
                }
            }
        });
    }

    public void setLedgers(ZoneVoter zone, BitSet ledgers) {
        if (!ledgers.equals(zone.ledgers)) {
            zone.ledgers = ledgers;
            waitingProposals.forEach(this::releaseIfAccepted);
        }
    }

    /** Replaces the proposal at position, if there is one, by the outcome that another root has released. */
    void onSharedOutcome(long position, int outcome) {
        Proposal proposal = proposalsByPosition.get(position);
        if (proposal == null) {
            return;
        }
        if (proposal.outcome != outcome) {
            proposal.outcome = outcome;
            proposal.mergedRead = LegRead.UNSETTLED;
            proposal.isOwnVote = false;
            listener.onWithdrawn(position, outcome);
        }
        releaseProposal(proposal);
    }

    /** Handles the outcome that a replica has stored. Replicas settle a dispute themselves, by fetching reads. */
    void onPublishedOutcome(long position, int outcome) {
        Proposal proposal = proposalsByPosition.get(position);
        if (proposal == null || !proposal.isContradicted) {
            return;
        }
        if (proposal.outcome == outcome) {
            releaseProposal(proposal);
        } else {
            withdrawProposal(proposal);
        }
    }

    /** A root that has restarted could otherwise compute the wrong one of two disputed outcomes, and find it uncontradicted. */
    public void repeatDisputedVotes() {
        disputedProposals.removeIf(proposal -> proposal.isRemoved);
        for (Proposal proposal : disputedProposals) {
            if (proposal.isOwnVote) {
                unsentVotes.addOutcome(proposal.position, proposal.outcome, 0, 0);
            }
        }
    }

    /** Returns the time of the next timeout. */
    long expireProposals(long headPosition, long nowNanos) {
        for (; !waitingProposals.isEmpty(); waitingProposals.remove()) {
            Proposal proposal = waitingProposals.element();
            if (!proposal.isRemoved) {
                if (nowNanos < proposal.deadlineNanos) {
                    return proposal.deadlineNanos;
                }
                expireProposal(proposal, headPosition);
            }
        }
        return Long.MAX_VALUE;
    }

    private void expireProposal(Proposal proposal, long headPosition) {
        if (proposal.isContradicted) {
            addDispute(proposal);
            return;
        }
        // Operations that depend on each other would otherwise have one timeout each.
        for (ZoneVoter zone : otherZones) {
            if (zone.isVotePending(operations, proposal.operation)) {
                zone.timedOutPosition = headPosition;
            }
        }
        releaseProposal(proposal);
        waitingProposals.forEach(this::releaseIfAccepted);
    }

    /** A root can miss the end of a dispute, so old ones must not use up maxProposalCount. */
    private void addDispute(Proposal proposal) {
        disputedProposals.add(proposal);
        if (disputedProposals.size() > maxProposalCount / 2) {
            Proposal oldest = disputedProposals.remove();
            if (!oldest.isRemoved) {
                withdrawProposal(oldest);
            }
        }
    }

    /** Returns whether proposal may be released. It records a contradiction, because a later vote can overwrite that one. */
    private boolean checkVotes(Proposal proposal) {
        int voteCount = proposal.isOwnVote ? 1 : 0;
        for (int index = 0; index < otherZones.size(); index++) {
            int vote = otherZones.get(index).findVote(proposal.position);
            if (vote == proposal.outcome) {
                voteCount++;
            } else if (vote != Outcome.UNDECIDED) {
                proposal.isContradicted = true;
            }
        }
        return voteCount >= REQUIRED_VOTE_COUNT
                || (!proposal.isContradicted && !expectsVote(operations, proposal.operation));
    }

    private void releaseIfAccepted(Proposal proposal) {
        if (!proposal.isRemoved && checkVotes(proposal)) {
            releaseProposal(proposal);
        }
    }

    private void releaseProposal(Proposal proposal) {
        listener.onReleased(operations, proposal);
        removeProposal(proposal);
    }

    private void withdrawProposal(Proposal proposal) {
        listener.onWithdrawn(proposal.position, Outcome.UNDECIDED);
        removeProposal(proposal);
    }

    private void removeProposal(Proposal proposal) {
        proposal.isRemoved = true;
        proposalsByPosition.remove(proposal.position);
        operations.releaseOperation(proposal.operation);
    }
}
