package com.hexmoor.protocol.model;

import org.jspecify.annotations.Nullable;

/** Changes an account's overdraftLimit, state or both; null leaves a field unchanged. */
public record AccountUpdate(
        TransferId id,
        String ledger,
        long account,
        @Nullable Long overdraftLimit,
        @Nullable AccountState state) implements LedgerOperation {
    public AccountUpdate {
        ledger = LedgerCodes.normalize(ledger);
    }
}
