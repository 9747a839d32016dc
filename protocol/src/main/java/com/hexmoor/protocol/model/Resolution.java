package com.hexmoor.protocol.model;

/**
 * A request to post or void a hold.
 *
 * @param ledger any of the hold's ledgers
 * @param hold the hold's position
 * @param transferId the hold's id, which is required because a restore can reuse a position
 * @param amount the part of a two-leg hold to post, or 0 for the whole hold
 */
public record Resolution(String ledger, long hold, TransferId transferId, Action action, long amount) {
    /** POST moves the money, and VOID releases it. */
    public enum Action {
        POST,
        VOID
    }

    public static Resolution createPost(String ledger, long hold, TransferId transferId) {
        return new Resolution(ledger, hold, transferId, Action.POST, 0);
    }

    /** Posts a positive amount of a two-leg hold, and releases the rest. */
    public static Resolution createPost(String ledger, long hold, TransferId transferId, long amount) {
        if (amount <= 0) {
            throw new IllegalArgumentException("amount=" + amount + " is not positive");
        }
        return new Resolution(ledger, hold, transferId, Action.POST, amount);
    }

    public static Resolution createVoid(String ledger, long hold, TransferId transferId) {
        return new Resolution(ledger, hold, transferId, Action.VOID, 0);
    }
}
