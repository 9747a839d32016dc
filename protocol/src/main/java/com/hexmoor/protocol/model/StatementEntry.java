package com.hexmoor.protocol.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One change of an account's balance.
 *
 * @param id the transfer's id, or null for the opening balance
 * @param amount the net of the transfer's legs on the account
 */
public record StatementEntry(
        long position, Instant time, @Nullable TransferId id, @Nullable String reference, long amount, long balanceAfter) {}
