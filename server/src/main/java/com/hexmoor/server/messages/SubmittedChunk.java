package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A chunk as a gateway sends it.
 *
 * @param firstUnplaced the session's lowest sequence number whose placement the gateway has not seen
 * @param stampMillis the gateway's wall-clock time at the send
 * @param ledgers the ledgers that the records name, so that the leader need not read them
 * @param recipients the indexes of the other nodes that were sent a copy
 * @param tokenIds the tokens that submitted or approved the records, which the leader checks and does not log
 */
public record SubmittedChunk(
        long firstUnplaced, long stampMillis, BitSet ledgers, BitSet recipients, long[] tokenIds, Batch.Chunk chunk) {
    public void encode(ByteWriter out) {
        out.writeVarint(firstUnplaced)
                .writeLong(stampMillis)
                .writeSizedBytes(ledgers.toByteArray())
                .writeSizedBytes(recipients.toByteArray());
        chunk.encode(encodeTokenIds(tokenIds, out));
    }

    public static SubmittedChunk decode(ByteReader in) {
        return new SubmittedChunk(
                in.readVarint(),
                in.readLong(),
                BitSet.valueOf(in.readSizedBytes()),
                BitSet.valueOf(in.readSizedBytes()),
                decodeTokenIds(in),
                Batch.Chunk.decode(in));
    }

    public static ByteWriter encodeTokenIds(long[] tokenIds, ByteWriter out) {
        out.writeVarint(tokenIds.length);
        for (long id : tokenIds) {
            out.writeVarint(id);
        }
        return out;
    }

    public static long[] decodeTokenIds(ByteReader in) {
        var tokenIds = new long[in.readCount()];
        Arrays.setAll(tokenIds, _ -> in.readVarint());
        return tokenIds;
    }
}
