package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.TransferDefinition;
import com.hexmoor.protocol.codec.Varints;
import com.hexmoor.server.ledger.engine.state.PlanChecks;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.PendingSums;
import com.hexmoor.server.scheduling.Rank;

/**
 * Decodes <i>ordinary</i> transfers straight into a plan, and skips their legs on other ledgers. Their net amounts
 * on this ledger's accounts are ones that {@link PendingSums} can hold.
 */
final class OrdinaryTransfers {
    private static final int ID_BYTES = 2 * Long.BYTES;
    private static final int PAIR_SHAPE = OperationCodec.packShape(1, 2, 0);

    private OrdinaryTransfers() {}

    /** Returns false if the operation is not ordinary, and must be decoded again. */
    static boolean tryDecode(Plan plan, int operation) {
        byte[] bytes = plan.input.bytes;
        int offset = plan.input.payloadOffsets[plan.firstIndex + operation];
        long principal = Varints.decodeShort(bytes, offset);
        offset = Varints.findShortEnd(bytes, offset);
        return bytes[offset] == TransferDefinition.PAIR_TAG
                ? tryDecodePair(plan, operation, principal, bytes, Varints.findShortEnd(bytes, offset + 1))
                : bytes[offset] == TransferDefinition.TAG
                        && tryDecodeTransfer(plan, operation, principal, bytes, offset + 1);
    }

    private static boolean tryDecodePair(Plan plan, int operation, long principal, byte[] bytes, int idOffset) {
        int secondOffset = Varints.findEnd(bytes, idOffset + ID_BYTES);
        long firstAccount = Varints.decode(bytes, idOffset + ID_BYTES);
        long secondAccount = Varints.decode(bytes, secondOffset);
        long amount = Varints.decodeSigned(bytes, Varints.findEnd(bytes, secondOffset));
        if (firstAccount == secondAccount || !PendingSums.isSummable(amount)) {
            return false;
        }
        decodeId(plan, operation, principal, bytes, idOffset);
        int check = plan.getCheckStart(operation);
        plan.reserveChecks(check + 2);
        plan.checks.setOrdinaryLeg(check, Rank.FIRST_LEG, firstAccount, amount, false);
        plan.checks.setOrdinaryLeg(check + 1, Rank.FIRST_LEG + 1, secondAccount, -amount, false);
        plan.describeOperation(operation, PAIR_SHAPE, 0, Plan.ORDINARY_FLAG, Plan.DIRECT, check + 2);
        return true;
    }

    private static boolean tryDecodeTransfer(Plan plan, int operation, long principal, byte[] bytes, int startOffset) {
        int participantCount = bytes[startOffset];
        int offset = startOffset + 1;
        long packedParticipants = 0;
        int idRank = 0;
        for (int index = 0; index < participantCount; index++) {
            long ledger = Varints.decodeShort(bytes, offset);
            offset = Varints.findShortEnd(bytes, offset);
            packedParticipants |=
                    index < Decision.MAX_PACKED_PARTICIPANTS ? ledger << (index * Decision.PACKED_LEDGER_BITS) : 0;
            idRank |= index & (int) (((ledger ^ plan.ledger) - 1) >> 63);
        }
        int legCount = bytes[offset + ID_BYTES];
        int encodedFlags = bytes[offset + ID_BYTES + 1];
        int conditionCount = encodedFlags & TransferDefinition.CONDITION_COUNT_MASK;
        decodeId(plan, operation, principal, bytes, offset);
        offset += ID_BYTES + 2;

        // The conditions follow the legs in the encoding, but precede them among the checks.
        int firstLeg = plan.getCheckStart(operation) + conditionCount;
        int check = firstLeg;
        plan.reserveChecks(check + legCount);
        PlanChecks checks = plan.checks;
        boolean awaitsOtherLedgers = participantCount > 1 && !plan.isRecord(operation);
        long accountFilter = 0;
        long legAmount = 0;
        for (int leg = 0; leg < legCount; leg++) {
            int header = bytes[offset] & 0xFF;
            int accountOffset = offset + 1;
            offset = Varints.findEnd(bytes, accountOffset);
            legAmount = -legAmount;
            if ((header & TransferDefinition.NEGATES_PREVIOUS) == 0) {
                legAmount = Varints.decodeSigned(bytes, offset);
                offset = Varints.findEnd(bytes, offset);
            }
            if ((header & ~TransferDefinition.NEGATES_PREVIOUS) == idRank) {
                long account = Varints.decode(bytes, accountOffset);
                long amount = legAmount;
                int earlier = (accountFilter >>> account & 1) == 0 ? -1 : checks.findAccount(account, firstLeg, check);
                accountFilter |= 1L << account;
                if (earlier < 0) {
                    checks.setOrdinaryLeg(check++, Rank.FIRST_LEG + leg, account, amount, awaitsOtherLedgers);
                } else {
                    amount = checks.netLeg(check++, Rank.FIRST_LEG + leg, earlier, amount);
                }
                if (!PendingSums.isSummable(amount)) {
                    return false;
                }
            }
        }
        if (conditionCount > 0) {
            int conditionLimit = firstLeg - conditionCount;
            for (int condition = 0; condition < conditionCount; condition++) {
                boolean isLocal = bytes[offset] == idRank;
                offset = decodeCondition(checks, conditionLimit, Rank.FIRST_CONDITION + condition, bytes, offset + 1);
                conditionLimit += isLocal ? 1 : 0;
            }
            check = checks.moveLegs(firstLeg, check, conditionLimit);
        }

        boolean hasExpiry = (encodedFlags & TransferDefinition.HAS_EXPIRY) != 0;
        plan.packedParticipants[operation] = packedParticipants;
        plan.describeOperation(
                operation,
                OperationCodec.packShape(participantCount, legCount, conditionCount),
                idRank,
                Plan.ORDINARY_FLAG | (hasExpiry ? plan.getExpiryFlag(operation, Bytes.getLong(bytes, offset)) : 0),
                participantCount > 1 ? Plan.REMOTE : Plan.DIRECT,
                check);
        return true;
    }

    /** Sets check to the condition whose account is at offset, and returns the offset after it. */
    private static int decodeCondition(PlanChecks checks, int check, int rank, byte[] bytes, int offset) {
        int minimumOffset = Varints.findEnd(bytes, offset);
        int maximumOffset = Varints.findEnd(bytes, minimumOffset);
        checks.setCheck(check, PlanChecks.CONDITION, rank, Varints.decode(bytes, offset), 0);
        checks.setParameters(
                check, Varints.decodeSigned(bytes, minimumOffset), Varints.decodeSigned(bytes, maximumOffset));
        return Varints.findEnd(bytes, maximumOffset);
    }

    private static void decodeId(Plan plan, int operation, long principal, byte[] bytes, int offset) {
        plan.setId(operation, principal, Bytes.getLong(bytes, offset), Bytes.getLong(bytes, offset + Long.BYTES));
    }
}
