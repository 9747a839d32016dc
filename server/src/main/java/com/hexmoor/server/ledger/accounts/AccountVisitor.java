package com.hexmoor.server.ledger.accounts;

/** Receives accounts one at a time, in no particular order. */
@FunctionalInterface
public interface AccountVisitor {
    void visitAccount(long number, long balance, long overdraftLimit, int state);
}
