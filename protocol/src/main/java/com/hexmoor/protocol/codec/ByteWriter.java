package com.hexmoor.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable, growable output buffer. Fixed-width values are little-endian; varints are LEB128. */
public final class ByteWriter {
    private byte[] bytes;
    private int length;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    /** Returns the backing array, which is valid until the next write. */
    public byte[] getArray() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    public ByteWriter clear() {
        length = 0;
        return this;
    }

    /** Discards the bytes from newLength on. */
    public void truncate(int newLength) {
        length = Math.min(length, newLength);
    }

    /** Appends byteCount unspecified bytes for the caller to fill, and returns their offset. */
    public int reserve(int byteCount) {
        ensureSpace(byteCount);
        int offset = length;
        length += byteCount;
        return offset;
    }

    public ByteWriter writeByte(int value) {
        ensureSpace(1);
        bytes[length++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeInt(int value) {
        int offset = reserve(Integer.BYTES);
        Bytes.putInt(bytes, offset, value);
        return this;
    }

    public ByteWriter writeLong(long value) {
        int offset = reserve(Long.BYTES);
        Bytes.putLong(bytes, offset, value);
        return this;
    }

    /** Writes value as an unsigned varint. */
    public ByteWriter writeVarint(long value) {
        ensureSpace(10);
        if (value >>> 56 != 0) {
            return writeVarintByBytes(value);
        }
        // Spreads 7 bits to each byte without branching on the length.
        long word = (value & 0x0FFFFFFFL) | (value << 4 & 0x0FFFFFFF00000000L);
        word = (word & 0x00003FFF00003FFFL) | (word << 2 & 0x3FFF00003FFF0000L);
        word = (word & 0x007F007F007F007FL) | (word << 1 & 0x7F007F007F007F00L);
        int lastByteShift = (63 - Long.numberOfLeadingZeros(word | 1)) & ~7;
        Bytes.putLong(bytes, length, word | (0x8080808080808080L & ((1L << lastByteShift) - 1)));
        length += (lastByteShift >>> 3) + 1;
        return this;
    }

    private ByteWriter writeVarintByBytes(long value) {
        byte[] target = bytes;
        int offset = length;
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            target[offset++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        target[offset++] = (byte) remaining;
        length = offset;
        return this;
    }

    /** Writes value as a zigzag varint. */
    public ByteWriter writeSignedVarint(long value) {
        return writeVarint((value << 1) ^ (value >> 63));
    }

    public ByteWriter writeBytes(byte[] source, int offset, int byteCount) {
        int target = reserve(byteCount);
        System.arraycopy(source, offset, bytes, target, byteCount);
        return this;
    }

    public ByteWriter writeBytes(ByteWriter source) {
        return writeBytes(source.bytes, 0, source.length);
    }

    /** Writes a varint length and then the bytes. */
    public ByteWriter writeSizedBytes(byte[] source) {
        return writeVarint(source.length).writeBytes(source, 0, source.length);
    }

    public ByteWriter writeString(String value) {
        return writeSizedBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, length);
    }

    private void ensureSpace(int byteCount) {
        if (bytes.length - length < byteCount) {
            bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, Math.addExact(length, byteCount)));
        }
    }
}
