package com.hexmoor.protocol.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A committed transfer's effect on one account.
 *
 * @param amount the net of its legs on that account
 * @param payer the other account of the same ledger from which all debits on that ledger come, if there is one
 */
public record StatementEntry(
        long position,
        Instant time,
        TransferId id,
        @Nullable String reference,
        long amount,
        long balanceAfter,
        @Nullable Long payer) {
    public StatementEntry(
            long position, Instant time, TransferId id, @Nullable String reference, long amount, long balanceAfter) {
        this(position, time, id, reference, amount, balanceAfter, null);
    }
}
