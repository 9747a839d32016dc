package com.hexmoor.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable cursor over what {@link ByteWriter} wrote. Overruns throw {@link MalformedDataException}. */
public final class ByteReader {
    private byte[] bytes;
    private int offset;
    private int limit;

    public ByteReader() {
        this(new byte[0]);
    }

    public ByteReader(byte[] bytes) {
        this.bytes = bytes;
        this.limit = bytes.length;
    }

    public ByteReader wrap(byte[] source, int startOffset, int byteCount) {
        bytes = source;
        offset = startOffset;
        limit = startOffset + byteCount;
        return this;
    }

    public byte[] getArray() {
        return bytes;
    }

    public int getOffset() {
        return offset;
    }

    public int getRemaining() {
        return limit - offset;
    }

    public boolean hasRemaining() {
        return offset < limit;
    }

    /** Advances by byteCount and returns the offset of the skipped bytes. */
    public int skip(int byteCount) {
        if (byteCount < 0 || byteCount > limit - offset) {
            throw createOverrun(byteCount);
        }
        int start = offset;
        offset += byteCount;
        return start;
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        if (offset >= limit) {
            throw createOverrun(1);
        }
        return bytes[offset++] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return Bytes.getInt(bytes, skip(Integer.BYTES));
    }

    public long readLong() {
        return Bytes.getLong(bytes, skip(Long.BYTES));
    }

    public long readVarint() {
        long word = Varints.loadWord(bytes, offset);
        long lastBytes = Varints.markLastBytes(word);
        int end = offset + Varints.countBytes(lastBytes);
        if (lastBytes == 0 || end > limit) {
            return readShortVarint();
        }
        offset = end;
        return Varints.joinBytes(word, lastBytes);
    }

    /** Like {@link #readVarint}, but faster for a value that nearly always has the same length, because its branches are predicted. */
    public long readShortVarint() {
        int next = readByte();
        long value = next & 0x7F;
        for (int shift = 7; next >= 0x80; shift += 7) {
            if (shift > 63) {
                throw new MalformedDataException("varint is longer than 10 bytes");
            }
            next = readByte();
            value |= (long) (next & 0x7F) << shift;
        }
        return value;
    }

    public long readSignedVarint() {
        return Varints.undoZigzag(readVarint());
    }

    /** Reads a varint that must be in [0, Integer.MAX_VALUE]. */
    public int readVarintAsInt() {
        long value = readShortVarint();
        if (value >>> 31 != 0) {
            throw new MalformedDataException("value=" + Long.toUnsignedString(value) + " exceeds 31 bits");
        }
        return (int) value;
    }

    /** Reads the count of elements of at least one byte each, so that the caller may allocate by it. */
    public int readCount() {
        int count = readVarintAsInt();
        if (count > limit - offset) {
            throw createOverrun(count);
        }
        return count;
    }

    /** Reads a varint length, and returns a new reader of that many following bytes without copying them. */
    public ByteReader readSection() {
        int length = readCount();
        return new ByteReader(bytes).wrap(bytes, skip(length), length);
    }

    public byte[] readSizedBytes() {
        int start = skip(readCount());
        return Arrays.copyOfRange(bytes, start, offset);
    }

    public String readString() {
        return new String(readSizedBytes(), StandardCharsets.UTF_8);
    }

    private MalformedDataException createOverrun(int byteCount) {
        return new MalformedDataException("byteCount=" + byteCount + " exceeds remaining=" + (limit - offset));
    }
}
