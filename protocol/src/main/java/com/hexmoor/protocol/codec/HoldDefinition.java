package com.hexmoor.protocol.codec;

import com.hexmoor.protocol.effect.ClaimedKey;
import com.hexmoor.protocol.effect.HoldEffect;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the legs of a transfer until a resolution.
 *
 * <pre>
 * hold: tag, a transfer's general form after its tag, until, resolver length byte, resolver
 * </pre>
 */
class HoldDefinition extends OperationDefinition {

    HoldDefinition() {
        this(6, ClaimedKey.ID, Privilege.TRANSFER);
    }

    HoldDefinition(int tag, ClaimedKey claimedKey, Privilege requiredPrivilege) {
        super(tag, claimedKey, requiredPrivilege);
    }

    @Override
    void encode(Operation operation, ByteWriter out) {
        TransferDefinition.encodeGeneralForm(operation, out.writeByte(tag));
        out.writeLong(operation.holdUntilMicros).writeSizedBytes(operation.resolver.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    void decode(int encodedTag, ByteReader in, Operation operation) {
        TransferDefinition.decodeGeneralForm(in, operation);
        long untilMicros = in.readLong();
        int length = OperationFields.checkCount(in.readCount(), Operation.MAX_RESOLVER_BYTES);
        operation.convertToHold(
                untilMicros, new String(in.getArray(), in.skip(length), length, StandardCharsets.UTF_8));
    }

    @Override
    final int decodeParticipants(int encodedTag, ByteReader in, int[] participants) {
        return TransferDefinition.readParticipants(encodedTag, in, participants);
    }

    @Override
    final boolean updatesAccount() {
        return false;
    }

    @Override
    HoldEffect getHoldEffect(Operation operation) {
        return HoldEffect.RESERVE;
    }

    @Override
    @Nullable
    String findInvalidValue(Operation operation) {
        if (operation.legCount < 2 || operation.legCount > Operation.MAX_HOLD_LEGS) {
            return "legs has " + operation.legCount + " elements; a hold needs 2 to " + Operation.MAX_HOLD_LEGS;
        }
        if (!isValidResolver(operation.resolver)) {
            return "hold.resolver must have 1-64 letters, digits or ._@:/- and start with a letter or digit";
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            long netAmount = operation.sumAccountLegs(leg);
            if (netAmount == 0
                    || netAmount < -Operation.MAX_RESERVED_AMOUNT
                    || netAmount > Operation.MAX_RESERVED_AMOUNT) {
                return "the account of legs[" + leg + "] has the net amount " + netAmount
                        + "; in a hold its magnitude must be from 1 to 2^61";
            }
        }
        return null;
    }

    /** It runs for every hold and resolution, so it is no regular expression. */
    private static boolean isValidResolver(String name) {
        for (int index = 0; index < name.length(); index++) {
            char character = name.charAt(index);
            boolean isAlphanumeric = character < 128 && Character.isLetterOrDigit(character);
            if (!isAlphanumeric && (index == 0 || "._@:/-".indexOf(character) < 0)) {
                return false;
            }
        }
        return name.length() <= Operation.MAX_RESOLVER_BYTES;
    }
}
