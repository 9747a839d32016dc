package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.engine.rules.IdKeys;
import com.hexmoor.server.engine.state.PlanChecks;
import com.hexmoor.server.engine.state.PlanRegions;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.storage.history.History;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A run of consecutive operations, decoded into their checks on one ledger. One worker decodes each plan. An operation
 * is named by its index in the plan, which is its index in the input less firstIndex.
 */
public final class Plan extends Padded {
    // An operation's route.
    /** It commits if its checks pass. */
    static final byte DIRECT = 0;
    /** If its checks pass, it waits only for other ledgers. */
    static final byte REMOTE = 1;
    /** The node thread decides it, whatever its checks read. */
    static final byte GENERAL = 2;
    /** Like GENERAL, and it is certain to be rejected. */
    static final byte REJECTED = 3;

    /** An id's space, high and low. */
    static final int ID_FIELD_COUNT = 3;

    // An operation's descriptor is its shape below these.
    private static final int ID_RANK_SHIFT = 20;
    private static final int EXPIRED_FLAG = 1 << 28;
    private static final int OPEN_FLAG = 1 << 29;

    final PlanInput input;

    int firstIndex;
    int operationCount;
    boolean hasOnlyTransfers;

    PlanChecks checks;

    /** Keeps the decoding worker's prefetching loads from being optimized away. */
    long prefetchSum;

    // The ids to claim, by the shard of the id index.
    PlanRegions idRegions;
    long[] idHashes = {};
    long[] idFields = {};
    int[] idOperations = {};

    /** Decoding sets a route. After that, any worker may change it to GENERAL or REJECTED. */
    byte[] routes = {};

    /** Whether the operation's id was already claimed; the worker that finds this also changes the route. */
    boolean[] isRepeat = {};

    /** Whether the operation's id check completes later; the worker that finds this also changes the route. */
    boolean[] isPending = {};

    // For a repeat: the position of the record that claimed the id, and whether their contents are equal.
    long[] originalPositions = {};
    boolean[] hasSameContent = {};

    /** For the REMOTE route. */
    long[] packedParticipants = {};

    final int ledger;
    private final String ledgerCode;
    private final IdKeys idKeys;
    private Operation decoded = new Operation();
    private int[] descriptors = {};

    /** An operation's checks are those in checks.order from its element of this array to the next. */
    private int[] checkStarts = {0};

    public Plan(PlanInput input, int ledger, String ledgerCode, IdKeys idKeys, int shardCount, int idShardCount) {
        this.input = input;
        this.ledger = ledger;
        this.ledgerCode = ledgerCode;
        this.idKeys = idKeys;
        checks = new PlanChecks(shardCount, 1);
        idRegions = new PlanRegions(idShardCount, 1);
        growOperations(1);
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

    /** Positions reader at the operation's principal, which its encoding follows. */
    ByteReader wrapPayload(int operation, ByteReader reader) {
        int index = firstIndex + operation;
        return reader.wrap(input.bytes, input.payloadOffsets[index], input.payloadLengths[index]);
    }

    void reallocateScratch() {
        decoded = new Operation();
    }

    /** Takes the previous round's cache lines back from the other workers, for decoding. */
    void acquireLines() {
        checks.acquireDecodedLines(checkStarts[operationCount]);
        for (int shard = 0; shard < idRegions.shardCount; shard++) {
            Arrays.fill(idHashes, idRegions.getStart(shard), idRegions.getLimit(shard), 0);
            Arrays.fill(
                    idFields,
                    ID_FIELD_COUNT * idRegions.getStart(shard),
                    ID_FIELD_COUNT * idRegions.getLimit(shard),
                    0);
            Arrays.fill(idOperations, idRegions.getStart(shard), idRegions.getLimit(shard), 0);
        }
        Arrays.fill(routes, 0, operationCount, DIRECT);
        Arrays.fill(packedParticipants, 0, operationCount, 0);
        Arrays.fill(descriptors, 0, operationCount, 0);
        Arrays.fill(checkStarts, 0, operationCount, 0);
    }

    /** Loads what claiming the ids of idShard reads. The caller must consume the result. */
    long loadIds(int idShard) {
        int start = idRegions.getStart(idShard);
        int limit = idRegions.getLimit(idShard);
        return CacheLines.load(idHashes, start, limit)
                + CacheLines.load(idFields, ID_FIELD_COUNT * start, ID_FIELD_COUNT * limit)
                + CacheLines.load(idOperations, start, limit)
                + CacheLines.load(input.historySlots, firstIndex, firstIndex + operationCount);
    }

    /** Loads what applying the checks reads of their operations. The caller must consume the result. */
    long loadRoutes() {
        return CacheLines.load(routes, 0, operationCount)
                + CacheLines.load(input.positions, firstIndex, firstIndex + operationCount);
    }

    /** Loads what adding the REMOTE operations to the graph reads. The caller must consume the result. */
    long loadRemoteOperations() {
        long sum = CacheLines.load(routes, 0, operationCount)
                + CacheLines.load(input.positions, firstIndex, firstIndex + operationCount)
                + CacheLines.load(input.historySlots, firstIndex, firstIndex + operationCount)
                + CacheLines.load(packedParticipants, 0, operationCount)
                + CacheLines.load(descriptors, 0, operationCount)
                + CacheLines.load(checkStarts, 0, operationCount)
                + CacheLines.load(checks.order, 0, checkStarts[operationCount]);
        for (int shard = 0; shard < checks.regions.shardCount; shard++) {
            sum += checks.loadAmounts(shard)
                    + CacheLines.load(checks.handles, checks.regions.getStart(shard), checks.regions.getLimit(shard));
        }
        return sum;
    }

    void decode(int newFirstIndex, int count) {
        firstIndex = newFirstIndex;
        operationCount = count;
        if (count > routes.length) {
            growOperations(count);
        }
        while (!tryDecode()) {
            checks = new PlanChecks(checks.regions.shardCount, 2 * checks.regions.getRegionCapacity());
        }
    }

    void writeRecords(History history) {
        for (int index = firstIndex; index < firstIndex + operationCount; index++) {
            history.write(input.historySlots[index], input.bytes, input.payloadOffsets[index]);
        }
    }

    private void growOperations(int count) {
        idRegions = new PlanRegions(idRegions.shardCount, count);
        idHashes = new long[idRegions.getCapacity()];
        idFields = new long[ID_FIELD_COUNT * idRegions.getCapacity()];
        idOperations = new int[idRegions.getCapacity()];
        int capacity = idRegions.getRegionCapacity();
        routes = new byte[capacity];
        isRepeat = new boolean[capacity];
        isPending = new boolean[capacity];
        originalPositions = new long[capacity];
        hasSameContent = new boolean[capacity];
        packedParticipants = new long[capacity];
        descriptors = new int[capacity];
        checkStarts = new int[capacity + 1];
    }

    /** Returns false if the checks might not fit in one region. */
    private boolean tryDecode() {
        hasOnlyTransfers = true;
        checks.regions.clear();
        idRegions.clear();
        var reader = new ByteReader(input.bytes);
        int checkCount = 0;
        for (int operation = 0; operation < operationCount; operation++) {
            long principal = wrapPayload(operation, reader).readVarint();
            OperationCodec.decode(reader, decoded);
            if (checkCount + decoded.legCount + decoded.conditionCount >= checks.regions.getRegionCapacity()) {
                return false;
            }
            long idSpace = IdKeys.getSpace(principal, decoded);
            long idLow = IdKeys.getLow(decoded);
            long idHash = idKeys.hashKey(idSpace, decoded.idHigh, idLow);
            int idIndex = idRegions.allocateIndex(IdChecker.getShard(idHash, idRegions.shardCount));
            idHashes[idIndex] = idHash;
            idFields[ID_FIELD_COUNT * idIndex] = idSpace;
            idFields[ID_FIELD_COUNT * idIndex + 1] = decoded.idHigh;
            idFields[ID_FIELD_COUNT * idIndex + 2] = idLow;
            idOperations[idIndex] = operation;
            describeOperation(operation);
            checkCount = switch (decoded.type) {
                case TRANSFER -> planTransfer(operation, checkCount);
                case OPEN_ACCOUNT -> planAccountCheck(operation, checkCount, PlanChecks.OPEN, decoded.openingBalance);
                case UPDATE_ACCOUNT -> planAccountCheck(operation, checkCount, PlanChecks.UPDATE, 0);
                case CREATE_LEDGER -> planCreation(checkCount);
            };
            checkStarts[operation + 1] = checkCount;
        }
        return true;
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
        // Only the node thread may store the outcome of a replayed record.
        if (knownOutcome != Outcome.UNDECIDED || input.inHistory) {
            route = knownOutcome == Outcome.COMMITTED ? DIRECT : GENERAL;
        }
        if (input.timesMillis[firstIndex + operation] * 1000 >= decoded.expiresAtMicros) {
            descriptor |= EXPIRED_FLAG;
            route = REJECTED;
        }
        descriptors[operation] = descriptor;
        routes[operation] = route;
        isRepeat[operation] = false;
        isPending[operation] = false;
    }

    /** Adds the checks from orderIndex on, and returns the next order index. */
    private int planTransfer(int operation, int orderIndex) {
        int next = orderIndex;
        // Conditions come first in an account's queue, because they see the balance before the transfer.
        for (int condition = 0; condition < decoded.conditionCount; condition++) {
            if (decoded.conditionLedgers[condition] == ledger) {
                int rank = Rank.FIRST_CONDITION + condition;
                long account = decoded.conditionAccounts[condition];
                int check = checks.addCheck(next++, operation, PlanChecks.CONDITION, rank, account, 0);
                checks.setParameters(check, decoded.conditionMinimums[condition], decoded.conditionMaximums[condition]);
            }
        }
        // A branch on each leg's ledger would be unpredictable.
        long localLegs = 0;
        for (int leg = 0; leg < decoded.legCount; leg++) {
            localLegs |= ((decoded.legLedgers[leg] ^ ledger) - 1L) >>> 63 << leg;
        }
        for (int firstLeg = next; localLegs != 0; localLegs &= localLegs - 1) {
            planLeg(operation, Long.numberOfTrailingZeros(localLegs), firstLeg, next++);
        }
        return next;
    }

    private void planLeg(int operation, int leg, int firstLegIndex, int orderIndex) {
        long account = decoded.legAccounts[leg];
        for (int earlier = firstLegIndex; earlier < orderIndex; earlier++) {
            if (checks.accounts[checks.order[earlier]] == account) {
                // Validation guarantees that the final net fits, so a wrapped partial sum is harmless.
                checks.amounts[checks.order[earlier]] += decoded.legAmounts[leg];
                checks.addCheck(orderIndex, operation, PlanChecks.NETTED_LEG, Rank.FIRST_LEG + leg, account, 0);
                return;
            }
        }
        checks.addCheck(orderIndex, operation, PlanChecks.LEG, Rank.FIRST_LEG + leg, account, decoded.legAmounts[leg]);
    }

    private int planAccountCheck(int operation, int orderIndex, int kind, long amount) {
        hasOnlyTransfers = false;
        descriptors[operation] |= kind == PlanChecks.OPEN ? OPEN_FLAG : 0;
        int check = checks.addCheck(orderIndex, operation, kind, Rank.ACCOUNT, decoded.account, amount);
        checks.setParameters(check, decoded.overdraftLimit, decoded.state);
        return orderIndex + 1;
    }

    private int planCreation(int orderIndex) {
        hasOnlyTransfers = false;
        var createdCode = new String(decoded.text, 0, decoded.textLength, StandardCharsets.UTF_8);
        if (!createdCode.equals(ledgerCode)) {
            throw new IllegalStateException("the log created ledger index=%d as %s, but the configuration names it %s"
                    .formatted(ledger, createdCode, ledgerCode));
        }
        return orderIndex;
    }
}
