package com.hexmoor.server.ledger.ids;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The index's files at one moment. They stay open for background searches until the last reference is released. */
final class IdView {
    final long version;
    final long sealedPosition;
    final long lastUnorderedPosition;
    final List<IdRun> filteredRuns;
    final List<IdRun> coldRuns;
    final IdIntervals sealedIntervals;
    final List<IdFile> openSummaries;
    final List<IdFile> files = new ArrayList<>();

    private final IdIntervals coldIntervals;
    private final BitSet coldTags;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    IdView(IdTiers tiers, IdPartitions partitions) {
        version = tiers.getVersion();
        sealedPosition = partitions.getSealedPosition();
        lastUnorderedPosition = tiers.getLastUnorderedPosition();
        filteredRuns = tiers.getFilteredRuns();
        coldRuns = tiers.getColdRuns();
        coldIntervals = coldRuns.isEmpty() ? IdIntervals.EMPTY : partitions.getLocalIntervals();
        coldTags = (BitSet) tiers.hotDomains.coldTags.clone();
        sealedIntervals = partitions.getCatalog().intervals();
        openSummaries = partitions.getCatalog().openSummaries();
        filteredRuns.forEach(run -> files.add(run.file()));
        coldRuns.forEach(run -> files.add(run.file()));
        files.addAll(openSummaries);
        files.forEach(IdFile::retain);
    }

    /** Returns false if the cold runs certainly lack the id. */
    boolean mayBeCold(long domain, long high, long low) {
        return coldIntervals.mayBeCold(coldTags, domain, high, low);
    }

    void retain() {
        referenceCount.incrementAndGet();
    }

    /** The last release may close deleted files, which is slow. */
    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            files.forEach(IdFile::release);
        }
    }
}
