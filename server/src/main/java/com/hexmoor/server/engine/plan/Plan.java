package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.engine.rules.IdKeys;
import com.hexmoor.server.engine.state.PlanChecks;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.wire.LegRecords;
import java.nio.charset.StandardCharsets;

/**
 * A run of consecutive operations, decoded into their checks on one ledger. One thread decodes each plan. An operation
 * is named by its index in the plan, which is its index in the input less firstIndex.
 */
public final class Plan extends Padded {
    // An operation's route.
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
    private static final int EXPIRED_FLAG = 1 << 28;
    private static final int OPEN_FLAG = 1 << 29;
    private static final int PAIR_SHAPE = computePairShape();

    PlanInput input = new PlanInput();

    int firstIndex;
    int operationCount;
    boolean hasOnlyTransfers;

    PlanChecks checks = new PlanChecks(1);

    /** Keeps the  prefetching loads from being optimized away. */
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

    // For a repeat: the position of the record that claimed the id, and whether their contents are equal.
    // The position is 0 if the input knows the original.
    long[] originalPositions = {};
    boolean[] hasSameContent = {};

    /** For the REMOTE route. */
    long[] packedParticipants = {};

    final int ledger;
    /** Whether id shards have already claimed the ids. */
    final boolean hasLegRecords;

    private final String ledgerCode;
    private final IdKeys idKeys;
    private final Operation decoded = new Operation();
    private int[] descriptors = {};

    /** An operation's checks are those from its element of this array to the next. */
    private int[] checkStarts = {0};

    public Plan(int ledger, String ledgerCode, IdKeys idKeys, boolean hasLegRecords) {
        this.hasLegRecords = hasLegRecords;

        this.ledger = ledger;
        this.ledgerCode = ledgerCode;
        this.idKeys = idKeys;
    }

    private static int computePairShape() {
        Operation pair = new Operation().addLeg(0, 0, 0).addLeg(0, 0, 0);
        pair.collectParticipants();
        return OperationCodec.getShape(pair);
    }

    long getPosition(int operation) {
        return input.positions[firstIndex + operation];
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

    boolean isTransfer(int operation) {
        return OperationCodec.getLegCount(getShape(operation)) > 0;
    }

    /** Returns whether the operation's record says that it had no effect. */
    boolean isKnownRejected(int operation) {
        return getKnownOutcome(operation) != Outcome.UNDECIDED && getKnownOutcome(operation) != Outcome.COMMITTED;
    }

    boolean isExpired(int operation) {
        return (descriptors[operation] & EXPIRED_FLAG) != 0;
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

    void decode(PlanInput newInput, int newFirstIndex, int count) {
        input = newInput;
        firstIndex = newFirstIndex;
        operationCount = count;
        if (count > routes.length) {
            growOperations(count);
        }
        while (!tryDecode()) {
            checks = new PlanChecks(2 * checks.accounts.length);
        }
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
        originalPositions = new long[capacity];
        hasSameContent = new boolean[capacity];
        packedParticipants = new long[capacity];
        descriptors = new int[capacity];
        checkStarts = new int[capacity + 1];
    }

    /** Returns false if the checks might not fit . */
    private boolean tryDecode() {
        hasOnlyTransfers = true;

        var reader = new ByteReader(input.bytes);
        int checkCount = 0;
        for (int operation = 0; operation < operationCount; operation++) {
            long principal = wrapPayload(operation, reader).readShortVarint();
            if (!hasLegRecords) {
                OperationCodec.decode(reader, decoded);
            } else if (LegRecords.peekTag(reader) == LegRecords.TAG_PAIR
                    && checkCount + 2 < checks.accounts.length
                    && !input.inHistory
                    && getKnownOutcome(operation) == Outcome.UNDECIDED) {
                checkCount = planPair(operation, checkCount, reader);
                continue;
            } else {
                LegRecords.decode(reader, decoded);
            }
            if (checkCount + decoded.legCount + decoded.conditionCount >= checks.accounts.length) {
                return false;
            }
            if (!hasLegRecords) {
                long idSpace = IdKeys.getSpace(principal, decoded);
                long idLow = IdKeys.getLow(decoded);
                long idHash = idKeys.hashKey(idSpace, decoded.idHigh, idLow);

                idHashes[operation] = idHash;
                idFields[ID_FIELD_COUNT * operation] = idSpace;
                idFields[ID_FIELD_COUNT * operation + 1] = decoded.idHigh;
                idFields[ID_FIELD_COUNT * operation + 2] = idLow;
            }
            describeOperation(operation);
            checkCount = switch (decoded.type) {
                case TRANSFER -> planTransfer(checkCount);
                case OPEN_ACCOUNT -> planAccountCheck(operation, checkCount, PlanChecks.OPEN, decoded.openingBalance);
                case UPDATE_ACCOUNT -> planAccountCheck(operation, checkCount, PlanChecks.UPDATE, 0);
                case CREATE_LEDGER -> planCreation(checkCount);
            };
            checkStarts[operation + 1] = checkCount;
        }
        return true;
    }

    /** Adds the two checks of a leg record's pair, and returns the index after them. */
    private int planPair(int operation, int checkIndex, ByteReader reader) {
        reader.readByte();
        reader.readShortVarint();
        long firstAccount = reader.readVarint();
        long secondAccount = reader.readVarint();
        boolean isNetted = firstAccount == secondAccount;
        long amount = isNetted ? 0 : reader.readSignedVarint();
        checks.setCheck(checkIndex, PlanChecks.LEG, Rank.FIRST_LEG, firstAccount, amount);
        checks.setCheck(
                checkIndex + 1,
                isNetted ? PlanChecks.NETTED_LEG : PlanChecks.LEG,
                Rank.FIRST_LEG + 1,
                secondAccount,
                -amount);
        descriptors[operation] = PAIR_SHAPE;
        routes[operation] = DIRECT;
        isRepeat[operation] = false;
        checkStarts[operation + 1] = checkIndex + 2;
        return checkIndex + 2;
    }

    private void describeOperation(int operation) {
        int descriptor = OperationCodec.getShape(decoded);
        int knownOutcome = getKnownOutcome(operation);
        byte route = DIRECT;
        if (decoded.participantCount > 1) {
            descriptor |= decoded.findParticipant(ledger) << ID_RANK_SHIFT;
            long packed = Decision.packParticipants(decoded.participants, decoded.participantCount);
            packedParticipants[operation] = packed;
            route = packed == Decision.NOT_PACKED ? GENERAL : REMOTE;
        }
        // A replayed record has no slot, so only the general decision can store its outcome.
        if (knownOutcome != Outcome.UNDECIDED || input.inHistory) {
            route = knownOutcome == Outcome.COMMITTED ? DIRECT : GENERAL;
        }
        if (input.timesMillis[firstIndex + operation] * 1000 >= decoded.expiresAtMicros) {
            descriptor |= EXPIRED_FLAG;
            route = GENERAL;
        }
        descriptors[operation] = descriptor;
        // Only the leg record of a reused id is a transfer without legs.
        isRepeat[operation] = decoded.legCount == 0 && decoded.type == Operation.TRANSFER;
        routes[operation] = isRepeat[operation] ? GENERAL : route;
        isPending[operation] = false;
    }

    /** Adds the checks from checkIndex on, and returns the index after them. */
    private int planTransfer(int checkIndex) {
        int next = checkIndex;
        // Conditions come first in an account's queue, because they see the balance before the transfer.
        for (int condition = 0; condition < decoded.conditionCount; condition++) {
            if (decoded.conditionLedgers[condition] == ledger) {
                int rank = Rank.FIRST_CONDITION + condition;
                long account = decoded.conditionAccounts[condition];
                checks.setCheck(next, PlanChecks.CONDITION, rank, account, 0);
                checks.setParameters(
                        next++, decoded.conditionMinimums[condition], decoded.conditionMaximums[condition]);
            }
        }
        // A branch on each leg's ledger would be unpredictable.
        long localLegs = 0;
        for (int leg = 0; leg < decoded.legCount; leg++) {
            localLegs |= ((decoded.legLedgers[leg] ^ ledger) - 1L) >>> 63 << leg;
        }
        for (int firstLeg = next; localLegs != 0; localLegs &= localLegs - 1) {
            planLeg(Long.numberOfTrailingZeros(localLegs), firstLeg, next++);
        }
        return next;
    }

    private void planLeg(int leg, int firstLegIndex, int checkIndex) {
        long account = decoded.legAccounts[leg];
        for (int earlier = firstLegIndex; earlier < checkIndex; earlier++) {
            if (checks.accounts[earlier] == account) {
                // Validation guarantees that the final net fits, so a wrapped partial sum is harmless.
                checks.amounts[earlier] += decoded.legAmounts[leg];
                checks.setCheck(checkIndex, PlanChecks.NETTED_LEG, Rank.FIRST_LEG + leg, account, 0);
                return;
            }
        }
        checks.setCheck(checkIndex, PlanChecks.LEG, Rank.FIRST_LEG + leg, account, decoded.legAmounts[leg]);
    }

    private int planAccountCheck(int operation, int checkIndex, int kind, long amount) {
        hasOnlyTransfers = false;
        descriptors[operation] |= kind == PlanChecks.OPEN ? OPEN_FLAG : 0;
        checks.setCheck(checkIndex, kind, Rank.ACCOUNT, decoded.account, amount);
        checks.setParameters(checkIndex, decoded.overdraftLimit, decoded.state);
        return checkIndex + 1;
    }

    private int planCreation(int checkIndex) {
        hasOnlyTransfers = false;
        var createdCode = new String(decoded.text, 0, decoded.textLength, StandardCharsets.UTF_8);
        if (!createdCode.equals(ledgerCode)) {
            throw new IllegalStateException("the log created ledger index=%d as %s, but the configuration names it %s"
                    .formatted(ledger, createdCode, ledgerCode));
        }
        return checkIndex;
    }
}
