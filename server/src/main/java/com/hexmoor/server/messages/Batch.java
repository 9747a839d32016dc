package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * One or more operations with consecutive positions, as a view of encoded bytes.
 *
 * <pre>
 * batch:  rules version byte, start cursor, end cursor, varint time, varint chunk count, chunks
 * chunk:  long session, varint sequence number, varint operation count, varint byte count, records
 * record: varint length of the rest, varint principal, operation
 * </pre>
 */
public record Batch(LogCursor start, LogCursor end, long timeMillis, List<Chunk> chunks) {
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
        in.readVarint();
        OperationCodec.decode(in, operation);
    }

    public static Batch decode(ByteReader in) {
        int rulesVersion = in.readByte();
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
        return new Batch(start, end, timeMillis, chunks);
    }
}
