package com.hexmoor.protocol.codec;

import com.hexmoor.protocol.effect.ClaimedKey;
import com.hexmoor.protocol.effect.HoldEffect;
import org.jspecify.annotations.Nullable;

/**
 * Posts, voids or expires a hold. It repeats the hold's id, legs, reference and terms. Execution checks that the hold is open, but
 * not who may resolve it, so only a gateway may create one.
 *
 * <pre>
 * resolution: tag, a hold after its tag, varint hold position, varint partial amount
 * </pre>
 */
final class ResolutionDefinition extends HoldDefinition {
    final HoldState requestedState;

    ResolutionDefinition(int tag, HoldState requestedState) {
        super(tag, ClaimedKey.HOLD, Privilege.SYSTEM);
        this.requestedState = requestedState;
    }

    @Override
    void encode(Operation operation, ByteWriter out) {
        super.encode(operation, out);
        out.writeVarint(operation.holdPosition).writeVarint(operation.partialAmount);
    }

    @Override
    void decode(int encodedTag, ByteReader in, Operation operation) {
        super.decode(encodedTag, in, operation);
        operation.convertToResolution(requestedState, in.readVarint(), in.readVarint());
    }

    @Override
    HoldEffect getHoldEffect(Operation operation) {
        return requestedState == HoldState.POSTED && !operation.isOverdue() ? HoldEffect.POST : HoldEffect.RELEASE;
    }

    @Override
    @Nullable
    String findInvalidValue(Operation operation) {
        long amount = operation.partialAmount;
        if (amount != 0 && (requestedState != HoldState.POSTED || operation.legCount != 2)) {
            return "amount=" + amount + " is allowed only in a post of a hold with two legs";
        }
        if (amount != 0 && (amount < 0 || amount >= Math.abs(operation.legAmounts[0]))) {
            return "amount=" + amount + " is outside [1, " + Math.abs(operation.legAmounts[0]) + "]";
        }
        return super.findInvalidValue(operation);
    }
}
