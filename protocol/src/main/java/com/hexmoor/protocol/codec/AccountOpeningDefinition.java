package com.hexmoor.protocol.codec;

import com.hexmoor.protocol.effect.ClaimedKey;
import org.jspecify.annotations.Nullable;

/** Opens an account. Its content is the account, the opening balance, the overdraft limit and the state. */
final class AccountOpeningDefinition extends SingleLedgerDefinition {
    AccountOpeningDefinition() {
        super(2, ClaimedKey.ACCOUNT, Privilege.ADMIN);
    }

    @Override
    void encodeContent(Operation operation, ByteWriter out) {
        out.writeVarint(operation.account)
                .writeSignedVarint(operation.openingBalance)
                .writeVarint(operation.overdraftLimit)
                .writeByte(operation.state);
    }

    @Override
    void decodeContent(int ledger, ByteReader in, Operation operation) {
        operation.resetOpening(ledger, in.readVarint(), in.readSignedVarint(), in.readVarint(), in.readByte());
    }

    @Override
    boolean updatesAccount() {
        return false;
    }

    @Override
    @Nullable
    String findInvalidValue(Operation operation) {
        String defect = OperationFields.findInvalidAccountValue(operation, 0);
        if (defect == null && operation.state == Operation.STATE_CLOSED && operation.openingBalance != 0) {
            return "a closed account needs a zero balance, not " + operation.openingBalance;
        }
        return defect;
    }
}
