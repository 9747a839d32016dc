package com.hexmoor.server.storage.ids;

import com.hexmoor.server.runtime.Padded;
import java.util.Arrays;

/**
 * The claims that are not yet in a run, with their whole ids. Each shard is append-only, so an insertion is a sequential
 * write. Threads may use distinct shards concurrently.
 */
final class IdBuffer {
    static final int BYTES_PER_ENTRY = 5 * Long.BYTES + Integer.BYTES;

    /** A claim is its value, space, high, low and key. */
    private static final int CLAIM_LONGS = 5;
    /** Shards are short enough to scan, and few enough that their ends stay in the cache. */
    private static final int SHARD_ENTRY_BITS = 14;

    private static final int CHUNK_ENTRY_COUNT = 1024;

    interface ClaimVisitor {
        void visitClaim(long domain, long high, long low, long position);
    }

    private static final class Shard extends Padded {
        int[] lowKeys = {};
        long[] claims = {};
        int count;
        long firstPosition = Long.MAX_VALUE;

        boolean hasId(int index, long space, long high, long low) {
            int offset = CLAIM_LONGS * index;
            return claims[offset + 1] == space && claims[offset + 2] == high && claims[offset + 3] == low;
        }

        long getPosition(int index) {
            return claims[CLAIM_LONGS * index] >>> IdSource.TAG_BITS;
        }
    }

    private final Shard[] shards;
    private final int shardShift;
    private final int shardCapacity;

    /** Creates a buffer tuned for capacity entries. It allocates on demand and accepts more. */
    IdBuffer(int capacity) {
        shards = new Shard[Math.max(IdIndex.SHARD_COUNT, Integer.highestOneBit(capacity >>> SHARD_ENTRY_BITS))];
        shardShift = IdSource.KEY_BITS - Integer.numberOfTrailingZeros(shards.length);
        Arrays.setAll(shards, _ -> new Shard());
        shardCapacity = (capacity + capacity / 8) / shards.length;
    }

    void add(long hash, long space, long high, long low, long position) {
        Shard shard = shards[(int) (hash >>> IdSource.KEY_SHIFT >>> shardShift)];
        int index = shard.count++;
        if (index == shard.lowKeys.length) {
            growShard(shard);
        }
        shard.lowKeys[index] = (int) (hash >>> IdSource.KEY_SHIFT);
        long[] claims = shard.claims;
        claims[CLAIM_LONGS * index] = position << IdSource.TAG_BITS | IdKey.getTag(IdKey.getDomain(space, high, low));
        claims[CLAIM_LONGS * index + 1] = space;
        claims[CLAIM_LONGS * index + 2] = high;
        claims[CLAIM_LONGS * index + 3] = low;
        claims[CLAIM_LONGS * index + 4] = hash >>> IdSource.KEY_SHIFT;
        shard.firstPosition = Math.min(shard.firstPosition, position);
    }

    /** Returns the position that claimed the id, or 0. */
    long findPosition(long hash, long space, long high, long low) {
        Shard shard = shards[(int) (hash >>> IdSource.KEY_SHIFT >>> shardShift)];
        long key = hash >>> IdSource.KEY_SHIFT;
        // Newest first, because most duplicates are prompt retries.
        for (int limit = shard.count; limit > 0; limit -= CHUNK_ENTRY_COUNT) {
            int start = Math.max(0, limit - CHUNK_ENTRY_COUNT);
            if (containsValue(shard.lowKeys, start, limit, (int) key)) {
                for (int index = start; index < limit; index++) {
                    if (shard.lowKeys[index] == (int) key && shard.hasId(index, space, high, low)) {
                        return shard.getPosition(index);
                    }
                }
            }
        }
        return 0;
    }

    long getEntryCount() {
        long total = 0;
        for (Shard shard : shards) {
            total += shard.count;
        }
        return total;
    }

    /** Returns the lowest position, or Long.MAX_VALUE. */
    long getFirstPosition() {
        long position = Long.MAX_VALUE;
        for (Shard shard : shards) {
            position = Math.min(position, shard.firstPosition);
        }
        return position;
    }

    /** Returns the highest position among the shards' latest entries, or 0. */
    long getLatestPosition() {
        long position = 0;
        for (Shard shard : shards) {
            position = shard.count == 0 ? position : Math.max(position, shard.getPosition(shard.count - 1));
        }
        return position;
    }

    void visitClaims(ClaimVisitor visitor) {
        for (Shard shard : shards) {
            for (int index = 0; index < shard.count; index++) {
                long high = shard.claims[CLAIM_LONGS * index + 2];
                long low = shard.claims[CLAIM_LONGS * index + 3];
                long domain = IdKey.getDomain(shard.claims[CLAIM_LONGS * index + 1], high, low);
                visitor.visitClaim(domain, high, low, shard.getPosition(index));
            }
        }
    }

    /** Returns the entries with positions in [firstPosition, lastPosition]. */
    IdSource selectPositions(long firstPosition, long lastPosition) {
        long firstValue = firstPosition << IdSource.TAG_BITS;
        long lastValue = lastPosition << IdSource.TAG_BITS | IdSource.TAG_MASK;
        return (fromKey, toKey, into) -> {
            int lastShard = (int) ((toKey - 1) >>> shardShift);
            for (int index = (int) (fromKey >>> shardShift); index <= lastShard; index++) {
                for (int start = 0; start < shards[index].count; start += CHUNK_ENTRY_COUNT) {
                    copyEntries(shards[index], start, fromKey, toKey - 1, firstValue, lastValue, into);
                }
            }
        };
    }

    /** Removes the entries and keeps the memory, which spares the garbage collector from copying it again. */
    void clear() {
        for (Shard shard : shards) {
            shard.count = 0;
            shard.firstPosition = Long.MAX_VALUE;
        }
    }

    // The compiler vectorizes a minimum, but not a loop that exits early.
    private static boolean containsValue(int[] values, int start, int limit, int value) {
        int pattern = value ^ Integer.MIN_VALUE;
        int minimum = Integer.MAX_VALUE;
        for (int index = start; index < limit; index++) {
            minimum = Math.min(minimum, values[index] ^ pattern);
        }
        return minimum == Integer.MIN_VALUE;
    }

    private void growShard(Shard shard) {
        int length = shard.lowKeys.length;
        int capacity = Math.max(length + length / 4 + 4, Math.min(4 * length, shardCapacity));
        shard.lowKeys = Arrays.copyOf(shard.lowKeys, capacity);
        shard.claims = Arrays.copyOf(shard.claims, CLAIM_LONGS * capacity);
    }

    private static void copyEntries(
            Shard shard, int start, long firstKey, long lastKey, long firstValue, long lastValue, IdEntries into) {
        int limit = Math.min(shard.count, start + CHUNK_ENTRY_COUNT);
        into.ensureSpace(limit - start);
        long[] keys = into.keys;
        long[] values = into.values;
        int count = into.count;
        for (int index = start; index < limit; index++) {
            long key = shard.claims[CLAIM_LONGS * index + 4];
            long value = shard.claims[CLAIM_LONGS * index];
            keys[count] = key;
            values[count] = value;
            // Adds 1 if both are in range; a branch here would be unpredictable.
            count += (int) (~((key - firstKey) | (lastKey - key) | (value - firstValue) | (lastValue - value)) >>> 63);
        }
        into.count = count;
    }
}
