package com.hexmoor.testing.audit;

import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.cli.verify.LogRecord;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Checks that a restored cluster's published order starts with that of the original cluster, and holds its results. */
final class RestoreChecker {
    private record RetryResult(long position, long hash) {}

    private final LongPages hashesByPosition = new LongPages();
    private final PriorityQueue<RetryResult> results =
            new PriorityQueue<>(Comparator.comparingLong(RetryResult::position));

    private long lastOriginalTimeMillis;
    private long restoredPosition;

    /** Presents marks of the original cluster through checkHistory. Exactly those after restoredPosition must be refused. */
    static void checkMarks(
            List<HistoryMark> marks,
            long restoredPosition,
            Function<HistoryMark, CompletableFuture<Void>> checkHistory,
            AuditReport report) {
        for (HistoryMark mark : marks) {
            ResultCode failure = null;
            try {
                HexmoorClient.await(checkHistory.apply(mark));
            } catch (HexmoorException e) {
                failure = e.getCode();
            }
            report.addChecks(Promise.HISTORY_MARKS, 1);
            if (failure != (mark.position() > restoredPosition ? ResultCode.HISTORY_LOST : null)) {
                report.addViolation(
                        Promise.HISTORY_MARKS,
                        "mark=" + mark + " got failure=" + failure + " at restoredPosition=" + restoredPosition);
            }
        }
    }

    void acceptOriginal(LogRecord record) {
        hashesByPosition.set(record.position, hashRecord(record));
        lastOriginalTimeMillis = record.timeMillis;
    }

    /** Returns the last position that {@link #compareRestored} has compared. */
    long getRestoredPosition() {
        return restoredPosition;
    }

    /** Takes the records from before the first call to the restored cluster, which may have submitted expiries by itself. */
    void compareRestored(LogRecord record, AuditReport report) {
        if (record.operation.type == OperationKind.EXPIRE_HOLD && record.timeMillis > lastOriginalTimeMillis) {
            return;
        }
        restoredPosition = record.position;
        report.addChecks(Promise.RESTORED_PREFIX, 1);
        if (hashesByPosition.get(record.position) != hashRecord(record)) {
            report.addViolation(Promise.RESTORED_PREFIX, "position " + record.position + " differs after the restore");
        }
    }

    /** Adds the final results that the restored cluster gave. */
    void expectResults(Recording retries, AuditWorkload workload) {
        Operation operation = new Operation();
        for (int submission = 0; submission < retries.getSubmissionCount(); submission++) {
            long result = retries.getResult(submission);
            if (result > 0) {
                workload.fillOperation(retries.getKey(submission), operation);
                long hash = hashResult(operation, Recording.getOutcome(result), retries.getTimeBits(submission));
                results.add(new RetryResult(Recording.getPosition(result), hash));
            }
        }
    }

    void compareResults(LogRecord record, AuditReport report) {
        while (!results.isEmpty() && results.element().position() <= record.position) {
            report.addChecks(Promise.ACKNOWLEDGED, 1);
            if (results.remove().hash() != hashResult(record.operation, record.outcome, (int) record.timeMillis)
                    || Outcome.isDuplicate(record.outcome)) {
                report.addViolation(Promise.ACKNOWLEDGED, "a retry's result differs from position " + record.position);
            }
        }
    }

    void finish(AuditReport report) {
        results.forEach(result -> report.addViolation(
                Promise.ACKNOWLEDGED, "a retry got position " + result.position() + ", which is not published"));
    }

    /** Ignores the duplicate flag, which a retry's result has and its original lacks. */
    private static long hashResult(Operation operation, int outcome, int timeBits) {
        return ObservationChecker.hashRecord(operation, Outcome.markDuplicate(outcome), timeBits, 0);
    }

    private static long hashRecord(LogRecord record) {
        return Fingerprints.appendValue(
                ObservationChecker.hashRecord(
                        record.operation, record.outcome, record.timeMillis, record.originalPosition),
                record.principal);
    }
}
