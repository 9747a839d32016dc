package com.hexmoor.server.scheduling.rules;

import com.hexmoor.protocol.codec.Operation;

/** What an update can change: an account's overdraft limit and its state. */
public record AccountTerms(long overdraftLimit, int state) {
    public static final AccountTerms DEFAULT = new AccountTerms(0, Operation.STATE_OPEN);

    /** Returns the terms after an update, whose values may each be UNCHANGED. */
    public AccountTerms applyUpdate(long newOverdraftLimit, int newState) {
        return new AccountTerms(
                newOverdraftLimit == Operation.UNCHANGED ? overdraftLimit : newOverdraftLimit,
                newState == Operation.UNCHANGED ? state : newState);
    }
}
