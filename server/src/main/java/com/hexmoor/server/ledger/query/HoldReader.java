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
import com.hexmoor.server.schema.QueryRequest.HoldRecords.Extent;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Answers the queries about holds. */
final class HoldReader {
    /** reply is valid only if awaitedPosition is 0. Otherwise the undecided operation there may change it. */
    record Listing(Reply reply, long awaitedPosition) {}

    private HoldReader() {}

    /** Returns the position whose outcome query must wait for, or 0. */
    static long findAwaitedPosition(ReplicaView view, Query.HoldRecords query) {
        Predicate<Long> isUndecided = position -> isUndecided(view, position);
        return switch (query.extent()) {
            case LOCAL -> 0;
            case ONE_BLOCK -> query.holdPositions().stream().allMatch(isUndecided) ? query.position() : 0;
            default ->
                query.holdPositions().stream().filter(isUndecided).findFirst().orElse(0L);
        };
    }

    /** Returns whether query, which waits for no outcome, reads a record that is only in the archive. */
    static boolean readsArchive(ReplicaView view, Query.HoldRecords query) {
        long localPosition = view.getHistory().getLocalPosition();
        return switch (query.extent()) {
            case LOCAL -> false;
            case ONE_BLOCK -> listDecidedPositions(view, query).getLast() <= localPosition;
            default -> query.holdPositions().getFirst() <= localPosition;
        };
    }

    /** Selects the positions of query on the node thread. The result blocks, and stops reading once pending has finished. */
    static Function<HistoryScanner, Reply> startReading(
            ReplicaView view, Query.HoldRecords query, PendingQuery pending) {
        List<Long> decidedPositions = listDecidedPositions(view, query);
        return scanner -> {
            var selectedPositions = new HashSet<>(decidedPositions);
            if (query.extent() == Extent.LOCAL) {
                selectedPositions.removeIf(position -> position <= scanner.getLocalPosition());
            } else if (query.extent() == Extent.ONE_BLOCK) {
                long lastPosition = decidedPositions.getLast();
                scanner.seekPosition(lastPosition);
                selectedPositions.removeIf(position -> position < lastPosition && !scanner.isInCurrentBlock(position));
            }
            return readRecords(
                    scanner, query, position -> selectedPositions.contains(position) && !pending.isFinished());
        };
    }

    private static List<Long> listDecidedPositions(ReplicaView view, Query.HoldRecords query) {
        return query.holdPositions().stream()
                .filter(position -> !isUndecided(view, position))
                .toList();
    }

    private static boolean isUndecided(ReplicaView view, long position) {
        return position > view.getDecidedPosition() && view.isUndecided(position);
    }

    private static Reply readRecords(HistoryScanner scanner, Query.HoldRecords query, LongPredicate isSelected) {
        var decoder = new RecordDecoder();
        var page = new RecordPage.Builder();
        HistoryRecord record = scanner.record;
        for (long position : query.holdPositions()) {
            if (!isSelected.test(position)) {
                page.addRecord(position, 0, Outcome.UNDECIDED, 0, new byte[0], 0, 0);
                continue;
            }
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
