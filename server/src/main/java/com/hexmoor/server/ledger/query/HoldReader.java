package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.HoldPart;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.ledger.engine.state.OpenHolds;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.scheduling.HoldChange;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/** Answers the queries about holds. */
final class HoldReader {
    /** reply is valid only if awaitedPosition is 0. Otherwise the undecided operation there may change it. */
    record Listing(Reply reply, long awaitedPosition) {}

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
                RecordDecoder.addRecord(record, page);
            }
        }
        return new Reply.Records(query.position(), List.of(), page.buildPage());
    }

    static Reply listDueHolds(ReplicaView view, Query.DueHolds query) {
        OpenHolds.DuePage page = view.getOpenHolds()
                .listDueParts(query.afterMicros(), query.timeMicros(), query.cursor(), query.limit());
        return new Reply.Holds(
                page.nextCursor(),
                page.parts().stream().map(HoldReader::createPart).toList(),
                page.nextCursor() != 0);
    }

    /**
     * Copies the open holds on the node thread, which must have executed the position of query. The result blocks, and adds those that have been
     * resolved since that position, so that all replicas give one answer.
     */
    static Function<HistoryScanner, Listing> startListing(ReplicaView view, Query.AccountHolds query) {
        CapturedBalance captured = view.captureBalance(query.account());
        CaptureExtent extent = captured.extent();
        var partsByPosition = new TreeMap<Long, HoldPart>();
        view.getOpenHolds()
                .listAccountHolds(query.account(), query.afterPosition(), query.limit() + 1)
                .forEach(change -> partsByPosition.put(change.holdPosition(), createPart(change)));
        int ledger = view.getLedger();
        return scanner -> {
            var awaitedPosition = new long[1];
            var isAbsent = new boolean[] {captured.balance().isEmpty()};
            extent.visitUndecidedOperations(scanner, query.position(), (operation, position) -> {
                if (findHoldLeg(operation, ledger, query.account()) >= 0
                        || (isAbsent[0] && opensAccount(operation, query.account()))) {
                    awaitedPosition[0] = position;
                }
            });
            extent.visitAppliedOperations(scanner, query.position(), (_, operation) -> {
                isAbsent[0] |= opensAccount(operation, query.account());
                int leg = operation.resolvesHold() ? findHoldLeg(operation, ledger, query.account()) : -1;
                if (leg >= 0) {
                    partsByPosition.put(
                            operation.holdPosition,
                            new HoldPart(
                                    operation.holdPosition, operation.holdUntilMicros, operation.sumAccountLegs(leg)));
                }
            });
            if (isAbsent[0]) {
                return new Listing(
                        new Reply.Failure(ErrorCode.NOT_FOUND, "account=" + query.account() + " does not exist"),
                        awaitedPosition[0]);
            }
            List<HoldPart> parts = partsByPosition.headMap(query.position(), true).values().stream()
                    .filter(part -> part.holdPosition() > query.afterPosition())
                    .toList();
            return new Listing(
                    new Reply.Holds(
                            query.position(),
                            parts.subList(0, Math.min(parts.size(), query.limit())),
                            parts.size() > query.limit()),
                    awaitedPosition[0]);
        };
    }

    private static boolean opensAccount(Operation operation, long account) {
        return operation.opensAccount() && operation.account == account;
    }

    /** Returns a leg by which operation reserves or resolves a hold on account, or -1. */
    private static int findHoldLeg(Operation operation, int ledger, long account) {
        for (int leg = 0; operation.getHoldEffect() != HoldEffect.NONE && leg < operation.legCount; leg++) {
            if (operation.legLedgers[leg] == ledger && operation.legAccounts[leg] == account) {
                return leg;
            }
        }
        return -1;
    }

    private static HoldPart createPart(HoldChange change) {
        return new HoldPart(change.holdPosition(), change.untilMicros(), change.netAmount());
    }
}
