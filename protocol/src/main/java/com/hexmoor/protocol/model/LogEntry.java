package com.hexmoor.protocol.model;

import java.util.List;

/**
 * One operation of the published order.
 *
 * @param operation a {@link Duplicate} for a repeated submission, so that committed transfers add up to the balances
 * @param result carries this entry's own position and time; for a duplicate, the rest is the original's
 * @param originalPosition the position of the operation that a duplicate repeats, otherwise 0
 * @param approvedBy the principals whose approvals this submission used, each once
 */
public record LogEntry(
        String principal, LedgerOperation operation, Result result, long originalPosition, List<String> approvedBy) {
    public LogEntry {
        if (operation instanceof HoldResolution && result.code() == ResultCode.ID_CONFLICT) {
            result = new Result(
                    result.id(), ResultCode.HOLD_RESOLVED, result.position(), result.time(), -1, -1, false, null);
        }
        if (result.duplicate() && !(operation instanceof Duplicate)) {
            operation = new Duplicate(operation);
        }
        approvedBy = List.copyOf(approvedBy);
    }

    public LogEntry(String principal, LedgerOperation operation, Result result, long originalPosition) {
        this(principal, operation, result, originalPosition, List.of());
    }

    /** Returns what the client submitted, whether or not it was a repeat. */
    public LedgerOperation submittedOperation() {
        return operation instanceof Duplicate duplicate ? duplicate.repeated() : operation;
    }

    public long position() {
        return result.position();
    }
}
