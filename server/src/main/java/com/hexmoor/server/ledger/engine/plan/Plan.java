package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.files.SipHashBatch;
import com.hexmoor.server.ledger.engine.state.PlanChecks;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.ids.IdRecords;
import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.util.Arrays;

/**
 * A run of consecutive operations, decoded into their checks on one ledger. One thread decodes each plan. An operation
 * is named by its index in the plan, which is its index in the input less firstIndex.
 */
final class Plan extends Padded {
    /** Small enough that a plan and the cache lines that it prefetches stay in the first-level cache or near it. */
    static final int MAX_OPERATIONS = 128;

    // An operation's route. PlanRunner computes with DIRECT and REMOTE, which must differ by 1.
    /** It commits if its checks pass. */
    static final byte DIRECT = 0;
    /** If its checks pass, it waits only for other ledgers. */
    static final byte REMOTE = 1;
    /** It needs the general decision, whatever its checks read. */
    static final byte GENERAL = 2;

    /** An id's space, high and low. */
    static final int ID_FIELD_COUNT = 3;

    // An operation's descriptor is its shape below these.
    private static final int ID_RANK_SHIFT = 20;
    static final int EXPIRED_FLAG = 1 << 28;
    static final int OPEN_FLAG = 1 << 29;
    static final int ORDINARY_FLAG = 1 << 30;

    PlanInput input = new PlanInput();

    int firstIndex;
    int operationCount;
    boolean hasOnlyTransfers;
    boolean hasKnownOutcomes;

    PlanChecks checks = new PlanChecks(1);

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    // The ids to claim.
    long[] idHashes = {};
    long[] idFields = {};

    /** Decoding sets a route. The id check and execution may change it to GENERAL. */
    byte[] routes = {};

    /** Whether the operation's id was already claimed. */
    boolean[] isRepeat = {};

    /** Whether the operation's id check completes later. */
    boolean[] isPending = {};

    /** For a repeat, the record that claimed the id. If its outcome is UNDECIDED, it is in memory. */
    IdRecords.Original[] originals = {};

    /** For the REMOTE route. */
    long[] packedParticipants = {};

    // Buffers of PlanRunner, which all plans of a Workspace share.
    int[] outcomes = {};
    int[] selectedOperations = {};

    int ledger;
    final PlanDecoder decoder = new PlanDecoder(this);
    private SipHash idHasher = new SipHash(0, 0);
    private SipHashBatch idBatch = new SipHashBatch(idHasher);
    private int[] descriptors = {};

    /** An operation's checks are those from its element of this array to the next. */
    private int[] checkStarts = {0};

    long getPosition(int operation) {
        return input.positions[firstIndex + operation];
    }

    long getTimeMillis(int operation) {
        return input.timesMillis[firstIndex + operation];
    }

    long getHistorySlot(int operation) {
        return input.historySlots[firstIndex + operation];
    }

    int getKnownOutcome(int operation) {
        return input.knownOutcomes[firstIndex + operation];
    }

    int getCheckStart(int operation) {
        return checkStarts[operation];
    }

    int getCheckLimit(int operation) {
        return checkStarts[operation + 1];
    }

    int getShape(int operation) {
        return descriptors[operation] & ((1 << ID_RANK_SHIFT) - 1);
    }

    int getIdRank(int operation) {
        return descriptors[operation] >>> ID_RANK_SHIFT & 0xFF;
    }

    boolean isMultiLedger(int operation) {
        return OperationCodec.getParticipantCount(getShape(operation)) > 1;
    }

    boolean checksBalances(int operation) {
        return OperationCodec.checksBalances(getShape(operation));
    }

    /** Returns whether the operation's record says that it had no effect. */
    boolean isKnownRejected(int operation) {
        return getKnownOutcome(operation) != Outcome.UNDECIDED && getKnownOutcome(operation) != Outcome.COMMITTED;
    }

    boolean isExpired(int operation) {
        return (descriptors[operation] & EXPIRED_FLAG) != 0;
    }

    /** Returns the first operation from start on that is not among {@link OrdinaryTransfers} with a fast route. */
    int findOrdinaryLimit(int start) {
        int limit = start;
        while (limit < operationCount && routes[limit] != GENERAL && (descriptors[limit] & ORDINARY_FLAG) != 0) {
            limit++;
        }
        return limit;
    }

    boolean isOpen(int operation) {
        return (descriptors[operation] & OPEN_FLAG) != 0;
    }

    /** Returns the smallest read that has a margin; it is negative if a check failed or is unsettled. */
    long findTightestRead(int operation) {
        long tightestRead = Long.MAX_VALUE;
        for (int check = getCheckStart(operation), limit = getCheckLimit(operation); check < limit; check++) {
            long read = checks.reads[check];
            // Turns PASSED into Long.MAX_VALUE without a branch.
            tightestRead = Math.min(tightestRead, read | ((read - 1) & ~read) >> 63 >>> 1);
        }
        return tightestRead == Long.MAX_VALUE ? LegRead.PASSED : tightestRead;
    }

    /** Positions reader at the operation's principal, which its encoding follows. */
    ByteReader wrapPayload(int operation, ByteReader reader) {
        int index = firstIndex + operation;
        return reader.wrap(input.bytes, input.payloadOffsets[index], input.payloadLengths[index]);
    }

    /** Fetches, in bulk, the cache lines that another thread's decoding wrote. */
    void prefetchDecoded() {
        prefetchSum = checks.loadDecoded(getCheckStart(operationCount))
                + CacheLines.load(routes, 0, operationCount)
                + CacheLines.load(descriptors, 0, operationCount)
                + CacheLines.load(checkStarts, 0, operationCount)
                + CacheLines.load(packedParticipants, 0, operationCount)
                + CacheLines.load(input.positions, firstIndex, firstIndex + operationCount)
                + CacheLines.load(input.historySlots, firstIndex, firstIndex + operationCount);
    }

    /** Like {@link #prefetchDecoded}, for what the claims read. */
    void prefetchIds() {
        prefetchSum = CacheLines.load(idFields, 0, ID_FIELD_COUNT * operationCount)
                + CacheLines.load(input.positions, firstIndex, firstIndex + operationCount);
    }

    /** Prepares for {@link PlanDecoder}. */
    void reset(int newLedger, PlanInput newInput, int newFirstIndex, int count) {
        ledger = newLedger;
        input = newInput;
        firstIndex = newFirstIndex;
        operationCount = count;
        hasOnlyTransfers = true;
        hasKnownOutcomes = false;
        if (count > routes.length) {
            growOperations(count);
        }
        Arrays.fill(isRepeat, 0, count, false);
        Arrays.fill(isPending, 0, count, false);
    }

    void reserveChecks(int checkCount) {
        if (checkCount > checks.accounts.length) {
            checks = checks.copyWithCapacity(Math.max(checkCount, 2 * checks.accounts.length));
        }
    }

    int getExpiryFlag(int operation, long expiresAtMicros) {
        return getTimeMillis(operation) * 1000 >= expiresAtMicros ? EXPIRED_FLAG : 0;
    }

    /** Sets idHashes to {@link IdKeys#hashKey} of the decoded ids. */
    void hashIds(SipHash hasher) {
        if (!hasher.equals(idHasher)) {
            idHasher = hasher;
            idBatch = new SipHashBatch(hasher);
        }
        idBatch.hashTriples(idFields, idHashes, operationCount);
    }

    void setId(int operation, long space, long high, long low) {
        idFields[ID_FIELD_COUNT * operation] = space;
        idFields[ID_FIELD_COUNT * operation + 1] = high;
        idFields[ID_FIELD_COUNT * operation + 2] = low;
    }

    /** Returns whether the operation comes from a history, and so never takes the REMOTE route. */
    boolean isRecord(int operation) {
        return getKnownOutcome(operation) != Outcome.UNDECIDED || input.inHistory;
    }

    /** Completes the decoding of an operation, whose checks end before checkLimit. A known outcome overrides route. */
    void describeOperation(int operation, int shape, int idRank, int flags, byte route, int checkLimit) {
        int knownOutcome = getKnownOutcome(operation);
        // A replayed record has no slot, so only the general decision can store its outcome.
        byte knownRoute = knownOutcome == Outcome.COMMITTED ? DIRECT : GENERAL;
        boolean isRecord = isRecord(operation);
        hasKnownOutcomes |= isRecord;
        routes[operation] = (flags & EXPIRED_FLAG) != 0 ? GENERAL : isRecord ? knownRoute : route;
        descriptors[operation] = shape | idRank << ID_RANK_SHIFT | flags;
        checkStarts[operation + 1] = checkLimit;
    }

    void writeRecords(History history) {
        for (int index = firstIndex; index < firstIndex + operationCount; index++) {
            history.write(input.historySlots[index], input.bytes, input.payloadOffsets[index]);
        }
    }

    private void growOperations(int count) {
        int capacity = Integer.highestOneBit(2 * count - 1);
        idHashes = new long[capacity];
        idFields = new long[ID_FIELD_COUNT * capacity];
        routes = new byte[capacity];
        isRepeat = new boolean[capacity];
        isPending = new boolean[capacity];
        originals = new IdRecords.Original[capacity];
        packedParticipants = new long[capacity];
        descriptors = new int[capacity];
        checkStarts = new int[capacity + 1];
    }
}
