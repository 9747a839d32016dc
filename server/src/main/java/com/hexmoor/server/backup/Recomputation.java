package com.hexmoor.server.backup;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.ledger.ids.IdRecords;
import com.hexmoor.server.ledger.lifecycle.ReplicaWriter;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * The second computation of the records that no manifest covers. It checks each ledger's input against the sequencers' hash,
 * executes it from a certified snapshot, and compares the outcomes and id results with the archived ones.
 */
final class Recomputation {
    private static final int PIECE_BYTES = 256 << 10;

    /**
     * @param end null if the ledger confirms all of its records
     * @param ownRejections the positions of the multi-ledger rejections that follow from this ledger's checks
     * @param foreignRejections those of the others, for which no participant has a committed record
     */
    private record Result(@Nullable PrefixEnd end, LongArrayList ownRejections, LongArrayList foreignRejections) {}

    private final List<LedgerSource> ledgers;
    private final LedgerSource source;
    private final LongArrayList ownRejections = new LongArrayList();
    private final LongArrayList foreignRejections = new LongArrayList();
    private final HistoryRecord computed = new HistoryRecord();
    private final Operation operation = new Operation();

    /** The ledger's records are confirmed through this position. */
    private long confirmedPosition;

    private Recomputation(List<LedgerSource> ledgers, LedgerSource source) {
        this.ledgers = ledgers;
        this.source = source;
        confirmedPosition = source.committedPosition();
    }

    /** Returns null if it confirms every record through position, all of which must have passed the {@link PrefixCheck}. */
    static @Nullable PrefixEnd findEnd(Backup backup, List<LedgerSource> ledgers, long position, ScratchSpace scratch) {
        List<Result> results = scratch.mapper()
                .mapItems(
                        ledgers.stream()
                                .filter(ledger -> ledger.committedPosition() < position)
                                .toList(),
                        ledger -> new Recomputation(ledgers, ledger).recomputeLedger(backup, position, scratch));
        var explainedPositions = new LongHashSet();
        results.forEach(result -> explainedPositions.addAll(result.ownRejections));
        Stream<PrefixEnd> unexplained = results.stream()
                .flatMap(result -> result.foreignRejections.stream())
                .filter(rejected -> !explainedPositions.contains(rejected))
                .map(rejected -> new PrefixEnd(
                        rejected - 1, "no ledger's checks give the archived rejection of position " + rejected, true));
        return Stream.concat(results.stream().map(Result::end).filter(Objects::nonNull), unexplained)
                .min(Comparator.comparingLong(PrefixEnd::position))
                .orElse(null);
    }

    private Result recomputeLedger(Backup backup, long position, ScratchSpace scratch) {
        PrefixEnd end = null;
        try {
            if (verifyInput(backup.manifest().getOrigin().getPosition(), position)) {
                try (var replica = new ScratchReplica(backup, source, position, scratch)) {
                    source.readPieces(
                            replica.getCertifiedPosition(), position, PIECE_BYTES, (_, lastPosition, records) -> {
                                verifyPiece(replica.getWriter(), lastPosition, records);
                                replica.deleteSegmentsThrough(lastPosition);
                            });
                }
            }
        } catch (ArchiveException | CorruptDataException | HistoryUnavailableException | LostHistoryException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            end = new PrefixEnd(
                    confirmedPosition,
                    "the records of ledger %s after position %d fail their recomputation: %s"
                            .formatted(source.getCode(), confirmedPosition, failure.getMessage()),
                    true);
        }
        return new Result(end, ownRejections, foreignRejections);
    }

    /** Returns whether the ledger has a record to recompute. Throws CorruptDataException if the input is not the log's. */
    private boolean verifyInput(long restoredPosition, long position) {
        LogCursor end = source.findProposedMark(position);
        if (end.checksum() == 0) {
            // An earlier release has no input hashes.
            return true;
        }
        LogCursor start = source.findCommittedMark(restoredPosition);
        var hash = new InputHash(start.inputHash());
        var recordCount = new MutableLong();
        source.visitRecords(start.position(), end.position(), record -> {
            if (!record.isMark()) {
                hash.addRecord(
                        record.position, record.timeMillis, record.bytes, record.payloadOffset, record.payloadLength);
                recordCount.value +=
                        record.position > source.committedPosition() && record.position <= position ? 1 : 0;
            }
        });
        if (!hash.verifyHash(end.inputHash())) {
            throw new CorruptDataException("they do not have the log's input hash at position=" + end.position());
        }
        return recordCount.value > 0;
    }

    private void verifyPiece(ReplicaWriter writer, long lastPosition, byte[] records) {
        var input = new ByteWriter(records.length);
        LedgerSource.visitPiece(records, record -> {
            if (!record.isMark()) {
                record.encode(input);
            }
        });
        HistoryRecord.encodeMark(new LogCursor(lastPosition, 0), input);
        writer.executeWithoutOutcomes(input.toByteArray());
        LedgerSource.visitPiece(records, record -> {
            confirmedPosition = Math.max(confirmedPosition, record.position - 1);
            if (record.isMark()) {
                verifyIdResult(record);
            } else {
                verifyRecord(writer, record);
            }
        });
        confirmedPosition = Math.max(confirmedPosition, lastPosition);
    }

    private void verifyRecord(ReplicaWriter writer, HistoryRecord record) {
        boolean isOwnOutcome = writer.decideOperation(record.position, record.outcome);
        writer.readRecord(record.position, computed);
        if (computed.outcome != record.outcome) {
            throw new CorruptDataException("the archive has outcome=%d at position=%d, but execution gives outcome=%d"
                    .formatted(record.outcome, record.position, computed.outcome));
        }
        if (!Arrays.equals(
                record.bytes,
                record.payloadOffset,
                record.payloadOffset + record.payloadLength,
                computed.bytes,
                computed.payloadOffset,
                computed.payloadOffset + computed.payloadLength)) {
            throw new CorruptDataException("the snapshot has another operation at position=" + record.position);
        }
        if (record.outcome != Outcome.COMMITTED && isUncommittedMultiLedger(record)) {
            (isOwnOutcome ? ownRejections : foreignRejections).addLong(record.position);
        }
    }

    /** An id result directly follows its record, which computed still has. */
    private void verifyIdResult(HistoryRecord idResult) {
        long originalPosition =
                idResult.getIdResult().map(IdRecords.Original::position).orElse(0L);
        if (originalPosition != computed.originalPosition) {
            throw new CorruptDataException(
                    "the archive has originalPosition=%d at position=%d, but execution gives originalPosition=%d"
                            .formatted(originalPosition, idResult.position, computed.originalPosition));
        }
    }

    private boolean isUncommittedMultiLedger(HistoryRecord record) {
        record.decodeOperation(operation);
        return operation.participantCount > 1
                && Arrays.stream(operation.participants, 0, operation.participantCount)
                        .allMatch(ledger -> ledgers.get(ledger).committedPosition() < record.position);
    }
}
