package com.hexmoor.protocol.model;

/**
 * Inclusive bounds that an account's balance must meet before a transfer.
 *
 * @param minBalance Long.MIN_VALUE for no minimum
 * @param maxBalance Long.MAX_VALUE for no maximum
 */
public record Condition(String ledger, long account, long minBalance, long maxBalance) {
    public Condition {
        ledger = LedgerCodes.normalize(ledger);
    }

    public static Condition requireMinBalance(String ledger, long account, long minBalance) {
        return new Condition(ledger, account, minBalance, Long.MAX_VALUE);
    }

    public static Condition requireMaxBalance(String ledger, long account, long maxBalance) {
        return new Condition(ledger, account, Long.MIN_VALUE, maxBalance);
    }
}
