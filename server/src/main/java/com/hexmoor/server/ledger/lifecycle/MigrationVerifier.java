package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import com.hexmoor.server.ledger.engine.state.OutcomeHash;
import com.hexmoor.server.ledger.history.HistoryExtent;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.Version1History;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Arrays;
import org.agrona.collections.LongHashSet;

/**
 * Checks a history of format version 1 before its migration executes any of it. The records' checksums cover neither their
 * ledger nor their location, so they must ascend, name the ledger, and have the outcome hash of the old checkpoint.
 */
final class MigrationVerifier {
    /** outcomeHash covers the records through position, except those at undecidedPositions. */
    private record OldCheckpoint(long position, long outcomeHash, LongHashSet undecidedPositions) {}

    private final String directory;
    private final int ledger;
    private final OldCheckpoint checkpoint;
    private final ByteReader payload = new ByteReader();
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    private long lastPosition;
    private long outcomeHash;
    /** An outcome has a check of its own, and the migration decides a record again if that fails. */
    private boolean hasLostOutcome;

    private MigrationVerifier(String directory, int ledger, OldCheckpoint checkpoint) {
        this.directory = directory;
        this.ledger = ledger;
        this.checkpoint = checkpoint;
    }

    /** Does nothing unless generation is about to start a migration. It blocks, and throws {@link CorruptDataException}. */
    static void verifySource(NodeRuntime runtime, Generation generation) {
        Disk disk = runtime.getDisk();
        var source = new Generation(generation.root(), generation.number() - 1);
        String directory = source.getDirectory(ReplicaPart.HISTORY);
        // A migration that has started may have deleted old segments.
        if (!Version1History.isPresent(disk, directory)
                || HistoryExtent.readExtent(disk, generation.getDirectory(ReplicaPart.HISTORY))
                                .endPosition()
                        > 0) {
            return;
        }
        int ledger = runtime.getCluster().ledgers().stream()
                .map(code -> FileOwner.ofLedger(code).root())
                .toList()
                .indexOf(generation.root());
        new MigrationVerifier(directory, ledger, readCheckpoint(runtime, source))
                .verifyHistory(new Version1History(disk, directory));
    }

    private static OldCheckpoint readCheckpoint(NodeRuntime runtime, Generation source) {
        byte[] metadata;
        try {
            metadata =
                    new CheckpointStore(runtime, source.getDirectory(ReplicaPart.CHECKPOINTS)).load((_, _, _, _) -> {});
        } catch (CorruptDataException damage) {
            // The history alone suffices for a migration.
            metadata = null;
        }
        return metadata == null
                ? new OldCheckpoint(0, 0, new LongHashSet())
                : decodeCheckpoint(new ByteReader(metadata));
    }

    private static OldCheckpoint decodeCheckpoint(ByteReader metadata) {
        // The history's location and the id manifest precede the engine's state.
        metadata.readVarint();
        metadata.readSection();
        ByteReader in = metadata.readSection();
        long position = LogCursor.decode(in).position();
        in.readSection();
        var hash = new OutcomeHash(0);
        hash.decode(in);
        var undecidedPositions = new LongHashSet();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            undecidedPositions.add(in.readVarint());
            // Its location, its original's position and time, its pending checks and failure, its reads and its
            // ledgers.
            skipVarints(in, 3);
            in.skip(2 * Long.BYTES + Integer.BYTES);
            in.readSection();
            skipVarints(in, in.readCount());
        }
        return new OldCheckpoint(position, hash.getTotal(), undecidedPositions);
    }

    private static void skipVarints(ByteReader in, int varintCount) {
        for (int index = 0; index < varintCount; index++) {
            in.readVarint();
        }
    }

    private void verifyHistory(Version1History history) {
        history.verifySegmentLocations();
        var record = new HistoryRecord();
        for (byte[] bytes = history.readRecords(0, 1); bytes.length > 0; bytes = history.readRecords(0, 1)) {
            for (int offset = 0; offset < bytes.length; ) {
                offset = record.parse(bytes, offset);
                if (!record.isMark()) {
                    verifyRecord(record);
                }
                lastPosition = Math.max(lastPosition, record.position);
            }
        }
        if (lastPosition < checkpoint.position) {
            throw new CorruptDataException("history directory=%s ends at position=%d, before checkpointPosition=%d"
                    .formatted(directory, lastPosition, checkpoint.position));
        }
        if (!hasLostOutcome && outcomeHash != checkpoint.outcomeHash) {
            throw new CorruptDataException("history directory=%s has other outcomes than its checkpoint at position=%d"
                    .formatted(directory, checkpoint.position));
        }
    }

    private void verifyRecord(HistoryRecord record) {
        if (record.position <= lastPosition) {
            throw new CorruptDataException("history directory=%s has position=%d after position=%d"
                    .formatted(directory, record.position, lastPosition));
        }
        payload.wrap(record.bytes, record.payloadOffset, record.payloadLength).readVarint();
        int participantCount = OperationCodec.decodeParticipants(payload, participants);
        if (Arrays.stream(participants, 0, participantCount).noneMatch(participant -> participant == ledger)) {
            throw new CorruptDataException("history directory=%s has another ledger's record at position=%d"
                    .formatted(directory, record.position));
        }
        if (record.position <= checkpoint.position && !checkpoint.undecidedPositions.contains(record.position)) {
            hasLostOutcome |= record.outcome == Outcome.UNDECIDED;
            outcomeHash += OutcomeHash.hashOutcome(record.position, record.outcome);
        }
    }
}
