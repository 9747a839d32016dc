package com.hexmoor.server.ledger.snapshot;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import org.agrona.collections.LongHashSet;

/** What a checkpoint contains besides the accounts. It has no undecided operation through decidedPosition. */
public record CheckpointMetadata(long historyPosition, long decidedPosition, byte[] idManifest, byte[] engineState) {
    public static CheckpointMetadata decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new CheckpointMetadata(in.readVarint(), in.readVarint(), in.readSizedBytes(), in.readSizedBytes());
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeVarint(historyPosition)
                .writeVarint(decidedPosition)
                .writeSizedBytes(idManifest)
                .writeSizedBytes(engineState)
                .toByteArray();
    }

    public LongHashSet decodeUndecidedPositions() {
        return LedgerEngine.decodeUndecidedPositions(new ByteReader(engineState));
    }
}
