package com.hexmoor.server.storage;

import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The id index's entries that are not yet in a run. Each key prefix has an append-only shard, so an insertion is a
 * sequential write; hash chains through the shard serve the few lookups that pass the filter. Threads may use distinct
 * partitions concurrently.
 */
final class IdBuffer implements IdSource {
    /** An entry and its share of the chain heads. */
    static final int BYTES_PER_ENTRY = 17;

    private static final int SHARD_ENTRY_BITS = 14;
    private static final int CHUNK_ENTRY_BITS = 8;
    private static final int CHUNK_MASK = (1 << CHUNK_ENTRY_BITS) - 1;
    private static final int LINK_HALF_BITS = 16;
    private static final int LINK_HALF_MASK = (1 << LINK_HALF_BITS) - 1;
    /** Keeps the partitions' counts in separate cache lines. */
    private static final int COUNT_STRIDE = 16;

    /** An entry is two longs, the key and the location, whose low 16 bits each hold half of the chain link. */
    private static final class Shard {
        /** Each chain's newest entry index plus 1, or 0. */
        final int[] heads;

        long[][] chunks;
        int count;

        Shard(int[] heads, long[][] chunks, int count) {
            this.heads = heads;
            this.chunks = chunks;
            this.count = count;
        }
    }

    private final int capacity;
    private final int shardShift;
    private final int chainCount;
    private final @Nullable Shard[] shards;
    private final long[] partitionCounts = new long[(IdIndex.PARTITION_COUNT + 1) * COUNT_STRIDE];

    /** Creates a buffer tuned for capacity entries. It allocates on demand and accepts more. */
    IdBuffer(int capacity) {
        this.capacity = capacity;
        int shardCount = Math.max(IdIndex.PARTITION_COUNT, Integer.highestOneBit(capacity >>> SHARD_ENTRY_BITS));
        this.shards = new Shard[shardCount];
        this.shardShift = KEY_BITS - Integer.numberOfTrailingZeros(shardCount);
        this.chainCount = Integer.highestOneBit(capacity / shardCount / 8 | 1);
    }

    void add(long key, long location) {
        Shard shard = shards[(int) (key >>> shardShift)];
        if (shard == null) {
            shard = new Shard(new int[chainCount], new long[1][], 0);
            shards[(int) (key >>> shardShift)] = shard;
        }
        int index = shard.count++;
        if ((index & CHUNK_MASK) == 0) {
            allocateChunk(shard, index >>> CHUNK_ENTRY_BITS);
        }
        int chain = (int) key & (chainCount - 1);
        int link = shard.heads[chain];
        shard.heads[chain] = index + 1;
        long[] chunk = shard.chunks[index >>> CHUNK_ENTRY_BITS];
        int offset = 2 * (index & CHUNK_MASK);
        chunk[offset] = key << LINK_HALF_BITS | (link & LINK_HALF_MASK);
        chunk[offset + 1] = location << LINK_HALF_BITS | link >>> LINK_HALF_BITS;
        partitionCounts[(IdIndex.getPartition(key << (Long.SIZE - KEY_BITS)) + 1) * COUNT_STRIDE]++;
    }

    /** Returns the newest location of key that satisfies isMatch, or -1. */
    long find(long key, LongPredicate isMatch) {
        Shard shard = shards[(int) (key >>> shardShift)];
        if (shard == null) {
            return -1;
        }
        for (int link = shard.heads[(int) key & (chainCount - 1)]; link != 0; ) {
            long[] chunk = shard.chunks[(link - 1) >>> CHUNK_ENTRY_BITS];
            int offset = 2 * ((link - 1) & CHUNK_MASK);
            long location = chunk[offset + 1] >>> LINK_HALF_BITS;
            if (chunk[offset] >>> LINK_HALF_BITS == key && isMatch.test(location)) {
                return location;
            }
            link = (int) chunk[offset + 1] << LINK_HALF_BITS | ((int) chunk[offset] & LINK_HALF_MASK);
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
            snapshot.shards[index] = shard == null ? null : new Shard(shard.heads, shard.chunks, shard.count);
        }
        return snapshot;
    }

    @Override
    public void readRange(long fromKey, long toKey, IdEntries into) {
        readRangeSince(null, fromKey, toKey, into);
    }

    /** Like {@link #readRange}, without the entries that an earlier snapshot of this buffer holds. */
    void readRangeSince(@Nullable IdBuffer snapshot, long fromKey, long toKey, IdEntries into) {
        for (int index = (int) (fromKey >>> shardShift); index <= (toKey - 1) >>> shardShift; index++) {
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
                Arrays.fill(shard.heads, 0);
                shard.count = 0;
            }
        }
    }

    private static void allocateChunk(Shard shard, int chunkIndex) {
        if (chunkIndex == shard.chunks.length) {
            shard.chunks = Arrays.copyOf(shard.chunks, 2 * chunkIndex);
        }
        if (shard.chunks[chunkIndex] == null) {
            shard.chunks[chunkIndex] = new long[2 << CHUNK_ENTRY_BITS];
        }
    }

    private static void readShard(Shard shard, int firstIndex, long fromKey, long toKey, IdEntries into) {
        into.ensureSpace(shard.count - firstIndex);
        long[] keys = into.keys;
        long[] locations = into.locations;
        int count = into.count;
        for (int index = firstIndex; index < shard.count; index++) {
            long[] chunk = shard.chunks[index >>> CHUNK_ENTRY_BITS];
            int offset = 2 * (index & CHUNK_MASK);
            long key = chunk[offset] >>> LINK_HALF_BITS;
            keys[count] = key;
            locations[count] = chunk[offset + 1] >>> LINK_HALF_BITS;
            // Adds 1 if fromKey <= key < toKey; a branch here would be unpredictable.
            count += (int) ((~(key - fromKey) & (key - toKey)) >>> 63);
        }
        into.count = count;
    }
}
