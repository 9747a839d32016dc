package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayList;
import java.util.List;

/** The background parts of {@link History#fetchAfter} and {@link History#findOutcomes}. */
final class HistoryFetches {
    private HistoryFetches() {}

    static ByteWriter copyRecords(HistoryScanner scanner, long afterPosition, int maxBytes, ByteWriter out) {
        for (boolean found = scanner.advanceToPosition(afterPosition + 1); found; found = scanner.next()) {
            scanner.record.copyTo(out);
            if (scanner.record.isMark() && out.getLength() >= maxBytes) {
                break;
            }
        }
        return out;
    }

    record FoundOutcome(long position, long timeMillis, int outcome, long originalPosition, long originalTimeMillis) {}

    static void addOutcomes(List<FoundOutcome> outcomes, ResultStream stream) {
        long timeMillis = -1;
        for (FoundOutcome found : outcomes) {
            if (found.timeMillis != timeMillis) {
                timeMillis = found.timeMillis;
                stream.addBatchTime(timeMillis);
            }
            stream.addOutcome(found.position, found.outcome, found.originalPosition, found.originalTimeMillis);
        }
    }

    static List<FoundOutcome> readOutcomes(HistoryScanner scanner, long[] ascendingPositions) {
        var found = new ArrayList<FoundOutcome>();
        HistoryRecord record = scanner.record;
        for (long position : ascendingPositions) {
            if (!scanner.advanceToPosition(position)) {
                break;
            }
            if (record.position != position || record.isMark() || record.outcome == Outcome.UNDECIDED) {
                continue;
            }
            if (Outcome.isDuplicate(record.outcome)) {
                HistoryRecord original = scanner.readOriginal();
                found.add(new FoundOutcome(
                        position, record.timeMillis, record.outcome, original.position, original.timeMillis));
            } else {
                found.add(new FoundOutcome(position, record.timeMillis, record.outcome, 0, 0));
            }
        }
        return found;
    }
}
