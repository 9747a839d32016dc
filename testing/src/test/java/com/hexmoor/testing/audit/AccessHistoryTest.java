package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one defect at a time in the history of a token that is revoked at position 5. */
class AccessHistoryTest {
    private static final String TOKEN_ID = "2";
    private static final String PRINCIPAL = "member";
    private static final long REVOCATION_NANOS = 100;
    private static final Transfer FIRST = Transfer.of(TransferId.of(1), "USD", 1, 2, 10);
    private static final Transfer CONFLICT = Transfer.of(TransferId.of(1), "USD", 1, 2, 11);
    private static final Transfer SECOND = Transfer.of(TransferId.of(2), "USD", 1, 2, 12);

    private final AccessHistory history = new AccessHistory();
    private final List<LogEntry> log = new ArrayList<>();

    @BeforeEach
    void recordCorrectHistory() {
        recordSubmission(FIRST, true, publishTransfer(PRINCIPAL, FIRST, Outcome.COMMITTED, 1));
        history.recordRevocationStart(TOKEN_ID, REVOCATION_NANOS);
        history.recordRevocation(TOKEN_ID, REVOCATION_NANOS, 5);
    }

    @ParameterizedTest
    @CsvSource({
        "true, 0, , ",
        "false, 0, FORBIDDEN, ",
        "false, 0, TIMEOUT, ",
        "true, 101, , ",
        "true, 101, UNAUTHENTICATED, ",
        "false, 0, , ACCESS",
        "true, 0, FORBIDDEN, ACCESS",
        "true, 99, UNAUTHENTICATED, ACCESS",
        "true, 0, HISTORY_LOST, ACCESS",
        "true, 61000000000, , REVOCATION"
    })
    void checksARead(boolean isAllowed, long nanos, @Nullable ResultCode failure, @Nullable Promise expected) {
        history.recordRead(new AccessHistory.Call(TOKEN_ID, "read", isAllowed, nanos, nanos, failure));
        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "member, true, 5, TIMEOUT, ",
        "member, true, 6, TIMEOUT, REVOCATION",
        "member, false, 5, TIMEOUT, ACCESS",
        "other, true, 5, TIMEOUT, ACCESS",
        "member, true, 5, OVERLOADED, REFUSED"
    })
    void checksALoggedSubmission(
            String principal, boolean isAllowed, long position, ResultCode failure, @Nullable Promise expected) {
        publishTransfer(principal, SECOND, Outcome.COMMITTED, position);
        recordSubmission(SECOND, isAllowed, Result.fromFailure(SECOND.id(), failure, null));
        assertViolation(expected);
    }

    @Test
    void findsALostResult() {
        log.clear();
        assertViolation(Promise.ACKNOWLEDGED);
    }

    @ParameterizedTest
    @CsvSource({"1, true, ", "2, true, CONFLICT_ORIGINALS", "1, false, CONFLICT_ORIGINALS"})
    void checksTheOriginalOfAConflict(long position, boolean isCommitted, @Nullable Promise expected) {
        Result original =
                Result.fromOutcome(FIRST.id(), isCommitted ? Outcome.COMMITTED : Outcome.EXPIRED, position, 0);
        recordSubmission(
                CONFLICT,
                true,
                publishTransfer(PRINCIPAL, CONFLICT, Outcome.ID_CONFLICT, 2).withOriginal(original));
        assertViolation(expected);
    }

    private Result publishTransfer(String principal, Transfer transfer, int outcome, long position) {
        log.add(new LogEntry(principal, transfer, Result.fromOutcome(transfer.id(), outcome, position, 0), 0));
        return log.getLast().result();
    }

    private void recordSubmission(Transfer transfer, boolean isAllowed, Result result) {
        ResultCode failure = result.status().isFinal() ? null : result.code();
        history.recordSubmission(
                new AccessHistory.Key(PRINCIPAL, transfer),
                new AccessHistory.Call(TOKEN_ID, "transfer", isAllowed, 0, 0, failure),
                result);
    }

    private void assertViolation(@Nullable Promise expected) {
        var report = new AuditReport();
        history.checkLog(log, report);
        assertThat(report.listViolatedPromises()).isEqualTo(expected == null ? List.of() : List.of(expected));
    }
}
