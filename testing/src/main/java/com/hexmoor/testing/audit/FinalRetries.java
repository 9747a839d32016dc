package com.hexmoor.testing.audit;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Resubmits operations after the load, until each has a final result. */
final class FinalRetries {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int BATCH_SIZE = 2500;
    private static final int MAX_PENDING_BATCHES = 4;
    private static final int PROGRESS_INTERVAL_KEYS = 40 * BATCH_SIZE;
    private static final int REPEATED_SAMPLE_COUNT = 2000;

    private record Batch(int firstSubmission, int count, long deadlineNanos) {
        IntStream streamSubmissions() {
            return IntStream.range(firstSubmission, firstSubmission + count);
        }
    }

    private final Audit.Options options;
    private final Submitter submitter;
    private final Recording results;
    private final PrintWriter diagnostics;

    /** The submitter must record into results. */
    FinalRetries(Audit.Options options, Submitter submitter, Recording results, PrintWriter diagnostics) {
        this.options = options;
        this.submitter = submitter;
        this.results = results;
        this.diagnostics = diagnostics;
    }

    /** Selects every submission without an answer, and a sample of the final ones, whose ids must still be known. */
    static int[] selectKeys(Recording recording) {
        int submissionCount = recording.getSubmissionCount();
        int stride = submissionCount / REPEATED_SAMPLE_COUNT + 1;
        return IntStream.range(0, submissionCount)
                .filter(submission -> recording.getResult(submission) == Recording.UNKNOWN
                        || (submission % stride == 0 && recording.getResult(submission) > 0))
                .map(recording::getKey)
                .distinct()
                .toArray();
    }

    /** Reports a violation unless all keys together are final within the recovery timeout. */
    void retryUntilFinal(int[] keys, AuditReport report) {
        long startNanos = System.nanoTime();
        Queue<Batch> pending = new ArrayDeque<>();
        int sentCount = 0;
        int finalCount = 0;
        while (finalCount < keys.length
                && System.nanoTime() - startNanos < options.recoveryTimeout().toNanos()) {
            while (sentCount < keys.length && pending.size() < MAX_PENDING_BATCHES) {
                if (sentCount % PROGRESS_INTERVAL_KEYS == 0) {
                    diagnostics.println(describeProgress(finalCount, keys.length, startNanos));
                    diagnostics.flush();
                }
                int endIndex = Math.min(keys.length, sentCount + BATCH_SIZE);
                pending.add(submitBatch(Arrays.copyOfRange(keys, sentCount, endIndex)));
                sentCount = endIndex;
            }
            Batch oldest = pending.remove();
            int[] remainingKeys = waitForResults(oldest);
            finalCount += oldest.count() - remainingKeys.length;
            if (remainingKeys.length > 0) {
                pending.add(submitBatch(remainingKeys));
            }
        }
        report.addChecks(Promise.RECOVERY, keys.length);
        report.addNote(describeProgress(finalCount, keys.length, startNanos));
        if (finalCount < keys.length) {
            report.addViolation(
                    Promise.RECOVERY,
                    (keys.length - finalCount) + " retries have no final result after " + options.recoveryTimeout());
        }
    }

    private static String describeProgress(int finalCount, int keyCount, long startNanos) {
        return finalCount + " of " + keyCount + " retries are final after "
                + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() + " s";
    }

    private Batch submitBatch(int[] keys) {
        return new Batch(
                submitter.submitThroughLibrary(keys),
                keys.length,
                System.nanoTime() + options.callTimeout().toNanos());
    }

    /** Returns the keys that got no final result. */
    private int[] waitForResults(Batch batch) {
        do {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        } while (System.nanoTime() - batch.deadlineNanos() < 0
                && batch.streamSubmissions()
                        .anyMatch(submission -> results.getResult(submission) == Recording.UNKNOWN));
        return batch.streamSubmissions()
                .filter(submission -> results.getResult(submission) <= 0)
                .map(results::getKey)
                .toArray();
    }
}
