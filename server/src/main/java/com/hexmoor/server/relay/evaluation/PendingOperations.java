package com.hexmoor.server.relay.evaluation;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.scheduling.Rank;
import com.hexmoor.server.scheduling.ReadSet;

/** The operations whose outcomes a relay awaits: their participants, the reads that they lack, and their chain links. */
public final class PendingOperations extends RecordPool {
    // The offsets of an operation's fields. The next three are those of a ReadSet.
    private static final int PENDING_LOW = 0;
    private static final int PENDING_HIGH = 8;
    private static final int FAILURE = 16;
    private static final int FIRST_LINK = 20;
    private static final int POSITION = 24;
    private static final int PENDING_PARTICIPANTS = 32;
    private static final int TIGHTEST_READ = 36;

    /** The record with the next participants. Only this field and the participants are set in it. */
    private static final int CONTINUATION = 40;

    private static final int PARTICIPANT_COUNT = 44;

    /** The participant count in the operation's shape, or 0 while that is unknown. */
    private static final int SHAPE_PARTICIPANT_COUNT = 45;

    private static final int HAS_UNSENT_MERGE = 46;
    private static final int HAS_REPEATS = 47;
    private static final int PARTICIPANTS = 48;

    // A participant: a bit for each of its legs, and a bit for each of its conditions above its ledger.
    private static final int LEGS = 0;
    private static final int CONDITIONS_AND_LEDGER = 8;
    private static final int PARTICIPANT_BYTES = 12;
    private static final int LEDGER_BITS = 16;
    private static final int PARTICIPANTS_PER_RECORD = 5;

    static final int RECORD_BYTES = 112;

    public PendingOperations() {
        super(RECORD_BYTES);
    }

    /** Creates an operation whose record the relay has not decoded. */
    int createOperation(long position) {
        int operation = allocateRecord();
        putLong(operation + PENDING_LOW, -1);
        putLong(operation + PENDING_HIGH, -1);
        putInt(operation + FAILURE, ReadSet.NO_FAILURE);
        putInt(operation + FIRST_LINK, NONE);
        putLong(operation + POSITION, position);
        putInt(operation + PENDING_PARTICIPANTS, 0);
        putInt(operation + TIGHTEST_READ, Integer.MAX_VALUE);
        putInt(operation + CONTINUATION, NONE);
        // Also clears the next three bytes.
        putInt(operation + PARTICIPANT_COUNT, 0);
        return operation;
    }

    public int createOperation(long position, int[] participants, int participantCount) {
        int operation = createOperation(position);
        for (int index = 0; index < participantCount; index++) {
            appendParticipant(operation, participants[index]);
        }
        putInt(operation + PENDING_PARTICIPANTS, (int) ((1L << participantCount) - 1));
        return operation;
    }

    int copyOperation(PendingOperations source, int sourceOperation) {
        int operation = copyRecord(source, sourceOperation);
        for (int record = operation; getContinuation(record) != NONE; record = getContinuation(record)) {
            putInt(record + CONTINUATION, copyRecord(source, getContinuation(record)));
        }
        return operation;
    }

    void releaseOperation(int operation) {
        // The link would add its read to the next operation that gets this handle.
        if (getFirstLink(operation) != NONE) {
            throw new IllegalStateException("a chain link still names position=" + getPosition(operation));
        }
        for (int record = operation, next; record != NONE; record = next) {
            next = getContinuation(record);
            releaseRecord(record);
        }
    }

    /** Reads from each cache line of operation, which may be NONE. */
    int loadLines(int operation) {
        return getByte(operation) + getByte(operation + RECORD_BYTES / 2) + getByte(operation + RECORD_BYTES - 1);
    }

    public long getPosition(int operation) {
        return getLong(operation + POSITION);
    }

    /** Without the operation's record, the participants are those that have published reads, in any order. */
    public int getParticipantCount(int operation) {
        return getByte(operation + PARTICIPANT_COUNT);
    }

    public int getLedger(int operation, int participantIndex) {
        return getInt(findParticipant(operation, participantIndex) + CONDITIONS_AND_LEDGER) & ((1 << LEDGER_BITS) - 1);
    }

    public boolean hasLedger(int operation, int ledger) {
        for (int index = 0; index < getParticipantCount(operation); index++) {
            if (getLedger(operation, index) == ledger) {
                return true;
            }
        }
        return false;
    }

    /** Notes that ledger has published reads. */
    void addLedger(int operation, int ledger) {
        if (getPendingParticipants(operation) == 0 && !hasLedger(operation, ledger)) {
            appendParticipant(operation, ledger);
        }
    }

    /** Notes which checks each participant makes, so that the short form of its reads can be expanded. */
    public void setChecks(int operation, Operation decoded) {
        addRead(operation, Rank.SHAPE, OperationCodec.getShape(decoded));
        for (int leg = 0; leg < decoded.legCount; leg++) {
            int offset = findParticipant(operation, decoded.findParticipant(decoded.legLedgers[leg])) + LEGS;
            putLong(offset, getLong(offset) | 1L << leg);
        }
        for (int condition = 0; condition < decoded.conditionCount; condition++) {
            int index = decoded.findParticipant(decoded.conditionLedgers[condition]);
            int offset = findParticipant(operation, index) + CONDITIONS_AND_LEDGER;
            putInt(offset, getInt(offset) | 1 << (LEDGER_BITS + condition));
        }
    }

    boolean hasShape(int operation) {
        return getShapeParticipantCount(operation) != 0;
    }

    int getShapeParticipantCount(int operation) {
        return getByte(operation + SHAPE_PARTICIPANT_COUNT);
    }

    void setShapeParticipantCount(int operation, int shape) {
        putByte(operation + SHAPE_PARTICIPANT_COUNT, OperationCodec.getParticipantCount(shape));
    }

    /** Returns a bit for the index of each participant that has not passed; 0 if the relay lacks the operation's record. */
    int getPendingParticipants(int operation) {
        return getInt(operation + PENDING_PARTICIPANTS);
    }

    /** Returns the smallest read of the participants that have passed. */
    long getTightestRead(int operation) {
        return getInt(operation + TIGHTEST_READ);
    }

    /** Adds that the given participants passed, and returns those for which this is new. */
    int addPassedParticipants(int operation, int participants, long read) {
        int pending = getPendingParticipants(operation);
        putInt(operation + PENDING_PARTICIPANTS, pending & ~participants);
        putInt(operation + TIGHTEST_READ, (int) Math.min(getTightestRead(operation), read));
        return pending & participants;
    }

    /** Adds a passing read for each check of the given participants. The checks must be set. */
    void addPassedReads(int operation, int participants) {
        long legs = 0;
        int conditions = 0;
        for (int remaining = participants; remaining != 0; remaining &= remaining - 1) {
            int participant = findParticipant(operation, Integer.numberOfTrailingZeros(remaining));
            legs |= getLong(participant + LEGS);
            conditions |= getConditions(participant);
        }
        retainRanks(operation, ~Rank.getLowMask(participants, legs), ~Rank.getHighMask(legs, conditions));
    }

    /** Adds a passing read to reads for each check of a participant. The checks must be set. */
    void copyPassedReads(int operation, int participantIndex, ReadSet reads) {
        int participant = findParticipant(operation, participantIndex);
        long legs = getLong(participant + LEGS);
        reads.addPassedRanks(
                Rank.getLowMask(1 << participantIndex, legs), Rank.getHighMask(legs, getConditions(participant)));
    }

    void addVerdicts(int operation, ReadSet verdicts) {
        retainRanks(operation, verdicts.getPendingLow(), verdicts.getPendingHigh());
        putInt(operation + FAILURE, Math.min(getInt(operation + FAILURE), verdicts.getFailure()));
    }

    void addRead(int operation, int rank, long read) {
        if (rank < Long.SIZE) {
            putLong(operation + PENDING_LOW, getLong(operation + PENDING_LOW) & ~(1L << rank));
        } else if (rank == Rank.SHAPE) {
            setShapeParticipantCount(operation, (int) read);
            retainRanks(operation, Rank.getLowMaskOfShape((int) read), Rank.getHighMaskOfShape((int) read));
        } else {
            retainRanks(operation, -1, ~(1L << (rank - Long.SIZE)));
        }
        if (read < 0) {
            putInt(operation + FAILURE, Math.min(getInt(operation + FAILURE), ReadSet.encodeFailure(rank, read)));
        }
    }

    boolean hasFailure(int operation) {
        return getInt(operation + FAILURE) != ReadSet.NO_FAILURE;
    }

    int getFailedRank(int operation) {
        return getInt(operation + FAILURE) >> Outcome.CODE_BITS;
    }

    /** See {@link ReadSet#decide}. */
    int computeOutcome(int operation) {
        return ReadSet.decide(
                getLong(operation + PENDING_LOW), getLong(operation + PENDING_HIGH), getInt(operation + FAILURE));
    }

    /** Returns the first of the {@link ChainLinks} that name the operation. */
    int getFirstLink(int operation) {
        return getInt(operation + FIRST_LINK);
    }

    void setFirstLink(int operation, int link) {
        putInt(operation + FIRST_LINK, link);
    }

    boolean hasUnsentMerge(int operation) {
        return getByte(operation + HAS_UNSENT_MERGE) != 0;
    }

    void setUnsentMerge(int operation, boolean hasUnsentMerge) {
        putByte(operation + HAS_UNSENT_MERGE, hasUnsentMerge ? 1 : 0);
    }

    boolean hasRepeats(int operation) {
        return getByte(operation + HAS_REPEATS) != 0;
    }

    void setRepeats(int operation, boolean hasRepeats) {
        putByte(operation + HAS_REPEATS, hasRepeats ? 1 : 0);
    }

    /** Stops waiting for the ranks that are not in a bit set. */
    private void retainRanks(int operation, long lowMask, long highMask) {
        putLong(operation + PENDING_LOW, getLong(operation + PENDING_LOW) & lowMask);
        putLong(operation + PENDING_HIGH, getLong(operation + PENDING_HIGH) & highMask);
    }

    private void appendParticipant(int operation, int ledger) {
        int index = getParticipantCount(operation);
        if (index > 0 && index % PARTICIPANTS_PER_RECORD == 0) {
            appendContinuation(operation);
        }
        putByte(operation + PARTICIPANT_COUNT, index + 1);
        int participant = findParticipant(operation, index);
        putLong(participant + LEGS, 0);
        putInt(participant + CONDITIONS_AND_LEDGER, ledger);
    }

    private void appendContinuation(int operation) {
        int last = operation;
        while (getContinuation(last) != NONE) {
            last = getContinuation(last);
        }
        int added = allocateRecord();
        putInt(added + CONTINUATION, NONE);
        putInt(last + CONTINUATION, added);
    }

    /** Returns the offset of a participant's fields. */
    private int findParticipant(int operation, int participantIndex) {
        int record = operation;
        int index = participantIndex;
        for (; index >= PARTICIPANTS_PER_RECORD; index -= PARTICIPANTS_PER_RECORD) {
            record = getContinuation(record);
        }
        return record + PARTICIPANTS + index * PARTICIPANT_BYTES;
    }

    private int getConditions(int participant) {
        return getInt(participant + CONDITIONS_AND_LEDGER) >>> LEDGER_BITS;
    }

    private int getContinuation(int record) {
        return getInt(record + CONTINUATION);
    }
}
