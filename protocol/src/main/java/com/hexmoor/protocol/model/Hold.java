package com.hexmoor.protocol.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A transfer whose debits are reserved, and that moves no money until it is posted.
 *
 * @param transfer has at most 16 legs
 * @param until from this batch time on, the hold can only expire; kept to the microsecond
 * @param resolver the principal that may post or void the hold; null for the submitter
 */
public record Hold(
        Transfer transfer, Instant until, @Nullable String resolver) implements LedgerOperation {
    @Override
    public TransferId id() {
        return transfer.id();
    }
}
