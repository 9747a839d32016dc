package com.hexmoor.server.ledger.snapshot;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.engine.EngineCheckpoints;
import com.hexmoor.server.ledger.engine.EngineHashes;
import com.hexmoor.server.ledger.history.HistoryVerifier;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.DiskFile;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * What a checkpoint contains besides the accounts. It has no undecided operation through decidedPosition.
 *
 * @param historyDigest see {@link EngineHashes#getHistoryDigest}
 * @param isCertified false if a migration has written it
 * @param evictedPositions those of the operations in the evicted batches of the checkpoint, in ascending order
 */
public record CheckpointMetadata(
        long historyPosition,
        long decidedPosition,
        long historyDigest,
        boolean isCertified,
        byte[] idManifest,
        byte[] engineState,
        long[] evictedPositions) {
    public static CheckpointMetadata decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new CheckpointMetadata(
                in.readVarint(),
                in.readVarint(),
                in.readLong(),
                in.readBoolean(),
                in.readSizedBytes(),
                in.readSizedBytes(),
                decodePositions(in));
    }

    private static long[] decodePositions(ByteReader in) {
        var positions = LongStream.builder();
        for (long position = 0; in.hasRemaining(); ) {
            position += in.readVarint();
            positions.add(position);
        }
        return positions.build().toArray();
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter()
                .writeVarint(historyPosition)
                .writeVarint(decidedPosition)
                .writeLong(historyDigest)
                .writeBoolean(isCertified)
                .writeSizedBytes(idManifest)
                .writeSizedBytes(engineState);
        long previousPosition = 0;
        for (long position : evictedPositions) {
            out.writeVarint(position - previousPosition);
            previousPosition = position;
        }
        return out.toByteArray();
    }

    /**
     * Reads all id files and records of a copy of this checkpoint's replica, and throws CorruptDataException unless they have its hashes.
     *
     * @param openIdFile see {@link IdIndex#verifySnapshot}
     */
    public void verifyCopy(Function<String, @Nullable DiskFile> openIdFile, HistoryVerifier history) {
        IdIndex.verifySnapshot(idManifest, openIdFile);
        history.verifyAllRecords(
                decodeUndecidedPositions()::contains,
                decidedPosition,
                historyDigest,
                LogCursor.decodeWithInputHash(new ByteReader(engineState)).inputHash());
    }

    public LongHashSet decodeUndecidedPositions() {
        LongHashSet positions = EngineCheckpoints.decodeUndecidedPositions(new ByteReader(engineState));
        Arrays.stream(evictedPositions).forEach(positions::add);
        return positions;
    }
}
