package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The local runs and their merge policy. The filter covers the runs of open partitions and the hot runs. When it is full,
 * the hot runs are evicted into one cold run, which costs a fresh id one read. Once that is too large to rewrite each time, there are two.
 */
final class IdTiers {
    private static final int MERGE_RATIO = 8;
    /** Below this many filter bits for each id, false positives soon cost more reads than a cold run does. */
    private static final int FIRST_EVICTION_BITS_PER_KEY = 8;
    /** Once cold runs exist, false positives only add to their reads. */
    private static final int EVICTION_BITS_PER_KEY = 20;

    /** An eviction rewrites the oldest cold run too, while that has at most this many times the evicted ids. */
    private static final int MAX_REWRITE_RATIO = 48;

    private static final int UNPACED_RUN_COUNT = 32;
    private static final int BACKLOG_RUN_COUNT = 64;

    /** The smallest domains may keep half of the filter through an eviction, at this density. */
    private static final int RETAINED_BITS_PER_KEY = 12;

    final HotDomains hotDomains;

    private final IdDirectory directory;
    private final IdRunJobs jobs;
    private final long minRunEntryCount;

    private long filterBitCount;
    /** By partition number. Their entries have tags. */
    private final TreeMap<Long, IdRunList> openPartitions = new TreeMap<>();
    /** The unordered ids of sealed partitions, until they are evicted. */
    private final IdRunList hot = new IdRunList();

    private final IdRunList cold = new IdRunList();
    private List<IdRun> filteredRuns = List.of();
    private List<IdRun> coldRuns = List.of();
    private long filteredCount;
    private long removedCount;
    private boolean isEvicting;
    private long version;
    private long mergedVersion;

    IdTiers(IdDirectory directory, IdRunJobs jobs, HotDomains hotDomains, IdLimits limits, long filterBitCount) {
        this.directory = directory;
        this.jobs = jobs;
        this.hotDomains = hotDomains;
        this.filterBitCount = filterBitCount;
        minRunEntryCount = limits.bufferEntryCount() / 16;
    }

    /** Changes the filter's size, which applies from the next change of the runs. */
    void setFilterBitCount(long newFilterBitCount) {
        filterBitCount = newFilterBitCount;
    }

    void openRuns(IdManifest manifest) {
        manifest.openRuns.forEach((number, runs) -> getOpenPartition(number).openRuns(runs, directory));
        hot.openRuns(manifest.hotRuns, directory);
        cold.openRuns(manifest.coldRuns, directory);
        onChanged();
    }

    void encode(ByteWriter out) {
        out.writeVarint(openPartitions.size());
        openPartitions.forEach((number, partition) -> partition.encode(out.writeVarint(number)));
        hot.encode(out);
        cold.encode(out);
    }

    /** Returns the runs that the filter covers, newest first. The list is replaced, not modified, when they change. */
    List<IdRun> getFilteredRuns() {
        return filteredRuns;
    }

    List<IdRun> getColdRuns() {
        return coldRuns;
    }

    /** Returns a position after which no sealed partition has unordered ids. */
    long getLastUnorderedPosition() {
        return Stream.concat(hot.runs.stream(), cold.runs.stream())
                .mapToLong(run -> run.layout().lastPosition)
                .max()
                .orElse(0);
    }

    /** Returns a number that grows whenever the runs change; 0 if there has never been one. */
    long getVersion() {
        return version;
    }

    long getFilteredCount() {
        return filteredCount;
    }

    /** Returns the number of entries that the filter has stopped needing since opening. */
    long getRemovedCount() {
        return removedCount;
    }

    boolean isEvicting() {
        return isEvicting;
    }

    boolean isMergeUrgent() {
        return filteredRuns.size() > UNPACED_RUN_COUNT;
    }

    boolean isBacklogged() {
        return filteredRuns.size() > BACKLOG_RUN_COUNT && !jobs.isIdle();
    }

    /** Returns the number of the oldest open partition, or Long.MAX_VALUE. */
    long getFirstOpenNumber() {
        return openPartitions.isEmpty() ? Long.MAX_VALUE : openPartitions.firstKey();
    }

    IdRunList getOpenPartition(long number) {
        return openPartitions.computeIfAbsent(number, _ -> new IdRunList());
    }

    void addOpenRun(long partitionNumber, IdRun run) {
        getOpenPartition(partitionNumber).runs.add(run);
        onChanged();
    }

    void addHotRun(IdRun run) {
        hot.runs.add(run);
        onChanged();
    }

    /** Replaces an open partition by the runs of its unordered ids, which may be its own. */
    void closePartition(long number, List<IdRun> unorderedRuns) {
        List<IdRun> runs = getOpenPartition(number).runs;
        openPartitions.remove(number);
        runs.stream().filter(run -> !unorderedRuns.contains(run)).forEach(run -> directory.removeLiveFile(run.file()));
        removedCount += IdRunList.countEntries(runs) - IdRunList.countEntries(unorderedRuns);
        hot.runs.addAll(unorderedRuns);
        onChanged();
    }

    /** Starts the merges that are due. Partitions before firstGrowingNumber are about to be sealed, and are left alone. */
    void startMerges(long firstGrowingNumber, IdIntervals localIntervals) {
        if (mergedVersion == version) {
            return;
        }
        mergedVersion = version;
        long spareBytes = directory.getSpareBytes();
        for (IdRunList partition : openPartitions.tailMap(firstGrowingNumber).values()) {
            mergeRuns(partition.selectMergeInputs(MERGE_RATIO, minRunEntryCount, spareBytes), partition, partition);
        }
        if (!isEvicting && cold.mergingRuns.isEmpty() && isColdMergeDue(spareBytes)) {
            mergeRuns(List.copyOf(cold.runs), cold, cold);
        }
        BitSet retainedTags = selectRetainedTags(localIntervals);
        List<IdRun> evictionInputs = selectEvictionInputs(
                retainedTags.isEmpty() ? 0 : HotDomains.countIds(localIntervals, retainedTags), spareBytes);
        if (evictionInputs.isEmpty() || IdRunList.countBytes(evictionInputs) > spareBytes) {
            mergeRuns(hot.selectMergeInputs(MERGE_RATIO, minRunEntryCount, spareBytes), hot, hot);
        } else if (hot.mergingRuns.isEmpty()) {
            isEvicting = true;
            hotDomains.markCold(localIntervals, retainedTags);
            evictRuns(evictionInputs, retainedTags);
        }
    }

    /** Returns none unless an eviction may be due, and the tags of the hot runs can be kept. */
    private BitSet selectRetainedTags(IdIntervals localIntervals) {
        if (isEvicting
                || !isFilterFull(0)
                || hot.runs.isEmpty()
                || !IdRunList.createMergedLayout(hot.runs, 1, true, 0).hasTags) {
            return new BitSet();
        }
        return hotDomains.selectRetainedTags(localIntervals, filterBitCount / 2 / RETAINED_BITS_PER_KEY);
    }

    /** Replaces inputs by one cold run, and by one hot run of the hot entries with retainedTags. */
    private void evictRuns(List<IdRun> inputs, BitSet retainedTags) {
        if (retainedTags.isEmpty()) {
            mergeRuns(inputs, hot, cold);
            return;
        }
        markMerging(inputs, hot, cold);
        List<IdSource> evicted = inputs.stream()
                .map(run -> hot.runs.contains(run)
                        ? run.selectTags(tag -> !retainedTags.get(tag), jobs.scratch.rangePageCount())
                        : run)
                .toList();
        hotDomains.startExtraction(
                List.copyOf(hot.runs), retainedTags, retained -> startMerge(inputs, evicted, retained, hot, cold));
    }

    private boolean isFilterFull(long retainedCount) {
        long neededBitCount = coldRuns.isEmpty()
                ? filteredCount * FIRST_EVICTION_BITS_PER_KEY
                : (filteredCount - retainedCount) * EVICTION_BITS_PER_KEY + retainedCount * RETAINED_BITS_PER_KEY;
        return neededBitCount > filterBitCount;
    }

    /** Each eviction rewrites the newer cold run, so writes are least if it grows to sqrt(2 * older * evicted). */
    private boolean isColdMergeDue(long spareBytes) {
        if (cold.runs.size() < 2 || IdRunList.countBytes(cold.runs) > spareBytes) {
            return false;
        }
        double olderCount = (double) cold.runs.getFirst().layout().entryCount;
        double newerCount = (double) IdRunList.countEntries(cold.runs) - olderCount;
        return newerCount * newerCount * EVICTION_BITS_PER_KEY >= 2 * olderCount * (double) filterBitCount;
    }

    /** Returns the hot runs and the cold runs to rewrite with them if the filter is full, and otherwise none. */
    private List<IdRun> selectEvictionInputs(long retainedCount, long spareBytes) {
        long evictedCount = IdRunList.countEntries(hot.runs) - retainedCount;
        List<IdRun> inputs = new ArrayList<>();
        if (!isEvicting && isFilterFull(retainedCount) && 3 * evictedCount >= filteredCount - retainedCount) {
            inputs.addAll(hot.runs);
            boolean rewritesAll = IdRunList.countEntries(cold.runs) <= MAX_REWRITE_RATIO * evictedCount
                    && IdRunList.countBytes(cold.runs) + IdRunList.countBytes(hot.runs) <= spareBytes;
            cold.runs.stream()
                    .skip(rewritesAll ? 0 : 1)
                    .filter(run -> !cold.mergingRuns.contains(run))
                    .forEach(inputs::add);
        }
        return inputs;
    }

    /** Replaces inputs, each of which is in source or target, by one run in target. */
    private void mergeRuns(List<IdRun> inputs, IdRunList source, IdRunList target) {
        if (inputs.isEmpty()) {
            return;
        }
        markMerging(inputs, source, target);
        startMerge(inputs, inputs, List.of(), source, target);
    }

    private static void markMerging(List<IdRun> inputs, IdRunList source, IdRunList target) {
        inputs.forEach(run -> (source.runs.contains(run) ? source : target).mergingRuns.add(run));
    }

    /** Replaces inputs by a run of entries in target, and by retainedRuns, which hold their other entries, in source. */
    private void startMerge(
            List<IdRun> inputs,
            List<? extends IdSource> entries,
            List<IdRun> retainedRuns,
            IdRunList source,
            IdRunList target) {
        IdLayout layout = IdRunList.createMergedLayout(
                inputs,
                IdRunList.countEntries(inputs) - IdRunList.countEntries(retainedRuns),
                target == hot || openPartitions.containsValue(target),
                directory.createFileId());
        jobs.startMerge(layout, entries, merged -> {
            source.runs.addAll(0, retainedRuns);
            int index = target.runs.indexOf(inputs.getLast());
            target.runs.add(index < 0 ? target.runs.size() : index, merged);
            for (IdRunList list : List.of(source, target)) {
                list.runs.removeAll(inputs);
                list.mergingRuns.removeAll(inputs);
            }
            inputs.forEach(run -> directory.removeLiveFile(run.file()));
            long previousCount = filteredCount;
            onChanged();
            removedCount += previousCount - filteredCount;
            isEvicting &= source == target;
        });
    }

    private void onChanged() {
        List<IdRun> runs = new ArrayList<>(hot.runs);
        openPartitions.values().forEach(partition -> runs.addAll(partition.runs));
        filteredRuns = List.copyOf(runs.reversed());
        coldRuns = List.copyOf(cold.runs);
        filteredCount = IdRunList.countEntries(runs);
        version++;
    }
}
