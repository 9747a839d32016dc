package com.hexmoor.testing.audit;

import com.hexmoor.cli.verify.LogRecord;
import com.hexmoor.cli.verify.Mismatches;
import com.hexmoor.cli.verify.OrderVerifier;
import com.hexmoor.cli.verify.ReplicaVerifier;
import com.hexmoor.cli.verify.ReplicaVerifier.ReplicaCheck;
import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.HexmoorException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads the published order and every replica from a cluster that may still be recovering, and runs the checkers. */
final class FinalCheck {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

    private final HexmoorClient client;
    private final Duration recoveryTimeout;
    private final AuditReport report;
    private final PrintWriter diagnostics;
    private final SerialExecutor executor = new SerialExecutor();

    FinalCheck(HexmoorClient client, Duration recoveryTimeout, AuditReport report, PrintWriter diagnostics) {
        this.client = client.withTimeout(CALL_TIMEOUT);
        this.recoveryTimeout = recoveryTimeout;
        this.report = report;
        this.diagnostics = diagnostics;
    }

    void checkRecording(Recording recording, AuditWorkload workload, Consumer<LogRecord> onRecord) {
        var results = new ResultChecker(recording, workload, executor, report);
        var reads = new ObservationChecker(recording.listObservations(), executor, report);
        boolean isComplete = replayOrder(record -> {
            results.acceptRecord(record);
            reads.acceptRecord(record);
            onRecord.accept(record);
        });
        if (!isComplete) {
            return;
        }
        results.finish();
        reads.finish();
        workload.forEachOpening(opening -> {
            if (executor.getLedger(opening.ledger).findAccount(opening.account) == null) {
                report.addViolation(
                        Promise.ACKNOWLEDGED,
                        "account " + opening.account + " of ledger " + opening.ledger + " is lost");
            }
        });
        checkReplicas();
    }

    void checkRestore(Recording calls, RestoreChecker restore, long startPosition) {
        var reads = new ObservationChecker(calls.listObservations(), executor, report);
        boolean isComplete = replayOrder(record -> {
            if (record.position <= startPosition) {
                restore.compareRestored(record, report);
            }
            restore.compareResults(record, report);
            reads.acceptRecord(record);
        });
        if (isComplete) {
            restore.finish(report);
            reads.finish();
            checkReplicas();
        }
    }

    /** Returns whether the whole published order was read. */
    private boolean replayOrder(Consumer<LogRecord> onRecord) {
        // The replay cannot continue after a failed page, so each page gets the recovery timeout.
        HexmoorClient logClient = client.withTimeout(Collections.max(List.of(CALL_TIMEOUT, recoveryTimeout)));
        var order = new OrderVerifier(logClient, 0, executor, report.getViolations(Promise.SERIAL_ORDER), onRecord);
        try {
            long endPosition = callWithRetries(() -> HexmoorClient.await(client.readPosition()));
            order.verifyThrough(endPosition, diagnostics);
            report.addChecks(Promise.SERIAL_ORDER, endPosition);
        } catch (HexmoorException e) {
            report.addViolation(Promise.RECOVERY, "the published order cannot be read: " + e.getMessage());
            return false;
        } catch (IllegalStateException gap) {
            report.addViolation(Promise.SERIAL_ORDER, String.valueOf(gap.getMessage()));
            return false;
        }
        return true;
    }

    private void checkReplicas() {
        try {
            compareReplicas();
        } catch (HexmoorException e) {
            report.addViolation(Promise.RECOVERY, "the replicas cannot be read: " + e.getMessage());
        }
    }

    /** Repeats the comparison until every replica answers. A difference in any attempt is a violation. */
    private void compareReplicas() {
        long deadlineNanos = System.nanoTime() + recoveryTimeout.toNanos();
        while (true) {
            Mismatches mismatches = new Mismatches();
            List<ReplicaCheck> checks = callWithRetries(
                    () -> new ReplicaVerifier(client, executor, mismatches).verifyReplicas(diagnostics));
            mismatches.getDescriptions().stream()
                    .filter(description -> !description.startsWith("no replica of "))
                    .forEach(description -> report.addViolation(Promise.REPLICAS_AGREE, description));
            List<ReplicaCheck> silent =
                    checks.stream().filter(check -> check.failure() != null).toList();
            if (silent.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
                report.addChecks(Promise.REPLICAS_AGREE, checks.size() - silent.size());
                silent.forEach(check -> report.addViolation(Promise.RECOVERY, "no answer from " + check));
                return;
            }
            pauseForRetry(silent.size() + " replicas do not answer, among them " + silent.getFirst());
        }
    }

    private <T> T callWithRetries(Supplier<T> call) {
        long deadlineNanos = System.nanoTime() + recoveryTimeout.toNanos();
        while (true) {

            try {
                return call.get();
            } catch (HexmoorException e) {

                if (!e.getCode().isRetryable() || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                pauseForRetry(e.getCode() + ": " + e.getMessage());
            }
        }
    }

    private void pauseForRetry(String reason) {
        diagnostics.println("waiting for the cluster: " + reason);
        diagnostics.flush();
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
}
