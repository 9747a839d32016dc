package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.OutcomeConflictException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A replica's undecided operation: its reads, its participants and its entries. */
public final class Decision extends ReadSet {

    public static final int PACKED_LEDGER_BITS = 12;
    public static final int MAX_PACKED_PARTICIPANTS = Long.SIZE / PACKED_LEDGER_BITS;

    public static final long NO_HISTORY_SLOT = -1;

    /** 0 while the decision is in the pool. */
    public long position;

    /** When to start asking other replicas for the outcome. */
    public long repairNanos;

    /** The slot of its record in the history, or NO_HISTORY_SLOT if only its position is known. */
    public long historySlot;

    /** Whether the operation opens an account. It is set only while the id check is pending. */
    public boolean opensAccount;

    /**
     * While the id check is pending: the smallest own read if all others passed and are not yet published, or else
     * UNSETTLED.
     */
    public long unpublishedRead;

    /** The rank of this ledger's id check while that is pending, or -1. */
    byte pendingIdRank;

    // The ranks that this node's own state was read for, and the first failure among them.
    long ownLow;
    long ownHigh;
    int ownFailure;

    int knownOutcome;
    /** Whether knownOutcome has waited for the graph to settle what it can of the operation's checks. */
    boolean hasAwaitedChecks;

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

    /** Returns as many of the ledgers in [start, limit) as fit in one long. Each ledger of a cluster fits in PACKED_LEDGER_BITS. */
    public static long packParticipants(int[] ledgers, int start, int limit) {
        long packed = 0;
        for (int index = 0; index < Math.min(limit - start, MAX_PACKED_PARTICIPANTS); index++) {
            packed |= (long) ledgers[start + index] << (index * PACKED_LEDGER_BITS);
        }
        return packed;
    }

    private static int unpackParticipant(long packed, int index) {
        return (int) (packed >>> (index * PACKED_LEDGER_BITS)) & ((1 << PACKED_LEDGER_BITS) - 1);
    }

    /** Sets the participating ledgers of an operation that has several. */
    public void setParticipants(int[] ledgers, int count) {
        participantCount = (byte) count;
        packedParticipants = packParticipants(ledgers, 0, count);
        int combinedBits = 0;
        for (int index = 0; index < count; index++) {
            combinedBits |= ledgers[index];
        }
        if (count > MAX_PACKED_PARTICIPANTS || combinedBits >>> PACKED_LEDGER_BITS != 0) {
            participants = Arrays.copyOf(ledgers, count);
        }
    }

    /** Sets the participants from start on that packed holds. The shape must be set. */
    void setPackedParticipants(int start, long packed) {
        participantCount = (byte) OperationCodec.getParticipantCount(shape);
        packedParticipants = packed;
        if (participantCount > MAX_PACKED_PARTICIPANTS) {
            int[] ledgers = participants == null ? new int[participantCount] : participants;
            for (int index = start; index < Math.min(participantCount, start + MAX_PACKED_PARTICIPANTS); index++) {
                ledgers[index] = unpackParticipant(packed, index - start);
            }
            participants = ledgers;
        }
    }

    /** Returns 0 for an operation on one ledger. */
    public int getParticipantCount() {
        return participantCount;
    }

    public int getParticipant(int index) {
        return participants != null ? participants[index] : unpackParticipant(packedParticipants, index);
    }

    /** Keeps the operation undecided until {@link DependencyGraph#completeIdCheck}, unless its outcome proves the id fresh. */
    public void waitForIdCheck(int idRank) {
        pendingIdRank = (byte) idRank;
    }

    /** Returns the rank of this ledger's id check while that is pending, or -1. */
    public int getPendingIdRank() {
        return pendingIdRank;
    }

    /** Returns whether the outcome was supplied, instead of following from the reads. */
    public boolean hasKnownOutcome() {
        return knownOutcome != Outcome.UNDECIDED;
    }

    public boolean hasEntries() {
        return firstEntry != null;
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
        int failedRank = ownFailure >> Outcome.CODE_BITS;
        int rankLimit = Math.min(failedRank, Rank.ACCOUNT + 1);
        writePassedReads(out, ownLow & getMaskBelow(rankLimit), 0);
        writePassedReads(out, ownHigh & getMaskBelow(rankLimit - Long.SIZE), Long.SIZE);
        if (failedRank <= Rank.ACCOUNT) {
            writeRead(out, failedRank, LegRead.encodeFailure(getFailureCode(ownFailure)));
        }
        return out;
    }

    /**
     * Returns the ranks below 64, as a bit set, of the own checks that precede the first failure and have passed. Correct replicas
     * converge to one value while the operation waits. Whether a later check is made at all depends on timing.
     */
    public long getOwnPassedLow() {
        return ownLow & getMaskBelow(getFailedRank());
    }

    /** Like {@link #getOwnPassedLow}, for the ranks from 64 on. */
    public long getOwnPassedHigh() {
        return ownHigh & getMaskBelow(Math.min(getFailedRank(), Rank.SHAPE) - Long.SIZE);
    }

    private static void writePassedReads(ByteWriter out, long rankBits, int firstRank) {
        for (long bits = rankBits; bits != 0; bits &= bits - 1) {
            writeRead(out, firstRank + Long.numberOfTrailingZeros(bits), LegRead.PASSED);
        }
    }

    static void writeRead(ByteWriter out, int rank, long read) {
        out.writeByte(rank).writeSignedVarint(read);
    }

    /** Returns knownOutcome, which the reads so far must not contradict. */
    int checkKnownOutcome() {
        int outcome = decide();
        int namedRank = Rank.findFailedRank(knownOutcome);
        boolean contradicted = outcome == Outcome.UNDECIDED
                ? excludesOutcome(failure, namedRank >= 0 && !lacksRead(namedRank), knownOutcome)
                : outcome != knownOutcome;
        if (contradicted) {
            throw new OutcomeConflictException(position, knownOutcome, "elsewhere, but failure=" + failure + " here");
        }
        return knownOutcome;
    }

    boolean hasUnsettledCheck() {
        for (Entry entry = firstEntry; entry != null; entry = entry.nextInDecision) {
            if (entry.getCode() != Entry.SETTLED) {
                return true;
            }
        }
        return false;
    }

    /** Completes the reads of a wide transfer's local checks, unless one that precedes the first failure is unsettled. */
    void combineLocalReads() {
        for (Entry entry = firstEntry; entry != null; entry = entry.nextInDecision) {
            if (entry.getCode() != Entry.SETTLED && entry.rank >= Rank.FIRST_LOCAL && entry.rank < getFailedRank()) {
                return;
            }
        }
        pendingHigh &= getMaskBelow(Rank.FIRST_CONDITION - Long.SIZE);
    }

    void addEntry(Entry entry) {
        entry.decision = this;
        entry.nextInDecision = firstEntry;
        firstEntry = entry;
    }

    /** Returns false if the reads so far neither decide the operation nor release its amounts. */
    boolean needsUpdate() {
        return failure != NO_FAILURE || (pendingLow | pendingHigh) == 0 || Rank.isWide(shape);
    }

    void addOwnRead(int rank, long read) {
        if (rank < Long.SIZE) {
            ownLow |= 1L << rank;
        } else if (rank < Rank.FIRST_LOCAL) {
            ownHigh |= 1L << (rank - Long.SIZE);
        }
        if (read < 0) {
            ownFailure = Math.min(ownFailure, encodeFailure(rank, read));
        }
        addRead(rank, read);
    }

    void reset(long newPosition) {
        position = newPosition;
        historySlot = NO_HISTORY_SLOT;
        participantCount = 0;
        participants = null;
        hasLoggedChecks = false;
        ownLow = 0;
        ownHigh = 0;
        ownFailure = NO_FAILURE;

        pendingIdRank = -1;
        opensAccount = false;
        unpublishedRead = LegRead.UNSETTLED;
        clearReads();
        knownOutcome = Outcome.UNDECIDED;
        hasAwaitedChecks = false;
    }

    /** Loads each cache line of this object. The caller must consume the result. */
    long loadFields() {
        return pendingLow + unpublishedRead + (firstEntry == null ? 0 : 1);
    }

    boolean hasOwnRead(int rank) {
        return ((rank < Long.SIZE ? ownLow >>> rank : ownHigh >>> (rank - Long.SIZE)) & 1) != 0;
    }
}
