package com.hexmoor.protocol.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An operation as one token may see it.
 *
 * @param principal the submitter
 * @param operation without entry, it has only the legs that the token may see, and no conditions or expiry
 * @param status committed or rejected
 * @param entry the whole log entry, if the token may see that
 */
public record Event(
        long position,
        Instant time,
        String principal,
        LedgerOperation operation,
        Status status,
        @Nullable LogEntry entry) {}
