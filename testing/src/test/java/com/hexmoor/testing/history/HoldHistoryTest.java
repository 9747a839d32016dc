package com.hexmoor.testing.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldInfo;
import com.hexmoor.protocol.model.HoldPage;
import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants one defect at a time in the history of a hold at position 1, which is posted at position 3. */
class HoldHistoryTest {
    private static final String RESOLVER = "payee";
    private static final Hold HOLD =
            Transfer.of(TransferId.of(7), "USD", 1, 2, 10).withHold(Instant.ofEpochSecond(60), RESOLVER);
    private static final Resolution POST = Resolution.createPost("USD", 1, HOLD.id());
    private static final Resolution VOID = Resolution.createVoid("USD", 1, HOLD.id());
    private static final HoldPage.Entry DEBIT = new HoldPage.Entry(1, HOLD.until(), -10);

    private final HoldHistory history = new HoldHistory(Set.of("admin"));
    private final List<LogEntry> log = new ArrayList<>();

    @BeforeEach
    void recordCorrectHistory() {
        publishOperation("payer", HOLD, 1);
        history.recordRequest(RESOLVER, POST);
        history.recordRequest(RESOLVER, VOID);
        publishResolution(RESOLVER, HoldState.POSTED, 0, 3);
        recordCommit(POST, HoldState.POSTED);
        recordRead(2, HoldState.HELD, 0);
        recordRead(3, HoldState.POSTED, 3);
        recordPage(2, List.of(DEBIT));
        recordPage(3, List.of());
        history.checkLog(log);
    }

    @Test
    void findsASecondResolution() {
        publishResolution(RESOLVER, HoldState.VOIDED, 0, 4);
        assertViolation("exactly one resolution");
    }

    @Test
    void findsACommittedAnswerToTheResolutionThatLost() {
        recordCommit(VOID, HoldState.VOIDED);
        assertViolation("exactly one resolution");
    }

    @Test
    void findsARepeatThatIsNotMarkedAsADuplicate() {
        recordCommit(POST, HoldState.POSTED);
        assertViolation("exactly one resolution");
    }

    @Test
    void findsALostResolution() {
        log.removeLast();
        assertViolation("acknowledged means saved");
    }

    @Test
    void findsALostHold() {
        log.removeFirst();
        assertViolation("a resolution names a committed hold");
    }

    @Test
    void findsAPostByAnAdmin() {
        log.removeLast();
        publishResolution("admin", HoldState.POSTED, 0, 3);
        assertViolation("only the resolver");
    }

    @Test
    void findsAnExpiryBeforeTheDeadline() {
        log.removeLast();
        publishResolution("system", HoldState.EXPIRED, 0, 3);
        assertViolation("only the resolver");
    }

    @Test
    void findsAPostOfAnotherAmount() {
        log.removeLast();
        publishResolution(RESOLVER, HoldState.POSTED, 9, 3);
        assertViolation("a resolution was requested");
    }

    @Test
    void findsAStaleState() {
        recordRead(3, HoldState.HELD, 0);
        assertViolation("a read of holds");
    }

    @Test
    void findsAListingThatOmitsAnOpenHold() {
        recordPage(2, List.of());
        assertViolation("a read of holds");
    }

    @Test
    void findsAListingOfAResolvedHold() {
        recordPage(3, List.of(DEBIT));
        assertViolation("a read of holds");
    }

    private void publishResolution(String principal, HoldState state, long partialAmount, long position) {
        publishOperation(principal, new HoldResolution(HOLD, 1, state, partialAmount, false), position);
    }

    private void publishOperation(String principal, LedgerOperation operation, long position) {
        log.add(new LogEntry(principal, operation, Result.fromOutcome(HOLD.id(), Outcome.COMMITTED, position, 0), 0));
    }

    private void recordCommit(Resolution resolution, HoldState state) {
        history.recordResult(
                resolution, new ResolutionResult(Result.fromOutcome(HOLD.id(), Outcome.COMMITTED, 3, 0), state));
    }

    private void recordRead(long position, HoldState state, long resolutionPosition) {
        history.recordHold(new HoldInfo(
                position,
                1,
                HOLD.id(),
                "payer",
                RESOLVER,
                HOLD.until(),
                HOLD.transfer().legs(),
                state,
                resolutionPosition,
                0));
    }

    private void recordPage(long position, List<HoldPage.Entry> entries) {
        history.recordPage(new AccountKey("USD", 1), 0, 10, new HoldPage(position, entries, false));
    }

    private void assertViolation(String promise) {
        assertThatThrownBy(() -> history.checkLog(log))
                .isInstanceOf(PromiseViolation.class)
                .hasMessageStartingWith(promise);
    }
}
