package com.hexmoor.server.gateway.retry;

/** The heap of unfinished lookups, of one principal or of all. An outage of the archive must not block local searches. */
public final class RetryUsage {
    long searchingBytes;
    long archivedBytes;

    /** Counts lookup in its current state; sign is 1 to add it, and -1 to remove it. */
    void countLookup(RetryLookup lookup, long sign) {
        if (lookup.needsArchive()) {
            archivedBytes += sign * lookup.estimateBytes();
        } else if (!lookup.isFinished()) {
            searchingBytes += sign * lookup.estimateBytes();
        }
    }
}
