package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.AccountRecord;

/** Receives an account's exact state at the position at which it was requested. */
@FunctionalInterface
public interface BalanceObserver {
    void onBalance(long itemId, AccountRecord account);

    /** Returns whether this captures all accounts, for a hash or a scan. A client's read can be cancelled; a capture cannot. */
    default boolean isCapture() {
        return false;
    }
}
