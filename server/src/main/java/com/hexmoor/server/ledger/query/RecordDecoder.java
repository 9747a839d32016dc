package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.runtime.CorruptDataException;

/** Decodes history records at or below the decided position. */
final class RecordDecoder {
    final Operation operation = new Operation();

    private final ByteReader in = new ByteReader();

    static int getDecidedOutcome(HistoryRecord record) {
        if (record.outcome == Outcome.UNDECIDED) {
            throw new CorruptDataException("history has no outcome for decided position=" + record.position);
        }
        return record.outcome;
    }

    /** Decodes record into operation if it changed the ledger: it committed, and not as a duplicate. */
    boolean decodeIfApplied(HistoryRecord record) {
        if (getDecidedOutcome(record) != Outcome.COMMITTED) {
            return false;
        }
        decodeOperation(record);
        return true;
    }

    /** Decodes record into operation, whatever its outcome. */
    Operation decodeOperation(HistoryRecord record) {
        record.decodeOperation(in, operation);
        return operation;
    }

    static void addRecord(HistoryRecord record, RecordPage.Builder page) {
        addRecord(record, record.outcome, 0, page);
    }

    /** Adds record, whose outcome is that of a duplicate, so that it decodes as its original does. */
    void addDuplicate(HistoryRecord record, RecordPage.Builder page) {
        boolean isOverdue = decodeOperation(record).isOverdue();
        operation.applyBatchTime(record.originalTimeMillis);
        int flags = isOverdue && !operation.isOverdue() ? RecordPage.ORIGINAL_PRECEDES_DEADLINE : 0;
        addRecord(record, record.outcome | flags, record.originalPosition, page);
    }

    private static void addRecord(HistoryRecord record, int outcome, long originalPosition, RecordPage.Builder page) {
        page.addRecord(
                record.position,
                record.timeMillis,
                outcome,
                originalPosition,
                record.bytes,
                record.payloadOffset,
                record.payloadLength);
    }
}
