package com.hexmoor.server.rpc.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Batch;
import java.util.zip.CRC32C;

/**
 * The key under which a chunk is cached and fetched. Because of the checksum, a damaged copy counts as a missing one. A
 * client controls that checksum, so only a {@link ChunkRevision} identifies the records.
 */
record ChunkId(long session, long sequenceNumber, int checksum) {
    /** A long, a varint and an int. */
    static final int MAX_BYTES = 22;

    static ChunkId computeFrom(Batch.Chunk chunk) {
        var checksum = new CRC32C();
        checksum.update(chunk.bytes(), chunk.offset(), chunk.length());
        return new ChunkId(chunk.session(), chunk.sequenceNumber(), (int) checksum.getValue());
    }

    static ChunkId decode(ByteReader in) {
        return new ChunkId(in.readLong(), in.readVarint(), in.readInt());
    }

    void encode(ByteWriter out) {
        out.writeLong(session).writeVarint(sequenceNumber).writeInt(checksum);
    }
}
