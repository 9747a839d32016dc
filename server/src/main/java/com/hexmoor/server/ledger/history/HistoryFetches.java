package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/** The background parts of {@link History#fetchAfter} and {@link History#findOutcomes}. */
final class HistoryFetches {
    /** More than the records of any one input, which is the longest distance between two intact marks. */
    private static final int MAX_EXCESS_BYTES = 4 * Link.MAX_MESSAGE_BYTES;

    private HistoryFetches() {}

    /**
     * Appends the records and marks after afterPosition, through the first mark that brings out to maxBytes, or through
     * end. Returns the position that they reach.
     */
    static long copyRecords(HistoryScanner scanner, long afterPosition, LogCursor end, int maxBytes, ByteWriter out) {
        return copyRecords(scanner, afterPosition, end, maxBytes, out, HistoryRecord::encode);
    }

    static long copyRecords(
            HistoryScanner scanner,
            long afterPosition,
            LogCursor end,
            int maxBytes,
            ByteWriter out,
            BiConsumer<HistoryRecord, ByteWriter> encoder) {
        if (afterPosition >= end.position()) {
            return afterPosition;
        }
        boolean hasRecord = scanner.seekPosition(afterPosition + 1);
        LogCursor mark;
        do {
            mark = hasRecord ? scanner.findMark(scanner.record.position) : end;
            mark = mark.position() < end.position() ? mark : end;
            for (; hasRecord && scanner.record.position <= mark.position(); hasRecord = scanner.next()) {
                encoder.accept(scanner.record, out);
                if (out.getLength() - maxBytes > MAX_EXCESS_BYTES) {
                    throw new HistoryUnavailableException("the marks after position=" + afterPosition + " are lost");
                }
            }
            HistoryRecord.encodeMark(mark, out);
        } while (mark.position() < end.position() && out.getLength() < maxBytes);
        return mark.position();
    }

    record FoundOutcome(long position, long timeMillis, int outcome, long originalPosition, long originalTimeMillis) {}

    record FoundOutcomes(List<FoundOutcome> outcomes, int blockCount) {}

    static void addOutcomes(List<FoundOutcome> outcomes, ResultStream stream) {
        long timeMillis = -1;
        for (FoundOutcome found : outcomes) {
            if (found.timeMillis != timeMillis) {
                timeMillis = found.timeMillis;
                stream.addBatchTime(timeMillis);
            }
            if (found.outcome == Outcome.REPEAT) {
                stream.addRepeat(found.position, found.originalPosition, found.originalTimeMillis);
            } else {
                stream.addOutcome(found.position, found.outcome, found.originalPosition, found.originalTimeMillis);
            }
        }
    }

    static long[] findArchivedRepeats(List<FoundOutcome> outcomes, long localPosition) {
        return outcomes.stream()
                .filter(found -> found.outcome == Outcome.REPEAT && found.originalPosition <= localPosition)
                .mapToLong(FoundOutcome::position)
                .toArray();
    }

    /** Reads no original's record through skippedPosition. */
    static FoundOutcomes readOutcomes(HistoryScanner scanner, long[] ascendingPositions, long skippedPosition) {
        var found = new ArrayList<FoundOutcome>();
        HistoryRecord record = scanner.record;
        int blockCount = 0;
        for (long position : ascendingPositions) {
            blockCount += scanner.isInCurrentBlock(position) ? 0 : 1;
            if (!scanner.seekPosition(position)) {
                break;
            }
            if (record.position == position && record.outcome != Outcome.UNDECIDED) {
                found.add(new FoundOutcome(
                        position,
                        record.timeMillis,
                        record.outcome,
                        record.originalPosition,
                        record.originalTimeMillis));
            }
        }
        // In this order, each block of originals is read once.
        found.sort(Comparator.comparingLong(FoundOutcome::originalPosition));
        found.replaceAll(item -> item.outcome == Outcome.REPEAT ? resolveRepeat(scanner, item, skippedPosition) : item);
        found.sort(Comparator.comparingLong(FoundOutcome::position));
        return new FoundOutcomes(found, blockCount);
    }

    /** Returns repeat unchanged if its original is undecided or skipped. */
    private static FoundOutcome resolveRepeat(HistoryScanner scanner, FoundOutcome repeat, long skippedPosition) {
        int originalOutcome = scanner.findArchivedOutcome(repeat.originalPosition);
        if (originalOutcome == Outcome.UNDECIDED && repeat.originalPosition > skippedPosition) {
            originalOutcome = scanner.readRecord(repeat.originalPosition).outcome;
        }
        return originalOutcome == Outcome.UNDECIDED
                ? repeat
                : new FoundOutcome(
                        repeat.position,
                        repeat.timeMillis,
                        Outcome.resolveRepeat(originalOutcome),
                        repeat.originalPosition,
                        repeat.originalTimeMillis);
    }
}
