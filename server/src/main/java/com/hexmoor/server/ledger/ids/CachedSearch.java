package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.CorruptDataException;
import java.util.List;

/**
 * Searches the files for one id on the claiming thread, as far as their pages are in the page cache. A retry, a false positive of the
 * filter, or a fresh id past it then needs no cold check.
 */
final class CachedSearch {
    // The results of a search, besides the position of a candidate.
    static final long ABSENT = 0;
    static final long UNKNOWN = -1;

    private final IdTiers tiers;
    private final IdPartitions partitions;
    private final RetriedPartitions retriedPartitions;
    private final IdEntries entries = new IdEntries();
    private long readCount;

    CachedSearch(IdTiers tiers, IdPartitions partitions, RetriedPartitions retriedPartitions) {
        this.tiers = tiers;
        this.partitions = partitions;
        this.retriedPartitions = retriedPartitions;
    }

    long getReadCount() {
        return readCount;
    }

    /** Returns the position of an id with the same hash as key, {@link #ABSENT} if no file has one, or {@link #UNKNOWN}. */
    long findCandidate(IdKey key, boolean mayBeFiltered) {
        long domain = IdKey.getDomain(key.space(), key.high(), key.low());
        boolean mayBeSealed = partitions.getCatalog().intervals().contains(domain, key.high(), key.low());
        long result = mayBeSealed ? retriedPartitions.findCandidate(key, run -> searchRun(run, key)) : ABSENT;
        if (result == ABSENT && mayBeFiltered) {
            result = searchRuns(tiers.getFilteredRuns(), key);
        }
        // A view can lack runs whose ids have left the buffers.
        if (result == ABSENT
                && partitions.getLocalIntervals().mayBeCold(tiers.hotDomains.coldTags, domain, key.high(), key.low())) {
            result = searchRuns(tiers.getColdRuns(), key);
        }
        return result == ABSENT && mayBeSealed ? UNKNOWN : result;
    }

    private long searchRuns(List<IdRun> runs, IdKey key) {
        long result = ABSENT;
        for (int index = 0; index < runs.size() && result == ABSENT; index++) {
            result = searchRun(runs.get(index), key);
        }
        return result;
    }

    private long searchRun(IdRun run, IdKey key) {
        try {
            int blockCount = run.layout()
                    .findKey(run.file().cachedPages, run.file().name, key.hash() >>> IdSource.KEY_SHIFT, entries);
            if (blockCount == IdLayout.REFUSED) {
                return UNKNOWN;
            }
            readCount += blockCount;
            return entries.count == 0 ? ABSENT : entries.values[0] >>> IdSource.TAG_BITS;
        } catch (CorruptDataException damage) {
            // The cold check reports it, between two plans.
            return UNKNOWN;
        }
    }
}
