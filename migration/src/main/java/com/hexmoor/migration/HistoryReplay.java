package com.hexmoor.migration;

import com.hexmoor.migration.legacy.LegacyCheckpoint;
import com.hexmoor.migration.legacy.LegacyCursor;
import com.hexmoor.migration.legacy.LegacyHistory;
import com.hexmoor.migration.legacy.Version2History;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.DiskReserve;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.lifecycle.InlineRuntime;
import com.hexmoor.server.ledger.lifecycle.ReplicaWriter;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.runtime.CorruptDataException;
import java.lang.System.Logger.Level;
import org.jspecify.annotations.Nullable;

/** One pass that executes an old history into the new generation, from the saved {@link Progress} on. */
final class HistoryReplay implements LegacyHistory.Visitor, AutoCloseable {
    /** Records without a mark between them get one without a checksum after this many bytes. It exceeds the size of any batch. */
    private static final int MAX_INPUT_BYTES = 32 << 20;

    /** Bounds the work that a crash or an archive outage repeats. */
    private static final long SAVE_INTERVAL_BYTES = 512 << 20;

    /** A serving node stops when its disk has less free than its reserve. */
    private static final int RESERVE_FACTOR = 2;

    private final MigrationContext context;
    private final int ledger;
    private final Generation target;
    private final LegacyHistory source;
    private final @Nullable SharedSegments shared;
    private final InlineRuntime runtime;
    private final ReplicaWriter writer;
    private final InheritedCheckpoints commonCheckpoints;
    private final boolean isFinal;
    private final ByteWriter input = new ByteWriter();
    private final ByteReader payload = new ByteReader();
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    private final LegacyCursor checkpointCursor;

    /** Null once the replay has passed the old checkpoint, and without one. */
    private @Nullable CheckpointComparison comparison;

    private Progress progress;
    private long position;
    private long outcomeHash;
    private boolean hasUndecidedRecord;
    private long unsavedBytes;

    // The values of position and outcomeHash at the last mark.
    private long executedPosition;
    private long executedOutcomeHash;

    /** @param isFinal whether the earlier release has stopped. Otherwise the pass ends at checkpoint, or before an undecided record. */
    HistoryReplay(
            MigrationContext context,
            int ledger,
            Generation target,
            LegacyHistory source,
            @Nullable LegacyCheckpoint checkpoint,
            boolean isFinal) {
        this.context = context;
        this.ledger = ledger;
        this.target = target;
        this.source = source;
        this.isFinal = isFinal;
        progress = Progress.read(context.disk(), target.root());
        position = progress.position();
        outcomeHash = progress.outcomeHash();
        shared = source instanceof Version2History history
                ? new SharedSegments(
                        context,
                        getLedgerCode(),
                        history,
                        target.getDirectory(ReplicaPart.HISTORY),
                        progress.sharedSegmentCount(),
                        isFinal)
                : null;
        runtime = context.createRuntime(
                ledger, shared == null ? context.disk() : new StagingDisk(context.disk(), shared), position);
        writer = new ReplicaWriter(runtime, ledger, target, null);
        commonCheckpoints =
                new InheritedCheckpoints(shared == null ? null : context.archive(), getLedgerCode(), writer);
        checkpointCursor = checkpoint == null ? new LegacyCursor(0, 0) : checkpoint.getCursor();
        if (checkpoint != null && !(progress.isVerified() && position == checkpointCursor.position())) {
            try {
                comparison = startComparison(checkpoint);
            } catch (RuntimeException failure) {
                writer.close();
                throw failure;
            }
        }
    }

    /** Returns the saved progress. After a final pass, the new generation is complete and durable. */
    Progress replayHistory() {
        if (isFinal || comparison != null) {
            source.visitRecords(position, this);
        }
        if (isFinal && comparison != null) {
            throw new ReplayMismatchException("the history ends at position=%d, before checkpointPosition=%d"
                    .formatted(position, checkpointCursor.position()));
        }
        if (isFinal) {
            writer.writeCheckpoint();
        } else if (executedPosition > progress.position()) {
            saveProgress(false);
        }
        shareSegments();
        adoptArchivedObjects();
        if (shared != null && isFinal) {
            shared.linkSegments();
        }
        return progress;
    }

    @Override
    public boolean visitRecord(HistoryRecord record) {
        if (!passCheckpoint(record.position - 1) || (!isFinal && record.outcome == Outcome.UNDECIDED)) {
            return false;
        }
        validateRecord(record);
        position = record.position;
        if (record.outcome == Outcome.UNDECIDED) {
            hasUndecidedRecord = true;
        } else {
            outcomeHash += LegacyCheckpoint.hashOutcome(position, record.outcome);
        }
        if (comparison != null) {
            comparison.addRecord(record);
        }
        record.encode(input);
        if (input.getLength() > MAX_INPUT_BYTES) {
            executeInput(new LegacyCursor(position, 0));
        }
        return true;
    }

    @Override
    public boolean visitMark(LegacyCursor mark) {
        if (!passCheckpoint(mark.position())) {
            return false;
        }
        executeInput(mark);
        // Progress after the checkpoint would lose the record of its verification.
        if (unsavedBytes >= SAVE_INTERVAL_BYTES
                && !hasUndecidedRecord
                && (comparison != null || checkpointCursor.position() == 0)) {
            saveProgress(false);
        }
        return true;
    }

    @Override
    public void close() {
        writer.close();
    }

    private CheckpointComparison startComparison(LegacyCheckpoint checkpoint) {
        if (writer.getPosition() > checkpointCursor.position() || writer.getPosition() < position) {
            throw new ReplayMismatchException(
                    "the new history ends at position=%d, outside [progressPosition=%d, checkpointPosition=%d]"
                            .formatted(writer.getPosition(), position, checkpointCursor.position()));
        }
        var started = new CheckpointComparison(checkpoint, ledger);
        checkpoint
                .getUndecidedPositions()
                .headSet(position, true)
                .forEach(undecided -> started.addRecord(writer.readRecord(undecided, new HistoryRecord())));
        return started;
    }

    /** Verifies the checkpoint if it is at or before visitedPosition, through which all records are visited. Returns whether to continue. */
    private boolean passCheckpoint(long visitedPosition) {
        CheckpointComparison pending = comparison;
        if (pending == null || visitedPosition < checkpointCursor.position()) {
            return true;
        }
        executeInput(checkpointCursor);
        pending.verifyState(outcomeHash, writer);
        comparison = null;
        saveProgress(true);
        return isFinal;
    }

    /** The checksums of a record cover neither its ledger nor, in format version 1, its location. */
    private void validateRecord(HistoryRecord record) {
        if (record.position <= position) {
            throw new ReplayMismatchException(
                    "the history has position=%d after position=%d".formatted(record.position, position));
        }
        payload.wrap(record.bytes, record.payloadOffset, record.payloadLength).readVarint();
        for (int index = OperationCodec.decodeParticipants(payload, participants) - 1; index >= 0; index--) {
            if (participants[index] == ledger) {
                return;
            }
        }
        throw new ReplayMismatchException("the history has another ledger's record at position=" + record.position);
    }

    private void executeInput(LegacyCursor mark) {
        position = Math.max(position, mark.position());
        HistoryRecord.encodeMark(mark.toLogCursor(), input);
        try {
            writer.executeRecords(input.toByteArray());
            shareSegments();
        } catch (CorruptDataException mismatch) {
            throw new ReplayMismatchException(String.valueOf(mismatch.getMessage()));
        }
        executedPosition = position;
        executedOutcomeHash = outcomeHash;
        unsavedBytes += input.getLength();
        input.clear();
        if (!isFinal) {
            requireFreeSpace();
        }
    }

    private void requireFreeSpace() {
        long minFreeBytes = RESERVE_FACTOR * DiskReserve.getBytes(runtime);
        long freeBytes = context.disk().getFreeBytes();
        if (freeBytes < minFreeBytes) {
            throw new MigrationException("the disk has freeBytes=%d, and the running node needs minFreeBytes=%d"
                    .formatted(freeBytes, minFreeBytes));
        }
    }

    private void shareSegments() {
        if (shared != null) {
            shared.shareSegments(writer, segmentCount -> {
                progress = progress.withSharedSegmentCount(segmentCount);
                progress.write(context.disk(), target.root());
            });
        }
    }

    private void adoptArchivedObjects() {
        if (shared != null) {
            shared.adoptArchivedObjects(commonCheckpoints.removeEntries());
        }
    }

    private void saveProgress(boolean isVerified) {
        writer.writeCheckpoint();
        adoptArchivedObjects();
        progress = new Progress(executedPosition, executedOutcomeHash, isVerified, progress.sharedSegmentCount());
        progress.write(context.disk(), target.root());
        unsavedBytes = 0;
        context.logger()
                .log(
                        Level.INFO,
                        "migration_progress",
                        "ledger",
                        getLedgerCode(),
                        "position",
                        executedPosition,
                        "checkpoint_position",
                        checkpointCursor.position());
    }

    private String getLedgerCode() {
        return context.cluster().ledgers().get(ledger);
    }
}
