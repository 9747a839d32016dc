package com.hexmoor.cli.accounts;

import com.hexmoor.cli.io.Progress;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.client.ResultListener;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.ResultCode;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens many accounts through the bulk API. After a refusal or a timeout it submits no more. */
public final class AccountOpener {
    private static final int BATCH_SIZE = 4096;

    /** More would only overflow the gateway's queue, and be refused and sent again. */
    private static final int MAX_UNANSWERED_COUNT = 16 * BATCH_SIZE;

    private final HexmoorClient client;
    private final long totalCount;
    private final LongFunction<String> describeTag;
    private final Progress progress;
    private final OperationBatch batch = new OperationBatch();
    private final Results results = new Results();
    private int unansweredCount;

    /** describeTag names, for an error message, the account that was added with a tag. */
    public AccountOpener(
            HexmoorClient client, long totalCount, LongFunction<String> describeTag, PrintWriter diagnostics) {
        this.client = client;
        this.totalCount = totalCount;
        this.describeTag = describeTag;
        this.progress = new Progress(diagnostics, "accounts opened", totalCount);
    }

    public void addOpening(Operation opening, long tag) {
        batch.add(opening, tag);
        if (batch.getCount() == BATCH_SIZE) {
            submitBatch();
        }
    }

    /** Waits for every result. If any opening failed, throws IllegalStateException that says what was applied. */
    public void awaitResults() {
        submitBatch();
        results.answers.acquireUninterruptibly(unansweredCount);
        unansweredCount = 0;
        String failures = Stream.of(results.firstRefusal, results.firstConflict)
                .filter(Objects::nonNull)
                .collect(Collectors.joining("; "));
        if (!failures.isEmpty()) {
            throw new IllegalStateException(failures + " (" + describeCounts() + "; repeating it is safe)");
        }
    }

    /** Describes the results so far; call it after awaitResults. */
    public String describeCounts() {
        long otherCount =
                totalCount - results.openedCount - results.repeatedCount - results.conflictCount - results.unknownCount;
        return "opened " + results.openedCount + " accounts, " + results.repeatedCount + " were already open"
                + (results.conflictCount == 0 ? "" : ", " + results.conflictCount + " exist with other values")
                + (results.unknownCount == 0 ? "" : ", " + results.unknownCount + " may have been opened")
                + (otherCount == 0 ? "" : ", " + otherCount + " were not opened");
    }

    private void submitBatch() {
        if (!results.isStopped) {
            client.submitBatch(batch, results);
            int excessCount = Math.max(0, unansweredCount + batch.getCount() - MAX_UNANSWERED_COUNT);
            results.answers.acquireUninterruptibly(excessCount);
            int answerCount = excessCount + results.answers.drainPermits();
            unansweredCount += batch.getCount() - answerCount;
            progress.addCount(answerCount);
        }
        batch.clear();
    }

    /** Written by the client's I/O thread; acquiring all answers makes the counts visible. */
    private final class Results implements ResultListener {
        final Semaphore answers = new Semaphore(0);
        volatile boolean isStopped;
        long openedCount;
        long repeatedCount;
        long conflictCount;
        long unknownCount;

        @Nullable
        String firstRefusal;

        /** The one with the lowest tag, because openings need not be added in the order of their tags. */
        @Nullable
        String firstConflict;

        private long firstConflictTag;

        @Override
        public void onOutcome(long tag, int outcome, long position, long timeMillis) {
            if (outcome == Outcome.COMMITTED) {
                openedCount++;
            } else if (Outcome.getCode(outcome) == Outcome.COMMITTED) {
                repeatedCount++;
            } else {
                conflictCount++;
                if (firstConflict == null || tag < firstConflictTag) {
                    firstConflictTag = tag;
                    firstConflict = describeFailure(
                            tag, ResultCode.fromOutcome(outcome), "the account was opened with other values");
                }
            }
            answers.release();
        }

        @Override
        public void onFailure(long tag, ResultCode code, String message) {
            isStopped = true;
            unknownCount += code == ResultCode.TIMEOUT ? 1 : 0;
            if (firstRefusal == null) {
                firstRefusal = describeFailure(tag, code, message);
            }
            answers.release();
        }

        private String describeFailure(long tag, ResultCode code, String message) {
            return describeTag.apply(tag) + ": " + code + ": " + message;
        }
    }
}
