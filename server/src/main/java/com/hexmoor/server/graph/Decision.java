package com.hexmoor.server.graph;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An undecided operation: which reads it lacks, and the first failure among those that it has. */
public final class Decision {
    public static final int NO_FAILURE = Integer.MAX_VALUE;

    /** The result of {@link #packParticipants} for too many or too high ledgers. */
    public static final long NOT_PACKED = -1;

    private static final int CODE_BITS = 4;

    private static final int PACKED_LEDGER_BITS = 12;
    private static final int MAX_PACKED_PARTICIPANTS = Long.SIZE / PACKED_LEDGER_BITS;

    /** 0 while the decision is in the pool. */
    public long position;

    /** Where the operation's record is: in a replica's history, or in a relay's window. */
    public long location;

    /** On a replica: when to start asking other replicas for the outcome. */
    public long repairNanos;

    /** On a replica: the operation that this one repeats, or 0. */
    public long originalPosition;

    public long originalTimeMillis;

    /** On a replica: the next repeat that waits for the same outcome. */
    public @Nullable Decision nextDuplicate;

    // The ranks that have no read yet, as a bit set.
    long pendingLow;
    long pendingHigh;

    // The ranks that this node's own state was read for, and the first failure among them.
    long ownLow;
    long ownHigh;
    int ownFailure;

    int failure;
    int shape;
    short knownOutcome;
    boolean ready;

    final int id;

    /** The operation's index in the {@link OperationLog} when it got this decision; a compaction may move it. */
    int logIndex;

    @Nullable
    Entry firstEntry;

    /** Whether some of the operation's passed checks, with their amounts, are in the {@link OperationLog}. */
    boolean hasLoggedChecks;

    private byte participantCount;
    private long packedParticipants;

    /** The participants, if they do not fit in packedParticipants. */
    private int @Nullable [] participants;

    Decision(int id) {
        this.id = id;
    }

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
        this.shape = shape;
        int legCount = OperationCodec.getLegCount(shape);
        long legs = legCount == Operation.MAX_LEGS ? -1 : (1L << legCount) - 1;
        long conditions = (1L << OperationCodec.getConditionCount(shape)) - 1;
        pendingLow &= ((1L << OperationCodec.getParticipantCount(shape)) - 1) | legs << Rank.FIRST_LEG;
        pendingHigh &= legs >>> (Long.SIZE - Rank.FIRST_LEG)
                | conditions << (Rank.FIRST_CONDITION - Long.SIZE)
                | (legCount == 0 ? 1L << (Rank.ACCOUNT - Long.SIZE) : 0);
    }

    /** Returns the first count ledgers in one long, or NOT_PACKED. */
    public static long packParticipants(int[] ledgers, int count) {
        long packed = 0;
        int combinedBits = 0;
        for (int index = 0; index < count; index++) {
            packed |= (long) ledgers[index] << (index * PACKED_LEDGER_BITS);
            combinedBits |= ledgers[index];
        }
        return count > MAX_PACKED_PARTICIPANTS || combinedBits >>> PACKED_LEDGER_BITS != 0 ? NOT_PACKED : packed;
    }

    /** Sets the participating ledgers of an operation that has several. */
    public void setParticipants(int[] ledgers, int count) {
        participantCount = (byte) count;
        packedParticipants = packParticipants(ledgers, count);
        if (packedParticipants == NOT_PACKED) {
            participants = Arrays.copyOf(ledgers, count);
        }
    }

    /** The shape must be set. */
    void setPackedParticipants(long packed) {
        participantCount = (byte) OperationCodec.getParticipantCount(shape);
        packedParticipants = packed;
    }

    /** Returns 0 for an operation on one ledger. */
    public int getParticipantCount() {
        return participantCount;
    }

    public int getParticipant(int index) {
        return participants != null
                ? participants[index]
                : (int) (packedParticipants >>> (index * PACKED_LEDGER_BITS)) & ((1 << PACKED_LEDGER_BITS) - 1);
    }

    public boolean hasEntries() {
        return firstEntry != null;
    }

    /** Copies the participants to target, and returns their count. */
    public int copyParticipants(int[] target) {
        for (int index = 0; index < participantCount; index++) {
            target[index] = getParticipant(index);
        }
        return participantCount;
    }

    /** Adds an own read that passed, which the caller publishes itself. Another ledger's reads must be pending. */
    public void markPassed(int rank) {
        addOwnRead(rank, LegRead.PASSED);
    }

    /**
     * Writes this node's reads again, as the body of a reads record. Margins are not kept, so each is the bound nearest
     * to 0. Reads after the first failure cannot affect the outcome, and are omitted.
     */
    public ByteWriter writeOwnReads(ByteWriter out) {
        // The shape lets a relay decide an operation that it no longer has. It is 0 where unknown, as in a duplicate.
        if (shape != 0) {
            writeRead(out, Rank.SHAPE, shape);
        }
        int failedRank = ownFailure >> CODE_BITS;
        for (int rank = 0; rank <= Math.min(failedRank, Rank.ACCOUNT); rank++) {
            if (rank == failedRank) {
                writeRead(out, rank, LegRead.encodeFailure(ownFailure & ((1 << CODE_BITS) - 1)));
            } else if (hasOwnRead(rank)) {
                writeRead(out, rank, LegRead.PASSED);
            }
        }
        return out;
    }

    static void writeRead(ByteWriter out, int rank, long read) {
        out.writeByte(rank).writeSignedVarint(read);
    }

    /** Returns knownOutcome, which the reads so far must not contradict. */
    int checkKnownOutcome() {
        int outcome = decide();
        boolean contradicted = outcome == Outcome.UNDECIDED
                ? knownOutcome == Outcome.COMMITTED && failure != NO_FAILURE
                : outcome != knownOutcome;
        if (contradicted) {
            throw new CorruptDataException("position=%d has outcome=%d elsewhere, but failure=%d here"
                    .formatted(position, knownOutcome, failure));
        }
        return knownOutcome;
    }

    void addEntry(Entry entry) {
        entry.decision = this;
        entry.nextInDecision = firstEntry;
        firstEntry = entry;
    }

    void removeEntry(Entry removed) {
        Entry entry = firstEntry;
        firstEntry = null;
        while (entry != null) {
            Entry next = entry.nextInDecision;
            if (!entry.equals(removed)) {
                addEntry(entry);
            }
            entry = next;
        }
    }

    /** Returns false if the reads so far neither decide the operation nor release its amounts. */
    boolean needsUpdate() {
        return failure != NO_FAILURE || (pendingLow | pendingHigh) == 0;
    }

    int getFailedRank() {
        return failure >> CODE_BITS;
    }

    void addOwnRead(int rank, long read) {
        if (rank < Long.SIZE) {
            ownLow |= 1L << rank;
        } else {
            ownHigh |= 1L << (rank - Long.SIZE);
        }
        if (read < 0) {
            ownFailure = Math.min(ownFailure, encodeFailure(rank, read));
        }
        addRead(rank, read);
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
        if (read < 0) {
            failure = Math.min(failure, encodeFailure(rank, read));
        }
    }

    void addReads(ByteReader reads) {
        while (reads.hasRemaining()) {
            addRead(reads.readByte(), reads.readSignedVarint());
        }
    }

    void reset(long newPosition) {
        position = newPosition;
        participantCount = 0;
        participants = null;
        shape = 0;
        hasLoggedChecks = false;
        ownLow = 0;
        ownHigh = 0;
        ownFailure = NO_FAILURE;
        originalPosition = 0;
        originalTimeMillis = 0;
        nextDuplicate = null;
        pendingLow = -1;
        pendingHigh = -1;
        failure = NO_FAILURE;
        knownOutcome = Outcome.UNDECIDED;
    }

    private boolean hasOwnRead(int rank) {
        return ((rank < Long.SIZE ? ownLow >>> rank : ownHigh >>> (rank - Long.SIZE)) & 1) != 0;
    }
}
