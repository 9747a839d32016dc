package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.ids.IdRecords.Original;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one history record, and the format in which records are replayed and sent to a sibling.
 *
 * <pre>
 *  0 short  record length; bit 15 is set in a mark
 *  2 int    outcome
 *  6 96-bit position (52 bits) and time in milliseconds (44 bits)
 * 18        a {@link RecordPayload}; in a mark, the cursor's checksum and input hash
 * </pre>
 *
 * <p>In the archive's tails and in a restore's image, an <i>id result</i> follows each record whose id may have been in use.
 * It is a mark with the record's position and outcome, the original's time, and the original's position as its payload.
 */
public final class HistoryRecord {
    private static final int HEADER_BYTES = 18;

    public static final int MARK_BYTES = HEADER_BYTES + 2 * Long.BYTES;

    static final int MAX_PAYLOAD_BYTES = RecordPayload.MAX_BYTES;

    private static final int OUTCOME_OFFSET = 2;
    private static final int POSITION_OFFSET = 6;
    private static final int TIME_OFFSET = 14;
    private static final int MARK_FLAG = 0x8000;
    private static final int POSITION_BITS = 52;
    private static final int TIME_LOW_BITS = Long.SIZE - POSITION_BITS;

    public long position;
    public long timeMillis;
    public int outcome;

    /** For a committed account update, the terms that it replaced. */
    public AccountTerms previousTerms = AccountTerms.DEFAULT;

    /** The position of the operation that first used this record's id, or 0. */
    public long originalPosition;

    public long originalTimeMillis;
    public byte[] bytes = {};
    public int payloadOffset;
    public int payloadLength;

    /** The buffer of {@link History#read}, which is kept here because each calling thread has its own record. */
    private @Nullable BlockReader blockReader;

    private boolean isMark;

    /** Returns whether {@link #parse} has loaded a mark. Stored records are never marks. */
    public boolean isMark() {
        return isMark;
    }

    public boolean isIdResult() {
        return isMark && outcome != Outcome.UNDECIDED;
    }

    /** Returns the original of an id result, which is empty if the id was fresh on this ledger. */
    public Optional<Original> getIdResult() {
        long firstPosition = Bytes.getLong(bytes, payloadOffset);
        return firstPosition == 0
                ? Optional.empty()
                : Optional.of(new Original(firstPosition, timeMillis, Outcome.UNDECIDED, outcome == Outcome.REPEAT));
    }

    /** Decodes the payload of a record into operation, and returns its submitter. */
    public long decodeOperation(Operation operation) {
        return decodeOperation(new ByteReader(), operation);
    }

    /** Like {@link #decodeOperation(Operation)}, with in as a buffer. */
    public long decodeOperation(ByteReader in, Operation operation) {
        long principal = RecordPayload.decodeOperation(wrapPayload(in), operation);
        operation.applyBatchTime(timeMillis);
        return principal;
    }

    /** Returns reader, which then spans the payload. */
    public ByteReader wrapPayload(ByteReader reader) {
        return reader.wrap(bytes, payloadOffset, payloadLength);
    }

    /** Returns the cursor of a mark. */
    public LogCursor getCursor() {
        return new LogCursor(
                position, Bytes.getLong(bytes, payloadOffset), Bytes.getLong(bytes, payloadOffset + Long.BYTES));
    }

    /** Returns the size of the records at offset through the first mark that makes it at least minBytes. */
    public static int measureThroughMark(byte[] source, int offset, int minBytes) {
        int end = offset;
        boolean atMark = false;
        while (!atMark || end - offset < minBytes) {
            int lengthWord = Bytes.getUnsignedShort(source, end);
            atMark = (lengthWord & MARK_FLAG) != 0;
            end += Math.max(HEADER_BYTES, lengthWord & ~MARK_FLAG);
        }
        return end - offset;
    }

    /**
     * Loads the record at offset, and returns the offset of the next one. The format omits the previous terms and the
     * original, because execution derives them.
     */
    public int parse(byte[] source, int offset) {
        int availableBytes = source.length - offset;
        int lengthWord = availableBytes < HEADER_BYTES ? 0 : Bytes.getUnsignedShort(source, offset);
        int length = lengthWord & ~MARK_FLAG;
        isMark = length != lengthWord;
        if (length < (isMark ? MARK_BYTES : HEADER_BYTES)
                || length > Math.min(HEADER_BYTES + MAX_PAYLOAD_BYTES, availableBytes)) {
            throw new CorruptDataException(
                    "history record has length=" + length + " with availableBytes=" + availableBytes);
        }
        loadPositionAndTime(source, offset + POSITION_OFFSET);
        outcome = Bytes.getInt(source, offset + OUTCOME_OFFSET);
        bytes = source;
        payloadOffset = offset + HEADER_BYTES;
        payloadLength = length - HEADER_BYTES;
        return offset + length;
    }

    BlockReader getBlockReader() {
        blockReader = blockReader == null ? new BlockReader() : blockReader;
        return blockReader;
    }

    void loadPositionAndTime(byte[] source, int offset) {
        long positionWord = Bytes.getLong(source, offset);
        position = positionWord & ((1L << POSITION_BITS) - 1);
        timeMillis = positionWord >>> POSITION_BITS
                | Integer.toUnsignedLong(Bytes.getInt(source, offset + Long.BYTES)) << TIME_LOW_BITS;
    }

    void loadDetails(RecordDetails details) {
        isMark = false;
        previousTerms = details.previousTerms();
        originalPosition = details.originalPosition();
        originalTimeMillis = details.originalTimeMillis();
    }

    public void encode(ByteWriter out) {
        encodeHeader((HEADER_BYTES + payloadLength) | (isMark ? MARK_FLAG : 0), outcome, position, timeMillis, out);
        out.writeBytes(bytes, payloadOffset, payloadLength);
    }

    /** Encodes a stored record, and its id result if it has one. */
    public void encodeWithIdResult(ByteWriter out) {
        encode(out);
        if (outcome != Outcome.UNDECIDED && !Outcome.isFirstUse(outcome)) {
            encodeHeader(MARK_BYTES | MARK_FLAG, outcome, position, originalTimeMillis, out);
            out.writeLong(originalPosition).writeLong(0);
        }
    }

    public static void encodeMark(LogCursor cursor, ByteWriter out) {
        encodeHeader(MARK_BYTES | MARK_FLAG, Outcome.UNDECIDED, cursor.position(), 0, out);
        out.writeLong(cursor.checksum()).writeLong(cursor.inputHash());
    }

    private static void encodeHeader(int lengthWord, int outcome, long position, long timeMillis, ByteWriter out) {
        int offset = out.reserve(HEADER_BYTES);
        byte[] target = out.getArray();
        Bytes.putShort(target, offset, lengthWord);
        Bytes.putInt(target, offset + OUTCOME_OFFSET, outcome);
        Bytes.putLong(target, offset + POSITION_OFFSET, position | timeMillis << POSITION_BITS);
        Bytes.putInt(target, offset + TIME_OFFSET, (int) (timeMillis >>> TIME_LOW_BITS));
    }
}
