package com.hexmoor.server.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.storage.history.HistoryScanner;
import com.hexmoor.server.wire.LegRecords;
import java.util.List;

/** Pages of the published order: each ledger's part on a replica, and their merge on a gateway. */
final class LogPages {
    static final int ANY_LEDGER = -1;

    private static final int MAX_PART_BYTES = 4 << 20;
    private static final int MAX_PAGE_BYTES = 8 << 20;

    private LogPages() {}

    /** Answers a {@link Query.Log}. Every operation through toPosition must be decided. */
    static Reply readPart(HistoryScanner scanner, int ledger, long fromPosition, long toPosition) {
        var page = new RecordPage.Builder();
        var in = new ByteReader();
        var participants = new int[Operation.MAX_PARTICIPANTS];
        HistoryRecord record = scanner.record;
        boolean found = scanner.seekPosition(fromPosition);
        for (; found && record.position <= toPosition; found = scanner.next()) {
            in.wrap(record.bytes, record.payloadOffset, record.payloadLength).readVarint();
            LegRecords.decodeParticipants(in, participants);
            if (participants[0] != ledger && ledger != ANY_LEDGER) {
                continue;
            }
            if (RecordDecoder.getDecidedOutcome(record) == Outcome.REPEAT) {
                record.outcome = scanner.readOriginalOutcome();
                record.outcome = Outcome.resolveRepeat(RecordDecoder.getDecidedOutcome(record));
            }
            addRecord(record, Outcome.isDuplicate(record.outcome) ? record.originalPosition : 0, page);
            if (page.getByteCount() >= MAX_PART_BYTES) {
                return new Reply.Records(record.position, List.of(), page.buildPage());
            }
        }
        return new Reply.Records(toPosition, List.of(), page.buildPage());
    }

    static void addRecord(HistoryRecord record, long originalPosition, RecordPage.Builder page) {
        page.addRecord(
                record.position,
                record.timeMillis,
                record.outcome,
                originalPosition,
                record.bytes,
                record.payloadOffset,
                record.payloadLength);
    }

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

    /** Joins the ledgers' outcomes, from the first ledgerCount parts, with the id shards' operations from the others. */
    static Reply joinPages(List<Reply> parts, int ledgerCount, long fromPosition, long endPosition) {
        Reply outcomes = mergePages(parts.subList(0, ledgerCount), fromPosition, endPosition);
        if (parts.size() == ledgerCount || !(outcomes instanceof Reply.Records outcomeRecords)) {
            return outcomes;
        }
        Reply operations = mergePages(parts.subList(ledgerCount, parts.size()), fromPosition, endPosition);
        if (!(operations instanceof Reply.Records operationRecords)) {
            return operations;
        }
        var page = new RecordPage.Builder();
        RecordPage.Cursor operation = operationRecords.page().openCursor();
        for (RecordPage.Cursor outcome = outcomeRecords.page().openCursor();
                outcome.readNext() && operation.readNext(); ) {
            page.addRecord(outcome, operation);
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
