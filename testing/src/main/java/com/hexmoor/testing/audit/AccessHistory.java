package com.hexmoor.testing.audit;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Records the calls of scoped tokens and their revocations, and checks them against the published order. Thread-safe. */
final class AccessHistory {
    /** The default of gateway_token_lease_millis. */
    static final Duration TOKEN_LEASE = Duration.ofSeconds(60);

    /**
     * A finished call.
     *
     * @param isAllowed whether the token's role and scope allow it
     * @param failure null for a final result or an answered read
     */
    record Call(
            String tokenId,
            String description,
            boolean isAllowed,
            long sentNanos,
            long receivedNanos,
            @Nullable ResultCode failure) {}

    /** No two submissions have the same key. */
    record Key(String principal, LedgerOperation operation) {}

    private record Submission(Key key, Call call, Result result) {}

    private record Revocation(long acknowledgedNanos, long endPosition) {}

    private final List<Call> calls = new ArrayList<>();
    private final List<Submission> submissions = new ArrayList<>();
    private final Map<String, Long> revocationStartsByToken = new HashMap<>();
    private final Map<String, Revocation> revocationsByToken = new HashMap<>();

    synchronized void recordRead(Call call) {
        calls.add(call);
    }

    synchronized void recordSubmission(Key key, Call call, Result result) {
        calls.add(call);
        submissions.add(new Submission(key, call, result));
    }

    /** Call this before sending the revocation. */
    synchronized void recordRevocationStart(String tokenId, long nowNanos) {
        revocationStartsByToken.put(tokenId, nowNanos);
    }

    /** endPosition is the end of the log after the acknowledgement. */
    synchronized void recordRevocation(String tokenId, long acknowledgedNanos, long endPosition) {
        revocationsByToken.put(tokenId, new Revocation(acknowledgedNanos, endPosition));
    }

    synchronized boolean isRevokedBefore(String tokenId, long position) {
        Revocation revocation = revocationsByToken.get(tokenId);
        return revocation != null && revocation.endPosition < position;
    }

    /** log has every entry of the recorded principals. */
    synchronized void checkLog(List<LogEntry> log, AuditReport report) {
        var entriesByPosition = new HashMap<Long, LogEntry>();
        var submissionsByKey = new HashMap<Key, Submission>();
        submissions.forEach(submission -> submissionsByKey.put(submission.key, submission));
        for (LogEntry entry : log) {
            var key = new Key(entry.principal(), entry.submittedOperation());
            entriesByPosition.put(entry.position(), entry);
            checkEntry(entry, submissionsByKey.get(key), report);
        }
        var firstUses = new HashMap<List<Object>, LogEntry>();
        log.stream()
                .filter(entry -> entry.operation().id() != null)
                .forEach(entry -> firstUses.putIfAbsent(createIdKey(entry), entry));
        for (Submission submission : submissions) {
            if (submission.result.status().isFinal()) {
                checkResult(submission, entriesByPosition.get(submission.result.position()), firstUses, report);
            }
        }
        calls.forEach(call -> checkCall(call, report));
        report.addChecks(Promise.ACCESS, calls.size());
        report.addChecks(Promise.REVOCATION, revocationsByToken.size());
    }

    private void checkEntry(LogEntry entry, @Nullable Submission submission, AuditReport report) {
        if (submission == null || !submission.call.isAllowed) {
            report.addViolation(Promise.ACCESS, "its principal sent no allowed submission of " + entry);
            return;
        }
        if (submission.result.status() == Status.REFUSED) {
            report.addViolation(Promise.REFUSED, submission + " is in the log as " + entry);
        }
        if (isRevokedBefore(submission.call.tokenId, entry.position())) {
            report.addViolation(
                    Promise.REVOCATION, entry + " follows " + revocationsByToken.get(submission.call.tokenId));
        }
    }

    private static void checkResult(
            Submission submission,
            @Nullable LogEntry entry,
            Map<List<Object>, LogEntry> firstUses,
            AuditReport report) {
        Result result = submission.result;
        boolean isCorrect = entry != null
                && entry.result().code() == result.code()
                && submission.key.equals(new Key(entry.principal(), entry.operation()))
                && Objects.equals(entry.result().time(), result.time());
        if (entry != null && result.originalStatus() != null) {
            LogEntry original = Objects.requireNonNull(firstUses.get(createIdKey(entry)));
            isCorrect &= original.position() == result.originalPosition()
                    && original.result().status() == result.originalStatus();
            report.addChecks(Promise.CONFLICT_ORIGINALS, 1);
        }
        if (!isCorrect) {
            report.addViolation(
                    result.originalStatus() == null ? Promise.ACKNOWLEDGED : Promise.CONFLICT_ORIGINALS,
                    submission + " differs from the log, which has " + entry);
        }
    }

    private void checkCall(Call call, AuditReport report) {
        Long revocationStartNanos = revocationStartsByToken.get(call.tokenId);
        Revocation revocation = revocationsByToken.get(call.tokenId);
        boolean isExpected = switch (call.failure) {
            case null -> call.isAllowed;
            case FORBIDDEN -> !call.isAllowed;
            case UNAUTHENTICATED -> revocationStartNanos != null && call.receivedNanos - revocationStartNanos >= 0;
            default -> call.failure.isRetryable();
        };
        if (!isExpected) {
            report.addViolation(Promise.ACCESS, "unexpected answer to " + call);
        }
        if (call.failure == null
                && revocation != null
                && call.sentNanos - revocation.acknowledgedNanos > TOKEN_LEASE.toNanos()) {
            report.addViolation(Promise.REVOCATION, call + " was answered after the lease of " + revocation);
        }
    }

    private static List<Object> createIdKey(LogEntry entry) {
        return List.of(
                entry.principal(), Objects.requireNonNull(entry.operation().id()));
    }
}
