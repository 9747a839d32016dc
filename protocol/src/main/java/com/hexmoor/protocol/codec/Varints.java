package com.hexmoor.protocol.codec;

/**
 * Reads varints of validated data by offset. Unlike a {@link ByteReader}'s, that offset can stay in a register. Up to eight bytes
 * are read without branching on the length, which is random for accounts and amounts.
 */
public final class Varints {
    private static final long CONTINUATION_BITS = 0x8080808080808080L;

    private Varints() {}

    /** Returns the offset after the varint at offset. */
    public static int findEnd(byte[] bytes, int offset) {
        long lastBytes = markLastBytes(loadWord(bytes, offset));
        if (lastBytes != 0) {
            return offset + countBytes(lastBytes);
        }
        if (hasNineOrTenBytes(bytes, offset)) {
            return offset + Long.BYTES + (bytes[offset + Long.BYTES] < 0 ? 2 : 1);
        }
        ByteReader in = wrapFrom(bytes, offset);
        in.readShortVarint();
        return in.getOffset();
    }

    public static long decode(byte[] bytes, int offset) {
        long word = loadWord(bytes, offset);
        long lastBytes = markLastBytes(word);
        return lastBytes != 0 ? joinBytes(word, lastBytes) : decodeLong(bytes, offset);
    }

    /** The open bound of a condition has ten bytes. */
    private static long decodeLong(byte[] bytes, int offset) {
        if (!hasNineOrTenBytes(bytes, offset)) {
            return wrapFrom(bytes, offset).readShortVarint();
        }
        // The ninth byte's continuation bit equals bit 63 of the value.
        return joinBytes(Bytes.getLong(bytes, offset), 0) | (long) bytes[offset + Long.BYTES] << 56;
    }

    /** Given that no varint ends in the word at offset, returns whether it ends in the next two bytes, which bytes must have. */
    private static boolean hasNineOrTenBytes(byte[] bytes, int offset) {
        return offset < bytes.length - Long.BYTES - 1
                && (bytes[offset + Long.BYTES] >= 0 || bytes[offset + Long.BYTES + 1] == 1);
    }

    /** Like {@link #decode}, but faster for a varint that nearly always has one byte. */
    public static long decodeShort(byte[] bytes, int offset) {
        return bytes[offset] >= 0 ? bytes[offset] : decode(bytes, offset);
    }

    /** Like {@link #findEnd}, but faster for a varint that nearly always has one byte. */
    public static int findShortEnd(byte[] bytes, int offset) {
        return bytes[offset] >= 0 ? offset + 1 : findEnd(bytes, offset);
    }

    public static long decodeSigned(byte[] bytes, int offset) {
        return undoZigzag(decode(bytes, offset));
    }

    static long undoZigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }

    /** Returns the eight bytes at offset, or a word in which no varint ends if the array is too short. */
    static long loadWord(byte[] bytes, int offset) {
        return offset <= bytes.length - Long.BYTES ? Bytes.getLong(bytes, offset) : CONTINUATION_BITS;
    }

    /** Returns the high bits of the bytes of word that end a varint. */
    static long markLastBytes(long word) {
        return ~word & CONTINUATION_BITS;
    }

    static int countBytes(long lastBytes) {
        return (Long.numberOfTrailingZeros(lastBytes) >>> 3) + 1;
    }

    /** Returns the value of the first varint in word. */
    static long joinBytes(long word, long lastBytes) {
        long bits = word & (lastBytes ^ (lastBytes - 1)) & ~CONTINUATION_BITS;
        bits = (bits & 0x007F007F007F007FL) | (bits & 0x7F007F007F007F00L) >>> 1;
        bits = (bits & 0x00003FFF00003FFFL) | (bits & 0x3FFF00003FFF0000L) >>> 2;
        return (bits & 0x0FFFFFFFL) | (bits & 0x0FFFFFFF00000000L) >>> 4;
    }

    private static ByteReader wrapFrom(byte[] bytes, int offset) {
        return new ByteReader(bytes).wrap(bytes, offset, bytes.length - offset);
    }
}
