package com.hexmoor.server.storage;

/**
 * The hashes that place an account in an {@link AccountTable}. They are no part of the replicated state.
 *
 * @param isKeyed whether hasher has replaced the Fibonacci hash, whose collisions a client can compute
 */
record AccountPlacement(SipHash hasher, boolean isKeyed) {
    /** 2^64 divided by the golden ratio. */
    private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Returns the hash whose leading bits select the segment, and whose next bits select the slot. */
    long hashNumber(long number) {
        return isKeyed ? hasher.hashLong(number) : number * FIBONACCI_MULTIPLIER;
    }

    /** Returns an independent hash, for the slots of a segment that has clustered. */
    long mixNumber(long number) {
        return hasher.hashLong(~number);
    }
}
