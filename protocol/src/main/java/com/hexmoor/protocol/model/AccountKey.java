package com.hexmoor.protocol.model;

/** The name of an account. */
public record AccountKey(String ledger, long account) {
    public AccountKey {
        ledger = LedgerCodes.normalize(ledger);
    }

    @Override
    public String toString() {
        return ledger + ":" + account;
    }
}
