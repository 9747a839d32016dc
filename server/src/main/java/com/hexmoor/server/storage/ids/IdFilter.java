package com.hexmoor.server.storage.ids;

import com.hexmoor.server.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * One blocked Bloom filter over every key of the id index, so a fresh id costs one cache line however many runs exist.
 * It consists of equal pages, one for each key prefix, and grows by linear hashing: a page is replaced by two that are
 * rebuilt from the index's entries. Threads may use distinct partitions concurrently.
 *
 * <p>Pages are parts of large slabs. With an array for each page, the bounds check would be a second cache miss.
 */
final class IdFilter {
    private static final int BITS_PER_KEY = 40;
    private static final int OVERLOAD_BITS_PER_KEY = 16;
    private static final int MAX_PAGES_PER_SPLIT = 4;
    private static final int MAX_SLAB_PAGES = 128;
    private static final int INITIAL_DEPTH = Integer.numberOfTrailingZeros(IdIndex.PARTITION_COUNT);
    /** G1 puts a large array at a region boundary, so after its 16-byte header this index starts a cache line. */
    private static final int SLAB_START = 6;

    private static final int OFFSET_SHIFT = 32;
    private static final int SHIFT_MASK = 63;
    private static final long[] UNALLOCATED = new long[0];

    private record Page(long[] slab, int offset) {}

    private final int pageBlockCount;
    private final int minPageCount;
    private final int maxPageCount;
    private final IdEntries recentEntries = new IdEntries();

    private final LongAdder allocatedBytes = new LongAdder();

    /** Belongs to the background thread from the start of a split to its end. */
    private final ArrayDeque<Page> freePages = new ArrayDeque<>();

    // The directory maps a key prefix to a page; a page that is not yet split at this depth appears twice. A layout
    // is (the page's offset in its slab << 32 | the left shift that removes the page's prefix from a key).
    private long[][] slabs = new long[IdIndex.PARTITION_COUNT][];
    private long[] layouts = new long[IdIndex.PARTITION_COUNT];
    private int directoryShift = IdSource.KEY_BITS - INITIAL_DEPTH;
    private int pageCount = IdIndex.PARTITION_COUNT;

    /** If isPreallocated, {@link #load} allocates all of memoryBytes, and the filter never grows. */
    IdFilter(long memoryBytes, boolean isPreallocated) {
        long pageBytes = Math.clamp(Long.highestOneBit(memoryBytes / 128), 2 * BloomBlock.BYTES, 256 << 10);
        // One block less than a power of two, so that a slab with its header fills whole garbage collector regions.
        this.pageBlockCount = (int) (pageBytes / BloomBlock.BYTES) - 1;
        this.maxPageCount =
                Math.clamp(memoryBytes / getPageBytes() - 2 * MAX_PAGES_PER_SPLIT, IdIndex.PARTITION_COUNT, 1 << 20);
        this.minPageCount = isPreallocated ? maxPageCount : IdIndex.PARTITION_COUNT;
        Arrays.fill(slabs, UNALLOCATED);
    }

    long prefetch(long key) {
        int index = getDirectoryIndex(key);
        return loadBlock(slabs[index], getBlockOffset(layouts[index], key));
    }

    /** Like {@link #prefetch} for the first count hashes, which it overwrites. */
    long prefetchAll(long[] hashes, int count) {
        for (int item = 0; item < count; item++) {
            long key = hashes[item] >>> (Long.SIZE - IdSource.KEY_BITS);
            int index = getDirectoryIndex(key);
            hashes[item] = (long) index << 32 | getBlockOffset(layouts[index], key);
        }
        long sum = 0;
        for (int item = 0; item < count; item++) {
            sum += loadBlock(slabs[(int) (hashes[item] >>> 32)], (int) hashes[item]);
        }
        return sum;
    }

    /** Adds key, and returns true if it was certainly absent. */
    boolean add(long key) {
        int index = getDirectoryIndex(key);
        if (slabs[index].length == 0) {
            allocateInitialPage(index);
        }
        return BloomBlock.add(slabs[index], getBlockOffset(layouts[index], key), key);
    }

    boolean mayContain(long key) {
        int index = getDirectoryIndex(key);
        return slabs[index].length != 0
                && BloomBlock.mayContain(slabs[index], getBlockOffset(layouts[index], key), key);
    }

    long getAllocatedBytes() {
        return allocatedBytes.sum();
    }

    boolean needsSplit(long entryCount) {
        return pageCount < getTargetPageCount(entryCount);
    }

    /** Returns true if false positives are frequent enough to dominate the cost of an insertion. */
    boolean isOverloaded(long entryCount) {
        return pageCount * getPageBytes() * Byte.SIZE < entryCount * OVERLOAD_BITS_PER_KEY;
    }

    /** Fills a new filter from sources, which hold entryCount entries, with one task for each partition. */
    void load(List<? extends IdSource> sources, long entryCount, WorkerPool workers) {
        pageCount = getTargetPageCount(entryCount);
        int depth = Integer.SIZE - Integer.numberOfLeadingZeros(pageCount - 1);
        slabs = new long[1 << depth][];
        layouts = new long[1 << depth];
        directoryShift = IdSource.KEY_BITS - depth;
        int firstUnsplitIndex = 2 * pageCount - slabs.length;
        for (int index = 0, allocatedCount = 0; index < slabs.length; index++) {
            if (index > firstUnsplitIndex && index % 2 == 1) {
                slabs[index] = slabs[index - 1];
                layouts[index] = layouts[index - 1];
            } else {
                Page page = takePage(allocatedCount++);
                slabs[index] = page.slab;
                layouts[index] = createLayout(page.offset, index < firstUnsplitIndex ? depth : depth - 1);
            }
        }
        int span = slabs.length / IdIndex.PARTITION_COUNT;
        workers.runAll(IdIndex.PARTITION_COUNT, partition -> {
            var range = new PageRange(partition * span, span, depth);
            System.arraycopy(slabs, range.firstIndex, range.pageSlabs, 0, span);
            System.arraycopy(layouts, range.firstIndex, range.pageLayouts, 0, span);
            range.addSources(sources, new IdEntries());
        });
    }

    /** Returns the replacements of the next pages to split. One split may be in progress at a time. */
    PageRange startSplit(long entryCount) {
        int levelPageCount = Integer.highestOneBit(pageCount);
        int splitCount = Math.min(getTargetPageCount(entryCount), 2 * levelPageCount) - pageCount;
        return new PageRange(
                2 * (pageCount - levelPageCount),
                2 * Math.min(splitCount, MAX_PAGES_PER_SPLIT),
                Integer.numberOfTrailingZeros(levelPageCount) + 1);
    }

    /** Fills split's pages from immutable sources. This is the only method for the background thread. */
    void buildSplit(PageRange split, List<IdSource> sources, IdEntries scratch) {
        for (int index = 0; index < split.pageSlabs.length; index++) {
            Page page = takePage(pageCount + index);
            Arrays.fill(page.slab, page.offset, page.offset + pageBlockCount * BloomBlock.LONGS, 0);
            split.pageSlabs[index] = page.slab;
            split.pageLayouts[index] = createLayout(page.offset, split.depth);
        }
        scratch.count = 0;
        split.addSources(sources, scratch);
    }

    /** Adds the entries that buffer has gained since snapshot (all of them if it is null) to split. */
    void updateSplit(PageRange split, IdBuffer buffer, @Nullable IdBuffer snapshot) {
        buffer.readRangeSince(snapshot, split.fromKey, split.toKey, recentEntries);
        split.drainEntries(recentEntries);
    }

    /** Replaces pages by split, which must hold every key of its range. */
    void finishSplit(PageRange split) {
        if (pageCount == slabs.length) {
            doubleDirectory();
        }
        int count = split.pageSlabs.length;
        for (int index = split.firstIndex; index < split.firstIndex + count; index += 2) {
            freePages.push(new Page(slabs[index], (int) (layouts[index] >>> OFFSET_SHIFT)));
        }
        System.arraycopy(split.pageSlabs, 0, slabs, split.firstIndex, count);
        System.arraycopy(split.pageLayouts, 0, layouts, split.firstIndex, count);
        pageCount += count / 2;
    }

    /** Directory entries for consecutive key prefixes of depth bits. */
    final class PageRange {
        private final long[][] pageSlabs;
        private final long[] pageLayouts;
        private final int firstIndex;
        private final int depth;
        private final long fromKey;
        private final long toKey;

        private PageRange(int firstIndex, int count, int depth) {
            this.pageSlabs = new long[count][];
            this.pageLayouts = new long[count];
            this.firstIndex = firstIndex;
            this.depth = depth;
            this.fromKey = (long) firstIndex << (IdSource.KEY_BITS - depth);
            this.toKey = (long) (firstIndex + count) << (IdSource.KEY_BITS - depth);
        }

        // One page at a time stays in the cache while every source is added to it.
        private void addSources(List<? extends IdSource> sources, IdEntries entries) {
            long pageSpan = 1L << (IdSource.KEY_BITS - depth);
            for (long pageKey = fromKey; pageKey < toKey; pageKey += pageSpan) {
                for (IdSource source : sources) {
                    int rangeDepth = Math.max(depth, IdEntries.getRangeDepth(source.getEntryCount()));
                    long step = 1L << (IdSource.KEY_BITS - rangeDepth);
                    for (long key = pageKey; key < pageKey + pageSpan; key += step) {
                        source.readRange(key, key + step, entries);
                        drainEntries(entries);
                    }
                }
            }
        }

        private void drainEntries(IdEntries entries) {
            long[] keys = entries.keys;
            int shift = IdSource.KEY_BITS - depth;
            for (int item = 0; item < entries.count; item++) {
                long key = keys[item];
                int index = (int) (key >>> shift) - firstIndex;
                BloomBlock.add(pageSlabs[index], getBlockOffset(pageLayouts[index], key), key);
            }
            entries.count = 0;
        }
    }

    private long getPageBytes() {
        return (long) pageBlockCount * BloomBlock.BYTES;
    }

    private int getTargetPageCount(long entryCount) {
        long targetBytes = entryCount * BITS_PER_KEY / Byte.SIZE;
        return Math.clamp(targetBytes / getPageBytes(), minPageCount, maxPageCount);
    }

    private int getDirectoryIndex(long key) {
        return (int) (key >>> directoryShift);
    }

    private static long createLayout(int pageOffset, int depth) {
        return (long) pageOffset << OFFSET_SHIFT | (Long.SIZE - IdSource.KEY_BITS + depth);
    }

    // Blocks follow key order, so adding a sorted run sweeps through the page.
    private int getBlockOffset(long layout, long key) {
        int block = (int) Math.unsignedMultiplyHigh(key << (layout & SHIFT_MASK), pageBlockCount);
        return (int) (layout >>> OFFSET_SHIFT) + block * BloomBlock.LONGS;
    }

    // Loads both ends, because a block of a small slab may straddle two cache lines.
    private static long loadBlock(long[] slab, int offset) {
        return slab.length == 0 ? 0 : slab[offset] + slab[offset + BloomBlock.LONGS - 1];
    }

    private void allocateInitialPage(int index) {
        slabs[index] = allocateSlab(pageBlockCount * BloomBlock.LONGS);
        layouts[index] = createLayout(0, INITIAL_DEPTH);
    }

    /** Returns a free page. A new slab grows with usedPageCount, and stays within the budget. */
    private Page takePage(int usedPageCount) {
        if (freePages.isEmpty()) {
            int slabPages = Math.min(
                    Math.clamp(Integer.highestOneBit(usedPageCount / 2), 1, MAX_SLAB_PAGES),
                    maxPageCount + MAX_PAGES_PER_SPLIT - usedPageCount);
            int pageLongs = pageBlockCount * BloomBlock.LONGS;
            long[] slab = allocateSlab(SLAB_START + slabPages * pageLongs);
            for (int offset = SLAB_START; offset < slab.length; offset += pageLongs) {
                freePages.add(new Page(slab, offset));
            }
        }
        return freePages.remove();
    }

    private long[] allocateSlab(int longCount) {
        allocatedBytes.add((long) longCount * Long.BYTES);
        return new long[longCount];
    }

    private void doubleDirectory() {
        long[][] doubledSlabs = new long[2 * pageCount][];
        long[] doubledLayouts = new long[2 * pageCount];
        for (int index = 0; index < doubledSlabs.length; index++) {
            if (slabs[index / 2].length == 0) {
                allocateInitialPage(index / 2);
            }
            doubledSlabs[index] = slabs[index / 2];
            doubledLayouts[index] = layouts[index / 2];
        }
        slabs = doubledSlabs;
        layouts = doubledLayouts;
        directoryShift--;
    }
}
