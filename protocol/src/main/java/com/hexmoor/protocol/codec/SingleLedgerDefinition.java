package com.hexmoor.protocol.codec;

import com.hexmoor.protocol.effect.ClaimedKey;

/** A kind of operation whose encoding starts with its tag and its only ledger. */
abstract class SingleLedgerDefinition extends OperationDefinition {
    SingleLedgerDefinition(int tag, ClaimedKey claimedKey, Privilege requiredPrivilege) {
        super(tag, claimedKey, requiredPrivilege);
    }

    abstract void encodeContent(Operation operation, ByteWriter out);

    abstract void decodeContent(int ledger, ByteReader in, Operation operation);

    @Override
    final void encode(Operation operation, ByteWriter out) {
        encodeContent(operation, out.writeByte(tag).writeVarint(operation.participants[0]));
    }

    @Override
    final void decode(int encodedTag, ByteReader in, Operation operation) {
        decodeContent(in.readVarintAsInt(), in, operation);
        operation.collectParticipants();
    }

    @Override
    final int decodeParticipants(int encodedTag, ByteReader in, int[] participants) {
        participants[0] = in.readVarintAsInt();
        return 1;
    }
}
