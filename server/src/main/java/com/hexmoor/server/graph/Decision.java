package com.hexmoor.server.graph;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An undecided operation: which reads it lacks, and the first failure among those that it has. */
public final class Decision {
    public static final int NO_FAILURE = Integer.MAX_VALUE;

    private static final int CODE_BITS = 4;

    /** 0 while the decision is in the pool. */
    public long position;

    /** The participating ledgers, where the operation has several. */
    public int[] participants = new int[6];

    public int participantCount;

    /** The reads of this node's own queues, in the encoding of a reads record. */
    public final ByteWriter ownReads = new ByteWriter(32);

    /** Where the operation's record is: in a replica's history, or in a relay's window. */
    public long location;

    /** On a replica: when to start asking other replicas for the outcome. */
    public long repairNanos;

    /** On a replica: the operation that this one repeats, or 0. */
    public long originalPosition;

    public long originalTimeMillis;

    /** On a replica: the next repeat that waits for the same outcome. */
    public @Nullable Decision nextDuplicate;

    long pendingLow;
    long pendingHigh;
    int failure;
    int knownOutcome;
    int publishedReadBytes;
    boolean ready;
    boolean unpublished;

    @Nullable
    Entry firstEntry;

    @Nullable
    Decision older;

    @Nullable
    Decision newer;

    Decision() {}

    /** Orders the failure of the check at rank among an operation's failures: the smallest value counts. */
    public static int encodeFailure(int rank, long read) {
        return LegRead.isFailure(read) ? rank << CODE_BITS | LegRead.getCode(read) : NO_FAILURE;
    }

    /** Returns the outcome of an operation whose first failure is failure. */
    public static int toOutcome(int failure) {
        if (failure == NO_FAILURE) {
            return Outcome.COMMITTED;
        }
        int rank = failure >> CODE_BITS;
        int code = failure & ((1 << CODE_BITS) - 1);
        if (rank < Rank.FIRST_LEG || rank >= Rank.ACCOUNT) {
            return code;
        }
        return rank < Rank.FIRST_CONDITION
                ? Outcome.encodeLegFailure(code, rank - Rank.FIRST_LEG)
                : Outcome.encodeConditionFailure(code, rank - Rank.FIRST_CONDITION);
    }

    /**
     * The decision function of every replica and relay. Returns the outcome of serial execution, or UNDECIDED while a
     * missing read could change it.
     */
    public int decide() {
        int failedRank = getFailedRank();
        int firstPendingRank = pendingLow != 0
                ? Long.numberOfTrailingZeros(pendingLow)
                : pendingHigh != 0 ? Long.SIZE + Long.numberOfTrailingZeros(pendingHigh) : Integer.MAX_VALUE;
        // All id checks fail with one code, so none waits for another.
        return failedRank < Rank.EXPIRY || failedRank < firstPendingRank ? toOutcome(failure) : Outcome.UNDECIDED;
    }

    /** Stops waiting for the checks that an operation of this shape lacks; see {@link OperationCodec#getShape}. */
    public void setShape(int shape) {
        int legCount = OperationCodec.getLegCount(shape);
        long legs = legCount == Operation.MAX_LEGS ? -1 : (1L << legCount) - 1;
        long conditions = (1L << OperationCodec.getConditionCount(shape)) - 1;
        pendingLow &= ((1L << OperationCodec.getParticipantCount(shape)) - 1) | legs << Rank.FIRST_LEG;
        pendingHigh &= legs >>> (Long.SIZE - Rank.FIRST_LEG)
                | conditions << (Rank.FIRST_CONDITION - Long.SIZE)
                | (legCount == 0 ? 1L << (Rank.ACCOUNT - Long.SIZE) : 0);
    }

    public void setParticipants(int[] ledgers, int count) {
        if (count > participants.length) {
            participants = Arrays.copyOf(participants, count);
        }
        System.arraycopy(ledgers, 0, participants, 0, count);
        participantCount = count;
    }

    public void markReadsPublished() {
        publishedReadBytes = ownReads.getLength();
    }

    public boolean hasEntries() {
        return firstEntry != null;
    }

    public @Nullable Decision getNewer() {
        return newer;
    }

    int getFailedRank() {
        return failure >> CODE_BITS;
    }

    void addRead(int rank, long read) {
        if (rank == Rank.SHAPE) {
            setShape((int) read);
            return;
        }
        if (rank < Long.SIZE) {
            pendingLow &= ~(1L << rank);
        } else {
            pendingHigh &= ~(1L << (rank - Long.SIZE));
        }
        failure = Math.min(failure, encodeFailure(rank, read));
    }

    void addReads(ByteReader reads) {
        while (reads.hasRemaining()) {
            addRead(reads.readByte(), reads.readSignedVarint());
        }
    }

    void reset(long newPosition) {
        position = newPosition;
        participantCount = 0;
        ownReads.clear();
        originalPosition = 0;
        originalTimeMillis = 0;
        nextDuplicate = null;
        pendingLow = -1;
        pendingHigh = -1;
        failure = NO_FAILURE;
        knownOutcome = Outcome.UNDECIDED;
        publishedReadBytes = 0;
    }
}
