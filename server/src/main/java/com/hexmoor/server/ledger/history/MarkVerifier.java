package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ByteArrayFile;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks the marks that another replica has archived with a segment. Each replica has other marks, so their bytes cannot be compared. */
final class MarkVerifier {
    private MarkVerifier() {}

    /**
     * Returns whether content is a file of marks through the end of range, whose input hashes follow from the scanner's records and marks.
     * The hashes start again after restoredPosition, so earlier marks are not checked. It blocks.
     */
    static boolean verifyMarks(HistoryScanner scanner, SegmentRange range, long restoredPosition, byte[] content) {
        var proposed = new MarkList();
        try {
            proposed.addEncoded(HistoryFormat.readBlock(new ByteArrayFile(content), "proposed marks", 0));
        } catch (CorruptDataException | MalformedDataException damage) {
            return false;
        }
        if (proposed.findAtOrAfter(range.lastPosition() + 1) != null) {
            return false;
        }
        // The scanner's next mark follows all proposed ones, so it is the reference even if the own file is lost.
        List<LogCursor> marks = Stream.of(
                        proposed.listMarks(),
                        scanner.store.readMarks(range.number()).listMarks(),
                        List.of(scanner.findNextMark(range.lastPosition())))
                .flatMap(List::stream)
                .filter(mark -> mark.position() > restoredPosition)
                .sorted(Comparator.comparingLong(LogCursor::position))
                .toList();
        return IntStream.range(1, marks.size())
                .allMatch(index -> isSuccessor(scanner, marks.get(index - 1), marks.get(index)));
    }

    private static boolean isSuccessor(HistoryScanner scanner, LogCursor previous, LogCursor mark) {
        if (previous.position() == mark.position()) {
            return previous.equals(mark);
        }
        var hash = new InputHash(previous.inputHash());
        HistoryRecord record = scanner.record;
        for (boolean hasRecord = scanner.seekPosition(previous.position() + 1);
                hasRecord && record.position <= mark.position();
                hasRecord = scanner.next()) {
            hash.addRecord(
                    record.position, record.timeMillis, record.bytes, record.payloadOffset, record.payloadLength);
        }
        return hash.verifyHash(mark.inputHash());
    }
}
