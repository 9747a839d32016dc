package com.hexmoor.server.storage;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One blocked Bloom filter over every key of the id index, so a fresh id costs one 64-byte block however many runs
 * exist. It consists of equal pages, one for each key prefix, and grows by linear hashing: a page is replaced by two
 * that are rebuilt from the index's entries. Threads may use distinct partitions concurrently.
 */
final class IdFilter {
    private static final int BLOCK_LONGS = 8;
    private static final int ARRAY_HEADER_BYTES = 16;
    private static final int BITS_PER_KEY = 40;
    private static final int OVERLOAD_BITS_PER_KEY = 16;
    private static final int MAX_PAGES_PER_SPLIT = 4;

    private final int pageBlockCount;
    private final int maxPageCount;
    private final ArrayDeque<long[]> sparePages = new ArrayDeque<>();
    private final IdEntries backgroundEntries = new IdEntries();
    private final IdEntries recentEntries = new IdEntries();

    /** Maps a key prefix to its page. A page that is not yet split at this depth appears twice. */
    private long[] @Nullable [] directory = new long[IdIndex.PARTITION_COUNT][];

    private int directoryShift = IdSource.KEY_BITS - Integer.numberOfTrailingZeros(IdIndex.PARTITION_COUNT);
    private int pageCount = IdIndex.PARTITION_COUNT;

    IdFilter(long memoryBytes) {
        long pageBytes = Math.clamp(Long.highestOneBit(memoryBytes / 128), 128, 256 << 10);
        // One block less than a power of two, so that pages with their headers pack into garbage collector regions.
        this.pageBlockCount = (int) (pageBytes / (BLOCK_LONGS * Long.BYTES)) - 1;
        long heapBytesPerPage = (long) pageBlockCount * BLOCK_LONGS * Long.BYTES + ARRAY_HEADER_BYTES;
        this.maxPageCount =
                Math.clamp(memoryBytes / heapBytesPerPage - 2 * MAX_PAGES_PER_SPLIT, IdIndex.PARTITION_COUNT, 1 << 20);
    }

    /** Loads key's block, which may straddle two cache lines. */
    long prefetch(long key) {
        long[] page = directory[(int) (key >>> directoryShift)];
        int offset = getBlockOffset(key);
        return page == null ? 0 : page[offset] + page[offset + BLOCK_LONGS - 1];
    }

    /** Like {@link #prefetch} for the first count hashes, which it overwrites. */
    long prefetchAll(long[] hashes, int count) {
        for (int item = 0; item < count; item++) {
            long key = hashes[item] >>> (Long.SIZE - IdSource.KEY_BITS);
            hashes[item] = (key >>> directoryShift) << 32 | getBlockOffset(key);
        }
        long sum = 0;
        for (int item = 0; item < count; item++) {
            long[] page = directory[(int) (hashes[item] >>> 32)];
            int offset = (int) hashes[item];
            sum += page == null ? 0 : page[offset] + page[offset + BLOCK_LONGS - 1];
        }
        return sum;
    }

    /** Adds key, and returns true if it was certainly absent. */
    boolean add(long key) {
        long[] page = directory[(int) (key >>> directoryShift)];
        if (page == null) {
            page = new long[pageBlockCount * BLOCK_LONGS];
            directory[(int) (key >>> directoryShift)] = page;
        }
        return setBits(page, key) != 0;
    }

    boolean mayContain(long key) {
        long[] page = directory[(int) (key >>> directoryShift)];
        if (page == null) {
            return false;
        }
        int offset = getBlockOffset(key);
        long pattern = computePattern(key);
        long missingBits = 0;
        for (int word = 0; word < BLOCK_LONGS; word++) {
            missingBits |= ~page[offset + word] & (1L << (pattern >>> (42 - 6 * word)));
        }
        return missingBits == 0;
    }

    long getBytes() {
        return (long) pageCount * pageBlockCount * BLOCK_LONGS * Long.BYTES;
    }

    boolean needsSplit(long entryCount) {
        return pageCount < getTargetPageCount(entryCount);
    }

    /** Returns true if false positives are frequent enough to dominate the cost of an insertion. */
    boolean isOverloaded(long entryCount) {
        return getBytes() * Byte.SIZE < entryCount * OVERLOAD_BITS_PER_KEY;
    }

    /** Fills a new filter from sources, which hold entryCount entries, with one task for each partition. */
    void load(List<? extends IdSource> sources, long entryCount, WorkerPool workers) {
        pageCount = getTargetPageCount(entryCount);
        int depth = Integer.SIZE - Integer.numberOfLeadingZeros(pageCount - 1);
        directory = new long[1 << depth][];
        directoryShift = IdSource.KEY_BITS - depth;
        int firstUnsplitIndex = 2 * pageCount - directory.length;
        int partitionSpan = directory.length / IdIndex.PARTITION_COUNT;
        var corruption = new AtomicReference<@Nullable CorruptDataException>();
        for (int index = 0; index < directory.length; index++) {
            boolean isShared = index > firstUnsplitIndex && index % 2 == 1;
            directory[index] = isShared ? directory[index - 1] : new long[pageBlockCount * BLOCK_LONGS];
        }
        workers.runAll(IdIndex.PARTITION_COUNT, partition -> {
            int firstIndex = partition * partitionSpan;
            long[][] pages = Arrays.copyOfRange(directory, firstIndex, firstIndex + partitionSpan);
            try {
                new PageRange(pages, firstIndex, depth).addSources(sources, new IdEntries());
            } catch (CorruptDataException exception) {
                corruption.set(exception);
            }
        });
        CorruptDataException exception = corruption.get();
        if (exception != null) {
            throw exception;
        }
    }

    /** Returns the replacements of the next pages to split. One split may be in progress at a time. */
    PageRange startSplit(long entryCount) {
        int levelPageCount = Integer.highestOneBit(pageCount);
        int splitCount = Math.min(getTargetPageCount(entryCount), 2 * levelPageCount) - pageCount;
        long[][] pages = new long[2 * Math.min(splitCount, MAX_PAGES_PER_SPLIT)][];
        for (int index = 0; index < pages.length && !sparePages.isEmpty(); index++) {
            pages[index] = sparePages.pop();
        }
        return new PageRange(
                pages, 2 * (pageCount - levelPageCount), Integer.numberOfTrailingZeros(levelPageCount) + 1);
    }

    /** Fills split's pages from immutable sources. This is the only method for the background thread. */
    void buildSplit(PageRange split, List<IdSource> sources) {
        for (int index = 0; index < split.pages.length; index++) {
            if (split.pages[index] == null) {
                split.pages[index] = new long[pageBlockCount * BLOCK_LONGS];
            } else {
                Arrays.fill(split.pages[index], 0);
            }
        }
        split.addSources(sources, backgroundEntries);
    }

    /** Adds the entries that buffer has gained since snapshot (all of them if it is null) to split. */
    void updateSplit(PageRange split, IdBuffer buffer, @Nullable IdBuffer snapshot) {
        buffer.readRangeSince(snapshot, split.fromKey, split.toKey, recentEntries);
        split.drainEntries(recentEntries);
    }

    /** Replaces pages by split, which must hold every key of its range. */
    void finishSplit(PageRange split) {
        if (pageCount == directory.length) {
            long[][] doubled = new long[2 * pageCount][];
            for (int index = 0; index < pageCount; index++) {
                long[] page = directory[index];
                doubled[2 * index] = page == null ? new long[pageBlockCount * BLOCK_LONGS] : page;
                doubled[2 * index + 1] = doubled[2 * index];
            }
            directory = doubled;
            directoryShift--;
        }
        for (int index = 0; index < split.pages.length; index += 2) {
            sparePages.push(directory[split.firstIndex + index]);
        }
        System.arraycopy(split.pages, 0, directory, split.firstIndex, split.pages.length);
        pageCount += split.pages.length / 2;
    }

    /** The pages of consecutive key prefixes of depth bits. */
    final class PageRange {
        private final long[][] pages;
        private final int firstIndex;
        private final int depth;
        private final long fromKey;
        private final long toKey;

        private PageRange(long[][] pages, int firstIndex, int depth) {
            this.pages = pages;
            this.firstIndex = firstIndex;
            this.depth = depth;
            this.fromKey = (long) firstIndex << (IdSource.KEY_BITS - depth);
            this.toKey = (long) (firstIndex + pages.length) << (IdSource.KEY_BITS - depth);
        }

        // Two pages at a time stay in the cache while every source is added to them.
        private void addSources(List<? extends IdSource> sources, IdEntries entries) {
            long pairSpan = 1L << (IdSource.KEY_BITS - depth + 1);
            for (long pairKey = fromKey; pairKey < toKey; pairKey += pairSpan) {
                for (IdSource source : sources) {
                    int rangeDepth = IdEntries.getRangeDepth(source.getEntryCount());
                    long step = Math.min(pairSpan, 1L << (IdSource.KEY_BITS - rangeDepth));
                    for (long key = pairKey; key < Math.min(pairKey + pairSpan, toKey); key += step) {
                        source.readRange(key, Math.min(key + step, toKey), entries);
                        drainEntries(entries);
                    }
                }
            }
        }

        private void drainEntries(IdEntries entries) {
            long[] keys = entries.keys;
            int shift = IdSource.KEY_BITS - depth;
            for (int index = 0; index < entries.count; index++) {
                setBits(pages[(int) (keys[index] >>> shift) - firstIndex], keys[index]);
            }
            entries.count = 0;
        }
    }

    private int getTargetPageCount(long entryCount) {
        long pageBits = (long) pageBlockCount * BLOCK_LONGS * Long.SIZE;
        return Math.clamp(entryCount * BITS_PER_KEY / pageBits, IdIndex.PARTITION_COUNT, maxPageCount);
    }

    private int getBlockOffset(long key) {
        return (int) (((key & 0xF_FFFF) * pageBlockCount) >>> 20) * BLOCK_LONGS;
    }

    /** Returns a bit index of 6 bits for each word of the block. */
    private static long computePattern(long key) {
        long product = key * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 32);
    }

    /** Sets one bit in each word of key's block, and returns non-zero if any was clear. */
    private long setBits(long[] page, long key) {
        int offset = getBlockOffset(key);
        long pattern = computePattern(key);
        return setBit(page, offset + 7, pattern)
                | setBit(page, offset, pattern >>> 42)
                | setBit(page, offset + 1, pattern >>> 36)
                | setBit(page, offset + 2, pattern >>> 30)
                | setBit(page, offset + 3, pattern >>> 24)
                | setBit(page, offset + 4, pattern >>> 18)
                | setBit(page, offset + 5, pattern >>> 12)
                | setBit(page, offset + 6, pattern >>> 6);
    }

    private static long setBit(long[] page, int index, long bitIndex) {
        long word = page[index];
        long updated = word | 1L << bitIndex;
        page[index] = updated;
        return word ^ updated;
    }
}
