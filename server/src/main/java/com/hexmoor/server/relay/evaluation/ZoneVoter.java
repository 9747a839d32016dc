package com.hexmoor.server.relay.evaluation;

import com.hexmoor.protocol.codec.Outcome;
import java.util.BitSet;

/** What a root knows of one zone's votes on multi-ledger outcomes. */
public final class ZoneVoter {
    /** The ledgers whose reads the zone takes only from its own replica. */
    BitSet ledgers = new BitSet();

    /** No outcome through this position waits for the zone, because one of its votes has timed out. */
    long timedOutPosition;

    /** By the low bits of a position: that position above its outcome. A later vote overwrites it. */
    private final long[] votes;

    /** slotCount must be a power of two. */
    public ZoneVoter(int slotCount) {
        votes = new long[slotCount];
    }

    void setVote(long position, int outcome) {
        votes[getSlot(position)] = position << Outcome.TOTAL_BITS | outcome;
    }

    /** Returns the zone's outcome at position, or UNDECIDED. */
    int findVote(long position) {
        long vote = votes[getSlot(position)];
        return vote >>> Outcome.TOTAL_BITS == position
                ? (int) vote & ((1 << Outcome.TOTAL_BITS) - 1)
                : Outcome.UNDECIDED;
    }

    boolean isVotePending(PendingOperations operations, int operation) {
        long position = operations.getPosition(operation);
        return position > timedOutPosition
                && findVote(position) == Outcome.UNDECIDED
                && hasAllParticipants(operations, operation);
    }

    boolean hasAllParticipants(PendingOperations operations, int operation) {
        for (int index = 0; index < operations.getParticipantCount(operation); index++) {
            if (!ledgers.get(operations.getLedger(operation, index))) {
                return false;
            }
        }
        return true;
    }

    private int getSlot(long position) {
        return (int) position & (votes.length - 1);
    }
}
