package com.hexmoor.protocol.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A committed transfer's effect on one account; amount is the net of its legs on that account. */
public record StatementEntry(
        long position,
        Instant time,
        TransferId id,
        @Nullable String reference,
        long amount,
        long balanceAfter) {}
