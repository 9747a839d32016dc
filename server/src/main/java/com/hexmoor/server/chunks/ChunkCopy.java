package com.hexmoor.server.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.MessageType;
import java.util.BitSet;

/** A chunk, and the indexes of the nodes other than the leader to which its gateway sent it. */
public record ChunkCopy(BitSet recipients, Batch.Chunk chunk) {
    static ChunkCopy decode(ByteReader in) {
        return new ChunkCopy(BitSet.valueOf(in.readSizedBytes()), Batch.Chunk.decode(in));
    }

    ByteWriter encodeMessage(ByteWriter out) {
        chunk.encode(out.clear().writeByte(MessageType.CHUNK_COPY).writeSizedBytes(recipients.toByteArray()));
        return out;
    }
}
