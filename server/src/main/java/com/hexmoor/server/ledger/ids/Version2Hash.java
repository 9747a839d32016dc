package com.hexmoor.server.ledger.ids;

/** The hash in the files of format version 2. A client can compute it, so their keys may cluster or be equal. */
public record Version2Hash(long salt) {
    /** A bijective 64-bit finalizer. Stored hashes depend on it. */
    public static long mixBits(long value) {
        long mixed = (value ^ value >>> 32) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
        return mixed ^ mixed >>> 32;
    }

    long hashKey(long space, long high, long low) {
        return mixBits(mixBits(mixBits(space + salt) ^ high) ^ low);
    }
}
