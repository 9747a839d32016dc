package com.hexmoor.server.ledger.ids;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * The newest sealed partitions in which a background search has found a candidate. Their files stay open, so that {@link CachedSearch} can
 * find further retries of ordered ids. Thread-safe.
 */
final class RetriedPartitions {
    /** Their intervals take the heap of one summary. */
    private static final int MAX_COUNT = 8;

    private record Partition(IdRun run, IdIntervals intervals) {}

    private final TreeMap<Long, Partition> partitionsByLastPosition = new TreeMap<>();

    /** No partition that ends at or before this position is kept. */
    private long removedPosition;

    /** Retains run's file if it is among the newest. It may close another, which is slow. */
    void addPartition(IdRun run, IdIntervals intervals) {
        Partition evicted = null;
        synchronized (this) {
            long lastPosition = run.layout().lastPosition;
            if (lastPosition > removedPosition && !partitionsByLastPosition.containsKey(lastPosition)) {
                run.file().retain();
                partitionsByLastPosition.put(lastPosition, new Partition(run, intervals));
            }
            if (partitionsByLastPosition.size() > MAX_COUNT) {
                evicted = partitionsByLastPosition.pollFirstEntry().getValue();
            }
        }
        if (evicted != null) {
            evicted.run.file().release();
        }
    }

    /** Returns the first positive result of searchRun for the partitions whose intervals contain key, or 0. searchRun must not block. */
    synchronized long findCandidate(IdKey key, ToLongFunction<IdRun> searchRun) {
        long domain = IdKey.getDomain(key.space(), key.high(), key.low());
        for (Partition partition : partitionsByLastPosition.descendingMap().values()) {
            long candidate = partition.intervals.contains(domain, key.high(), key.low())
                    ? searchRun.applyAsLong(partition.run)
                    : 0;
            if (candidate > 0) {
                return candidate;
            }
        }
        return 0;
    }

    /** Removes the partitions that end at or before position, and returns their files, which the caller must release. */
    synchronized List<IdFile> removeThrough(long position) {
        removedPosition = position;
        List<IdFile> files = new ArrayList<>();
        while (!partitionsByLastPosition.isEmpty() && partitionsByLastPosition.firstKey() <= position) {
            files.add(partitionsByLastPosition.pollFirstEntry().getValue().run.file());
        }
        return files;
    }
}
