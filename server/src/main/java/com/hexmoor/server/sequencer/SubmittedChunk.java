package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.wire.Batch;
import java.util.BitSet;

/**
 * A chunk as a gateway sends it.
 *
 * @param firstUnplaced the session's lowest sequence number whose placement the gateway has not seen
 * @param ledgers the ledgers that the records name, so that the leader need not read them
 * @param recipients the indexes of the other nodes that were sent a copy
 */
record SubmittedChunk(long firstUnplaced, BitSet ledgers, BitSet recipients, Batch.Chunk chunk) {
    void encode(ByteWriter out) {
        chunk.encode(out.writeVarint(firstUnplaced)
                .writeSizedBytes(ledgers.toByteArray())
                .writeSizedBytes(recipients.toByteArray()));
    }

    static SubmittedChunk decode(ByteReader in) {
        return new SubmittedChunk(
                in.readVarint(),
                BitSet.valueOf(in.readSizedBytes()),
                BitSet.valueOf(in.readSizedBytes()),
                Batch.Chunk.decode(in));
    }
}
