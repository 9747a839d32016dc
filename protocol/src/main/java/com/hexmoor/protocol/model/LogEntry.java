package com.hexmoor.protocol.model;

/**
 * One operation of the published order.
 *
 * @param operation a {@link Duplicate} for a repeated submission, so that committed transfers add up to the balances
 * @param result carries this entry's own position and time; for a duplicate, the rest is the original's
 * @param originalPosition the position of the operation that a duplicate repeats, otherwise 0
 */
public record LogEntry(String principal, LedgerOperation operation, Result result, long originalPosition) {
    public LogEntry {
        if (result.duplicate() && !(operation instanceof Duplicate)) {
            operation = new Duplicate(operation);
        }
    }

    /** Returns what the client submitted, whether or not it was a repeat. */
    public LedgerOperation submittedOperation() {
        return operation instanceof Duplicate duplicate ? duplicate.repeated() : operation;
    }

    public long position() {
        return result.position();
    }
}
