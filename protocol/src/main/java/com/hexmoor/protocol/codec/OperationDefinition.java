package com.hexmoor.protocol.codec;

import com.hexmoor.protocol.effect.ClaimedKey;
import com.hexmoor.protocol.effect.HoldEffect;
import org.jspecify.annotations.Nullable;

/** Everything that is particular to one kind of operation. A subclass has no mutable state. */
abstract class OperationDefinition {
    /** The first byte of the encoding. Stored records depend on it. */
    final int tag;

    final ClaimedKey claimedKey;
    final Privilege requiredPrivilege;

    OperationDefinition(int tag, ClaimedKey claimedKey, Privilege requiredPrivilege) {
        this.tag = tag;
        this.claimedKey = claimedKey;
        this.requiredPrivilege = requiredPrivilege;
    }

    /** Writes the tag, the participants and the content. Equal content must give equal bytes. */
    abstract void encode(Operation operation, ByteWriter out);

    /** Reads what follows encodedTag, and sets the kind and every effect of operation, including its participants. */
    abstract void decode(int encodedTag, ByteReader in, Operation operation);

    /** Reads only the ledgers that follow encodedTag, and returns their count. */
    abstract int decodeParticipants(int encodedTag, ByteReader in, int[] participants);

    abstract boolean updatesAccount();

    HoldEffect getHoldEffect(Operation operation) {
        return HoldEffect.NONE;
    }

    /** Describes the first invalid value, or returns null. The gateway checks the legs and conditions of every kind. */
    abstract @Nullable String findInvalidValue(Operation operation);
}
