package com.hexmoor.server.storage.ids;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.StorageQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Maps the hash of an id to locations in the history. It keeps only the hash's leading 48 bits, which must be well
 * mixed, so the caller confirms each candidate against the stored record.
 *
 * <p>New entries go to an {@link IdBuffer}, full buffers become sorted {@link IdRun} files, and one {@link IdFilter}
 * covers both. Workers may call the lookup methods concurrently for distinct partitions; every other method belongs to
 * the node thread, while no worker runs.
 */
public final class IdIndex {
    public static final int PARTITION_COUNT = 8;

    private static final int KEY_SHIFT = Long.SIZE - IdSource.KEY_BITS;
    private static final int LOCATION_BITS = 48;
    private static final int MERGE_RATIO = 8;
    /** Once the filter has reached its budget and is overloaded, fewer runs save more reads than they cost in writes. */
    private static final int OVERLOADED_MERGE_RATIO = 3;

    private final StorageQueue queue;
    private final IdRunSet runSet;
    private final IdFilter filter;
    private final int bufferCapacity;
    private final IdEntries[] lookupEntries = new IdEntries[PARTITION_COUNT];
    private final IdEntries backgroundEntries = new IdEntries();
    private final LongAdder runReadCount = new LongAdder();
    /** Buffers that wait to become runs, oldest first. */
    private final List<IdBuffer> frozenBuffers = new ArrayList<>();

    private IdBuffer activeBuffer;
    private @Nullable IdBuffer spareBuffer;
    private boolean isFlushing;
    private boolean isSplitting;
    /** Whether the filter has reached its budget, and so many fresh ids pass it that disk reads dominate. */
    private boolean isSaturated;

    private @Nullable Consumer<byte[]> onCheckpointDurable;
    private int checkpointBufferCount;

    /**
     * Opens exactly the content of manifest (nothing if it is null), and deletes the other files in directory. This
     * reads every run to rebuild the filter.
     */
    public IdIndex(NodeRuntime runtime, String directory, byte @Nullable [] manifest, long memoryBytes) {
        this.queue = new StorageQueue(runtime, "id-index");
        this.runSet = new IdRunSet(runtime, queue, directory, Math.max(1, memoryBytes / 2048), backgroundEntries);
        int defaultCapacity = Math.clamp(memoryBytes / 16 / IdBuffer.BYTES_PER_ENTRY, 16, 1 << 22);
        this.bufferCapacity = runtime.getCluster().settings().getInt("id_buffer_entries", defaultCapacity);
        this.activeBuffer = new IdBuffer(bufferCapacity);
        // The default budget is a limit that an idle cluster should not pay for; a configured one is a reservation.
        boolean isPreallocated = runtime.getCluster().settings().getInt("id_memory_percent", 0) > 0;
        // The rest holds two buffers, the runs' block indexes and the scratch space of background jobs.
        this.filter = new IdFilter(
                memoryBytes - memoryBytes / 16 - 2L * bufferCapacity * IdBuffer.BYTES_PER_ENTRY, isPreallocated);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            lookupEntries[partition] = new IdEntries();
        }
        try {
            if (manifest != null) {
                runSet.openManifest(manifest);
            }
            runSet.deleteUnknownFiles();
            if (isPreallocated || runSet.getEntryCount() > 0) {
                filter.load(runSet.getRuns(), runSet.getEntryCount(), runtime.getWorkers());
            }
        } catch (CorruptDataException exception) {
            runSet.close();
            throw exception;
        }
    }

    public static int getPartition(long hash) {
        return (int) (hash >>> 61);
    }

    /** Loads the memory that a lookup of a fresh id needs. The caller must consume the result. */
    public long prefetch(long hash) {
        return filter.prefetch(hash >>> KEY_SHIFT);
    }

    /** Like {@link #prefetch} for the first count hashes, which it overwrites; more of the cache misses overlap. */
    public long prefetchAll(long[] hashes, int count) {
        if (isSaturated) {
            prefetchFalsePositives(hashes, count);
        }
        long sum = 0;
        for (int item = 0; item < count; item++) {
            sum += activeBuffer.prefetchTail(hashes[item] >>> KEY_SHIFT);
        }
        return sum + filter.prefetchAll(hashes, count);
    }

    /** Returns a location of hash that satisfies isMatch; if there is none, inserts location and returns -1. */
    public long findOrInsert(long hash, long location, LongPredicate isMatch) {
        if (location >>> LOCATION_BITS != 0) {
            throw new IllegalArgumentException("location=" + location + " exceeds " + LOCATION_BITS + " bits");
        }
        long key = hash >>> KEY_SHIFT;
        if (!filter.add(key)) {
            long existing = searchEntries(hash, isMatch);
            if (existing >= 0) {
                return existing;
            }
        }
        activeBuffer.add(key, location);
        return -1;
    }

    /** Returns a location of hash that satisfies isMatch, or -1. */
    public long find(long hash, LongPredicate isMatch) {
        return filter.mayContain(hash >>> KEY_SHIFT) ? searchEntries(hash, isMatch) : -1;
    }

    /**
     * Makes the entries inserted so far durable, and later passes a manifest of exactly those to onDurable. One
     * checkpoint may be in progress at a time.
     */
    public void checkpoint(Consumer<byte[]> onDurable) {
        if (onCheckpointDurable != null) {
            throw new IllegalStateException("the previous checkpoint of the id index is still in progress");
        }
        if (activeBuffer.getEntryCount() > 0) {
            freezeActiveBuffer();
        }
        if (frozenBuffers.isEmpty()) {
            byte[] manifest = runSet.createManifest();
            queue.execute(() -> {}, () -> onDurable.accept(manifest));
        } else {
            onCheckpointDurable = onDurable;
            checkpointBufferCount = frozenBuffers.size();
            // The completion makes the runtime call doWork, even if the caller already has in this turn.
            queue.execute(() -> {});
        }
    }

    /** Reports that the last manifest is durable, so that files that only older ones need may be deleted. */
    public void confirmCheckpoint() {
        runSet.confirmManifest();
    }

    /**
     * Starts the background work that is due, and returns the time by which to call again. Call it after insertions
     * and background completions.
     *
     * @throws CorruptDataException if a background task found an invalid block
     */
    public long doWork(long nowNanos) {
        queue.throwIfCorrupt();
        if (frozenBuffers.isEmpty() && activeBuffer.getEntryCount() >= bufferCapacity) {
            freezeActiveBuffer();
        }
        if (!isFlushing && !frozenBuffers.isEmpty()) {
            isFlushing = true;
            runSet.startFlush(frozenBuffers.getFirst(), this::onFlushed);
        }
        long entryCount = getEntryCount();
        boolean needsSplit = filter.needsSplit(entryCount);
        isSaturated = !needsSplit && filter.isOverloaded(entryCount);
        if (needsSplit && !isSplitting) {
            splitFilter();
        }
        return runSet.queueSteps(nowNanos, activeBuffer.getEntryCount() >= bufferCapacity / 4);
    }

    /** Returns true while background work is so far behind that the caller should stop inserting. */
    public boolean isBacklogged() {
        long entryCount = getEntryCount();
        return entryCount - runSet.getEntryCount() >= 2L * bufferCapacity
                || (filter.isOverloaded(entryCount) && filter.needsSplit(entryCount))
                || runSet.isBacklogged();
    }

    public long getEntryCount() {
        long entryCount = runSet.getEntryCount() + activeBuffer.getEntryCount();
        for (int index = 0; index < frozenBuffers.size(); index++) {
            entryCount += frozenBuffers.get(index).getEntryCount();
        }
        return entryCount;
    }

    /**
     * Counters for metrics and benchmarks.
     *
     * @param runReadCount the lookups in run files since opening, for duplicates and for the filter's false positives
     * @param writtenBytes the size of the runs written since opening
     */
    public record Statistics(int runCount, long filterBytes, long runReadCount, long writtenBytes) {}

    public Statistics getStatistics() {
        return new Statistics(
                runSet.getRuns().size(), filter.getAllocatedBytes(), runReadCount.sum(), runSet.getWrittenBytes());
    }

    /** Abandons background work. No file is created or deleted after this returns. */
    public void close() {
        queue.close();
        runSet.close();
    }

    // Newest first, because most duplicates are prompt retries.
    private long searchEntries(long hash, LongPredicate isMatch) {
        long key = hash >>> KEY_SHIFT;
        long location = activeBuffer.find(key, isMatch);
        for (int index = frozenBuffers.size() - 1; location < 0 && index >= 0; index--) {
            location = frozenBuffers.get(index).find(key, isMatch);
        }
        List<IdRun> runs = runSet.getRuns();
        IdEntries candidates = lookupEntries[getPartition(hash)];
        for (int index = runs.size() - 1; location < 0 && index >= 0; index--) {
            if (index == runs.size() - 2 && !isSaturated) {
                // Not a prompt retry, so the search will probably read most runs.
                prefetchRuns(key, index + 1);
            }
            runReadCount.increment();
            candidates.count = 0;
            runs.get(index).readRange(key, key + 1, candidates);
            for (int candidate = 0; location < 0 && candidate < candidates.count; candidate++) {
                location = isMatch.test(candidates.locations[candidate]) ? candidates.locations[candidate] : -1;
            }
        }
        return location;
    }

    /** Starts the disk reads of a whole group of ids, which a disk serves far faster than one after another. */
    private void prefetchFalsePositives(long[] hashes, int count) {
        for (int item = 0; item < count; item++) {
            long key = hashes[item] >>> KEY_SHIFT;
            if (filter.mayContain(key) && activeBuffer.find(key, _ -> true) < 0) {
                prefetchRuns(key, runSet.getRuns().size());
            }
        }
    }

    /** Starts reading key's block in the oldest runCount runs. */
    private void prefetchRuns(long key, int runCount) {
        for (int index = 0; index < runCount; index++) {
            runSet.getRuns().get(index).prefetchKey(key);
        }
    }

    private void freezeActiveBuffer() {
        frozenBuffers.add(activeBuffer);
        activeBuffer = spareBuffer == null ? new IdBuffer(bufferCapacity) : spareBuffer;
        spareBuffer = null;
    }

    private void onFlushed() {
        isFlushing = false;
        IdBuffer flushed = frozenBuffers.removeFirst();
        // Clearing goes through the queue, because a queued filter split may still read the buffer.
        queue.execute(flushed::clear, () -> spareBuffer = flushed);
        runSet.startMergeIfDue(isSaturated ? OVERLOADED_MERGE_RATIO : MERGE_RATIO, bufferCapacity / 16);
        Consumer<byte[]> onDurable = onCheckpointDurable;
        if (onDurable != null && --checkpointBufferCount == 0) {
            onCheckpointDurable = null;
            onDurable.accept(runSet.createManifest());
        }
    }

    private void splitFilter() {
        isSplitting = true;
        IdFilter.PageRange split = filter.startSplit(getEntryCount());
        IdBuffer growingBuffer = activeBuffer;
        IdBuffer snapshot = growingBuffer.createSnapshot();
        List<IdSource> sources = new ArrayList<>(runSet.getRuns());
        sources.addAll(frozenBuffers);
        sources.add(snapshot);
        queue.execute(() -> filter.buildSplit(split, sources, backgroundEntries), () -> {
            // Tasks complete in order, so no buffer that was frozen after the snapshot has been flushed yet.
            List<IdBuffer> buffers = new ArrayList<>(frozenBuffers);
            buffers.add(activeBuffer);
            filter.updateSplit(split, growingBuffer, snapshot);
            for (IdBuffer later : buffers.subList(buffers.indexOf(growingBuffer) + 1, buffers.size())) {
                filter.updateSplit(split, later, null);
            }
            filter.finishSplit(split);
            isSplitting = false;
        });
    }
}
