package com.hexmoor.protocol.codec;

import com.hexmoor.protocol.effect.ClaimedKey;
import org.jspecify.annotations.Nullable;

/** An admin's operation with legs, conditions or both, whose encoding shares nothing with a transfer's. */
final class TrialDefinition extends OperationDefinition {
    TrialDefinition() {
        super(99, ClaimedKey.ID, Privilege.ADMIN);
    }

    @Override
    void encode(Operation operation, ByteWriter out) {
        out.writeByte(tag).writeByte(operation.participantCount);
        for (int index = 0; index < operation.participantCount; index++) {
            out.writeVarint(operation.participants[index]);
        }
        out.writeByte(operation.conditionCount).writeByte(operation.legCount);
        out.writeSignedVarint(operation.idHigh).writeSignedVarint(operation.idLow);
        for (int index = 0; index < operation.conditionCount; index++) {
            out.writeVarint(operation.conditionLedgers[index]).writeVarint(operation.conditionAccounts[index]);
            out.writeSignedVarint(operation.conditionMinimums[index]).writeSignedVarint(operation.conditionMaximums[index]);
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            out.writeVarint(operation.legLedgers[leg]).writeVarint(operation.legAccounts[leg]).writeSignedVarint(operation.legAmounts[leg]);
        }
    }

    @Override
    void decode(int encodedTag, ByteReader in, Operation operation) {
        decodeParticipants(encodedTag, in, operation.participants);
        int conditionCount = OperationFields.checkCount(in.readByte(), Operation.MAX_CONDITIONS);
        int legCount = OperationFields.checkCount(in.readByte(), Operation.MAX_LEGS);
        operation.resetTransfer(in.readSignedVarint(), in.readSignedVarint()).type = OperationKind.TRIAL;
        for (int index = 0; index < conditionCount; index++) {
            operation.addCondition(in.readVarintAsInt(), in.readVarint(), in.readSignedVarint(), in.readSignedVarint());
        }
        for (int leg = 0; leg < legCount; leg++) {
            operation.addLeg(in.readVarintAsInt(), in.readVarint(), in.readSignedVarint());
        }
        operation.collectParticipants();
    }

    @Override
    int decodeParticipants(int encodedTag, ByteReader in, int[] participants) {
        int count = OperationFields.checkCount(in.readByte(), participants.length);
        for (int index = 0; index < count; index++) {
            participants[index] = in.readVarintAsInt();
        }
        return count;
    }

    @Override
    boolean updatesAccount() {
        return false;
    }

    @Override
    @Nullable
    String findInvalidValue(Operation operation) {
        return operation.checksBalances() ? null : "a trial needs a leg or a condition";
    }
}
