package com.hexmoor.server.ledger.accounts;

import com.hexmoor.server.files.SipHash;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The hashes that place an account in an {@link AccountTable}. They are no part of the replicated state. */
final class AccountPlacement {
    /** The most leading bits of a hash that select a segment. */
    static final int PREFIX_BITS = 18;

    /** 2^64 divided by the golden ratio. */
    private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final SipHash hasher;

    /** The prefixes of the Fibonacci hash, whose collisions a client can compute, for which hasher has replaced it. */
    private @Nullable BitSet keyedPrefixes;

    AccountPlacement(SipHash hasher) {
        this.hasher = hasher;
    }

    /** Returns the hash whose leading bits select the segment, and whose next bits select the slot. */
    long hashNumber(long number) {
        long hash = number * FIBONACCI_MULTIPLIER;
        return hasKeyedPrefix(hash) ? hasher.hashLong(number) : hash;
    }

    /** Returns an independent hash, for the slots of a segment that has clustered. */
    long mixNumber(long number) {
        return hasher.hashLong(~number);
    }

    boolean hasKeyedPrefix(long hash) {
        return keyedPrefixes != null && keyedPrefixes.get(getPrefix(hash));
    }

    /** Changes the hash of every number whose Fibonacci hash has the leading bitCount bits of hash. */
    void addKeyedPrefixes(long hash, int bitCount) {
        if (keyedPrefixes == null) {
            keyedPrefixes = new BitSet();
        }
        int prefixCount = 1 << (PREFIX_BITS - bitCount);
        int firstPrefix = getPrefix(hash) & -prefixCount;
        keyedPrefixes.set(firstPrefix, firstPrefix + prefixCount);
    }

    static int getPrefix(long hash) {
        return (int) (hash >>> (Long.SIZE - PREFIX_BITS));
    }
}
