package com.hexmoor.protocol.codec;

import com.hexmoor.protocol.effect.ClaimedKey;
import org.jspecify.annotations.Nullable;

/** Changes an account's terms. Its content is the id, the account, the overdraft limit and the state. */
final class AccountUpdateDefinition extends SingleLedgerDefinition {
    AccountUpdateDefinition() {
        super(3, ClaimedKey.ID, Privilege.ADMIN);
    }

    @Override
    void encodeContent(Operation operation, ByteWriter out) {
        out.writeLong(operation.idHigh)
                .writeLong(operation.idLow)
                .writeVarint(operation.account)
                .writeSignedVarint(operation.overdraftLimit)
                .writeSignedVarint(operation.state);
    }

    @Override
    void decodeContent(int ledger, ByteReader in, Operation operation) {
        operation.resetUpdate(in.readLong(), in.readLong(), ledger, in.readVarint(), in.readSignedVarint(), (int)
                in.readSignedVarint());
    }

    @Override
    boolean updatesAccount() {
        return true;
    }

    @Override
    @Nullable
    String findInvalidValue(Operation operation) {
        return OperationFields.findInvalidAccountValue(operation, Operation.UNCHANGED);
    }
}
