package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.RecordDigest;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.schema.FetchOutcomeDigest;
import com.hexmoor.server.schema.OutcomeDigest;
import java.util.function.Consumer;

/** Answers FETCH_OUTCOME_DIGEST, for ranges whose outcomes this replica has executed itself. */
public final class OutcomeDigestServer {
    private static final int MAX_SCAN_COUNT = 256;

    private final int ledger;
    private final LedgerEngine engine;
    private final History history;
    private int scanCount;

    public OutcomeDigestServer(int ledger, LedgerEngine engine, History history) {
        this.ledger = ledger;
        this.engine = engine;
        this.history = history;
    }

    public void onFetchDigest(Link link, ByteReader message) {
        FetchOutcomeDigest request = SchemaMessages.parseBody(FetchOutcomeDigest.parser(), message);
        long afterPosition = request.getAfterPosition();
        long endPosition = request.getEndPosition();
        var reply = OutcomeDigest.newBuilder().setAfterPosition(afterPosition).setEndPosition(endPosition);
        if (endPosition > engine.getCursor().position()
                || engine.hasUnverifiedOutcomes()
                || scanCount == MAX_SCAN_COUNT) {
            link.send(SchemaMessages.encodeMessage(ledger, reply.build()));
            return;
        }
        scanCount++;
        Consumer<OutcomeDigest.Builder> send = finished -> {
            scanCount--;
            link.send(SchemaMessages.encodeMessage(ledger, finished.build()));
        };
        history.scanRange(
                afterPosition,
                endPosition,
                scanner -> computeDigest(scanner, afterPosition, endPosition),
                digest -> send.accept(reply.setDigest(digest)),
                _ -> send.accept(reply));
    }

    private static long computeDigest(HistoryScanner scanner, long afterPosition, long endPosition) {
        long digest = 0;
        HistoryRecord record = scanner.record;
        for (boolean isFound = scanner.seekPosition(afterPosition + 1);
                isFound && record.position <= endPosition;
                isFound = scanner.next()) {
            digest += hashOutcome(record);
        }
        return digest;
    }

    /** A digest is the sum of this value over the records of a range. */
    static long hashOutcome(HistoryRecord record) {
        return record.outcome == Outcome.UNDECIDED ? 0 : RecordDigest.hashOutcome(record.position, record.outcome);
    }
}
