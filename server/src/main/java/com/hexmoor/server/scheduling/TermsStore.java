package com.hexmoor.server.scheduling;

/**
 * The accounts' limits and states, as of just before each account's first undecided update. An entry behind that update is
 * <i>unbound</i>: its check is stated only when no update precedes it any more.
 */
public interface TermsStore {
    long getOverdraftLimit(long account);

    int getState(long account);

    /** Applies a committed update, whose values may each be UNCHANGED. */
    void applyUpdate(long account, long overdraftLimit, int state);

    /** Applies a committed change. Unlike updates, these commute, and so come in any order. */
    void applyHoldChange(long account, HoldChange change);

    /** Gives entry the check of a leg of amount. */
    void bindLeg(long account, long amount, boolean overridesState, Entry entry);

    /** Gives entry the check of an update to newState. */
    void bindUpdate(long account, int newState, Entry entry);
}
