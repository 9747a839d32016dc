package com.hexmoor.protocol.effect;

/** The key that an operation claims on each of its ledgers. Only the first operation that claims a key takes effect. */
public enum ClaimedKey {
    /** The submitting principal and the operation's id. */
    ID,
    /** The account's number, whoever the principal is. */
    ACCOUNT,
    /** The one key of the ledger itself. */
    LEDGER,
    /** The position of the hold that the operation resolves, whoever the principal is. */
    HOLD
}
