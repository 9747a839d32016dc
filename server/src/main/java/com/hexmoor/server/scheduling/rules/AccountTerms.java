package com.hexmoor.server.scheduling.rules;

import com.hexmoor.protocol.codec.Operation;

/** What an update can change: an account's overdraft limit and its state. */
public record AccountTerms(long overdraftLimit, int state) {
    /** Returns the terms after an update, whose values may each be UNCHANGED. */
    public AccountTerms applyUpdate(long newOverdraftLimit, int newState) {
        return new AccountTerms(
                newOverdraftLimit == Operation.UNCHANGED ? overdraftLimit : newOverdraftLimit,
                newState == Operation.UNCHANGED ? state : newState);
    }

    /** Encodes the terms that a committed update replaced, for the history. Their state is never closed. */
    public long encode() {
        return overdraftLimit | (state == Operation.STATE_FROZEN ? Long.MIN_VALUE : 0);
    }

    public static AccountTerms decode(long encoded) {
        return new AccountTerms(encoded & Long.MAX_VALUE, encoded < 0 ? Operation.STATE_FROZEN : Operation.STATE_OPEN);
    }
}
