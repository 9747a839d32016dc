package com.hexmoor.server.gateway.retry;

/** The heap of unfinished lookups, of one principal or of all. Those that wait for the archive or a record must not block the searches of fresh ids. */
public final class RetryUsage {
    long searchingBytes;
    long deferredBytes;

    /** Until this time a principal's retries are shed, because one of its payments has recently been delayed. */
    long sheddingEndNanos;

    /** Counts lookup in its current state; sign is 1 to add it, and -1 to remove it. */
    void countLookup(RetryLookup lookup, long sign) {
        if (lookup.isDeferred()) {
            deferredBytes += sign * lookup.estimateBytes();
        } else if (!lookup.isFinished()) {
            searchingBytes += sign * lookup.estimateBytes();
        }
    }
}
