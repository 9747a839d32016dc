package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.wire.LogCursor;
import java.util.zip.CRC32C;

/**
 * A reusable view of one history record, and the record format.
 *
 * <pre>
 *  0 int    CRC32C of the bytes from offset 8 on
 *  4 int    outcome in the low half and its complement in the high half; any other value means UNDECIDED
 *  8 short  record length; bit 15 is set in a mark
 * 10 96-bit position (52 bits) and time in milliseconds (44 bits)
 * 22 long   auxiliary value; in a mark, the cursor's checksum
 * 30        payload: varint principal, operation; empty in a mark
 * </pre>
 *
 * The outcome is outside the CRC so that it can be written later. A torn write of it reads as UNDECIDED.
 */
public final class HistoryRecord {
    static final int HEADER_BYTES = 30;
    static final int MAX_BYTES = HEADER_BYTES + 10 + OperationCodec.MAX_ENCODED_BYTES;
    static final int OUTCOME_END = 8;

    private static final int OUTCOME_OFFSET = 4;
    private static final int LENGTH_OFFSET = 8;
    private static final int POSITION_OFFSET = 10;
    private static final int TIME_OFFSET = 18;
    private static final int AUXILIARY_OFFSET = 22;
    private static final int MARK_FLAG = 0x8000;
    private static final int POSITION_BITS = 52;
    private static final int TIME_BITS = 44;
    private static final int TIME_LOW_BITS = Long.SIZE - POSITION_BITS;
    private static final byte[] NO_BYTES = new byte[0];

    public long position;
    public long timeMillis;
    public int outcome;
    public long auxiliary;
    public byte[] bytes = NO_BYTES;
    public int payloadOffset;
    public int payloadLength;

    private final CRC32C crc = new CRC32C();
    private byte[] buffer = NO_BYTES;
    private boolean mark;

    public boolean isMark() {
        return mark;
    }

    /** Returns the cursor of a mark. */
    public LogCursor getCursor() {
        return new LogCursor(position, auxiliary);
    }

    /** Returns the size of the records at offset through the first mark that makes it at least minBytes. */
    public static int measureThroughMark(byte[] source, int offset, int minBytes) {
        int end = offset;
        boolean atMark = false;
        while (!atMark || end - offset < minBytes) {
            atMark = (Bytes.getUnsignedShort(source, end + LENGTH_OFFSET) & MARK_FLAG) != 0;
            end += Math.max(HEADER_BYTES, getLength(source, end));
        }
        return end - offset;
    }

    /** Verifies and loads the record at offset, and returns the offset of the next one. */
    public int parse(byte[] source, int offset) {
        return parse(source, offset, source.length);
    }

    int parse(byte[] source, int offset, int limit) {
        int length = limit - offset < HEADER_BYTES ? 0 : getLength(source, offset);
        if (length < HEADER_BYTES || length > Math.min(MAX_BYTES, limit - offset)) {
            throw new CorruptDataException(
                    "history record has length=" + length + " with availableBytes=" + (limit - offset));
        }
        if (computeChecksum(source, offset, length) != Bytes.getInt(source, offset)) {
            throw new CorruptDataException("history record of length=" + length + " fails its checksum");
        }
        return load(source, offset);
    }

    /** Loads the record at offset without verifying it, and returns the offset of the next one. */
    int load(byte[] source, int offset) {
        int lengthWord = Bytes.getUnsignedShort(source, offset + LENGTH_OFFSET);
        long positionWord = Bytes.getLong(source, offset + POSITION_OFFSET);
        int outcomeWord = Bytes.getInt(source, offset + OUTCOME_OFFSET);
        mark = (lengthWord & MARK_FLAG) != 0;
        position = positionWord & ((1L << POSITION_BITS) - 1);
        timeMillis = positionWord >>> POSITION_BITS
                | Integer.toUnsignedLong(Bytes.getInt(source, offset + TIME_OFFSET)) << TIME_LOW_BITS;
        outcome = outcomeWord >>> 16 == (~outcomeWord & 0xFFFF) ? outcomeWord & 0xFFFF : Outcome.UNDECIDED;
        auxiliary = Bytes.getLong(source, offset + AUXILIARY_OFFSET);
        bytes = source;
        payloadOffset = offset + HEADER_BYTES;
        payloadLength = (lengthWord & ~MARK_FLAG) - HEADER_BYTES;
        return payloadOffset + payloadLength;
    }

    /** Loads the record at offset, stores its checksum, and returns the offset of the next one. */
    int seal(byte[] target, int offset) {
        int nextOffset = load(target, offset);
        if (payloadLength < 0) {
            throw new IllegalStateException("history record at offset=" + offset + " was reserved but not written");
        }
        Bytes.putInt(target, offset, computeChecksum(target, offset, nextOffset - offset));
        return nextOffset;
    }

    /** Appends the encoded record to out. */
    void copyTo(ByteWriter out) {
        out.writeBytes(bytes, payloadOffset - HEADER_BYTES, HEADER_BYTES + payloadLength);
    }

    /** Returns this view's own array, which holds any one record. */
    byte[] getBuffer() {
        if (buffer.length == 0) {
            buffer = new byte[MAX_BYTES];
        }
        return buffer;
    }

    static int getLength(byte[] source, int offset) {
        return Bytes.getUnsignedShort(source, offset + LENGTH_OFFSET) & ~MARK_FLAG;
    }

    static void putHeader(byte[] target, int offset, int payloadLength, long position, long timeMillis) {
        if ((position >>> POSITION_BITS | timeMillis >>> TIME_BITS) != 0 || payloadLength > MAX_BYTES - HEADER_BYTES) {
            throw new IllegalArgumentException("position=%d, timeMillis=%d or payloadLength=%d is out of range"
                    .formatted(position, timeMillis, payloadLength));
        }
        Bytes.putLong(target, offset, 0);
        Bytes.putShort(target, offset + LENGTH_OFFSET, HEADER_BYTES + payloadLength);
        Bytes.putLong(target, offset + POSITION_OFFSET, position | timeMillis << POSITION_BITS);
        Bytes.putInt(target, offset + TIME_OFFSET, (int) (timeMillis >>> TIME_LOW_BITS));
        putAuxiliary(target, offset, 0);
    }

    static void putMark(byte[] target, int offset, LogCursor cursor) {
        putHeader(target, offset, 0, cursor.position(), 0);
        Bytes.putShort(target, offset + LENGTH_OFFSET, HEADER_BYTES | MARK_FLAG);
        putAuxiliary(target, offset, cursor.checksum());
    }

    static void putOutcome(byte[] target, int offset, int outcome) {
        Bytes.putInt(target, offset + OUTCOME_OFFSET, outcome | ~outcome << 16);
    }

    static void putAuxiliary(byte[] target, int offset, long value) {
        Bytes.putLong(target, offset + AUXILIARY_OFFSET, value);
    }

    private int computeChecksum(byte[] source, int offset, int length) {
        crc.reset();
        crc.update(source, offset + LENGTH_OFFSET, length - LENGTH_OFFSET);
        return (int) crc.getValue();
    }
}
