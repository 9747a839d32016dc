package com.hexmoor.protocol.codec;

import com.hexmoor.protocol.effect.ClaimedKey;
import org.jspecify.annotations.Nullable;

/** A ledger's first operation. Its content is the ledger's code. */
final class LedgerCreationDefinition extends SingleLedgerDefinition {
    LedgerCreationDefinition() {
        super(4, ClaimedKey.LEDGER, Privilege.SYSTEM);
    }

    @Override
    void encodeContent(Operation operation, ByteWriter out) {
        OperationFields.writeText(operation, out);
    }

    @Override
    void decodeContent(int ledger, ByteReader in, Operation operation) {
        OperationFields.readText(in, operation.resetLedgerCreation(ledger, ""));
    }

    @Override
    boolean updatesAccount() {
        return false;
    }

    @Override
    @Nullable
    String findInvalidValue(Operation operation) {
        return null;
    }
}
