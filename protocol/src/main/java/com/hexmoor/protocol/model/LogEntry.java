package com.hexmoor.protocol.model;

/**
 * One operation of the published order.
 *
 * @param result carries this entry's own position and time, also for a duplicate
 * @param originalPosition the position of the operation that a duplicate repeats, otherwise 0
 */
public record LogEntry(String principal, LedgerOperation operation, Result result, long originalPosition) {
    public long position() {
        return result.position();
    }
}
