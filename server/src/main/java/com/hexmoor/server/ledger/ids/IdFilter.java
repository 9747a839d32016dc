package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.WorkerPool;
import java.util.Arrays;
import java.util.List;

/**
 * One blocked Bloom filter over the hot keys, so a fresh id costs one cache line however many runs exist. It has a page
 * for each key prefix. It grows, and drops the keys that are no longer hot, by rebuilding one page at a time.
 */
final class IdFilter {
    private static final int BACKLOG_BITS_PER_KEY = 8;
    private static final int REBUILD_BITS_PER_KEY = 22;
    private static final int TARGET_BITS_PER_KEY = 66;
    private static final int MIN_PAGE_BLOCKS = 32;
    /** A rebuild needs one spare page. */
    private static final int MIN_PAGE_COUNT = 8;
    /** With more pages, their array headers would leave the cache, and each bounds check would be a second miss. */
    private static final int MAX_PAGE_COUNT = 64;
    /** G1 puts a large array at a region boundary, so after its 16-byte header this index starts a cache line. */
    private static final int PAGE_START = 6;

    private final long[][] pages;
    private final int pageBits;
    private final boolean isPreallocated;
    private final int rangeEntryCount;
    /** For each page, the number of keys that had left the hot set when it was built. */
    private final long[] removedCounts;

    private final IdEntries bufferedEntries = new IdEntries();
    private long[] sparePage = {};
    private int nextPageIndex;
    private int minPageBlocks;
    private int maxPageBlocks;

    /** If isPreallocated, {@link #load} allocates all of memoryBytes, and the filter never grows. */
    IdFilter(long memoryBytes, boolean isPreallocated) {
        int pageCount = Math.clamp(Long.highestOneBit(memoryBytes >>> 23), MIN_PAGE_COUNT, MAX_PAGE_COUNT);
        pages = new long[pageCount][];
        removedCounts = new long[pageCount];
        pageBits = Integer.numberOfTrailingZeros(pageCount);
        this.isPreallocated = isPreallocated;
        rangeEntryCount = Math.clamp(memoryBytes / 1024, 512, 16_384);
        setMemoryBytes(memoryBytes);
    }

    /** Changes the budget. Pages above it shrink when they are rebuilt. */
    void setMemoryBytes(long memoryBytes) {
        maxPageBlocks = Math.clamp(memoryBytes / (pages.length + 1) / BloomBlock.BYTES, 1, 1 << 27);
        minPageBlocks = isPreallocated ? maxPageBlocks : Math.min(MIN_PAGE_BLOCKS, maxPageBlocks);
    }

    /** Returns whether a page exceeds the budget. */
    boolean isOversized() {
        for (long[] page : pages) {
            if (page.length > getPageLength(maxPageBlocks)) {
                return true;
            }
        }
        return false;
    }

    /** Fills a new filter from sources, which hold entryCount entries. */
    void load(List<? extends IdSource> sources, long entryCount, WorkerPool workers) {
        workers.runAll(pages.length, index -> {
            pages[index] = new long[getTargetLength(entryCount)];
            addSources(pages[index], index, sources, entryCount, new IdEntries());
        });
    }

    /** Loads the blocks of the first count hashes, which it overwrites. The caller must consume the result. */
    long prefetchAll(long[] hashes, int count) {
        for (int item = 0; item < count; item++) {
            int index = getPageIndex(hashes[item]);
            hashes[item] = (long) index << 32 | getBlockOffset(pages[index], hashes[item] >>> IdSource.KEY_SHIFT);
        }
        long sum = 0;
        for (int item = 0; item < count; item++) {
            long[] page = pages[(int) (hashes[item] >>> 32)];
            // Both ends, because a block of a small page may straddle two cache lines.
            sum += page[(int) hashes[item]] + page[(int) hashes[item] + BloomBlock.LONGS - 1];
        }
        return sum;
    }

    /** Adds hash, and returns true if it was certainly absent. */
    boolean add(long hash) {
        long[] page = pages[getPageIndex(hash)];
        long key = hash >>> IdSource.KEY_SHIFT;
        return BloomBlock.add(page, getBlockOffset(page, key), key);
    }

    boolean mayContain(long hash) {
        long[] page = pages[getPageIndex(hash)];
        long key = hash >>> IdSource.KEY_SHIFT;
        return BloomBlock.mayContain(page, getBlockOffset(page, key), key);
    }

    long getAllocatedBytes() {
        return Arrays.stream(pages)
                .mapToLong(page -> (long) page.length * Long.BYTES)
                .sum();
    }

    /** Returns the size of the filter at its budget. */
    long getMaxBitCount() {
        return (long) pages.length * maxPageBlocks * BloomBlock.BYTES * Byte.SIZE;
    }

    /**
     * Returns whether the next page is crowded, and rebuilding it would enlarge it or drop a quarter of its keys.
     *
     * @param removedCount the keys that have left the hot set since {@link #load}
     */
    boolean needsRebuild(long hotCount, long removedCount) {
        int length = pages[nextPageIndex].length;
        long keyCount = hotCount + removedCount - removedCounts[nextPageIndex];
        return (long) pages.length * (length - PAGE_START) * Long.SIZE < keyCount * REBUILD_BITS_PER_KEY
                && (getTargetLength(hotCount) > length || 4 * hotCount <= 3 * keyCount);
    }

    /** Returns whether the next page could grow, and is so crowded that many fresh ids would need cold checks. */
    boolean isFarBehind(long hotCount) {
        int length = pages[nextPageIndex].length;
        return (long) pages.length * (length - PAGE_START) * Long.SIZE < hotCount * BACKLOG_BITS_PER_KEY
                && getTargetLength(hotCount) > length;
    }

    /** Replaces the next page. One may be in progress at a time. */
    final class Rebuild {
        private final int index = nextPageIndex;
        private final int length;
        private final long hotCount;
        private final long removedCount;
        private long[] page = sparePage;

        Rebuild(long hotCount, long removedCount) {
            this.hotCount = hotCount;
            this.removedCount = removedCount;
            int targetLength = getTargetLength(hotCount);
            // A steady size lets pages be reused.
            boolean grows = targetLength >= 2L * pages[index].length || targetLength == getPageLength(maxPageBlocks);
            length = grows ? targetLength : Math.min(pages[index].length, getPageLength(maxPageBlocks));
        }

        /** Runs on the background thread. */
        void addRuns(List<IdRun> runs, IdEntries scratch) {
            if (page.length == length) {
                Arrays.fill(page, 0);
            } else {
                page = new long[length];
            }
            addSources(page, index, runs, hotCount, scratch);
        }

        /** Adds buffers, which must hold every hot key that the runs lacked, and installs the page. */
        void finish(List<IdBuffer> buffers) {
            addSources(page, index, buffers, 0, bufferedEntries);
            sparePage = pages[index].length == length ? pages[index] : new long[0];
            pages[index] = page;
            removedCounts[index] = removedCount;
            nextPageIndex = (index + 1) % pages.length;
        }
    }

    private static int getPageLength(int blockCount) {
        return PAGE_START + blockCount * BloomBlock.LONGS;
    }

    private int getTargetLength(long keyCount) {
        long blockCount = keyCount * TARGET_BITS_PER_KEY / Byte.SIZE / BloomBlock.BYTES / pages.length;
        return getPageLength(Math.clamp(blockCount, minPageBlocks, maxPageBlocks));
    }

    private int getPageIndex(long hash) {
        return (int) (hash >>> (Long.SIZE - pageBits));
    }

    // Blocks follow key order, so adding a sorted run sweeps through the page.
    private int getBlockOffset(long[] page, long key) {
        long fraction = key << (IdSource.KEY_SHIFT + pageBits) >>> Integer.SIZE;
        return PAGE_START + ((int) ((fraction * (page.length - PAGE_START)) >>> Integer.SIZE) & -BloomBlock.LONGS);
    }

    // One key range at a time stays in the cache while every source is added to it.
    private void addSources(
            long[] page, int index, List<? extends IdSource> sources, long entryCount, IdEntries entries) {
        long pageSpan = IdSource.KEY_LIMIT >>> pageBits;
        long rangeSpan = pageSpan >>> IdLayout.countBits(entryCount / pages.length / rangeEntryCount);
        for (long fromKey = index * pageSpan; fromKey < (index + 1) * pageSpan; fromKey += rangeSpan) {
            for (IdSource source : sources) {
                entries.count = 0;
                source.readRange(fromKey, fromKey + rangeSpan, entries);
                for (int item = 0; item < entries.count; item++) {
                    BloomBlock.add(page, getBlockOffset(page, entries.keys[item]), entries.keys[item]);
                }
            }
        }
    }
}
