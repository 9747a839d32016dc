package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import java.util.List;

/** Pages of the published order, which a gateway merges from the part of each ledger. */
final class LogPages {
    private static final int MAX_PAGE_BYTES = 8 << 20;

    private LogPages() {}

    /** Merges every ledger's part as far as all are complete. Positions are dense, so this needs no comparisons. */
    static Reply mergePages(List<Reply> parts, long fromPosition, long endPosition) {
        long toPosition = parts.stream()
                .mapToLong(part -> ((Reply.Records) part).position())
                .min()
                .orElseThrow();
        var cursorsByPosition = new RecordPage.Cursor[(int) (toPosition - fromPosition + 1)];
        for (Reply part : parts) {
            advanceCursor(((Reply.Records) part).page().openCursor(), cursorsByPosition, fromPosition);
        }
        var page = new RecordPage.Builder();
        for (int index = 0; index < cursorsByPosition.length && page.getByteCount() < MAX_PAGE_BYTES; index++) {
            RecordPage.Cursor cursor = cursorsByPosition[index];
            if (cursor == null) {
                return new Reply.Failure(
                        ErrorCode.LEDGER_UNAVAILABLE,
                        "none of the ledgers in this gateway's configuration holds position=" + (fromPosition + index));
            }
            page.addRecord(cursor);
            advanceCursor(cursor, cursorsByPosition, fromPosition);
        }
        return new Reply.Records(endPosition, List.of(), page.buildPage());
    }

    private static void advanceCursor(
            RecordPage.Cursor cursor, RecordPage.Cursor[] cursorsByPosition, long fromPosition) {
        if (cursor.readNext() && cursor.getPosition() - fromPosition < cursorsByPosition.length) {
            cursorsByPosition[(int) (cursor.getPosition() - fromPosition)] = cursor;
        }
    }
}
