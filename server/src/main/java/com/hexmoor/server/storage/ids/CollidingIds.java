package com.hexmoor.server.storage.ids;

import com.hexmoor.server.storage.SipHash;
import java.util.Arrays;

/**
 * The many entries that one file of format version 2 has for one key. Their records are read once and indexed by a keyed
 * hash, so that a check need not compare them all. It is thread-safe.
 */
final class CollidingIds {
    /** Fewer records are compared directly. */
    static final int MIN_COUNT = 8;

    private static final long HASH_MASK = -1L << Integer.SIZE;

    private final SipHash hasher;
    private final long[] positions;
    /** Half of a record's hash above its index in positions; sorted once all are read. */
    private final long[] hashesAndIndexes;

    private int readCount;

    CollidingIds(IdEntries entries, SipHash hasher) {
        this.hasher = hasher;
        positions = Arrays.stream(entries.values, 0, entries.count)
                .map(value -> value >>> IdSource.TAG_BITS)
                .sorted()
                .toArray();
        hashesAndIndexes = new long[positions.length];
    }

    long getFirstPosition() {
        return positions[0];
    }

    long getLastPosition() {
        return positions[positions.length - 1];
    }

    long estimateHeapBytes() {
        return 256 + 2L * Long.BYTES * positions.length;
    }

    /** Adds the positions that may hold check's id. If a record is unavailable, the next call continues there. */
    synchronized void addCandidates(ColdCheck check, IdRecords.Matcher matcher) {
        if (readCount < positions.length) {
            for (; readCount < positions.length; readCount++) {
                hashesAndIndexes[readCount] =
                        (matcher.hashRecordKey(positions[readCount], hasher) & HASH_MASK) | readCount;
            }
            Arrays.sort(hashesAndIndexes);
        }
        long hash = hasher.hashLongs(check.key.space(), check.key.high(), check.key.low()) & HASH_MASK;
        int found = Arrays.binarySearch(hashesAndIndexes, hash);
        for (int index = found >= 0 ? found : -found - 1;
                index < positions.length && (hashesAndIndexes[index] & HASH_MASK) == hash;
                index++) {
            check.addCandidate(positions[(int) hashesAndIndexes[index]]);
        }
    }
}
