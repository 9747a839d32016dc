package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.storage.History;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** A run of consecutive operations, decoded into their checks on one ledger. One worker decodes each plan. */
final class Plan {
    byte[] bytes = new byte[0];
    PlannedOperation[] operations = new PlannedOperation[0];
    int operationCount;
    PlannedCheck[] checks = new PlannedCheck[0];
    int checkCount;

    /** For each shard, the indexes of its checks. */
    final IntArrayList[] checksByShard;

    /** For each shard, the indexes of the operations whose ids its worker checks. */
    final IntArrayList[] idsByShard;

    private final int ledger;
    private final String ledgerCode;
    private final IdKeys idKeys;
    private final Operation decoded = new Operation();
    private final ByteReader reader = new ByteReader();

    Plan(int ledger, String ledgerCode, IdKeys idKeys, int shardCount) {
        this.ledger = ledger;
        this.ledgerCode = ledgerCode;
        this.idKeys = idKeys;
        checksByShard = new IntArrayList[shardCount];
        idsByShard = new IntArrayList[shardCount];
        Arrays.setAll(checksByShard, shard -> new IntArrayList());
        Arrays.setAll(idsByShard, shard -> new IntArrayList());
    }

    PlannedOperation addOperation() {
        if (operationCount == operations.length) {
            PlannedOperation[] old = operations;
            operations = new PlannedOperation[Math.max(8, old.length * 2)];
            Arrays.setAll(operations, index -> index < old.length ? old[index] : new PlannedOperation());
        }
        return operations[operationCount++];
    }

    void decode() {
        checkCount = 0;
        for (int shard = 0; shard < checksByShard.length; shard++) {
            checksByShard[shard].clear();
            idsByShard[shard].clear();
        }
        for (int index = 0; index < operationCount; index++) {
            decodeOperation(index, operations[index]);
        }
    }

    void writeRecords(History history) {
        for (int index = 0; index < operationCount; index++) {
            PlannedOperation operation = operations[index];
            history.write(
                    operation.location,
                    operation.position,
                    operation.timeMillis,
                    bytes,
                    operation.payloadOffset,
                    operation.payloadLength);
        }
    }

    private void decodeOperation(int operationIndex, PlannedOperation operation) {
        long principal = reader.wrap(bytes, operation.payloadOffset, operation.payloadLength)
                .readVarint();
        operation.bodyOffset = reader.getOffset();
        OperationCodec.decode(reader, decoded);
        operation.type = decoded.type;
        operation.shape = OperationCodec.getShape(decoded);
        operation.multiLedger = decoded.participantCount > 1;
        operation.idRank = decoded.findParticipant(ledger);
        operation.idHash = idKeys.hashKey(principal, decoded);
        idsByShard[IdChecker.getShard(operation.idHash, idsByShard.length)].addInt(operationIndex);
        operation.expired = operation.timeMillis * 1000 >= decoded.expiresAtMicros;
        operation.needsDecision =
                operation.multiLedger || operation.expired || operation.knownOutcome != Outcome.UNDECIDED;
        operation.nettedLegs = 0;
        operation.originalLocation = PlannedOperation.UNCLAIMED;
        operation.firstCheck = checkCount;
        if (decoded.type == Operation.TRANSFER) {
            planTransfer(operationIndex, operation);
        } else {
            planAdministration(operationIndex);
        }
        operation.checkLimit = checkCount;
    }

    private void planTransfer(int operationIndex, PlannedOperation operation) {
        // Conditions come first in an account's queue, because they see the balance before the transfer.
        for (int condition = 0; condition < decoded.conditionCount; condition++) {
            if (decoded.conditionLedgers[condition] == ledger) {
                PlannedCheck check = addCheck(
                        operationIndex,
                        PlannedCheck.CONDITION,
                        Rank.FIRST_CONDITION + condition,
                        decoded.conditionAccounts[condition],
                        0);
                check.minimum = decoded.conditionMinimums[condition];
                check.maximum = decoded.conditionMaximums[condition];
                check.code = Outcome.CONDITION_FAILED;
            }
        }
        int firstLegCheck = checkCount;
        for (int leg = 0; leg < decoded.legCount; leg++) {
            if (decoded.legLedgers[leg] != ledger) {
                continue;
            }
            long account = decoded.legAccounts[leg];
            int earlier = firstLegCheck;
            while (earlier < checkCount && checks[earlier].account != account) {
                earlier++;
            }
            if (earlier < checkCount) {
                // Validation guarantees that the final net fits, so a wrapped partial sum is harmless.
                checks[earlier].amount += decoded.legAmounts[leg];
                operation.nettedLegs |= 1L << leg;
            } else {
                addCheck(operationIndex, PlannedCheck.LEG, Rank.FIRST_LEG + leg, account, decoded.legAmounts[leg]);
            }
        }
    }

    private void planAdministration(int operationIndex) {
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
                operationIndex,
                opens ? PlannedCheck.OPEN : PlannedCheck.UPDATE,
                Rank.ACCOUNT,
                decoded.account,
                opens ? decoded.openingBalance : 0);
        check.overdraftLimit = decoded.overdraftLimit;
        check.state = decoded.state;
    }

    private PlannedCheck addCheck(int operationIndex, int kind, int rank, long account, long amount) {
        if (checkCount == checks.length) {
            PlannedCheck[] old = checks;
            checks = new PlannedCheck[Math.max(16, old.length * 2)];
            Arrays.setAll(checks, index -> index < old.length ? old[index] : new PlannedCheck());
        }
        PlannedCheck check = checks[checkCount++];
        check.operationIndex = operationIndex;
        check.kind = kind;
        check.rank = rank;
        check.account = account;
        check.amount = amount;
        check.shard = AccountShard.getShard(account, checksByShard.length);
        checksByShard[check.shard].addInt(checkCount - 1);
        return check;
    }
}
