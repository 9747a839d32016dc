package com.hexmoor.server.ledger.input;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.runtime.CorruptDataException;

/** Reads a replica's own history after its checkpoint into the inbox, in the background, while earlier records execute. */
final class HistoryPrefetcher {
    private static final int MAX_READ_BYTES = 1 << 20;

    private final History history;
    private final Inbox inbox;
    private final OutcomeCheck outcomeCheck;
    private final int readBytes;
    private boolean isReading;
    private boolean hasFailed;

    HistoryPrefetcher(History history, Inbox inbox, OutcomeCheck outcomeCheck, long maxInboxBytes) {
        this.outcomeCheck = outcomeCheck;
        this.history = history;
        this.inbox = inbox;
        readBytes = Math.clamp(maxInboxBytes / 4, 4096, MAX_READ_BYTES);
    }

    void readAhead() {
        long position = inbox.getCursor().position();
        if (isReading || position >= history.getEndPosition() || inbox.getByteCount() >= 2L * readBytes) {
            return;
        }
        if (hasFailed) {
            // This read throws the cause, which a background read does not report.
            hasFailed = !addRecords(position, new ByteReader(history.readForReplay(position, readBytes)));
            return;
        }
        isReading = true;
        history.fetchAfter(position, readBytes, new ByteWriter(readBytes + readBytes / 8), records -> {
            isReading = false;
            hasFailed = !addRecords(position, new ByteReader().wrap(records.getArray(), 0, records.getLength()));
        });
    }

    private boolean addRecords(long afterPosition, ByteReader records) {
        Inbox.Admission admission = inbox.addHistory(afterPosition, records, outcomeCheck);
        if (admission == Inbox.Admission.HASH_MISMATCH && hasFailed) {
            throw new CorruptDataException(
                    "its history after position=" + afterPosition + " does not match the sequencers' input hash");
        }
        return admission == Inbox.Admission.ADDED;
    }
}
