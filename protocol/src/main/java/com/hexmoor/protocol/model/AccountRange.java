package com.hexmoor.protocol.model;

/** The accounts firstAccount to lastAccount, inclusive, of one ledger: one part of a token's scope. */
public record AccountRange(String ledger, long firstAccount, long lastAccount) {
    /** As a ledger: every ledger, including those that are added later. */
    public static final String EVERY_LEDGER = "*";

    public AccountRange {
        ledger = LedgerCodes.normalize(ledger);
    }

    public static AccountRange ofLedger(String ledger) {
        return new AccountRange(ledger, 0, Long.MAX_VALUE);
    }
}
