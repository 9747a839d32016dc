package com.hexmoor.server.ledger.accounts;

import com.hexmoor.protocol.codec.AccountRecord;

/** Receives accounts one at a time, in no particular order. */
@FunctionalInterface
public interface AccountVisitor {
    void visitAccount(AccountRecord account);

    /** Returns true while a scan should pause, because the accounts that it has passed still take too much memory. */
    default boolean isBacklogged() {
        return false;
    }
}
