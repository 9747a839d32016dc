package com.hexmoor.testing.audit;

import com.hexmoor.client.ResultListener;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.agrona.collections.LongHashSet;

/**
 * What every client sent and got back, in 16 bytes a submission. Submissions are numbered in the order sent. Real-time
 * order needs no clock: each call records the highest position that any client had seen before it. Thread-safe.
 */
final class Recording implements ResultListener {
    /** The connection of a batch whose order is not checked, such as one that the client library may resend. */
    static final int LIBRARY_CONNECTION = -1;

    /** Library clients that retry refusals, and so keep the order of their calls, count down from this connection. */
    static final int FIRST_RETRYING_CONNECTION = -2;

    /** Results that are not final; a final result is positive. */
    static final long UNKNOWN = 0;

    static final long REFUSED = -1;

    /** Submissions that were sent together; endSubmission is exclusive. */
    record Batch(int firstSubmission, int endSubmission, int connection, long seenPosition) {}

    private final LongPages keysAndTimes = new LongPages();
    private final LongPages results = new LongPages();
    private final List<Batch> batches = new ArrayList<>();
    private final List<Observation> observations = new ArrayList<>();
    private final Map<ResultCode, long[]> countsByCode = new EnumMap<>(ResultCode.class);
    private final Map<String, Long> callCounts = new TreeMap<>();
    private final List<String> invalidResponses = new ArrayList<>();
    private final LongHashSet resentPositions = new LongHashSet();
    private int submissionCount;
    private long seenPosition;
    private long acknowledgedCount;
    private long duplicateCount;
    private long lastAcknowledgementNanos;
    private long longestGapNanos;

    static long getPosition(long result) {
        return result >>> Outcome.TOTAL_BITS;
    }

    static int getOutcome(long result) {
        return (int) result & Outcome.TOTAL_MASK;
    }

    /** Records a batch just before it is sent, and returns the number of its first submission. */
    synchronized int addBatch(int[] keys, int connection) {
        int firstSubmission = submissionCount;
        for (int key : keys) {
            keysAndTimes.set(submissionCount++, (long) key << Integer.SIZE);
        }
        batches.add(new Batch(firstSubmission, submissionCount, connection, seenPosition));
        return firstSubmission;
    }

    @Override
    public synchronized void onOutcome(long submission, int outcome, long position, long timeMillis) {
        results.set(submission, position << Outcome.TOTAL_BITS | outcome);
        keysAndTimes.set(submission, keysAndTimes.get(submission) | Integer.toUnsignedLong((int) timeMillis));
        seenPosition = Math.max(seenPosition, position);
        countResult(ResultCode.fromOutcome(outcome));
        duplicateCount += Outcome.isDuplicate(outcome) ? 1 : 0;
        long nowNanos = System.nanoTime();
        if (acknowledgedCount++ > 0) {
            longestGapNanos = Math.max(longestGapNanos, nowNanos - lastAcknowledgementNanos);
        }
        lastAcknowledgementNanos = nowNanos;
    }

    @Override
    public synchronized void onFailure(long submission, ResultCode code, String message) {
        results.set(submission, code == ResultCode.TIMEOUT ? UNKNOWN : REFUSED);
        if (!code.isRetryable()) {
            invalidResponses.add("submission " + submission + ": " + code + ": " + message);
        }
        countResult(code);
    }

    /** Records that a library client's own resend can explain a duplicate result with this position. */
    synchronized void addResentDuplicate(long position) {
        resentPositions.add(position);
    }

    synchronized boolean wasResent(long position) {
        return resentPositions.contains(position);
    }

    synchronized void addObservation(Observation observation) {
        observations.add(observation);
        seenPosition = Math.max(seenPosition, observation.getPosition());
    }

    synchronized void countCalls(String description, long count) {
        callCounts.merge(description, count, Long::sum);
    }

    /** Counts a failed call and returns its cause; a response that cannot be parsed is returned as TIMEOUT. */
    synchronized HexmoorException addFailure(String call, Throwable error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        if (!(cause instanceof HexmoorException failure)) {
            invalidResponses.add(call + ": " + cause);
            return new HexmoorException(ResultCode.TIMEOUT, String.valueOf(cause));
        }
        ResultCode code = failure.getCode();
        countCalls(call + " " + code, 1);
        if (!code.isRetryable()) {
            invalidResponses.add(call + ": " + code + ": " + failure.getMessage());
        }
        return failure;
    }

    synchronized void reportCalls(AuditReport report) {
        report.addNote("calls=" + callCounts);
        callCounts.values().forEach(count -> report.addChecks(Promise.VALID_RESPONSES, count));
        invalidResponses.forEach(description -> report.addViolation(Promise.VALID_RESPONSES, description));
    }

    synchronized int getSubmissionCount() {
        return submissionCount;
    }

    synchronized int getKey(int submission) {
        return (int) (keysAndTimes.get(submission) >>> Integer.SIZE);
    }

    /** Returns the low 32 bits of a final result's time in milliseconds. */
    synchronized int getTimeBits(int submission) {
        return (int) keysAndTimes.get(submission);
    }

    synchronized long getResult(int submission) {
        return results.get(submission);
    }

    synchronized long getSeenPosition() {
        return seenPosition;
    }

    synchronized long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    synchronized long getUnansweredCount() {
        return submissionCount
                - countsByCode.values().stream().mapToLong(count -> count[0]).sum();
    }

    synchronized List<Batch> listBatches() {
        return List.copyOf(batches);
    }

    synchronized List<Observation> listObservations() {
        return List.copyOf(observations);
    }

    /** Returns the longest time without an acknowledgement since the last call; an open gap counts so far. */
    synchronized long takeLongestGapNanos() {
        long openGapNanos = acknowledgedCount == 0 ? 0 : System.nanoTime() - lastAcknowledgementNanos;
        long gapNanos = Math.max(longestGapNanos, openGapNanos);
        longestGapNanos = 0;
        return gapNanos;
    }

    synchronized String describeCounts() {
        Map<String, Long> counts = new TreeMap<>();
        countsByCode.forEach((code, count) -> counts.put(code.toString(), count[0]));
        return "submissions=" + submissionCount + ", duplicates=" + duplicateCount + ", unanswered="
                + getUnansweredCount() + ", answered reads=" + observations.size() + ", results=" + counts;
    }

    private void countResult(ResultCode code) {
        countsByCode.computeIfAbsent(code, _ -> new long[1])[0]++;
    }
}
