package com.hexmoor.protocol.model;

/** The value type of the trial kind. */
public record Trial(Transfer content) implements LedgerOperation {
    @Override
    public TransferId id() {
        return content.id();
    }
}
