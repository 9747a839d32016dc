package com.hexmoor.server.ledger.history;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import java.util.Comparator;

/**
 * How far the files of a history that is not open reach, even if they are damaged.
 *
 * @param lastSegmentNumber -1 without a segment
 * @param endPosition the last mark, or 0 if the journal is absent or damaged
 */
public record HistoryExtent(long lastSegmentNumber, long endPosition) {
    public static final Comparator<HistoryExtent> ORDER =
            Comparator.comparingLong(HistoryExtent::lastSegmentNumber).thenComparingLong(HistoryExtent::endPosition);

    public static HistoryExtent readExtent(Disk disk, String path) {
        var directory = new HistoryDirectory(disk, path);
        long lastNumber = directory.listNames().stream()
                .mapToLong(HistoryFormat::parseNumber)
                .filter(number -> number != Long.MAX_VALUE)
                .max()
                .orElse(-1);
        try {
            JournalState journal = new HistoryJournal(directory).readState(0);
            return new HistoryExtent(Math.max(lastNumber, journal.activeNumber), journal.mark.position());
        } catch (CorruptDataException damaged) {
            return new HistoryExtent(lastNumber, 0);
        }
    }
}
