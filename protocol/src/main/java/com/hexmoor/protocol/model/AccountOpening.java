package com.hexmoor.protocol.model;

/** Opens an account. Repeating it with the same values is harmless. */
public record AccountOpening(String ledger, long account, long openingBalance, long overdraftLimit, AccountState state)
        implements LedgerOperation {
    public AccountOpening {
        ledger = LedgerCodes.normalize(ledger);
    }

    public AccountOpening(String ledger, long account, long openingBalance, long overdraftLimit) {
        this(ledger, account, openingBalance, overdraftLimit, AccountState.OPEN);
    }
}
