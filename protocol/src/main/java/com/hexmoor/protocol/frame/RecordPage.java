package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Records of the published order, kept encoded so that a page costs no object per record.
 *
 * <pre>
 * page:   varint record count, varint byte count, records
 * record: varint position delta, signed varint time delta, varint outcome, [varint original position, if a duplicate],
 *         varint payload length, {@link RecordPayload}
 * </pre>
 *
 * The outcome of a duplicate may also have the flag {@link #ORIGINAL_PRECEDES_DEADLINE}.
 */
public final class RecordPage {
    /** Marks an overdue duplicate of a resolution that was not overdue. It decodes as that original, and not as an expiry. */
    public static final int ORIGINAL_PRECEDES_DEADLINE = 1 << Outcome.TOTAL_BITS;

    private final int recordCount;
    private final byte[] bytes;

    private RecordPage(int recordCount, byte[] bytes) {
        this.recordCount = recordCount;
        this.bytes = bytes;
    }

    public int getRecordCount() {
        return recordCount;
    }

    public int getByteCount() {
        return bytes.length;
    }

    @Override
    public String toString() {
        return "RecordPage[recordCount=" + recordCount + ", byteCount=" + bytes.length + "]";
    }

    /** Returns a cursor that stands before the first record. */
    public Cursor openCursor() {
        return new Cursor(bytes);
    }

    public boolean hasSameRecords(RecordPage other) {
        return recordCount == other.recordCount && Arrays.equals(bytes, other.bytes);
    }

    /** Returns whether this page has exactly the records of other through endPosition. */
    public boolean isPrefixOf(RecordPage other, long endPosition) {
        Cursor cursor = other.openCursor();
        int prefixRecordCount = 0;
        int prefixBytes = 0;
        while (cursor.readNext() && cursor.position <= endPosition) {
            prefixRecordCount++;
            prefixBytes = cursor.in.getOffset();
        }
        return recordCount == prefixRecordCount && Arrays.equals(bytes, 0, bytes.length, other.bytes, 0, prefixBytes);
    }

    /** Returns the numbers of the principals that submitted or approved a record. */
    public BitSet findPrincipals() {
        var numbers = new BitSet();
        var operation = new Operation();
        for (Cursor cursor = openCursor(); cursor.readNext(); ) {
            numbers.set(cursor.getPrincipal());
            for (long approver : cursor.decodeApprovers(operation)) {
                numbers.set(Math.toIntExact(approver));
            }
        }
        return numbers;
    }

    public void encode(ByteWriter out) {
        out.writeVarint(recordCount).writeSizedBytes(bytes);
    }

    public static RecordPage decode(ByteReader in) {
        return new RecordPage(in.readCount(), in.readSizedBytes());
    }

    /** Collects records in ascending position order. */
    public static final class Builder {
        private final ByteWriter out = new ByteWriter();
        private int recordCount;
        private long lastPosition;
        private long lastTimeMillis;

        /** Adds a record with a {@link RecordPayload}. */
        public void addRecord(
                long position,
                long timeMillis,
                int outcome,
                long originalPosition,
                byte[] payload,
                int offset,
                int length) {
            out.writeVarint(position - lastPosition).writeSignedVarint(timeMillis - lastTimeMillis);
            out.writeVarint(outcome);
            if (Outcome.isDuplicate(outcome)) {
                out.writeVarint(originalPosition);
            }
            out.writeVarint(length).writeBytes(payload, offset, length);
            lastPosition = position;
            lastTimeMillis = timeMillis;
            recordCount++;
        }

        /** Copies the record at which cursor stands. */
        public void addRecord(Cursor cursor) {
            addRecord(
                    cursor.position,
                    cursor.timeMillis,
                    cursor.outcome,
                    cursor.originalPosition,
                    cursor.in.getArray(),
                    cursor.payloadOffset,
                    cursor.payloadLength);
        }

        public int getRecordCount() {
            return recordCount;
        }

        public int getByteCount() {
            return out.getLength();
        }

        public RecordPage buildPage() {
            return new RecordPage(recordCount, out.toByteArray());
        }
    }

    /** Iterates over a page. The getters describe the record of the last successful {@link #readNext}. */
    public static final class Cursor {
        private final ByteReader in;
        private final ByteReader payload = new ByteReader();
        private long position;
        private long timeMillis;
        private int outcome;
        private long originalPosition;
        private int payloadOffset;
        private int payloadLength;

        private Cursor(byte[] bytes) {
            in = new ByteReader(bytes);
        }

        /** Moves to the next record, or returns false at the end. */
        public boolean readNext() {
            if (!in.hasRemaining()) {
                return false;
            }
            position += in.readVarint();
            timeMillis += in.readSignedVarint();
            outcome = in.readVarintAsInt();
            originalPosition = Outcome.isDuplicate(outcome) ? in.readVarint() : 0;
            payloadLength = in.readCount();
            payloadOffset = in.skip(payloadLength);
            return true;
        }

        public long getPosition() {
            return position;
        }

        public long getTimeMillis() {
            return timeMillis;
        }

        public int getOutcome() {
            return outcome & ~ORIGINAL_PRECEDES_DEADLINE;
        }

        /** Returns 0 unless the record is a duplicate. */
        public long getOriginalPosition() {
            return originalPosition;
        }

        /** Returns the submitter. */
        public int getPrincipal() {
            return wrapPayload().readVarintAsInt();
        }

        public void decodeOperation(Operation into) {
            RecordPayload.decodeOperation(wrapPayload(), into);
            applyBatchTime(into);
        }

        /** Decodes the operation too. */
        public long[] decodeApprovers(Operation into) {
            long[] approvers = RecordPayload.decodeApprovers(wrapPayload(), into);
            applyBatchTime(into);
            return approvers;
        }

        /** Decodes the operation too. */
        public BitSet decodeApprovedChecks(Operation into) {
            BitSet approvedChecks = RecordPayload.decodeApprovedChecks(wrapPayload(), into);
            applyBatchTime(into);
            return approvedChecks;
        }

        /** Returns a reader that spans the {@link RecordPayload}, and is valid until the next call of this cursor. */
        public ByteReader wrapPayload() {
            return payload.wrap(in.getArray(), payloadOffset, payloadLength);
        }

        private void applyBatchTime(Operation decoded) {
            if ((outcome & ORIGINAL_PRECEDES_DEADLINE) == 0) {
                decoded.applyBatchTime(timeMillis);
            }
        }
    }
}
