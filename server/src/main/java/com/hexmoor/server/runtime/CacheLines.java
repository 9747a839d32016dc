package com.hexmoor.server.runtime;

/**
 * Fetches array ranges that another core has used, or that are cold. A loop that touches each line once overlaps dozens of transfers,
 * where the real work would take a few at a time. To fetch lines for writing, fill the range instead.
 */
public final class CacheLines {
    private static final int LINE_BYTES = 64;

    private CacheLines() {}

    /** The caller must consume the result. */
    public static long load(long[] values, int start, int limit) {
        long sum = 0;
        for (int index = start; index < limit; index += LINE_BYTES / Long.BYTES) {
            sum += values[index];
        }
        return sum;
    }

    /** The caller must consume the result. */
    public static long load(int[] values, int start, int limit) {
        long sum = 0;
        for (int index = start; index < limit; index += LINE_BYTES / Integer.BYTES) {
            sum += values[index];
        }
        return sum;
    }

    /** The caller must consume the result. */
    public static long load(boolean[] values, int start, int limit) {
        long sum = 0;
        for (int index = start; index < limit; index += LINE_BYTES) {
            sum += values[index] ? 1 : 0;
        }
        return sum;
    }

    /** The caller must consume the result. */
    public static long load(byte[] values, int start, int limit) {
        long sum = 0;
        for (int index = start; index < limit; index += LINE_BYTES) {
            sum += values[index];
        }
        return sum;
    }
}
