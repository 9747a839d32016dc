package com.hexmoor.server.sequencer.log;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of one entry, whose bytes are the same in memory, on the network and on every disk.
 *
 * <pre>
 * int checksum (CRC32C of the rest), int length, int checksum of the previous entry, byte type,
 * long index, long term, long commit index, long position, payload
 * </pre>
 *
 * The previous checksum keeps stale bytes in a recycled or truncated file from passing as the next entry.
 */
public final class LogEntry {
    /** The first entry of every segment. Its payload is a start state of the state machine. */
    public static final int SEGMENT_START = 1;

    /** The last entry of a complete segment. Higher types belong to the state machine. */
    public static final int SEGMENT_END = 2;

    public static final int HEADER_BYTES = 45;

    private static final int LENGTH_OFFSET = 4;
    private static final int PREVIOUS_CHECKSUM_OFFSET = 8;
    private static final int TYPE_OFFSET = 12;
    private static final int INDEX_OFFSET = 13;
    private static final int TERM_OFFSET = 21;
    private static final int COMMIT_INDEX_OFFSET = 29;
    private static final int POSITION_OFFSET = 37;

    final byte[] bytes;
    public final int offset;
    public final int length;

    private LogEntry(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
    }

    /** Returns a buffer with room for the header, to which the caller appends the payload. */
    public static ByteWriter createBuffer(int expectedPayloadBytes) {
        var buffer = new ByteWriter(HEADER_BYTES + expectedPayloadBytes);
        buffer.reserve(HEADER_BYTES);
        return buffer;
    }

    /** Fills the header of a buffer from {@link #createBuffer}, and takes ownership of its array. */
    public static LogEntry create(
            ByteWriter buffer, int type, long index, long term, long commitIndex, long position, int previousChecksum) {
        byte[] bytes = buffer.getArray();
        Bytes.putInt(bytes, LENGTH_OFFSET, buffer.getLength());
        Bytes.putInt(bytes, PREVIOUS_CHECKSUM_OFFSET, previousChecksum);
        bytes[TYPE_OFFSET] = (byte) type;
        Bytes.putLong(bytes, INDEX_OFFSET, index);
        Bytes.putLong(bytes, TERM_OFFSET, term);
        Bytes.putLong(bytes, COMMIT_INDEX_OFFSET, commitIndex);
        Bytes.putLong(bytes, POSITION_OFFSET, position);
        Bytes.putInt(bytes, 0, computeChecksum(bytes, 0, buffer.getLength()));
        return new LogEntry(bytes, 0, buffer.getLength());
    }

    /** Returns the longest run of intact entries from offset in which each follows the one before. */
    public static List<LogEntry> parseRun(byte[] bytes, int offset, int limit) {
        var entries = new ArrayList<LogEntry>();
        LogEntry entry = parse(bytes, offset, limit);
        while (entry != null && (entries.isEmpty() || entry.isSuccessorOf(entries.getLast()))) {
            entries.add(entry);
            entry = parse(bytes, entry.offset + entry.length, limit);
        }
        return entries;
    }

    private static @Nullable LogEntry parse(byte[] bytes, int offset, int limit) {
        if (limit - offset < HEADER_BYTES) {
            return null;
        }
        int length = Bytes.getInt(bytes, offset + LENGTH_OFFSET);
        boolean isIntact = length >= HEADER_BYTES
                && length <= limit - offset
                && Bytes.getInt(bytes, offset) == computeChecksum(bytes, offset, length);
        return isIntact ? new LogEntry(bytes, offset, length) : null;
    }

    private static int computeChecksum(byte[] bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset + LENGTH_OFFSET, length - LENGTH_OFFSET);
        return (int) checksum.getValue();
    }

    private boolean isSuccessorOf(LogEntry previous) {
        return getIndex() == previous.getIndex() + 1 && getPreviousChecksum() == previous.getChecksum();
    }

    public int getType() {
        return bytes[offset + TYPE_OFFSET];
    }

    /** Returns the size of the entry, including its header. */
    public int getLength() {
        return length;
    }

    public long getIndex() {
        return Bytes.getLong(bytes, offset + INDEX_OFFSET);
    }

    /** Returns the position of the last operation at or before this entry. */
    public long getPosition() {
        return Bytes.getLong(bytes, offset + POSITION_OFFSET);
    }

    /** Returns a new reader of the payload. */
    public ByteReader readPayload() {
        return new ByteReader().wrap(bytes, offset + HEADER_BYTES, length - HEADER_BYTES);
    }

    public long getTerm() {
        return Bytes.getLong(bytes, offset + TERM_OFFSET);
    }

    /** Returns the leader's commit index when it created this entry, from which a restart recovers a lower bound. */
    long getCommitIndex() {
        return Bytes.getLong(bytes, offset + COMMIT_INDEX_OFFSET);
    }

    public int getChecksum() {
        return Bytes.getInt(bytes, offset);
    }

    public int getPreviousChecksum() {
        return Bytes.getInt(bytes, offset + PREVIOUS_CHECKSUM_OFFSET);
    }

    public void encode(ByteWriter out) {
        out.writeBytes(bytes, offset, length);
    }
}
