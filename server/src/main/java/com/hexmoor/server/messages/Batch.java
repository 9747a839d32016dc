package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * One or more operations with consecutive positions, as a view of encoded bytes.
 *
 * <pre>
 * batch:  rules version byte, start cursor, end cursor, varint time, varint chunk count, chunks
 * chunk:  long session, varint sequence number, varint operation count, varint byte count, records
 * record: varint length of the rest, {@link RecordPayload}
 * hashes: byte 0, sized bit set of the batch's ledgers, a long for each
 * </pre>
 *
 * @param inputHashes by ledger, for those that the batch names, the {@link InputHash} at its end; empty in the log
 */
@SuppressWarnings("ArrayRecordComponent") // A view that is never compared.
public record Batch(LogCursor start, LogCursor end, long timeMillis, List<Chunk> chunks, long[] inputHashes) {
    /** Starts the input hashes, which precede a batch in a BATCHES message. No rules version has this value. */
    private static final int INPUT_HASHES_TAG = 0;

    private static final long[] NO_HASHES = {};

    /** The version of the execution rules. */
    public static final int RULES_VERSION = 1;

    /** Records from one gateway session; session 0 is the sequencer itself. */
    @SuppressWarnings("ArrayRecordComponent") // A view that is never compared.
    public record Chunk(long session, long sequenceNumber, int operationCount, byte[] bytes, int offset, int length) {
        public void encode(ByteWriter out) {
            out.writeLong(session).writeVarint(sequenceNumber).writeVarint(operationCount);
            out.writeVarint(length).writeBytes(bytes, offset, length);
        }

        public static Chunk decode(ByteReader in) {
            long session = in.readLong();
            long sequenceNumber = in.readVarint();
            int operationCount = in.readVarintAsInt();
            int length = in.readCount();
            return new Chunk(session, sequenceNumber, operationCount, in.getArray(), in.skip(length), length);
        }
    }

    public Batch(LogCursor start, LogCursor end, long timeMillis, List<Chunk> chunks) {
        this(start, end, timeMillis, chunks, NO_HASHES);
    }

    /** Returns the hash of a ledger that the batch names. */
    public long getInputHash(int ledger) {
        return ledger < inputHashes.length ? inputHashes[ledger] : InputHash.INITIAL;
    }

    /** Writes the hashes of the batch that is encoded next. */
    public static void encodeInputHashes(BitSet ledgers, IntToLongFunction hashOfLedger, ByteWriter out) {
        out.writeByte(INPUT_HASHES_TAG).writeSizedBytes(ledgers.toByteArray());
        for (int ledger = ledgers.nextSetBit(0); ledger >= 0; ledger = ledgers.nextSetBit(ledger + 1)) {
            out.writeLong(hashOfLedger.applyAsLong(ledger));
        }
    }

    private static long[] decodeInputHashes(ByteReader in) {
        BitSet ledgers = BitSet.valueOf(in.readSizedBytes());
        var hashes = new long[ledgers.length()];
        for (int ledger = ledgers.nextSetBit(0); ledger >= 0; ledger = ledgers.nextSetBit(ledger + 1)) {
            hashes[ledger] = in.readLong();
        }
        return hashes;
    }

    /** Omits inputHashes. */
    public void encode(ByteWriter out) {
        out.writeByte(RULES_VERSION);
        start.encode(out);
        end.encode(out);
        out.writeVarint(timeMillis).writeVarint(chunks.size());
        chunks.forEach(chunk -> chunk.encode(out));
    }

    /** Decodes the operation of the record at in's offset. */
    public static void decodeRecord(ByteReader in, Operation operation) {
        in.readVarint();
        RecordPayload.decodeOperation(in, operation);
    }

    public static Batch decode(ByteReader in) {
        int firstByte = in.readByte();
        long[] inputHashes = firstByte == INPUT_HASHES_TAG ? decodeInputHashes(in) : NO_HASHES;
        int rulesVersion = firstByte == INPUT_HASHES_TAG ? in.readByte() : firstByte;
        if (rulesVersion != RULES_VERSION) {
            throw new MalformedDataException(
                    "batch has rulesVersion=" + rulesVersion + ", but this build executes " + RULES_VERSION);
        }
        LogCursor start = LogCursor.decode(in);
        LogCursor end = LogCursor.decode(in);
        long timeMillis = in.readVarint();
        int chunkCount = in.readCount();
        var chunks = new ArrayList<Chunk>(chunkCount);
        for (int index = 0; index < chunkCount; index++) {
            chunks.add(Chunk.decode(in));
        }
        return new Batch(start, end, timeMillis, chunks, inputHashes);
    }
}
