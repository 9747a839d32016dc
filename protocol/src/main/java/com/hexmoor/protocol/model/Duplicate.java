package com.hexmoor.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * A log entry for a repeated submission, which has no effect.
 *
 * @param repeated the content, which equals that of the entry at {@link LogEntry#originalPosition()}
 */
public record Duplicate(LedgerOperation repeated) implements LedgerOperation {
    @Override
    public @Nullable TransferId id() {
        return repeated.id();
    }
}
