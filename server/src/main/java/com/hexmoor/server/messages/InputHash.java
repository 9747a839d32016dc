package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.Varints;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The running hash of one ledger's input: the sum of {@link #hashRecord} over its records. An instance adds records to a
 * known hash, and compares the result with the sequencers'. It detects defects and damage, and is not cryptographic.
 */
public final class InputHash {
    /** The hash of a ledger without hashed records. Records from before format version 4, or before a restore, have none. */
    public static final long INITIAL = 0;

    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private long value;
    /** While the last verified hash is INITIAL, the value after each added record; otherwise null. */
    private @Nullable LongArrayList prefixSums;

    public InputHash(long startHash) {
        restartFrom(startHash);
    }

    /** The payload is the record without its length prefix. Each step is a bijection, so a change of one word always shows. */
    public static long hashRecord(long position, long timeMillis, byte[] bytes, int payloadOffset, int payloadLength) {
        long hash = mixWord(mixWord(payloadLength * MULTIPLIER, position), timeMillis);
        int limit = payloadOffset + payloadLength;
        int offset = payloadOffset;
        for (; offset + Long.BYTES < limit; offset += Long.BYTES) {
            hash = mixWord(hash, Bytes.getLong(bytes, offset));
        }
        return mixWord(mixWord(hash, readLastWord(bytes, offset, limit)), 0);
    }

    /** Like {@link #hashRecord}, for a record with its length prefix. */
    public static long hashPrefixedRecord(long position, long timeMillis, byte[] bytes, int offset, int length) {
        int payloadOffset = Varints.findShortEnd(bytes, offset);
        return hashRecord(position, timeMillis, bytes, payloadOffset, offset + length - payloadOffset);
    }

    public void addRecord(long position, long timeMillis, byte[] bytes, int payloadOffset, int payloadLength) {
        value += hashRecord(position, timeMillis, bytes, payloadOffset, payloadLength);
        if (prefixSums != null) {
            prefixSums.addLong(value);
        }
    }

    /**
     * Returns whether the records since the last call lead to expectedHash, and continues from that. Of the records that follow
     * INITIAL, any prefix may be unhashed.
     */
    public boolean verifyHash(long expectedHash) {
        boolean isEqual =
                value == expectedHash || (prefixSums != null && prefixSums.containsLong(value - expectedHash));
        restartFrom(expectedHash);
        return isEqual;
    }

    private void restartFrom(long hash) {
        value = hash;
        prefixSums = hash == INITIAL ? new LongArrayList() : null;
    }

    /** Returns the at most 8 bytes in [offset, limit) as a little-endian number. */
    private static long readLastWord(byte[] bytes, int offset, int limit) {
        if (limit >= Long.BYTES && offset < limit) {
            return Bytes.getLong(bytes, limit - Long.BYTES) >>> (Long.SIZE - Byte.SIZE * (limit - offset));
        }
        long word = 0;
        for (int index = limit - 1; index >= offset; index--) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[index]);
        }
        return word;
    }

    private static long mixWord(long hash, long word) {
        long product = (hash ^ word) * MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }
}
