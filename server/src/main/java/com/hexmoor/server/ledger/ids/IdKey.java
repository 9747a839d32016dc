package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.messages.IdRanges;

/**
 * What an operation claims: 128 bits within a space, such as a principal.
 *
 * @param hash a well-mixed function of the other fields
 */
public record IdKey(long hash, long space, long high, long low) {

    public static long getDomain(long space, long high, long low) {
        return IdRanges.getDomain(space, high, low);
    }

    /** Returns one term of {@link IdIndex#getStateHash}. It depends on no secret, and on no property of the files. */
    static long hashClaim(long space, long high, long low, long position) {
        return BitMixer.mix(BitMixer.mix(position * 0x9E37_79B9_7F4A_7C15L + Long.rotateLeft(space, 32) + high) + low);
    }

    static int getTag(long domain) {
        return (int) ((domain * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - IdSource.TAG_BITS));
    }

    @Override
    public int hashCode() {
        return (int) hash;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof IdKey key && key.space == space && key.high == high && key.low == low;
    }
}
