package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.CorruptDataException;
import java.util.List;

/**
 * Searches the runs for one id on the claiming thread, as far as their pages are in the page cache. A false positive of the filter, or a
 * fresh id past it, then needs no cold check.
 */
final class CachedSearch {
    private final IdTiers tiers;
    private final IdPartitions partitions;
    private final IdEntries entries = new IdEntries();
    private long readCount;

    CachedSearch(IdTiers tiers, IdPartitions partitions) {
        this.tiers = tiers;
        this.partitions = partitions;
    }

    long getReadCount() {
        return readCount;
    }

    /** Returns true if no file has key. */
    boolean provesAbsence(IdKey key, boolean mayBeFiltered) {
        long domain = IdKey.getDomain(key.space(), key.high(), key.low());
        // A view can lack runs whose ids have left the buffers.
        boolean mayBeCold =
                partitions.getLocalIntervals().mayBeCold(tiers.hotDomains.coldTags, domain, key.high(), key.low());
        return !partitions.getCatalog().intervals().contains(domain, key.high(), key.low())
                && (!mayBeFiltered || lacksKey(tiers.getFilteredRuns(), key))
                && (!mayBeCold || lacksKey(tiers.getColdRuns(), key));
    }

    private boolean lacksKey(List<IdRun> runs, IdKey key) {
        try {
            for (int index = 0; index < runs.size(); index++) {
                IdRun run = runs.get(index);
                int blockCount = run.layout()
                        .findKey(run.file().cachedPages, run.file().name, key.hash() >>> IdSource.KEY_SHIFT, entries);
                if (blockCount == IdLayout.REFUSED || entries.count > 0) {
                    return false;
                }
                readCount += blockCount;
            }
            return true;
        } catch (CorruptDataException damage) {
            // The cold check reports it, between two plans.
            return false;
        }
    }
}
