package com.hexmoor.testing.history;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.Balances;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LedgerTotals;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test makes one change to a correct history, and expects the checker to name the promise that it breaks. */
class HistoryCheckerTest {
    private static final String PRINCIPAL = "admin";
    private static final long TIME_MILLIS = 1000;
    private static final AccountKey PAYER = new AccountKey("USD", 1);
    private static final AccountKey PAYEE = new AccountKey("EUR", 2);
    private static final long EXCHANGE_POSITION = 5;
    private static final Transfer EXCHANGE = Transfer.of(
            TransferId.of(1),
            new Leg("USD", 1, -10),
            new Leg("USD", 2, 10),
            new Leg("EUR", 1, -9),
            new Leg("EUR", 2, 9));
    private static final Transfer PAYMENT = Transfer.of(TransferId.of(2), "USD", 1, 2, 1);

    private ClientHistory history = new ClientHistory(false);
    private final List<LogEntry> log = new ArrayList<>();

    @BeforeEach
    void recordCorrectHistory() {
        for (String ledger : List.of("USD", "EUR")) {
            acknowledgeOperation(new AccountOpening(ledger, 1, 100, 0), Outcome.COMMITTED);
            acknowledgeOperation(new AccountOpening(ledger, 2, 0, 0), Outcome.COMMITTED);
        }
        acknowledgeOperation(EXCHANGE, Outcome.COMMITTED);
        recordBalances(0, EXCHANGE_POSITION - 1, 100, 0);
        recordBalances(EXCHANGE_POSITION, EXCHANGE_POSITION, 90, 9);
    }

    @Test
    void acceptsCorrectHistory() {
        assertThatCode(this::checkHistory).doesNotThrowAnyException();
    }

    @Test
    void detectsLostAcknowledgement() {
        log.removeLast();
        assertViolation("acknowledged means saved");
    }

    @Test
    void detectsCommittedOverdraft() {
        acknowledgeOperation(Transfer.of(TransferId.of(3), "USD", 1, 2, 91), Outcome.COMMITTED);
        assertViolation("serial equivalence");
    }

    @Test
    void detectsRetryAppliedTwice() {
        acknowledgeOperation(EXCHANGE, Outcome.COMMITTED);
        assertViolation("serial equivalence");
    }

    @Test
    void detectsResultThatDiffersFromTheLog() {
        history.recordResult(
                history.recordSubmission(0, PRINCIPAL, PAYMENT),
                createResult(PAYMENT, Outcome.EXPIRED, appendEntry(PAYMENT, Outcome.COMMITTED)));
        assertViolation("acknowledged outcome is final");
    }

    @Test
    void detectsSequencedRefusal() {
        history.recordResult(
                history.recordSubmission(0, PRINCIPAL, PAYMENT),
                Result.fromFailure(PAYMENT.id(), ResultCode.OVERLOADED, null));
        appendEntry(PAYMENT, Outcome.COMMITTED);
        assertViolation("sequenced at most once, and never if refused");
    }

    @Test
    void detectsDuplicateWithoutALogEntryOrALookup() {
        recordDuplicate(EXCHANGE, EXCHANGE_POSITION);
        assertViolation("a duplicate has its own position");
        history.setLookupDuplicateCount(1);
        assertThatCode(this::checkHistory).doesNotThrowAnyException();
        recordDuplicate(EXCHANGE, EXCHANGE_POSITION);
        assertViolation("a duplicate has its own position");
    }

    @Test
    void detectsDuplicateOfAnOperationThatTheLibrarySentOnce() {
        history = new ClientHistory(true);
        log.clear();
        recordCorrectHistory();
        history.setLookupDuplicateCount(1);
        long position = appendEntry(PAYMENT, Outcome.COMMITTED);
        recordDuplicate(PAYMENT, position);
        assertViolation("a duplicate repeats another submission");
        history.recordResentDuplicate(position);
        assertThatCode(this::checkHistory).doesNotThrowAnyException();
    }

    @Test
    void detectsReorderingOfUnansweredSubmissions() {
        Transfer second = Transfer.of(TransferId.of(3), "USD", 1, 2, 1);
        history.recordSubmission(0, PRINCIPAL, PAYMENT);
        history.recordSubmission(0, PRINCIPAL, second);
        appendEntry(second, Outcome.COMMITTED);
        appendEntry(PAYMENT, Outcome.COMMITTED);
        assertViolation("connection order");
    }

    @Test
    void detectsPartialTransfer() {
        recordBalances(0, EXCHANGE_POSITION, 90, 0);
        assertViolation("a read reflects a prefix");
    }

    @Test
    void detectsStaleRead() {
        recordBalances(history.getObservedPosition(), EXCHANGE_POSITION - 1, 100, 0);
        assertViolation("reads never go backwards");
    }

    @Test
    void detectsStaleLookup() {
        history.recordRead(EXCHANGE_POSITION, new Observation.LookupRead(PRINCIPAL, "EUR", EXCHANGE.id(), null));
        assertViolation("reads never go backwards");
    }

    @Test
    void detectsCreatedMoney() {
        var totals = new LedgerTotals("USD", EXCHANGE_POSITION, 2, BigInteger.valueOf(101), BigInteger.valueOf(100));
        history.recordRead(0, new Observation.TotalsRead(totals));
        assertViolation("totals are conserved");
    }

    private void acknowledgeOperation(LedgerOperation operation, int outcome) {
        Submission submission = history.recordSubmission(0, PRINCIPAL, operation);
        history.recordResult(submission, createResult(operation, outcome, appendEntry(operation, outcome)));
    }

    private void recordDuplicate(LedgerOperation operation, long position) {
        history.recordResult(
                history.recordSubmission(0, PRINCIPAL, operation),
                createResult(operation, Outcome.markDuplicate(Outcome.COMMITTED), position));
    }

    private long appendEntry(LedgerOperation operation, int outcome) {
        log.add(new LogEntry(PRINCIPAL, operation, createResult(operation, outcome, log.size() + 1), 0));
        return log.size();
    }

    private static Result createResult(LedgerOperation operation, int outcome, long position) {
        return Result.fromOutcome(operation.id(), outcome, position, TIME_MILLIS);
    }

    private void recordBalances(long minPosition, long position, long payerBalance, long payeeBalance) {
        var balances =
                new Balances(position, List.of(createAccount(PAYER, payerBalance), createAccount(PAYEE, payeeBalance)));
        history.recordRead(minPosition, new Observation.BalanceRead(List.of(PAYER, PAYEE), balances));
    }

    private static Account createAccount(AccountKey key, long balance) {
        return new Account(key.ledger(), key.account(), balance, 0, AccountState.OPEN);
    }

    private void checkHistory() {
        HistoryChecker.checkHistory(new LedgerCodes(List.of("USD", "EUR")), history, log);
    }

    private void assertViolation(String promise) {
        assertThatThrownBy(this::checkHistory)
                .isInstanceOf(PromiseViolation.class)
                .hasMessageStartingWith(promise);
    }
}
