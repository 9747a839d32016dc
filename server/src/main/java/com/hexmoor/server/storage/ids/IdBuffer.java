package com.hexmoor.server.storage.ids;

import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The id index's entries that are not yet in a run. Each key prefix has an append-only shard, so an insertion is a
 * sequential write, and the few lookups that pass the filter scan one shard. Threads may use distinct partitions
 * concurrently.
 */
final class IdBuffer implements IdSource {
    static final int BYTES_PER_ENTRY = Integer.BYTES + Long.BYTES;

    private static final int SHARD_ENTRY_BITS = 14;
    private static final int MAX_CHUNK_ENTRIES = 1024;
    private static final int HIGH_KEY_BITS = KEY_BITS - Integer.SIZE;
    private static final long HIGH_KEY_MASK = (1L << HIGH_KEY_BITS) - 1;
    /** Keeps the partitions' counts in separate cache lines. */
    private static final int COUNT_STRIDE = 16;

    private static final int[] NO_KEYS = {};
    private static final long[] NO_LOCATIONS = {};

    /** An entry is the key's low 32 bits, which a lookup scans, and (location << 16 | the key's high 16 bits). */
    private static final class Shard {
        int[][] keyChunks = new int[1][];
        long[][] locationChunks = new long[1][];
        int count;

        // The chunks that the last entry went to; reaching them through the arrays would cost two more cache misses.
        int[] tailKeys = NO_KEYS;
        long[] tailLocations = NO_LOCATIONS;

        Shard copy() {
            var copy = new Shard();
            copy.keyChunks = keyChunks;
            copy.locationChunks = locationChunks;
            copy.count = count;
            return copy;
        }
    }

    private final int capacity;
    private final int shardShift;
    private final int chunkShift;
    private final int chunkMask;
    private final @Nullable Shard[] shards;
    private final long[] partitionCounts = new long[(IdIndex.PARTITION_COUNT + 1) * COUNT_STRIDE];

    /** Creates a buffer tuned for capacity entries. It allocates on demand and accepts more. */
    IdBuffer(int capacity) {
        this.capacity = capacity;
        int shardCount = Math.max(IdIndex.PARTITION_COUNT, Integer.highestOneBit(capacity >>> SHARD_ENTRY_BITS));
        int chunkEntries = Math.clamp(Integer.highestOneBit(capacity / shardCount / 16), 4, MAX_CHUNK_ENTRIES);
        this.shards = new Shard[shardCount];
        this.shardShift = KEY_BITS - Integer.numberOfTrailingZeros(shardCount);
        this.chunkShift = Integer.numberOfTrailingZeros(chunkEntries);
        this.chunkMask = chunkEntries - 1;
    }

    void add(long key, long location) {
        Shard shard = shards[(int) (key >>> shardShift)];
        if (shard == null) {
            shard = new Shard();
            shards[(int) (key >>> shardShift)] = shard;
        }
        int chunk = shard.count >>> chunkShift;
        int offset = shard.count++ & chunkMask;
        if (offset == 0) {
            allocateChunk(shard, chunk);
        }
        shard.tailKeys[offset] = (int) key;
        shard.tailLocations[offset] = location << HIGH_KEY_BITS | key >>> Integer.SIZE;
        partitionCounts[(IdIndex.getPartition(key << (Long.SIZE - KEY_BITS)) + 1) * COUNT_STRIDE]++;
    }

    /** Loads the memory that adding key will write. The caller must consume the result. */
    long prefetchTail(long key) {
        Shard shard = shards[(int) (key >>> shardShift)];
        if (shard == null) {
            return 0;
        }
        int offset = shard.count & chunkMask;
        return shard.tailKeys[offset] + shard.tailLocations[offset];
    }

    /** Returns a location of key that satisfies isMatch, or -1. Newer chunks are searched first. */
    long find(long key, LongPredicate isMatch) {
        Shard shard = shards[(int) (key >>> shardShift)];
        if (shard == null) {
            return -1;
        }
        for (int chunk = (shard.count - 1) >> chunkShift; chunk >= 0; chunk--) {
            int[] keys = shard.keyChunks[chunk];
            int length = Math.min(keys.length, shard.count - (chunk << chunkShift));
            if (!containsValue(keys, length, (int) key)) {
                continue;
            }
            long[] words = shard.locationChunks[chunk];
            for (int offset = 0; offset < length; offset++) {
                if (keys[offset] == (int) key
                        && (words[offset] & HIGH_KEY_MASK) == key >>> Integer.SIZE
                        && isMatch.test(words[offset] >>> HIGH_KEY_BITS)) {
                    return words[offset] >>> HIGH_KEY_BITS;
                }
            }
        }
        return -1;
    }

    @Override
    public long getEntryCount() {
        long total = 0;
        for (int index = COUNT_STRIDE; index < partitionCounts.length; index += COUNT_STRIDE) {
            total += partitionCounts[index];
        }
        return total;
    }

    /** Returns the current entries, for range reads on another thread while this buffer grows. */
    IdBuffer createSnapshot() {
        var snapshot = new IdBuffer(capacity);
        System.arraycopy(partitionCounts, 0, snapshot.partitionCounts, 0, partitionCounts.length);
        for (int index = 0; index < shards.length; index++) {
            Shard shard = shards[index];
            snapshot.shards[index] = shard == null ? null : shard.copy();
        }
        return snapshot;
    }

    @Override
    public void readRange(long fromKey, long toKey, IdEntries into) {
        readRangeSince(null, fromKey, toKey, into);
    }

    /** Like {@link #readRange}, without the entries that an earlier snapshot of this buffer holds. */
    void readRangeSince(@Nullable IdBuffer snapshot, long fromKey, long toKey, IdEntries into) {
        int lastIndex = (int) ((toKey - 1) >>> shardShift);
        for (int index = (int) (fromKey >>> shardShift); index <= lastIndex; index++) {
            Shard shard = shards[index];
            Shard earlier = snapshot == null ? null : snapshot.shards[index];
            if (shard != null) {
                readShard(shard, earlier == null ? 0 : earlier.count, fromKey, toKey, into);
            }
        }
    }

    /** Removes the entries and keeps the memory, which spares the garbage collector from copying it again. */
    void clear() {
        Arrays.fill(partitionCounts, 0);
        for (Shard shard : shards) {
            if (shard != null) {
                shard.count = 0;
            }
        }
    }

    // The compiler vectorizes a minimum, but not a loop that exits early.
    private static boolean containsValue(int[] values, int length, int value) {
        int pattern = value ^ Integer.MIN_VALUE;
        int minimum = Integer.MAX_VALUE;
        for (int index = 0; index < length; index++) {
            minimum = Math.min(minimum, values[index] ^ pattern);
        }
        return minimum == Integer.MIN_VALUE;
    }

    private void allocateChunk(Shard shard, int chunk) {
        if (chunk == shard.keyChunks.length) {
            shard.keyChunks = Arrays.copyOf(shard.keyChunks, 2 * chunk);
            shard.locationChunks = Arrays.copyOf(shard.locationChunks, 2 * chunk);
        }
        if (shard.keyChunks[chunk] == null) {
            shard.keyChunks[chunk] = new int[chunkMask + 1];
            shard.locationChunks[chunk] = new long[chunkMask + 1];
        }
        shard.tailKeys = shard.keyChunks[chunk];
        shard.tailLocations = shard.locationChunks[chunk];
    }

    private void readShard(Shard shard, int firstIndex, long fromKey, long toKey, IdEntries into) {
        into.ensureSpace(shard.count - firstIndex);
        long[] keys = into.keys;
        long[] locations = into.locations;
        int count = into.count;
        for (int index = firstIndex; index < shard.count; index++) {
            long word = shard.locationChunks[index >>> chunkShift][index & chunkMask];
            long key = (word & HIGH_KEY_MASK) << Integer.SIZE
                    | Integer.toUnsignedLong(shard.keyChunks[index >>> chunkShift][index & chunkMask]);
            keys[count] = key;
            locations[count] = word >>> HIGH_KEY_BITS;
            // Adds 1 if fromKey <= key < toKey; a branch here would be unpredictable.
            count += (int) ((~(key - fromKey) & (key - toKey)) >>> 63);
        }
        into.count = count;
    }
}
