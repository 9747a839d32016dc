package com.hexmoor.testing.audit;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Puts a cluster under recorded load while the caller injects faults, and then checks the record. */
public final class Audit implements AutoCloseable {
    static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int RETRY_BATCH_SIZE = 10_000;
    private static final int REPEATED_SAMPLE_COUNT = 2000;

    /**
     * The load and the timeouts of an audit.
     *
     * @param rate operations a second
     * @param readRate reads a second
     * @param customerBalance the opening balance of a customer; the mean amount is 10,000
     * @param callTimeout the deadline of each submission and read
     * @param recoveryTimeout how long each step of the check waits for the cluster without progress
     */
    public record Options(
            int rate,
            int readRate,
            long accountCount,
            long customerBalance,
            Duration callTimeout,
            Duration recoveryTimeout) {
        public Options {
            if (rate < 1 || readRate < 0) {
                throw new IllegalArgumentException(
                        "rate=" + rate + " must be positive, and readRate=" + readRate + " not negative");
            }
        }
    }

    private final Options options;
    private final PrintWriter diagnostics;
    private final HexmoorClient client;
    private final AuditWorkload workload;
    private final Recording recording = new Recording();
    private final RestoreChecker restore = new RestoreChecker();
    private final Submitter submitter;
    private final ReadSender reader;
    private final LoadGenerator load;
    private final CompletableFuture<Void> loadEnd;

    /** Opens the accounts and starts the load. Every gateway must be reachable. */
    public Audit(ClientConfig config, Options options, PrintWriter diagnostics) {
        this.options = options;
        this.diagnostics = diagnostics;
        client = HexmoorClient.connect(config, ClientOptions.DEFAULTS.withTimeout(CONNECT_TIMEOUT));
        workload = new AuditWorkload(
                client.getLedgers().getCodes().size(),
                options.accountCount(),
                options.customerBalance(),
                new SplittableRandom().nextLong());
        AccountSetup.openAccounts(client, workload);
        ClientOptions callOptions = ClientOptions.DEFAULTS.withTimeout(options.callTimeout());
        submitter = new Submitter(config, callOptions, workload, recording);
        reader = new ReadSender(config, callOptions, workload, recording);
        load = new LoadGenerator(options, submitter, reader, recording, diagnostics);
        loadEnd = CompletableFuture.runAsync(
                load, task -> Thread.ofPlatform().name("audit-load").daemon().start(task));
    }

    public long getAcknowledgedCount() {
        return recording.getAcknowledgedCount();
    }

    /** Returns the highest position that any client has seen. */
    public long getSeenPosition() {
        return recording.getSeenPosition();
    }

    /** Stops the load, waits for the cluster to recover, and checks every promise. */
    public AuditReport finish() {
        return finish(1);
    }

    /** As {@link #finish()}, but retries only one in retryStride of the submissions without an answer. */
    public AuditReport finish(int retryStride) {
        stopLoad();
        AuditReport report = new AuditReport();
        report.addNote(load.describeLongestGap());
        retryUntilFinal(selectRetryKeys(retryStride), submitter, recording, report);
        submitter.close();
        reader.close();
        report.addNote(recording.describeCounts());
        recording.reportCalls(report);
        new FinalCheck(client, options.recoveryTimeout(), report, diagnostics)
                .checkRecording(recording, workload, restore::acceptOriginal);
        return report;
    }

    /**
     * Checks an unused cluster that was restored from the audited one; call it after {@link #finish}. The replay includes
     * retries of earlier operations, so it shows an id that the restore lost, or kept from beyond its position.
     */
    public AuditReport checkRestoredCluster(ClientConfig config, int retryStride) {
        AuditReport report = new AuditReport();
        Recording retries = new Recording();
        ClientOptions callOptions = ClientOptions.DEFAULTS.withTimeout(options.callTimeout());
        try (var restored = HexmoorClient.connect(config, callOptions.withTimeout(CONNECT_TIMEOUT));
                var retrySubmitter = new Submitter(config, callOptions, workload, retries)) {
            long restoredPosition = HexmoorClient.await(restored.readPosition());
            report.addNote("restored position=" + restoredPosition + " of " + recording.getSeenPosition());
            retryUntilFinal(selectRetryKeys(retryStride), retrySubmitter, retries, report);
            report.addNote(retries.describeCounts());
            var check = new FinalCheck(restored, options.recoveryTimeout(), report, diagnostics);
            boolean isComplete = check.replayOrder(record -> {
                if (record.position <= restoredPosition) {
                    restore.compareRestored(record, report);
                }
            });
            if (isComplete) {
                check.checkReplicas();
            }
        }
        return report;
    }

    @Override
    public void close() {
        try (client;
                submitter;
                reader) {
            stopLoad();
        }
    }

    private void stopLoad() {
        load.requestStop();
        loadEnd.join();
    }

    /** Selects submissions without an answer, and a sample of all others, whose ids must still be known. */
    private int[] selectRetryKeys(int retryStride) {
        int submissionCount = recording.getSubmissionCount();
        int stride = submissionCount / REPEATED_SAMPLE_COUNT + 1;
        return IntStream.range(0, submissionCount)
                .filter(submission ->
                        (submission % retryStride == 0 && recording.getResult(submission) == Recording.UNKNOWN)
                                || (submission % stride == 0 && recording.getResult(submission) > 0))
                .map(recording::getKey)
                .toArray();
    }

    private void retryUntilFinal(int[] keys, Submitter sender, Recording results, AuditReport report) {
        diagnostics.println("load ended; retrying " + keys.length + " operations");
        diagnostics.flush();
        for (int start = 0; start < keys.length; start += RETRY_BATCH_SIZE) {
            int[] remaining = Arrays.copyOfRange(keys, start, Math.min(keys.length, start + RETRY_BATCH_SIZE));
            report.addChecks(Promise.RECOVERY, remaining.length);
            long deadlineNanos = System.nanoTime() + options.recoveryTimeout().toNanos();
            for (remaining = retryOnce(remaining, sender, results);
                    remaining.length > 0;
                    remaining = retryOnce(remaining, sender, results)) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    report.addViolation(
                            Promise.RECOVERY,
                            remaining.length + " retries have no final result after " + options.recoveryTimeout());
                    return;
                }
            }
        }
    }

    /** Returns the keys that got no final result. */
    private int[] retryOnce(int[] keys, Submitter sender, Recording results) {
        int firstSubmission = sender.submitThroughLibrary(keys);
        int endSubmission = firstSubmission + keys.length;
        long deadlineNanos = System.nanoTime() + options.callTimeout().toNanos();
        do {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        } while (System.nanoTime() - deadlineNanos < 0
                && IntStream.range(firstSubmission, endSubmission)
                        .anyMatch(submission -> results.getResult(submission) == Recording.UNKNOWN));
        return IntStream.range(firstSubmission, endSubmission)
                .filter(submission -> results.getResult(submission) <= 0)
                .map(results::getKey)
                .toArray();
    }
}
