package com.hexmoor.server.files;

/** The finalizer of the server's unkeyed 64-bit hashes. */
public final class BitMixer {
    private BitMixer() {}

    /** It is bijective. Stored hashes depend on it. */
    public static long mix(long value) {
        long mixed = (value ^ value >>> 32) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
        return mixed ^ mixed >>> 32;
    }
}
