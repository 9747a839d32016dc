package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Up to 256 consecutive records in columns: the unit of writing, checksumming and reading. Equal decided records give
 * equal encodings.
 *
 * <pre>
 * varint record count
 * for each record:            varint position delta (from 0 for the first), varint payload length
 * for each run of one time:   varint record count, signed varint time delta
 * for each record that has details, or is not COMMITTED:
 *                             varint index delta (from -1), varint (outcome * 2, plus 1 if details follow), details
 * 0
 * the payloads
 * </pre>
 */
final class RecordBlock {
    static final int INDEX_BITS = 8;
    static final int MAX_RECORDS = 1 << INDEX_BITS;

    private static final int PAIRS_PER_WORD = Long.BYTES / 2;
    private static final long PAIR_DELTA_BITS = 0x00FF_00FF_00FF_00FFL;
    private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

    /** An immutable encoding, which any thread may read. */
    record Encoded(byte[] bytes, long lastPosition, long lastTimeMillis, int payloadBytes, boolean isDecided)
            implements WritableBlock {
        @Override
        public void writeTo(ByteWriter out) {
            out.writeBytes(bytes, 0, bytes.length);
        }
    }

    /** A full and decided block, which the writer encodes straight into its buffer. */
    private record Decided(RecordBlock block, long lastPosition, long lastTimeMillis, int payloadBytes)
            implements WritableBlock {
        @Override
        public boolean isDecided() {
            return true;
        }

        @Override
        public void writeTo(ByteWriter out) {
            block.encodeColumns(block.count, out);
            out.writeBytes(block.payloads, block.payloadOffsets[0], payloadBytes);
        }
    }

    private final long[] positions = new long[MAX_RECORDS];
    private final long[] timesMillis = new long[MAX_RECORDS];
    private final int[] outcomes = new int[MAX_RECORDS];
    private final @Nullable RecordDetails[] details = new RecordDetails[MAX_RECORDS];

    /** The payload of a record ends where the next one starts. */
    private final int[] payloadOffsets = new int[MAX_RECORDS + 1];

    private byte[] payloads;
    private int count;

    /** The records before this index are known to be decided. */
    private int decidedCount;

    private @Nullable Encoded encoded;

    /** A block that is only decoded needs no payload capacity. */
    RecordBlock(int payloadCapacity) {
        payloads = new byte[payloadCapacity];
    }

    void clear() {
        Arrays.fill(outcomes, Outcome.UNDECIDED);
        Arrays.fill(details, null);
        count = 0;
        decidedCount = 0;
        encoded = null;
    }

    int getCount() {
        return count;
    }

    long getPosition(int index) {
        return positions[index];
    }

    long getLastPosition() {
        return positions[count - 1];
    }

    int getOutcome(int index) {
        return outcomes[index];
    }

    /** The cut depends only on the operations, so it is the same on every replica. */
    boolean isFull(int blockBytes) {
        return count == MAX_RECORDS || payloadOffsets[count] >= blockBytes;
    }

    boolean isDecided() {
        while (decidedCount < count && outcomes[decidedCount] != Outcome.UNDECIDED) {
            decidedCount++;
        }
        return decidedCount == count;
    }

    /** Returns the index of the first record at or after position, or the count if there is none. */
    int findIndex(long position) {
        int base = 0;
        for (int length = count; length > 1; ) {
            int half = length >>> 1;
            // The sign bit replaces a branch that would be mispredicted half of the time.
            base += half & (int) ((positions[base + half - 1] - position) >> 63);
            length -= half;
        }
        return count > 0 && positions[base] < position ? base + 1 : base;
    }

    /** Adds an undecided record whose payload is yet to be written, and returns its index. No thread may be writing a payload. */
    int reserve(long position, long timeMillis, int payloadLength) {
        int index = count++;
        positions[index] = position;
        timesMillis[index] = timeMillis;
        payloadOffsets[index + 1] = payloadOffsets[index] + payloadLength;
        if (payloadOffsets[index + 1] > payloads.length) {
            payloads = Arrays.copyOf(payloads, payloadOffsets[index + 1]);
        }
        return index;
    }

    /** Reserves elements from start on, stops before a payload that may not fit, and returns the index after them. */
    int reserveUntilFull(
            long[] newPositions, long[] newTimesMillis, int[] lengths, int start, int limit, int blockBytes) {
        int maxEnd = Math.min(limit, start + MAX_RECORDS - count);
        int offset = payloadOffsets[count];
        int end = start;
        for (; end < maxEnd && offset < blockBytes && lengths[end] <= RecordPayload.MAX_NARROW_BYTES; end++) {
            offset += lengths[end];
            payloadOffsets[count + 1 + end - start] = offset;
        }
        System.arraycopy(newPositions, start, positions, count, end - start);
        System.arraycopy(newTimesMillis, start, timesMillis, count, end - start);
        count += end - start;
        return end;
    }

    void writePayload(int index, byte[] source, int offset) {
        int start = payloadOffsets[index];
        System.arraycopy(source, offset, payloads, start, payloadOffsets[index + 1] - start);
    }

    /** Sets the outcome of a record that no encoding includes yet. Threads may call it for different records. */
    void initializeOutcome(int index, int outcome) {
        outcomes[index] = outcome;
    }

    /** Like {@link #initializeOutcome} for as many elements of [start, limit) as there are records; returns that number. */
    int initializeOutcomes(int firstIndex, int[] newOutcomes, int start, int limit) {
        int copiedCount = Math.min(limit - start, count - firstIndex);
        System.arraycopy(newOutcomes, start, outcomes, firstIndex, copiedCount);
        return copiedCount;
    }

    /** Sets the outcome unless it is UNDECIDED, and the fields that are set in addedDetails. */
    void update(int index, int outcome, RecordDetails addedDetails) {
        encoded = null;
        if (outcome != Outcome.UNDECIDED) {
            outcomes[index] = outcome;
        }
        if (!addedDetails.isEmpty()) {
            RecordDetails earlier = details[index];
            details[index] = earlier == null ? addedDetails : earlier.merge(addedDetails);
        }
    }

    /** The record refers to this block's payloads, and is valid until the block is reused. */
    void loadRecord(int index, HistoryRecord into) {
        into.position = positions[index];
        into.timeMillis = timesMillis[index];
        into.outcome = outcomes[index];
        into.bytes = payloads;
        into.payloadOffset = payloadOffsets[index];
        into.payloadLength = payloadOffsets[index + 1] - into.payloadOffset;
        into.loadDetails(getDetails(index));
    }

    /** See {@link RecordPayload#startsWithLedger}. */
    boolean startsWithLedger(int index, int ledger) {
        return RecordPayload.startsWithLedger(payloads, payloadOffsets[index], payloadOffsets[index + 1], ledger);
    }

    /** Returns the {@link RecordDigest} of all records, which must be decided. */
    long computeDigest(HistoryRecord scratch) {
        long digest = 0;
        for (int index = 0; index < count; index++) {
            int offset = payloadOffsets[index];
            digest += InputHash.hashRecord(
                            positions[index], timesMillis[index], payloads, offset, payloadOffsets[index + 1] - offset)
                    + RecordDigest.hashOutcome(positions[index], outcomes[index]);
            if (details[index] != null) {
                loadRecord(index, scratch);
                digest += RecordDigest.hashDetails(scratch);
            }
        }
        return digest;
    }

    /** Encodes the records through throughPosition, of which there must be one. The result is cached until they change. */
    Encoded encode(long throughPosition, ByteWriter buffer) {
        int limit = throughPosition >= getLastPosition() ? count : findIndex(throughPosition + 1);
        if (encoded == null || encoded.lastPosition != positions[limit - 1]) {
            encoded = encodeRecords(limit, buffer);
        }
        return encoded;
    }

    /** The block must be full and decided. The result is valid until the block is reused. */
    WritableBlock asWritable() {
        return new Decided(this, getLastPosition(), timesMillis[count - 1], payloadOffsets[count] - payloadOffsets[0]);
    }

    /** Appends everything but the payloads of the first limit records, and returns whether they are decided. */
    private boolean encodeColumns(int limit, ByteWriter out) {
        out.writeVarint(limit);
        encodePositionsAndLengths(limit, out);
        encodeTimes(limit, out);
        return encodeOutcomes(limit, out);
    }

    private Encoded encodeRecords(int limit, ByteWriter buffer) {
        boolean isDecided = encodeColumns(limit, buffer.clear());
        int payloadBytes = payloadOffsets[limit] - payloadOffsets[0];
        var bytes = new byte[buffer.getLength() + payloadBytes];
        System.arraycopy(payloads, payloadOffsets[0], bytes, buffer.getLength(), payloadBytes);
        System.arraycopy(buffer.getArray(), 0, bytes, 0, buffer.getLength());
        return new Encoded(bytes, positions[limit - 1], timesMillis[limit - 1], payloadBytes, isDecided);
    }

    /** Drops the cached encoding. */
    void releaseEncoding() {
        encoded = null;
    }

    static long decodeFirstPosition(byte[] bytes) {
        var in = new ByteReader(bytes);
        in.readVarint();
        return in.readVarint();
    }

    /** Returns whether the records of an encoding follow afterPosition and end at lastPosition. */
    static boolean hasPositions(ByteReader in, long afterPosition, long lastPosition) {
        int recordCount = in.readVarintAsInt();
        long firstPosition = in.readVarint();
        long position = firstPosition;
        readShortVarint(in);
        for (int index = 1; index < recordCount; ) {
            long pairs = peekShortPairs(in, recordCount - index);
            if (pairs >= 0) {
                // The product has the sum of the four deltas in its highest 16 bits.
                position += ((pairs & PAIR_DELTA_BITS) * 0x0001_0001_0001_0001L) >>> 48;
                in.skip(Long.BYTES);
                index += PAIRS_PER_WORD;
            } else {
                position += readShortVarint(in);
                readShortVarint(in);
                index++;
            }
        }
        return firstPosition > afterPosition && position == lastPosition;
    }

    /** Replaces the content with a checksummed encoding, whose bytes the block then refers to. */
    void decode(ByteReader in) {
        clear();
        count = in.readVarintAsInt();
        long position = 0;
        int payloadBytes = 0;
        for (int index = 0; index < count; ) {
            long pairs = peekShortPairs(in, count - index);
            if (pairs >= 0) {
                for (int pair = 0; pair < PAIRS_PER_WORD; pair++) {
                    position += (pairs >>> (Short.SIZE * pair)) & 0xFF;
                    positions[index + pair] = position;
                    payloadOffsets[index + pair] = payloadBytes;
                    payloadBytes += (int) (pairs >>> (Short.SIZE * pair + Byte.SIZE)) & 0xFF;
                }
                in.skip(Long.BYTES);
                index += PAIRS_PER_WORD;
            } else {
                position += readShortVarint(in);
                positions[index] = position;
                payloadOffsets[index++] = payloadBytes;
                payloadBytes += (int) readShortVarint(in);
            }
        }
        payloadOffsets[count] = payloadBytes;
        long timeMillis = 0;
        for (int start = 0, end; start < count; start = end) {
            end = start + in.readVarintAsInt();
            timeMillis += in.readSignedVarint();
            Arrays.fill(timesMillis, start, end, timeMillis);
        }
        Arrays.fill(outcomes, 0, count, Outcome.COMMITTED);
        for (int index = -1, delta = in.readVarintAsInt(); delta != 0; delta = in.readVarintAsInt()) {
            index += delta;
            int word = in.readVarintAsInt();
            outcomes[index] = word >>> 1;
            details[index] = (word & 1) == 0 ? null : RecordDetails.decode(in);
        }
        payloads = in.getArray();
        int payloadStart = in.skip(payloadBytes);
        for (int index = 0; index <= count; index++) {
            payloadOffsets[index] += payloadStart;
        }
    }

    /** The terms that a rejected update saw may depend on when earlier operations were decided, so they are dropped. */
    private RecordDetails getDetails(int index) {
        RecordDetails stored = details[index];
        if (stored == null) {
            return RecordDetails.NONE;
        }
        boolean mayBeApplied = outcomes[index] == Outcome.COMMITTED || outcomes[index] == Outcome.UNDECIDED;
        return mayBeApplied || !stored.hasPreviousTerms()
                ? stored
                : new RecordDetails(AccountTerms.DEFAULT, stored.originalPosition(), stored.originalTimeMillis());
    }

    private void encodePositionsAndLengths(int limit, ByteWriter out) {
        long previousPosition = 0;
        for (int index = 0; index < limit; index++) {
            long delta = positions[index] - previousPosition;
            int length = payloadOffsets[index + 1] - payloadOffsets[index];
            if ((delta | length) < 0x80) {
                int offset = out.reserve(2);
                Bytes.putShort(out.getArray(), offset, (int) delta | length << Byte.SIZE);
            } else {
                out.writeVarint(delta).writeVarint(length);
            }
            previousPosition = positions[index];
        }
    }

    private void encodeTimes(int limit, ByteWriter out) {
        long previousTimeMillis = 0;
        for (int start = 0, end = 0; start < limit; start = end) {
            while (end < limit && timesMillis[end] == timesMillis[start]) {
                end++;
            }
            out.writeVarint(end - start).writeSignedVarint(timesMillis[start] - previousTimeMillis);
            previousTimeMillis = timesMillis[start];
        }
    }

    /** Returns whether every encoded record is decided. */
    private boolean encodeOutcomes(int limit, ByteWriter out) {
        boolean isDecided = true;
        for (int index = 0, previousIndex = -1; index < limit; index++) {
            if (outcomes[index] == Outcome.COMMITTED && details[index] == null) {
                continue;
            }
            RecordDetails stored = getDetails(index);
            if (outcomes[index] != Outcome.COMMITTED || !stored.isEmpty()) {
                out.writeVarint(index - previousIndex).writeVarint(outcomes[index] << 1 | (stored.isEmpty() ? 0 : 1));
                if (!stored.isEmpty()) {
                    stored.encode(out);
                }
                isDecided &= outcomes[index] != Outcome.UNDECIDED;
                previousIndex = index;
            }
        }
        out.writeByte(0);
        return isDecided;
    }

    /** Returns the position deltas and payload lengths of the next four records if each has one byte, and otherwise -1. */
    private static long peekShortPairs(ByteReader in, int remainingCount) {
        if (remainingCount < PAIRS_PER_WORD || in.getRemaining() < Long.BYTES) {
            return -1;
        }
        long word = Bytes.getLong(in.getArray(), in.getOffset());
        return (word & CONTINUATION_BITS) == 0 ? word : -1;
    }

    /** Nearly all of these values have one byte, so a predicted branch is faster than the reader's arithmetic. */
    private static long readShortVarint(ByteReader in) {
        int first = in.readByte();
        return first < 0x80 ? first : in.readVarint() << 7 | (first & 0x7F);
    }
}
