package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;

/** Which reads an undecided operation lacks, and the first failure among those that it has. */
public class ReadSet {
    public static final int NO_FAILURE = Integer.MAX_VALUE;

    // The ranks that have no read yet, as a bit set.
    long pendingLow = -1;
    long pendingHigh = -1;
    int failure = NO_FAILURE;
    int shape;

    /** Orders the failure of the check at rank among an operation's failures: the smallest value counts. */
    public static int encodeFailure(int rank, long read) {
        return LegRead.isFailure(read) ? rank << Outcome.CODE_BITS | LegRead.getCode(read) : NO_FAILURE;
    }

    static int getFailureCode(int failure) {
        return failure & Outcome.CODE_MASK;
    }

    /** Returns the outcome of an operation whose first failure is failure. */
    public static int toOutcome(int failure) {
        return failure == NO_FAILURE
                ? Outcome.COMMITTED
                : Rank.encodeOutcome(failure >> Outcome.CODE_BITS, getFailureCode(failure));
    }

    /**
     * The decision function of every replica and relay. Returns the outcome of serial execution, or UNDECIDED while a
     * missing read could change it.
     */
    public static int decide(long pendingLow, long pendingHigh, int failure) {
        int failedRank = failure >> Outcome.CODE_BITS;
        int firstPendingRank = pendingLow != 0
                ? Long.numberOfTrailingZeros(pendingLow)
                : pendingHigh != 0 ? Long.SIZE + Long.numberOfTrailingZeros(pendingHigh) : Integer.MAX_VALUE;
        // All id checks fail with one code, so none waits for another.
        return failedRank < Rank.EXPIRY || failedRank < firstPendingRank ? toOutcome(failure) : Outcome.UNDECIDED;
    }

    /**
     * Returns whether an incomplete set of reads, whose first failure is failure, excludes outcome.
     *
     * @param hasNamedRead whether the set has the read of the leg or condition that outcome names
     */
    public static boolean excludesOutcome(int failure, boolean hasNamedRead, int outcome) {
        if (outcome == Outcome.COMMITTED) {
            return failure != NO_FAILURE;
        }
        return hasNamedRead
                ? toOutcome(failure) != outcome
                : failure >> Outcome.CODE_BITS < Rank.findFailedRank(outcome);
    }

    public int decide() {
        return decide(pendingLow, pendingHigh, failure);
    }

    /** Stops waiting for the checks that an operation of this shape lacks; see {@link OperationCodec#getShape}. */
    public void setShape(int shape) {
        this.shape = shape;
        pendingLow &= Rank.getLowMaskOfShape(shape);
        pendingHigh &= Rank.getHighMaskOfShape(shape);
    }

    public int getFailedRank() {
        return failure >> Outcome.CODE_BITS;
    }

    public boolean lacksRead(int rank) {
        return ((rank < Long.SIZE ? pendingLow >>> rank : pendingHigh >>> (Rank.getSharedRank(rank) - Long.SIZE)) & 1)
                != 0;
    }

    public long getPendingLow() {
        return pendingLow;
    }

    public long getPendingHigh() {
        return pendingHigh;
    }

    /** Returns the first failure as {@link #encodeFailure} encodes it, or NO_FAILURE. */
    public int getFailure() {
        return failure;
    }

    /** Returns whether other has a verdict that this set lacks. */
    public boolean lacksVerdictOf(ReadSet other) {
        return other.failure < failure
                || (pendingLow & ~other.pendingLow) != 0
                || (pendingHigh & ~other.pendingHigh) != 0;
    }

    /** Adds a passing read for each rank in a bit set. */
    public void addPassedRanks(long lowMask, long highMask) {
        pendingLow &= ~lowMask;
        pendingHigh &= ~highMask;
    }

    /** Replaces the reads by the verdicts that outcome implies. It must be neither UNDECIDED nor a duplicate. */
    public void setOutcome(int outcome) {
        pendingLow = 0;
        pendingHigh = 0;
        failure = outcome == Outcome.COMMITTED
                ? NO_FAILURE
                : encodeFailure(Rank.getFailedRank(outcome), LegRead.encodeFailure(Outcome.getCode(outcome)));
    }

    /** Adds the verdicts that first and second share. A set has no verdict after its first failure. */
    void addCommonVerdicts(ReadSet first, ReadSet second) {
        int rankLimit = Math.min(first.getFailedRank(), second.getFailedRank());
        if (first.failure == second.failure) {
            failure = Math.min(failure, first.failure);
            rankLimit++;
        } else {
            rankLimit = Rank.getSharedRank(rankLimit);
        }
        addPassedRanks(
                ~(first.pendingLow | second.pendingLow) & getMaskBelow(rankLimit),
                ~(first.pendingHigh | second.pendingHigh) & getMaskBelow(rankLimit - Long.SIZE));
    }

    /** Returns whether the first check that fails in either set has another verdict in the other. */
    boolean contradictsVerdicts(ReadSet other) {
        int rank = Math.min(getFailedRank(), other.getFailedRank());
        if (isIdConflictOutcome() || other.isIdConflictOutcome()) {
            return hasPassedIdChecks() || other.hasPassedIdChecks();
        }
        return failure != other.failure && !lacksRead(rank) && !other.lacksRead(rank);
    }

    /** Such an outcome does not say which participant's id check has failed. */
    private boolean isIdConflictOutcome() {
        return getFailedRank() < Rank.EXPIRY && (pendingLow | pendingHigh) == 0;
    }

    private boolean hasPassedIdChecks() {
        return getFailedRank() >= Rank.EXPIRY && (pendingLow & getMaskBelow(Rank.EXPIRY)) == 0;
    }

    static long getMaskBelow(int bitIndex) {
        return bitIndex >= Long.SIZE ? -1 : (1L << Math.max(bitIndex, 0)) - 1;
    }

    /** Writes the verdicts that receiver lacks as the body of a reads record. */
    public void writeMissingReads(ReadSet receiver, ByteWriter out) {
        for (int rank = 0; rank < Math.min(getFailedRank(), Rank.ACCOUNT + 1); rank++) {
            if (!lacksRead(rank) && receiver.lacksRead(rank)) {
                out.writeByte(rank).writeSignedVarint(LegRead.PASSED);
            }
        }
        if (failure < receiver.failure) {
            out.writeByte(getFailedRank()).writeSignedVarint(LegRead.encodeFailure(getFailureCode(failure)));
        }
    }

    public void addRead(int rank, long read) {
        if (rank == Rank.SHAPE) {
            setShape((int) read);
            return;
        }
        if (rank < Long.SIZE) {
            pendingLow &= ~(1L << rank);
        } else if (rank < Rank.FIRST_LOCAL) {
            pendingHigh &= ~(1L << (rank - Long.SIZE));
        }
        if (read < 0) {
            failure = Math.min(failure, encodeFailure(rank, read));
        }
    }

    /** Adds the read of a failure as {@link #encodeFailure} encodes it, which may be NO_FAILURE. */
    void addFailure(int added) {
        if (added != NO_FAILURE) {
            addRead(added >> Outcome.CODE_BITS, LegRead.encodeFailure(Outcome.getCode(toOutcome(added))));
        }
    }

    public void addReads(ByteReader reads) {
        while (reads.hasRemaining()) {
            addRead(reads.readByte(), reads.readSignedVarint());
        }
    }

    /** Waits for every rank again. */
    public void clearReads() {
        pendingLow = -1;
        pendingHigh = -1;
        failure = NO_FAILURE;
        shape = 0;
    }
}
