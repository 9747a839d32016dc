package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.server.messages.Query;
import java.util.HashSet;
import java.util.Set;

/** An answer to {@link Query.HoldRecords}. A position that is in neither holds nor unreadPositions has no committed hold. */
record HoldRecordsAnswer(RecordPage holds, Set<Long> unreadPositions) {
    static HoldRecordsAnswer parsePage(RecordPage page) {
        return parsePage(page, Set.of());
    }

    /** Returns whether other has read every position that page has read, and has the same holds there. */
    static boolean isConfirmedBy(RecordPage page, RecordPage other) {
        HoldRecordsAnswer answer = parsePage(page);
        HoldRecordsAnswer otherAnswer = parsePage(other, answer.unreadPositions);
        return otherAnswer.unreadPositions.isEmpty() && answer.holds.hasSameRecords(otherAnswer.holds);
    }

    private static HoldRecordsAnswer parsePage(RecordPage page, Set<Long> ignoredPositions) {
        var holds = new RecordPage.Builder();
        var unreadPositions = new HashSet<Long>();
        for (RecordPage.Cursor record = page.openCursor(); record.readNext(); ) {
            if (ignoredPositions.contains(record.getPosition())) {
                continue;
            }
            if (record.getOutcome() == Outcome.UNDECIDED) {
                unreadPositions.add(record.getPosition());
            } else {
                holds.addRecord(record);
            }
        }
        return new HoldRecordsAnswer(holds.buildPage(), unreadPositions);
    }
}
