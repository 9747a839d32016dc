package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.ledger.ids.IdRecords;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.util.function.Consumer;

/** Presents the records of a history that were the first uses of their ids, for one thread. */
final class ClaimCursor implements IdRecords.Claim {

    private final HistoryScanner scanner;
    private final HistoryRecord record;
    private final ByteReader reader = new ByteReader();
    private final Operation operation = new Operation();
    private int payloadOffset;
    private long space;

    ClaimCursor(HistoryScanner scanner) {
        this.scanner = scanner;
        record = scanner.record;
    }

    /** See {@link IdRecords.Matcher#visitClaims}. */
    long visitClaims(long afterPosition, long endPosition, int maxCount, Consumer<IdRecords.Claim> visitor) {
        int claimCount = 0;
        for (boolean isFound = scanner.seekPosition(afterPosition + 1);
                isFound && record.position <= endPosition;
                isFound = record.position < endPosition && scanner.next()) {
            if (record.outcome == Outcome.UNDECIDED) {
                throw new HistoryUnavailableException(
                        "the outcome of position=" + record.position + " is being computed again");
            }
            // A decided record names an original exactly if its id was in use on this ledger.
            if (record.originalPosition == 0) {
                payloadOffset = record.wrapPayload(reader).getOffset();
                space = IdKeys.getSpace(RecordPayload.decodeOperation(reader, operation), operation);
                visitor.accept(this);
                if (++claimCount == maxCount) {
                    return record.position;
                }
            }
        }
        return endPosition;
    }

    @Override
    public long getPosition() {
        return record.position;
    }

    @Override
    public long getTimeMillis() {
        return record.timeMillis;
    }

    @Override
    public int getOutcome() {
        return record.outcome;
    }

    @Override
    public long getSpace() {
        return space;
    }

    @Override
    public long getHigh() {
        return operation.idHigh;
    }

    @Override
    public long getLow() {
        return IdKeys.getLow(operation);
    }

    @Override
    public long hashContent(SipHash hasher) {
        return RecordMatcher.hashOperation(hasher, reader.getArray(), payloadOffset, reader.getOffset());
    }
}
