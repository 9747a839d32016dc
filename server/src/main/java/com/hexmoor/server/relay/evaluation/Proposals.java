package com.hexmoor.server.relay.evaluation;

import static com.hexmoor.server.cluster.ClusterConfig.ZONE_COUNT;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.scheduling.LegRead;
import java.util.ArrayDeque;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The multi-ledger outcomes that a root has computed, and withholds from the replicas until a second root has them too. A proposal
 * that exceeds the memory limit or gets no second vote is dropped, and the replicas fetch its verdicts instead.
 */
public final class Proposals {
    /** A root that has restarted, or whose link was congested, has missed the first transmission of a vote. */
    private static final long RESEND_INTERVAL_NANOS = 500_000_000;

    private static final int MAX_SEND_COUNT = 8;

    /** A proposal whose second vote was overwritten waits for the other root's confirmed outcome. */
    private static final int MAX_VOTE_SLOTS = 1 << 17;

    private static final int OTHER_ROOT_COUNT = ZONE_COUNT - 1;

    /** Receives the end of each proposal. */
    interface Listener {
        /** pool has the participants of operation. mergedRead is UNSETTLED unless a merge of passing reads decided it. */
        void onConfirmed(PendingOperations pool, int operation, int outcome, long mergedRead);

        void onDropped(long position);
    }

    private static final class Proposal {
        final long position;
        final int operation;
        final int outcome;
        final long mergedRead;
        long resendNanos;
        int sendCount;
        boolean isRemoved;

        Proposal(long position, int operation, int outcome, long mergedRead) {
            this.position = position;
            this.operation = operation;
            this.outcome = outcome;
            this.mergedRead = mergedRead;
        }
    }

    /** The votes that the other roots have not yet been sent. */
    public final ResultStream unsentVotes = new ResultStream();

    private final int maxProposalCount;
    private final Listener listener;
    private final PendingOperations operations = new PendingOperations();
    private final Long2ObjectHashMap<Proposal> proposalsByPosition = new Long2ObjectHashMap<>();

    /** In the order of resendNanos. It may contain removed proposals. */
    private final ArrayDeque<Proposal> resendQueue = new ArrayDeque<>();

    // The other roots' votes, by the low bits of a position and then by root. A later vote overwrites an earlier one.
    private final int voteSlotCount;
    private final long[] votedPositions;
    private final int[] votedOutcomes;

    Proposals(int maxProposalCount, Listener listener) {
        this.maxProposalCount = maxProposalCount;
        this.listener = listener;
        voteSlotCount = Integer.highestOneBit(Math.clamp(16L * maxProposalCount, 1, MAX_VOTE_SLOTS));
        votedPositions = new long[voteSlotCount * OTHER_ROOT_COUNT];
        votedOutcomes = new int[votedPositions.length];
    }

    /** Adds the votes of one of the other two roots, whose rootIndex is 0 or 1. */
    public void addVotes(int rootIndex, ByteReader votes) {
        ResultStream.decode(votes, new ResultStream.Handler() {
            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                votedPositions[getSlot(position, rootIndex)] = position;
                votedOutcomes[getSlot(position, rootIndex)] = outcome;
                Proposal proposal = proposalsByPosition.get(position);
                if (proposal != null && hasQuorum(position, proposal.outcome)) {
                    confirmProposal(proposal, proposal.outcome);
                }
            }
        });
    }

    /** Returns whether this root's vote for outcome at position would be the second. */
    boolean hasQuorum(long position, int outcome) {
        int voters = Quorum.addVoter(0, OTHER_ROOT_COUNT);
        for (int rootIndex = 0; rootIndex < OTHER_ROOT_COUNT; rootIndex++) {
            int slot = getSlot(position, rootIndex);
            if (votedPositions[slot] == position && votedOutcomes[slot] == outcome) {
                voters = Quorum.addVoter(voters, rootIndex);
            }
        }
        return Quorum.isReached(voters);
    }

    /** Votes for outcome, and withholds it. An operation outside the window can be computed again, and keeps its first proposal. */
    void addProposal(PendingOperations source, int operation, int outcome, long mergedRead, long nowNanos) {
        long position = source.getPosition(operation);
        if (proposalsByPosition.containsKey(position)) {
            return;
        }
        while (proposalsByPosition.size() >= maxProposalCount) {
            dropProposal(resendQueue.remove());
        }
        var proposal = new Proposal(position, operations.copyOperation(source, operation), outcome, mergedRead);
        operations.setFirstLink(proposal.operation, RecordPool.NONE);
        proposalsByPosition.put(position, proposal);
        sendVote(proposal, nowNanos);
    }

    /** Ends any proposal at position with an outcome that two computations have produced, and returns whether there was one. */
    boolean confirmOutcome(long position, int outcome) {
        Proposal proposal = proposalsByPosition.get(position);
        if (proposal != null) {
            confirmProposal(proposal, outcome);
        }
        return proposal != null;
    }

    /** Repeats the overdue votes, and returns the time at which to call again at the latest. */
    long resendVotes(long nowNanos) {
        while (!resendQueue.isEmpty()) {
            Proposal proposal = resendQueue.element();
            if (!proposal.isRemoved && nowNanos < proposal.resendNanos) {
                return proposal.resendNanos;
            }
            resendQueue.remove();
            if (!proposal.isRemoved && proposal.sendCount < MAX_SEND_COUNT) {
                sendVote(proposal, nowNanos);
            } else {
                dropProposal(proposal);
            }
        }
        return Long.MAX_VALUE;
    }

    void dropAllProposals() {
        resendQueue.forEach(this::dropProposal);
        resendQueue.clear();
    }

    private void sendVote(Proposal proposal, long nowNanos) {
        unsentVotes.addOutcome(proposal.position, proposal.outcome, 0, 0);
        proposal.sendCount++;
        proposal.resendNanos = nowNanos + RESEND_INTERVAL_NANOS;
        resendQueue.add(proposal);
    }

    private void confirmProposal(Proposal proposal, int outcome) {
        listener.onConfirmed(
                operations,
                proposal.operation,
                outcome,
                outcome == proposal.outcome ? proposal.mergedRead : LegRead.UNSETTLED);
        removeProposal(proposal);
    }

    private void dropProposal(Proposal proposal) {
        if (!proposal.isRemoved) {
            listener.onDropped(proposal.position);
            removeProposal(proposal);
        }
    }

    private void removeProposal(Proposal proposal) {
        proposal.isRemoved = true;
        proposalsByPosition.remove(proposal.position);
        operations.releaseOperation(proposal.operation);
    }

    private int getSlot(long position, int rootIndex) {
        return ((int) position & (voteSlotCount - 1)) * OTHER_ROOT_COUNT + rootIndex;
    }
}
