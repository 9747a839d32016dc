package com.hexmoor.protocol.model;

/**
 * An account as of one position.
 *
 * @param held the sum of the account's debits in open holds, which balance still includes
 */
public record Account(String ledger, long account, long balance, long overdraftLimit, AccountState state, long held) {
    /** Creates an account that has no debit in an open hold. */
    public Account(String ledger, long account, long balance, long overdraftLimit, AccountState state) {
        this(ledger, account, balance, overdraftLimit, state, 0);
    }

    /** Returns the amount that funds checks and min_balance read. */
    public long available() {
        return balance - held;
    }
}
