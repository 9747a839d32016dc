package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.graph.RecordArrays;
import com.hexmoor.server.storage.History;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A run of consecutive operations, decoded into their checks on one ledger. One worker decodes each plan. */
final class Plan {
    private static final int SHARD_BITS = 3;

    final PlanInput input;
    final PlanShard[] shards;

    // The decoded range of the input.
    int firstIndex;
    int limitIndex;
    boolean hasOnlyTransfers;

    private final int ledger;
    private final String ledgerCode;
    private final IdKeys idKeys;
    private Operation decoded = new Operation();
    private ByteReader reader = new ByteReader();
    private PlannedOperation[] operations = {};

    /** The checks in operation order, each as (its index in its shard << SHARD_BITS | the shard). */
    private int[] checkHandles = {};

    Plan(PlanInput input, int ledger, String ledgerCode, IdKeys idKeys, int shardCount) {
        this.input = input;
        this.ledger = ledger;
        this.ledgerCode = ledgerCode;
        this.idKeys = idKeys;
        shards = new PlanShard[shardCount];
        Arrays.setAll(shards, shard -> new PlanShard());
    }

    PlannedOperation getOperation(int inputIndex) {
        return operations[inputIndex - firstIndex];
    }

    PlannedCheck getCheck(int checkIndex) {
        int handle = checkHandles[checkIndex];
        return shards[handle & ((1 << SHARD_BITS) - 1)].checks[handle >>> SHARD_BITS];
    }

    /**
     * Moves the objects that decoding writes for every operation to the calling thread's allocation buffer. Long-lived
     * ones end up sharing cache lines, and card table lines, with those of other workers.
     */
    void reallocateScratch() {
        decoded = new Operation();
        reader = new ByteReader();
        Arrays.setAll(shards, shard -> shards[shard].reallocate());
    }

    void decode(int newFirstIndex, int newLimitIndex) {
        firstIndex = newFirstIndex;
        limitIndex = newLimitIndex;
        hasOnlyTransfers = true;
        for (PlanShard shard : shards) {
            shard.clear();
        }
        if (limitIndex - firstIndex > operations.length) {
            operations =
                    RecordArrays.growToInclude(operations, limitIndex - firstIndex, index -> new PlannedOperation());
        }
        for (int index = firstIndex, checkCount = 0; index < limitIndex; index++) {
            PlannedOperation operation = getOperation(index);
            operation.firstCheck = checkCount;
            operation.checkLimit = checkCount;
            decodeOperation(index, operation);
            checkCount = operation.checkLimit;
        }
    }

    void writeRecords(History history) {
        for (int index = firstIndex; index < limitIndex; index++) {
            history.write(
                    input.locations[index],
                    input.positions[index],
                    input.timesMillis[index],
                    input.bytes,
                    input.payloadOffsets[index],
                    input.payloadLengths[index]);
        }
    }

    /** Loads the unproven operations and their checks from other cores' caches. The caller must consume the result. */
    long prefetchUnproven() {
        long sum = 0;
        for (int index = firstIndex; index < limitIndex; index++) {
            if (input.isUnproven[index]) {
                PlannedOperation operation = getOperation(index);
                sum += operation.position + operation.nettedLegs;
                for (int checkIndex = operation.firstCheck; checkIndex < operation.checkLimit; checkIndex++) {
                    PlannedCheck check = getCheck(checkIndex);
                    sum += check.read + check.entryHandle;
                }
            }
        }
        return sum;
    }

    private void decodeOperation(int inputIndex, PlannedOperation operation) {
        long principal = reader.wrap(input.bytes, input.payloadOffsets[inputIndex], input.payloadLengths[inputIndex])
                .readVarint();
        operation.bodyOffset = reader.getOffset();
        operation.bodyLength = reader.getRemaining();
        OperationCodec.decode(reader, decoded);
        operation.position = input.positions[inputIndex];
        operation.location = input.locations[inputIndex];
        operation.knownOutcome = input.knownOutcomes[inputIndex];
        operation.type = decoded.type;
        operation.shape = OperationCodec.getShape(decoded);
        operation.multiLedger = decoded.participantCount > 1;
        operation.idRank = decoded.findParticipant(ledger);
        operation.expired = input.timesMillis[inputIndex] * 1000 >= decoded.expiresAtMicros;
        operation.nettedLegs = 0;
        long idHash = idKeys.hashKey(principal, decoded);
        shards[IdChecker.getShard(idHash, shards.length)].addIdClaim(idHash, inputIndex);
        // Only the node thread may store the outcome of a replayed record.
        boolean mayBeProven = operation.knownOutcome == Outcome.COMMITTED
                || (operation.knownOutcome == Outcome.UNDECIDED && !input.inHistory);
        input.isRepeat[inputIndex] = false;
        input.isRejected[inputIndex] = operation.expired;
        input.isUnproven[inputIndex] = operation.multiLedger || operation.expired || !mayBeProven;
        if (decoded.type == Operation.TRANSFER) {
            planTransfer(inputIndex, operation);
        } else {
            hasOnlyTransfers = false;
            planAdministration(inputIndex, operation);
        }
    }

    private void planTransfer(int inputIndex, PlannedOperation operation) {
        // Conditions come first in an account's queue, because they see the balance before the transfer.
        for (int condition = 0; condition < decoded.conditionCount; condition++) {
            if (decoded.conditionLedgers[condition] == ledger) {
                PlannedCheck check = addCheck(
                        operation,
                        inputIndex,
                        PlannedCheck.CONDITION,
                        Rank.FIRST_CONDITION + condition,
                        decoded.conditionAccounts[condition],
                        0);
                check.minimum = decoded.conditionMinimums[condition];
                check.maximum = decoded.conditionMaximums[condition];
                check.code = Outcome.CONDITION_FAILED;
            }
        }
        int firstLegCheck = operation.checkLimit;
        for (int leg = 0; leg < decoded.legCount; leg++) {
            if (decoded.legLedgers[leg] != ledger) {
                continue;
            }
            long account = decoded.legAccounts[leg];
            int earlier = firstLegCheck;
            while (earlier < operation.checkLimit && getCheck(earlier).account != account) {
                earlier++;
            }
            if (earlier < operation.checkLimit) {
                // Validation guarantees that the final net fits, so a wrapped partial sum is harmless.
                getCheck(earlier).amount += decoded.legAmounts[leg];
                operation.nettedLegs |= 1L << leg;
            } else {
                addCheck(
                        operation,
                        inputIndex,
                        PlannedCheck.LEG,
                        Rank.FIRST_LEG + leg,
                        account,
                        decoded.legAmounts[leg]);
            }
        }
    }

    private void planAdministration(int inputIndex, PlannedOperation operation) {
        if (decoded.type == Operation.CREATE_LEDGER) {
            var createdCode = new String(decoded.text, 0, decoded.textLength, StandardCharsets.UTF_8);
            if (!createdCode.equals(ledgerCode)) {
                throw new IllegalStateException(
                        "the log created ledger index=%d as %s, but the configuration names it %s"
                                .formatted(ledger, createdCode, ledgerCode));
            }
            return;
        }
        boolean opens = decoded.type == Operation.OPEN_ACCOUNT;
        PlannedCheck check = addCheck(
                operation,
                inputIndex,
                opens ? PlannedCheck.OPEN : PlannedCheck.UPDATE,
                Rank.ACCOUNT,
                decoded.account,
                opens ? decoded.openingBalance : 0);
        check.overdraftLimit = decoded.overdraftLimit;
        check.state = decoded.state;
    }

    private PlannedCheck addCheck(
            PlannedOperation operation, int inputIndex, int kind, int rank, long account, long amount) {
        int shard = AccountShard.getShard(account, shards.length);
        if (operation.checkLimit == checkHandles.length) {
            checkHandles = Arrays.copyOf(checkHandles, Math.max(16, 2 * checkHandles.length));
        }
        checkHandles[operation.checkLimit++] = shards[shard].checkCount << SHARD_BITS | shard;
        PlannedCheck check = shards[shard].addCheck();
        check.inputIndex = inputIndex;
        check.kind = kind;
        check.rank = rank;
        check.account = account;
        check.amount = amount;
        check.shard = shard;
        check.entryHandle = PlannedCheck.NO_ENTRY;
        return check;
    }
}
