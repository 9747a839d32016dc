package com.hexmoor.server.rpc.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.MessageType;
import java.util.BitSet;

/**
 * A chunk, or the part of it that a relay needs.
 *
 * @param recipients the indexes of the nodes other than the leader to which the gateway sent a copy
 * @param omittedLedgers the ledgers of which this copy may lack records
 * @param hasMultiLedgerRecords whether it has every multi-ledger record, also those of omittedLedgers
 * @param checksumDifference the exclusive or of the checksums of this copy and of the whole chunk
 */
public record ChunkCopy(
        BitSet recipients,
        Batch.Chunk chunk,
        BitSet omittedLedgers,
        boolean hasMultiLedgerRecords,
        int checksumDifference) {
    /** Creates a copy of the whole chunk. */
    public ChunkCopy(BitSet recipients, Batch.Chunk chunk) {
        this(recipients, chunk, new BitSet(0), true, 0);
    }

    static ChunkCopy decode(ByteReader in) {
        return new ChunkCopy(
                BitSet.valueOf(in.readSizedBytes()),
                Batch.Chunk.decode(in),
                BitSet.valueOf(in.readSizedBytes()),
                in.readBoolean(),
                in.readInt());
    }

    /** Returns the id of the whole chunk, unless this copy is damaged. */
    ChunkId computeId() {
        ChunkId own = ChunkId.computeFrom(chunk);
        return new ChunkId(own.session(), own.sequenceNumber(), own.checksum() ^ checksumDifference);
    }

    ByteWriter encodeMessage(ByteWriter out) {
        chunk.encode(MessageType.CHUNK_COPY.startMessage(out.clear()).writeSizedBytes(recipients.toByteArray()));
        return out.writeSizedBytes(omittedLedgers.toByteArray())
                .writeBoolean(hasMultiLedgerRecords)
                .writeInt(checksumDifference);
    }
}
