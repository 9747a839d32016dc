package com.hexmoor.cli.verify;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds the memory of a replay by keeping only its recent ids, and checks the records that depend on older ones. A
 * duplicate is compared with the original that it names in the published order. A conflict names none, so it is trusted
 * unless the recent ids confirm or contradict it.
 */
final class IdWindow {
    private static final int MAX_UNCHECKED_REPEATS = 100_000;
    /** Reading this many positions costs less than another request. */
    private static final int MAX_SKIPPED_POSITIONS = 2000;

    private record Repeat(long position, long originalPosition, long identity, int outcome) {}

    private final HexmoorClient client;
    private final SerialExecutor executor;
    private final Mismatches mismatches;
    private final long windowPositions;
    private final List<Repeat> uncheckedRepeats = new ArrayList<>();
    /** The executor knows the first uses after this position. */
    private long evictedPosition;

    private long rotationPosition;
    private long trustedConflictCount;

    /** The executor keeps the ids of between windowPositions and twice as many positions. */
    IdWindow(HexmoorClient client, SerialExecutor executor, Mismatches mismatches, long windowPositions) {
        this.client = client;
        this.executor = executor;
        this.mismatches = mismatches;
        this.windowPositions = windowPositions;
        evictedPosition = executor.getLastPosition();
        rotationPosition = evictedPosition;
    }

    /** Sees every record before its replay, and returns true if it has handled the record instead of the executor. */
    boolean handleRecord(LogRecord record) {
        if (record.position - rotationPosition > windowPositions) {
            executor.evictOlderClaims();
            evictedPosition = rotationPosition;
            rotationPosition = record.position - 1;
        }
        if (record.outcome == Outcome.ID_CONFLICT) {
            checkConflict(record);
        } else if (Outcome.isDuplicate(record.outcome)
                && record.originalPosition > 0
                && record.originalPosition <= evictedPosition) {
            uncheckedRepeats.add(
                    new Repeat(record.position, record.originalPosition, hashIdentity(record), record.outcome));
            if (uncheckedRepeats.size() == MAX_UNCHECKED_REPEATS) {
                checkRepeats();
            }
        } else {
            return false;
        }
        executor.skipOperation(record.position, record.timeMillis);
        return true;
    }

    /** Compares the duplicates so far with their originals. */
    void checkRepeats() {
        uncheckedRepeats.sort(Comparator.comparingLong(Repeat::originalPosition));
        int start = 0;
        for (int end = 1; end <= uncheckedRepeats.size(); end++) {
            if (end == uncheckedRepeats.size()
                    || uncheckedRepeats.get(end).originalPosition - uncheckedRepeats.get(end - 1).originalPosition
                            > MAX_SKIPPED_POSITIONS) {
                compareOriginals(uncheckedRepeats.subList(start, end));
                start = end;
            }
        }
        uncheckedRepeats.clear();
    }

    long getTrustedConflictCount() {
        return trustedConflictCount;
    }

    /** Any admin may repeat an opening. */
    private static long hashIdentity(LogRecord record) {
        long owner = record.operation.type == OperationKind.OPEN_ACCOUNT ? -1 : record.principal;
        return Fingerprints.appendValue(Fingerprints.hashContent(record.operation), owner);
    }

    /** It claims nothing, because the ledgers on which its id was still free are unknown. */
    private void checkConflict(LogRecord record) {
        int expected = executor.findRepeatOutcome(record.operation, record.principal);
        if (expected == Outcome.UNDECIDED) {
            trustedConflictCount++;
        } else if (expected != Outcome.ID_CONFLICT) {
            mismatches.addMismatch("position " + record.position
                    + ": the published outcome is id_conflict, but it repeats an earlier operation");
        }
    }

    private void compareOriginals(List<Repeat> repeats) {
        LogReader log = client.openLogReader(repeats.getFirst().originalPosition, repeats.getLast().originalPosition);
        var original = new LogRecord();
        for (Repeat repeat : repeats) {
            while (original.position < repeat.originalPosition && log.readNext()) {
                if (log.getRecord().getPosition() >= repeat.originalPosition) {
                    original.copyFrom(log.getRecord());
                }
            }
            if (original.position != repeat.originalPosition
                    || hashIdentity(original) != repeat.identity
                    || !Outcome.isFirstUse(original.outcome)
                    || Outcome.markDuplicate(original.outcome) != repeat.outcome) {
                mismatches.addMismatch("position " + repeat.position + ": it is published as a duplicate of position "
                        + repeat.originalPosition + ", which has another content or outcome");
            }
        }
    }
}
