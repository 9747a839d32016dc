package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import org.agrona.collections.MutableLong;

/**
 * Builds one ledger's part of a run of whole batches.
 *
 * <pre>
 * slice: start cursor, end cursor, varint byte count, items, and if there are any, the long {@link InputHash} after them
 * item:  varint position delta, then the batch's record; or 0, then the varint time of the following records
 * </pre>
 */
public final class Slice {
    public static final int STATUS_OK = 0;
    /** The sequencer has committed nothing after the cursor, or is not yet able to say. */
    public static final int STATUS_NOT_REACHED = 1;
    /** The log has dropped records of this ledger after the cursor. */
    public static final int STATUS_TRUNCATED = 2;
    /** The committed log passes the cursor's position, but with another checksum or input hash. */
    public static final int STATUS_CONTRADICTED = 3;

    private final ByteWriter items = new ByteWriter();
    private LogCursor start;
    private long lastPosition;
    private long inputHash;
    private long lastTimeMillis = -1;

    public Slice(LogCursor start) {
        this.start = start;
        this.lastPosition = start.position();
    }

    public LogCursor getStart() {
        return start;
    }

    public int getByteCount() {
        return items.getLength();
    }

    /** Sets the ledger's hash after the last record that is added before the next {@link #drainTo}. */
    public void setInputHash(long inputHash) {
        this.inputHash = inputHash;
    }

    /**
     * Follows the records of batch. If the sequencers have hashed one for ledger, the slice gets an item in any case, so that its
     * receiver checks the hash even if that record is missing.
     */
    public void finishBatch(Batch batch, int ledger) {
        long batchHash = batch.getInputHash(ledger);
        if (batchHash != InputHash.INITIAL) {
            inputHash = batchHash;
            addTime(batch.timeMillis());
        }
    }

    /** Adds a record, given with its length prefix. */
    public void addRecord(long position, long timeMillis, byte[] bytes, int offset, int length) {
        addRun(position, position, timeMillis, bytes, offset, length);
    }

    /** Adds encoded items of one batch, whose first item lacks its position delta. */
    public void addRun(long firstPosition, long endPosition, long timeMillis, byte[] bytes, int offset, int length) {
        addTime(timeMillis);
        items.writeVarint(firstPosition - lastPosition).writeBytes(bytes, offset, length);
        lastPosition = endPosition;
    }

    /** Adds the records of batch that name ledger, and returns the sum of their {@link InputHash#hashRecord}. */
    public long addBatch(Batch batch, int ledger) {
        var participants = new int[Operation.MAX_PARTICIPANTS];
        var sum = new MutableLong();
        visitRecords(batch, participants, (position, bytes, offset, length, participantCount) -> {
            for (int index = 0; index < participantCount; index++) {
                if (participants[index] == ledger) {
                    addRecord(position, batch.timeMillis(), bytes, offset, length);
                    sum.addAndGet(InputHash.hashPrefixedRecord(position, batch.timeMillis(), bytes, offset, length));
                }
            }
        });
        return sum.get();
    }

    /** Writes the slice as ending at end, and starts the next one there. */
    public void drainTo(LogCursor end, ByteWriter out) {
        start.encode(out);
        end.encode(out);
        out.writeVarint(items.getLength()).writeBytes(items);
        if (!items.isEmpty()) {
            out.writeLong(inputHash);
        }
        items.clear();
        start = end;
        lastPosition = end.position();
        lastTimeMillis = -1;
    }

    private void addTime(long timeMillis) {
        if (timeMillis != lastTimeMillis) {
            items.writeByte(0).writeVarint(timeMillis);
            lastTimeMillis = timeMillis;
        }
    }

    /** A decoded slice. end has an input hash only if there are items. */
    public record Received(LogCursor start, LogCursor end, ByteReader items) {}

    public static Received decode(ByteReader in) {
        LogCursor start = LogCursor.decode(in);
        LogCursor end = LogCursor.decode(in);
        ByteReader items = in.readSection();
        return new Received(start, items.hasRemaining() ? end.withInputHash(in.readLong()) : end, items);
    }

    /** Receives a record with its length prefix. */
    @FunctionalInterface
    public interface RecordVisitor {
        void visitRecord(long position, byte[] bytes, int offset, int length, int participantCount);
    }

    /** Visits each record of batch after storing its ledgers in participants. */
    public static void visitRecords(Batch batch, int[] participants, RecordVisitor visitor) {
        long position = batch.start().position();
        for (Batch.Chunk chunk : batch.chunks()) {
            visitRecords(chunk, position, participants, visitor);
            position += chunk.operationCount();
        }
    }

    /**
     * Visits the records of a chunk that follows startPosition. A relay's copy of a chunk may end early, and may have
     * gaps: a record length of 0, and then the varint count of the records omitted.
     */
    public static void visitRecords(Batch.Chunk chunk, long startPosition, int[] participants, RecordVisitor visitor) {
        ByteReader in = new ByteReader(chunk.bytes()).wrap(chunk.bytes(), chunk.offset(), chunk.length());
        for (long position = startPosition; in.hasRemaining(); ) {
            int offset = in.getOffset();
            int length = in.readCount();
            int end = length + in.getOffset();
            long principalOrGap = in.readVarint();
            if (length == 0) {
                position += principalOrGap;
            } else if (position - startPosition >= chunk.operationCount()) {
                throw new MalformedDataException("the chunk after position=" + startPosition
                        + " has more records than operationCount=" + chunk.operationCount());
            } else {
                int participantCount = OperationCodec.decodeParticipants(in, participants);
                in.skip(end - in.getOffset());
                visitor.visitRecord(++position, chunk.bytes(), offset, end - offset, participantCount);
            }
        }
    }

    public static void writeGap(ByteWriter records, long omittedCount) {
        if (omittedCount > 0) {
            records.writeByte(0).writeVarint(omittedCount);
        }
    }
}
