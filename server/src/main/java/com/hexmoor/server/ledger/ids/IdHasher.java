package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.files.SipHashBatch;

/** A hash function of the fields of an {@link IdKey}. */
@FunctionalInterface
public interface IdHasher {
    long hashLongs(long space, long high, long low);

    /** Sets the first count hashes to those of the consecutive triples in fields. */
    default void hashTriples(long[] fields, long[] hashes, int count) {
        for (int index = 0; index < count; index++) {
            hashes[index] = hashLongs(fields[3 * index], fields[3 * index + 1], fields[3 * index + 2]);
        }
    }

    /** Returns an instance for one thread, which hashes many triples at once. */
    static IdHasher createBatched(SipHash hasher) {
        var batch = new SipHashBatch(hasher);
        return new IdHasher() {
            @Override
            public long hashLongs(long space, long high, long low) {
                return hasher.hashLongs(space, high, low);
            }

            @Override
            public void hashTriples(long[] fields, long[] hashes, int count) {
                batch.hashTriples(fields, hashes, count);
            }
        };
    }
}
