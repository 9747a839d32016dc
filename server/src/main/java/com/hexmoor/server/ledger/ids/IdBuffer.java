package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Arrays;

/**
 * The claims that are not yet in a run, with their whole ids. Each shard is append-only, so an insertion is a sequential
 * write.
 */
final class IdBuffer implements IdSource {
    static final int BYTES_PER_ENTRY = 5 * Long.BYTES + Integer.BYTES;

    /** A claim is its value, space, high, low and key. */
    private static final int CLAIM_LONGS = 5;
    /** Shards are short enough to sort in the cache, and few enough that their ends stay in the cache. */
    static final int SHARD_ENTRY_COUNT = 1 << 15;

    private static final int CHUNK_ENTRY_COUNT = 1024;
    private static final int HASH_BATCH_COUNT = 128;

    /** Few lookups pass the filter, so buckets are long, and their heads take little of the cache. */
    private static final int BUCKET_ENTRY_COUNT = 32;

    interface ClaimVisitor {
        void visitClaim(long domain, long high, long low, long position);
    }

    private static final class Shard {
        // Each bucket is a list from its newest entry to its oldest. Both arrays hold 1 plus an entry's index, or 0.
        int[] bucketHeads = {0};
        int[] olderLinks = {};

        long[] claims = {};
        int count;
        /** The lookups since the buckets were sized. */
        int lookupCount;
        /** The lowest and highest position of each chunk. */
        long[] chunkBounds = {};

        int getBucket(long hash) {
            return (int) (hash >>> IdSource.KEY_SHIFT) & (bucketHeads.length - 1);
        }

        /** Links the entries into bucketCount buckets, which must be a power of 2. */
        void rebuildBuckets(int bucketCount) {
            bucketHeads = new int[bucketCount];
            for (int index = 0; index < count; index++) {
                int bucket = (int) claims[CLAIM_LONGS * index + 4] & (bucketCount - 1);
                olderLinks[index] = bucketHeads[bucket];
                bucketHeads[bucket] = index + 1;
            }
            lookupCount = 0;
        }

        boolean hasId(int index, long space, long high, long low) {
            int offset = CLAIM_LONGS * index;
            return claims[offset + 1] == space && claims[offset + 2] == high && claims[offset + 3] == low;
        }

        long getPosition(int index) {
            return claims[CLAIM_LONGS * index] >>> IdSource.TAG_BITS;
        }
    }

    final int capacity;

    private final Shard[] shards;
    private final int shardShift;
    private final int shardCapacity;
    private long entryCount;
    /** The sum of {@link IdKey#hashClaim} as each claim was added. */
    private long claimHash;

    private long minPosition = Long.MAX_VALUE;
    private long maxPosition;

    /** Creates a buffer tuned for capacity entries. It allocates on demand and accepts more. */
    IdBuffer(int capacity) {
        this.capacity = capacity;
        shards = new Shard[Math.max(1, Integer.highestOneBit(capacity / SHARD_ENTRY_COUNT))];
        shardShift = IdSource.KEY_BITS - Integer.numberOfTrailingZeros(shards.length);
        Arrays.setAll(shards, _ -> new Shard());
        shardCapacity = (capacity + capacity / 8) / shards.length;
    }

    void add(long hash, long space, long high, long low, long position) {
        Shard shard = getShard(hash);
        int index = shard.count++;
        if (index == shard.olderLinks.length) {
            growShard(shard);
        }
        int bucket = shard.getBucket(hash);
        shard.olderLinks[index] = shard.bucketHeads[bucket];
        shard.bucketHeads[bucket] = index + 1;
        long[] claims = shard.claims;
        claims[CLAIM_LONGS * index] = position << IdSource.TAG_BITS | IdKey.getTag(IdKey.getDomain(space, high, low));
        claims[CLAIM_LONGS * index + 1] = space;
        claims[CLAIM_LONGS * index + 2] = high;
        claims[CLAIM_LONGS * index + 3] = low;
        claims[CLAIM_LONGS * index + 4] = hash >>> IdSource.KEY_SHIFT;
        claimHash += IdKey.hashClaim(space, high, low, position);
        minPosition = Math.min(minPosition, position);
        maxPosition = Math.max(maxPosition, position);
        entryCount++;
    }

    /** Loads the memory that claims of the first count hashes will write. The caller must consume the result. */
    long prefetchAll(long[] hashes, int count) {
        long sum = 0;
        for (int item = 0; item < count; item++) {
            Shard shard = getShard(hashes[item]);
            sum += shard.bucketHeads[shard.getBucket(hashes[item])];
        }
        for (Shard shard : shards) {
            int limit = Math.min(shard.olderLinks.length, shard.count + count / shards.length + 2);
            sum += CacheLines.load(shard.claims, CLAIM_LONGS * shard.count, CLAIM_LONGS * limit)
                    + CacheLines.load(shard.olderLinks, shard.count, limit);
        }
        return sum;
    }

    /** Returns the position that claimed the id, or 0. */
    long findPosition(long hash, long space, long high, long low) {
        Shard shard = getShard(hash);
        // In a flood of retries, the long buckets would cost more than this does.
        if (shard.count > 4 * shard.bucketHeads.length && ++shard.lookupCount > shard.count / BUCKET_ENTRY_COUNT) {
            shard.rebuildBuckets(Integer.highestOneBit(shard.count));
        }
        for (int link = shard.bucketHeads[shard.getBucket(hash)]; link != 0; link = shard.olderLinks[link - 1]) {
            if (shard.hasId(link - 1, space, high, low)) {
                return shard.getPosition(link - 1);
            }
        }
        return 0;
    }

    long getEntryCount() {
        return entryCount;
    }

    long getClaimHash() {
        return claimHash;
    }

    /** Returns the lowest position, or Long.MAX_VALUE. */
    long getFirstPosition() {
        return minPosition;
    }

    /** Returns the highest position, or 0. */
    long getLatestPosition() {
        return maxPosition;
    }

    /** Visits the claims of a frozen buffer, and prepares {@link #selectPositions}. */
    void visitClaims(ClaimVisitor visitor) {
        for (Shard shard : shards) {
            long[] bounds = new long[2 * Math.ceilDiv(shard.count, CHUNK_ENTRY_COUNT)];
            Arrays.setAll(bounds, index -> index % 2 == 0 ? Long.MAX_VALUE : 0);
            shard.chunkBounds = bounds;
            for (int index = 0; index < shard.count; index++) {
                long high = shard.claims[CLAIM_LONGS * index + 2];
                long low = shard.claims[CLAIM_LONGS * index + 3];
                long domain = IdKey.getDomain(shard.claims[CLAIM_LONGS * index + 1], high, low);
                long position = shard.getPosition(index);
                visitor.visitClaim(domain, high, low, position);
                int offset = 2 * (index / CHUNK_ENTRY_COUNT);
                bounds[offset] = Math.min(bounds[offset], position);
                bounds[offset + 1] = Math.max(bounds[offset + 1], position);
            }
        }
    }

    /** Returns the entries with positions in [firstPosition, lastPosition]. */
    IdSource selectPositions(long firstPosition, long lastPosition) {
        return (fromKey, toKey, into) -> {
            for (int index = (int) (fromKey >>> shardShift); index <= (toKey - 1) >>> shardShift; index++) {
                long[] bounds = shards[index].chunkBounds;
                for (int chunk = 0; 2 * chunk < bounds.length; chunk++) {
                    if (bounds[2 * chunk] > lastPosition || bounds[2 * chunk + 1] < firstPosition) {
                        continue;
                    }
                    int startIndex = into.count;
                    copyEntries(shards[index], chunk * CHUNK_ENTRY_COUNT, fromKey, toKey, into);
                    if (bounds[2 * chunk] < firstPosition || bounds[2 * chunk + 1] > lastPosition) {
                        into.retainValues(
                                startIndex,
                                value -> value >>> TAG_BITS >= firstPosition && value >>> TAG_BITS <= lastPosition);
                    }
                }
            }
        };
    }

    @Override
    public void readRange(long fromKey, long toKey, IdEntries into) {
        for (int index = (int) (fromKey >>> shardShift); index <= (toKey - 1) >>> shardShift; index++) {
            for (int start = 0; start < shards[index].count; start += CHUNK_ENTRY_COUNT) {
                copyEntries(shards[index], start, fromKey, toKey, into);
            }
        }
    }

    /** Removes the entries and keeps the memory, which spares the garbage collector from copying it again. */
    void clear() {
        for (Shard shard : shards) {
            shard.count = 0;
            shard.rebuildBuckets(countInitialBuckets());
        }
        entryCount = 0;
        claimHash = 0;
        minPosition = Long.MAX_VALUE;
        maxPosition = 0;
    }

    /**
     * Derives each entry of a frozen buffer from its id again, and returns their {@link IdEntries#sumHashes}. This ties the files to
     * the claim hash, which replicas compare. Throws {@link CorruptDataException} if a claim has changed or has a wrong key.
     */
    long verifyClaims(IdHasher hasher) {
        long actualClaimHash = 0;
        long entryHash = 0;
        long differingBits = 0;
        long[] fields = new long[3 * HASH_BATCH_COUNT];
        long[] hashes = new long[HASH_BATCH_COUNT];
        for (Shard shard : shards) {
            long[] claims = shard.claims;
            for (int start = 0; start < shard.count; start += HASH_BATCH_COUNT) {
                int count = Math.min(HASH_BATCH_COUNT, shard.count - start);
                for (int item = 0, offset = CLAIM_LONGS * start; item < count; item++, offset += CLAIM_LONGS) {
                    fields[3 * item] = claims[offset + 1];
                    fields[3 * item + 1] = claims[offset + 2];
                    fields[3 * item + 2] = claims[offset + 3];
                }
                hasher.hashTriples(fields, hashes, count);
                for (int item = 0, offset = CLAIM_LONGS * start; item < count; item++, offset += CLAIM_LONGS) {
                    long value = claims[offset];
                    long space = claims[offset + 1];
                    long high = claims[offset + 2];
                    long low = claims[offset + 3];
                    long key = hashes[item] >>> KEY_SHIFT;
                    differingBits |= (key ^ claims[offset + 4])
                            | ((value & TAG_MASK) ^ IdKey.getTag(IdKey.getDomain(space, high, low)));
                    actualClaimHash += IdKey.hashClaim(space, high, low, value >>> TAG_BITS);
                    entryHash += IdEntries.hashEntry(key, value);
                }
            }
        }
        if (differingBits != 0 || actualClaimHash != claimHash) {
            throw new CorruptDataException(
                    "the ids of positions %d to %d fail their checksum in memory".formatted(minPosition, maxPosition));
        }
        return entryHash;
    }

    private int countInitialBuckets() {
        return Integer.highestOneBit(1 + shardCapacity / BUCKET_ENTRY_COUNT);
    }

    private Shard getShard(long hash) {
        return shards[(int) (hash >>> IdSource.KEY_SHIFT >>> shardShift)];
    }

    private void growShard(Shard shard) {
        int length = shard.olderLinks.length;
        if (length == 0) {
            shard.bucketHeads = new int[countInitialBuckets()];
        }
        int capacity = Math.max(length + length / 4 + 4, Math.min(4 * length, shardCapacity));
        shard.olderLinks = Arrays.copyOf(shard.olderLinks, capacity);
        shard.claims = Arrays.copyOf(shard.claims, CLAIM_LONGS * capacity);
    }

    private static void copyEntries(Shard shard, int start, long fromKey, long toKey, IdEntries into) {
        int limit = Math.min(shard.count, start + CHUNK_ENTRY_COUNT);
        into.ensureSpace(limit - start);
        long[] claims = shard.claims;
        long[] keys = into.keys;
        long[] values = into.values;
        int count = into.count;
        for (int offset = CLAIM_LONGS * start; offset < CLAIM_LONGS * limit; offset += CLAIM_LONGS) {
            long key = claims[offset + 4];
            keys[count] = key;
            values[count] = claims[offset];
            // Adds 1 if fromKey <= key < toKey; a branch here would be unpredictable.
            count += (int) ((~(key - fromKey) & (key - toKey)) >>> 63);
        }
        into.count = count;
    }
}
