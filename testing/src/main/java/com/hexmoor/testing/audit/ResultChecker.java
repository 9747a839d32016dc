package com.hexmoor.testing.audit;

import com.hexmoor.cli.verify.LogRecord;
import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.protocol.codec.Outcome;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Checks the recorded submissions against the published order: pass it every record, and then call finish. */
final class ResultChecker {
    private static final long CLAIMED_BY_RESULT = Long.MIN_VALUE;

    private final Recording recording;
    private final AuditWorkload workload;
    private final SerialExecutor executor;
    private final AuditReport report;

    /** By position: the key plus 1, and the outcome; 0 for an operation that is not the audit's. */
    private final LongPages published = new LongPages();

    private final LongPages firstPositionsByKey = new LongPages();
    private final BitSet publishedKeys = new BitSet();
    private final BitSet executedKeys = new BitSet();
    private final BitSet originalKeys = new BitSet();

    ResultChecker(Recording recording, AuditWorkload workload, SerialExecutor executor, AuditReport report) {
        this.recording = recording;
        this.workload = workload;
        this.executor = executor;
        this.report = report;
    }

    void acceptRecord(LogRecord record) {
        int key = workload.findKey(record.operation);
        if (key == AuditWorkload.ALTERED_CONTENT) {
            report.addViolation(Promise.ACKNOWLEDGED, "position " + record.position + " has content never sent");
        }
        if (key < 0) {
            return;
        }
        published.set(record.position, (key + 1L) << Outcome.TOTAL_BITS | record.outcome);
        if (!publishedKeys.get(key)) {
            publishedKeys.set(key);
            firstPositionsByKey.set(key, record.position);
        }
        if (!Outcome.isDuplicate(record.outcome) && record.outcome != Outcome.ID_CONFLICT) {
            if (executedKeys.get(key)) {
                report.addViolation(
                        Promise.AT_MOST_ONCE,
                        "position " + record.position + " executes position " + firstPositionsByKey.get(key)
                                + " again");
            }
            executedKeys.set(key);
        }
    }

    void finish() {
        BitSet submittedKeys = new BitSet();
        BitSet acceptedKeys = new BitSet();
        BitSet repeatableKeys = new BitSet();
        Map<Integer, Long> lastPositionsByConnection = new HashMap<>();
        findOriginalKeys();
        var retryOrder = new RetryOrderChecker(workload, report);
        for (Recording.Batch batch : recording.listBatches()) {
            long lastPosition = lastPositionsByConnection.getOrDefault(batch.connection(), 0L);
            for (int submission = batch.firstSubmission(); submission < batch.endSubmission(); submission++) {
                int key = recording.getKey(submission);
                long result = recording.getResult(submission);
                if (submittedKeys.get(key) || result == Recording.UNKNOWN) {
                    repeatableKeys.set(key);
                }
                submittedKeys.set(key);
                if (result != Recording.REFUSED && !acceptedKeys.get(key)) {
                    acceptedKeys.set(key);
                    checkRealTimeOrder(submission, firstPositionsByKey.get(key), batch.seenPosition());
                }
                if (result > 0) {
                    checkFinalResult(submission, key, result, batch.seenPosition());
                    lastPosition = checkConnectionOrder(batch, submission, result, lastPosition);
                    retryOrder.checkResult(batch.connection(), submission, key, result);
                }
            }
            lastPositionsByConnection.put(batch.connection(), lastPosition);
        }
        report.addChecks(Promise.AT_MOST_ONCE, repeatableKeys.cardinality());
        submittedKeys.andNot(acceptedKeys);
        report.addChecks(Promise.REFUSED, submittedKeys.cardinality());
        publishedKeys.andNot(acceptedKeys);
        publishedKeys.stream()
                .forEach(key -> report.addViolation(
                        Promise.REFUSED,
                        "position " + firstPositionsByKey.get(key) + " has no submission that was not refused"));
    }

    /** Finds the keys with a submission that can be the original: it was neither refused nor called a duplicate. */
    private void findOriginalKeys() {
        for (int submission = 0; submission < recording.getSubmissionCount(); submission++) {
            long result = recording.getResult(submission);
            if (result == Recording.UNKNOWN || (result > 0 && !Outcome.isDuplicate(Recording.getOutcome(result)))) {
                originalKeys.set(recording.getKey(submission));
            }
        }
    }

    private void checkRealTimeOrder(int submission, long position, long seenPosition) {
        if (position == 0) {
            return;
        }
        report.addChecks(Promise.REAL_TIME_ORDER, 1);
        if (position <= seenPosition) {
            report.addViolation(
                    Promise.REAL_TIME_ORDER,
                    "submission " + submission + " has position " + position + ", but position " + seenPosition
                            + " was seen before it was sent");
        }
    }

    private void checkFinalResult(int submission, int key, long result, long seenPosition) {
        report.addChecks(Promise.ACKNOWLEDGED, 1);
        long position = Recording.getPosition(result);
        int outcome = Recording.getOutcome(result);
        long entry = published.get(position);
        int publishedOutcome = (int) entry & Outcome.TOTAL_MASK;
        boolean isDuplicate = Outcome.isDuplicate(outcome);
        String problem = null;
        if ((entry & ~CLAIMED_BY_RESULT) >>> Outcome.TOTAL_BITS != key + 1L) {
            problem = "another operation or none is published there";
        } else if (Outcome.isDuplicate(publishedOutcome)
                || outcome != (isDuplicate ? Outcome.markDuplicate(publishedOutcome) : publishedOutcome)) {
            problem = "the published outcome is " + publishedOutcome;
        } else if (recording.getTimeBits(submission) != (int) executor.getTimeMillis(position)) {
            problem = "its time differs from the published one";
        } else if (isDuplicate && !originalKeys.get(key) && !recording.wasResent(position)) {
            problem = "it is marked as a duplicate, and no other attempt can be its original";
        } else if (!isDuplicate && position <= seenPosition) {
            problem = "it is not marked as a duplicate, and was sent after position " + seenPosition;
        } else if (!isDuplicate && (entry & CLAIMED_BY_RESULT) != 0) {
            problem = "another submission got that position too, and neither is marked as a duplicate";
        } else if (!isDuplicate) {
            published.set(position, entry | CLAIMED_BY_RESULT);
        }
        if (problem != null) {
            report.addViolation(
                    Promise.ACKNOWLEDGED,
                    "submission " + submission + " got outcome " + outcome + " at position " + position + ", but "
                            + problem);
        }
    }

    /** Returns the connection's last position after this submission. */
    private long checkConnectionOrder(Recording.Batch batch, int submission, long result, long lastPosition) {
        if (batch.connection() <= Recording.LIBRARY_CONNECTION || Outcome.isDuplicate(Recording.getOutcome(result))) {
            return lastPosition;
        }
        report.addChecks(Promise.CONNECTION_ORDER, 1);
        long position = Recording.getPosition(result);
        if (position <= lastPosition) {
            report.addViolation(
                    Promise.CONNECTION_ORDER,
                    "submission " + submission + " has position " + position + ", but an earlier one of connection "
                            + batch.connection() + " has position " + lastPosition);
        }
        return position;
    }
}
