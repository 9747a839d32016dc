package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.HoldPart;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.scheduling.HoldChange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Answers the queries about holds. */
final class HoldReader {
    private HoldReader() {}

    /** Returns a position of query whose operation is undecided, or 0. */
    static long findUndecidedPosition(ReplicaView view, Query.HoldRecords query) {
        long decidedPosition = view.getDecidedPosition();
        return query.holdPositions().stream()
                .filter(position -> position > decidedPosition && view.isUndecided(position))
                .findFirst()
                .orElse(0L);
    }

    /** It blocks. */
    static Reply readRecords(HistoryScanner scanner, Query.HoldRecords query) {
        var decoder = new RecordDecoder();
        var page = new RecordPage.Builder();
        HistoryRecord record = scanner.record;
        for (long position : query.holdPositions()) {
            if (!scanner.seekPosition(position) || record.position != position) {
                continue;
            }
            if (record.outcome == Outcome.UNDECIDED) {
                return new Reply.Failure(
                        ErrorCode.LEDGER_UNAVAILABLE, "the history lacks the outcome of position=" + position);
            }
            if (decoder.decodeIfApplied(record) && decoder.operation.getHoldEffect() == HoldEffect.RESERVE) {
                RecordDecoder.addRecord(record, 0, page);
            }
        }
        return new Reply.Records(query.position(), List.of(), page.buildPage());
    }

    static Reply listDueHolds(ReplicaView view, Query.DueHolds query) {
        List<HoldChange> due = view.getOpenHolds()
                .listDueHolds(query.timeMicros(), query.afterUntilMicros(), query.afterPosition(), query.limit());
        return new Reply.Holds(
                view.getExecutedPosition(),
                due.stream().map(HoldReader::createPart).toList(),
                due.size() == query.limit());
    }

    /**
     * Copies the open holds on the node thread, which must have decided the position of query. The result blocks, and adds those that have been
     * resolved since that position, so that all replicas give one answer.
     */
    static Function<HistoryScanner, Reply> startListing(ReplicaView view, Query.AccountHolds query) {
        var partsByPosition = new TreeMap<Long, HoldPart>();
        view.getOpenHolds()
                .listAccountHolds(query.account(), query.afterPosition(), query.limit() + 1)
                .forEach(change -> partsByPosition.put(change.holdPosition(), createPart(change)));
        long executedPosition = view.getExecutedPosition();
        int ledger = view.getLedger();
        return scanner -> {
            var decoder = new RecordDecoder();
            boolean found = query.position() < executedPosition && scanner.seekPosition(query.position() + 1);
            for (; found && scanner.record.position <= executedPosition; found = scanner.next()) {
                if (scanner.record.outcome == Outcome.COMMITTED
                        && decoder.decodeOperation(scanner.record).resolvesHold()) {
                    addResolvedPart(decoder.operation, ledger, query.account(), partsByPosition);
                }
            }
            List<HoldPart> parts = partsByPosition.headMap(query.position(), true).values().stream()
                    .filter(part -> part.holdPosition() > query.afterPosition())
                    .toList();
            return new Reply.Holds(
                    query.position(),
                    parts.subList(0, Math.min(parts.size(), query.limit())),
                    parts.size() > query.limit());
        };
    }

    private static void addResolvedPart(Operation resolution, int ledger, long account, Map<Long, HoldPart> parts) {
        for (int leg = 0; leg < resolution.legCount; leg++) {
            if (resolution.legLedgers[leg] == ledger && resolution.legAccounts[leg] == account) {
                parts.put(
                        resolution.holdPosition,
                        new HoldPart(
                                resolution.holdPosition, resolution.holdUntilMicros, resolution.sumAccountLegs(leg)));
            }
        }
    }

    private static HoldPart createPart(HoldChange change) {
        return new HoldPart(change.holdPosition(), change.untilMicros(), change.netAmount());
    }
}
