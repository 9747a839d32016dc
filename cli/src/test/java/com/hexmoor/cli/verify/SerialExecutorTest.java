package com.hexmoor.cli.verify;

import static com.hexmoor.protocol.codec.Operation.STATE_CLOSED;
import static com.hexmoor.protocol.codec.Operation.STATE_FROZEN;
import static com.hexmoor.protocol.codec.Operation.STATE_OPEN;
import static com.hexmoor.protocol.codec.Operation.UNCHANGED;
import static com.hexmoor.protocol.codec.Outcome.ACCOUNT_CLOSED;
import static com.hexmoor.protocol.codec.Outcome.ACCOUNT_EXISTS;
import static com.hexmoor.protocol.codec.Outcome.ACCOUNT_FROZEN;
import static com.hexmoor.protocol.codec.Outcome.ACCOUNT_NOT_FOUND;
import static com.hexmoor.protocol.codec.Outcome.BALANCE_NOT_ZERO;
import static com.hexmoor.protocol.codec.Outcome.BALANCE_OVERFLOW;
import static com.hexmoor.protocol.codec.Outcome.COMMITTED;
import static com.hexmoor.protocol.codec.Outcome.CONDITION_FAILED;
import static com.hexmoor.protocol.codec.Outcome.EXPIRED;
import static com.hexmoor.protocol.codec.Outcome.ID_CONFLICT;
import static com.hexmoor.protocol.codec.Outcome.INSUFFICIENT_FUNDS;
import static com.hexmoor.protocol.codec.Outcome.encodeConditionFailure;
import static com.hexmoor.protocol.codec.Outcome.encodeLegFailure;
import static com.hexmoor.protocol.codec.Outcome.markDuplicate;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import java.math.BigInteger;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SerialExecutorTest {
    private static final int USD = 0;
    private static final int EUR = 1;
    private static final int GBP = 2;

    private final SerialExecutor executor = new SerialExecutor();
    private long principal = 1;
    private long timeMillis = 1000;
    private long nextId = 1000;

    @BeforeEach
    void openAccounts() {
        for (int ledger : new int[] {USD, EUR, GBP}) {
            openAccount(ledger, 0, 100, 0);
            openAccount(ledger, 1, 0, 50);
        }
    }

    @Test
    void debitMayReachButNotExceedTheOverdraftLimit() {
        assertThat(execute(createPayment(USD, 1, 0, 51))).isEqualTo(encodeLegFailure(INSUFFICIENT_FUNDS, 0));
        assertThat(execute(createPayment(USD, 1, 0, 50))).isEqualTo(COMMITTED);
        assertThat(getBalance(USD, 1)).isEqualTo(-50);
        assertThat(getBalance(USD, 0)).isEqualTo(150);
    }

    @Test
    void overdraftOnTheThirdLedgerAppliesNoLeg() {
        Operation transfer = createPayment(USD, 0, 1, 10).addLeg(EUR, 0, -10).addLeg(EUR, 1, 10);
        assertThat(execute(transfer.addLeg(GBP, 0, -101).addLeg(GBP, 1, 101)))
                .isEqualTo(encodeLegFailure(INSUFFICIENT_FUNDS, 4));
        assertThat(new long[] {getBalance(USD, 0), getBalance(EUR, 0), getBalance(GBP, 0)})
                .containsOnly(100);
    }

    @Test
    void legsOnOneAccountAreNettedAndReportedAtTheFirst() {
        assertThat(execute(createPayment(USD, 0, 1, 1000).addLeg(USD, 0, 990).addLeg(USD, 1, -990)))
                .isEqualTo(COMMITTED);
        assertThat(getBalance(USD, 0)).isEqualTo(90);
        Operation creditFirst =
                createTransfer().addLeg(USD, 1, 91).addLeg(USD, 0, 5).addLeg(USD, 0, -96);
        assertThat(execute(creditFirst)).isEqualTo(encodeLegFailure(INSUFFICIENT_FUNDS, 1));
    }

    @Test
    void extremeValuesDoNotWrap() {
        openAccount(USD, 2, Long.MAX_VALUE, Long.MAX_VALUE);
        openAccount(USD, 3, Long.MIN_VALUE, Long.MAX_VALUE);
        assertThat(execute(createPayment(USD, 0, 2, 1))).isEqualTo(encodeLegFailure(BALANCE_OVERFLOW, 1));
        assertThat(execute(createPayment(USD, 3, 0, Long.MAX_VALUE)))
                .isEqualTo(encodeLegFailure(INSUFFICIENT_FUNDS, 0));
        assertThat(execute(createPayment(USD, 2, 3, Long.MAX_VALUE))).isEqualTo(COMMITTED);
        assertThat(execute(createPayment(USD, 2, 3, Long.MAX_VALUE))).isEqualTo(COMMITTED);
        openAccount(USD, Long.MAX_VALUE, Long.MAX_VALUE, 0);
        BigInteger expected = BigInteger.valueOf(Long.MAX_VALUE).add(BigInteger.valueOf(99));
        assertThat(executor.getLedger(USD).computeTotal()).isEqualTo(expected);
        assertThat(executor.getLedger(USD).getIssued()).isEqualTo(expected);
    }

    @Test
    void frozenAccountAcceptsOnlyNetCreditsAndZero() {
        assertThat(execute(createUpdate(USD, 0, UNCHANGED, STATE_FROZEN))).isEqualTo(COMMITTED);
        assertThat(execute(createPayment(USD, 0, 1, 1000))).isEqualTo(encodeLegFailure(ACCOUNT_FROZEN, 0));
        assertThat(execute(createPayment(USD, 0, 0, 1000))).isEqualTo(COMMITTED);
        assertThat(execute(createPayment(USD, 1, 0, 1))).isEqualTo(COMMITTED);
    }

    @Test
    void closeNeedsZeroBalanceAndIsFinal() {
        assertThat(execute(createUpdate(USD, 0, 7, STATE_CLOSED))).isEqualTo(BALANCE_NOT_ZERO);
        assertThat(executor.getLedger(USD).findAccount(0)).isEqualTo(new SerialLedger.Account(100, 0, STATE_OPEN));
        assertThat(execute(createUpdate(USD, 1, UNCHANGED, STATE_CLOSED))).isEqualTo(COMMITTED);
        assertThat(execute(createUpdate(USD, 1, UNCHANGED, STATE_OPEN))).isEqualTo(ACCOUNT_CLOSED);
        assertThat(execute(createUpdate(USD, 9, 1, UNCHANGED))).isEqualTo(ACCOUNT_NOT_FOUND);
        assertThat(execute(createPayment(USD, 0, 1, 1))).isEqualTo(encodeLegFailure(ACCOUNT_CLOSED, 1));
    }

    @Test
    void conditionsSeeTheBalanceBeforeTheTransferAndRankAfterLegs() {
        assertThat(execute(createPayment(USD, 0, 1, 10).addCondition(USD, 0, 100, 100)))
                .isEqualTo(COMMITTED);
        Operation failing =
                createPayment(USD, 0, 1, 10).addCondition(EUR, 0, 0, 100).addCondition(USD, 0, 91, 100);
        assertThat(execute(failing)).isEqualTo(encodeConditionFailure(CONDITION_FAILED, 1));
        assertThat(execute(createPayment(USD, 0, 1, 1).addCondition(EUR, 9, 0, 1)))
                .isEqualTo(encodeConditionFailure(ACCOUNT_NOT_FOUND, 0));
        assertThat(execute(createPayment(USD, 0, 9, 1).addCondition(EUR, 9, 0, 1)))
                .isEqualTo(encodeLegFailure(ACCOUNT_NOT_FOUND, 1));
    }

    @Test
    void expiryRanksAfterTheIdAndBeforeTheLegs() {
        Operation inTime = createPayment(USD, 0, 1, 1);
        inTime.expiresAtMicros = 1_000_001;
        assertThat(execute(inTime)).isEqualTo(COMMITTED);
        Operation late = createPayment(USD, 9, 1, 1);
        late.expiresAtMicros = 1_000_000;
        assertThat(execute(late)).isEqualTo(EXPIRED);
        timeMillis = 2000;
        assertThat(execute(inTime)).isEqualTo(markDuplicate(COMMITTED));
        assertThat(executor.getTimeMillis(executor.getOriginalPosition())).isEqualTo(1000);
    }

    @Test
    void duplicateRepeatsEvenARejectionAndPrincipalsHaveSeparateIds() {
        Operation transfer = createPayment(USD, 0, 1, 120);
        int rejection = execute(transfer);
        long originalPosition = executor.getLastPosition();
        execute(createPayment(USD, 1, 0, 50));
        assertThat(execute(transfer)).isEqualTo(markDuplicate(rejection));
        assertThat(executor.getOriginalPosition()).isEqualTo(originalPosition);
        principal = 2;
        assertThat(execute(transfer)).isEqualTo(COMMITTED);
        assertThat(executor.getOriginalPosition()).isEqualTo(SerialExecutor.NO_POSITION);
    }

    @Test
    void conflictingTransferClaimsItsOtherLedgersAndIsNeverADuplicate() {
        assertThat(execute(withId(1, createPayment(USD, 0, 1, 1)))).isEqualTo(COMMITTED);
        Operation conflicting = withId(1, createPayment(USD, 0, 1, 1).addCondition(EUR, 0, 0, 100));
        assertThat(execute(conflicting)).isEqualTo(ID_CONFLICT);
        assertThat(execute(conflicting)).isEqualTo(ID_CONFLICT);
        assertThat(execute(withId(1, createUpdate(EUR, 0, 1, UNCHANGED)))).isEqualTo(ID_CONFLICT);
        assertThat(execute(withId(1, createPayment(GBP, 0, 1, 1)))).isEqualTo(COMMITTED);
    }

    @Test
    void emptyReferenceDiffersFromNoReference() {
        Operation transfer = createPayment(USD, 0, 1, 1);
        execute(transfer);
        transfer.textLength = 0;
        assertThat(execute(transfer)).isEqualTo(ID_CONFLICT);
    }

    @Test
    void repeatedOpenComparesTheOpeningValues() {
        execute(createPayment(USD, 0, 1, 1));
        principal = 2;
        assertThat(openAccount(USD, 0, 100, 0)).isEqualTo(markDuplicate(COMMITTED));
        assertThat(executor.getOriginalPosition()).isEqualTo(1);
        assertThat(openAccount(USD, 0, 99, 0)).isEqualTo(ACCOUNT_EXISTS);
        assertThat(executor.getLedger(USD).getIssued()).isEqualTo(100);
    }

    @Test
    void accountsAndIdsSurviveTableGrowth() {
        for (int number = 2; number < 20_000; number++) {
            openAccount(USD, number, number, 0);
            execute(withId(number, createPayment(USD, number, 1, 1)));
        }
        for (int number = 2; number < 20_000; number++) {
            assertThat(execute(withId(number, createPayment(USD, number, 1, 1))))
                    .isEqualTo(markDuplicate(COMMITTED));
            assertThat(getBalance(USD, number)).isEqualTo(number - 1);
        }
    }

    private int execute(Operation operation) {
        return executor.execute(operation, principal, executor.getLastPosition() + 1, timeMillis);
    }

    private long getBalance(int ledger, long account) {
        return Objects.requireNonNull(executor.getLedger(ledger).findAccount(account))
                .balance();
    }

    private int openAccount(int ledger, long account, long balance, long overdraftLimit) {
        Operation open = createUpdate(ledger, account, overdraftLimit, STATE_OPEN);
        open.type = Operation.OPEN_ACCOUNT;
        open.openingBalance = balance;
        return execute(open);
    }

    private Operation createUpdate(int ledger, long account, long overdraftLimit, int state) {
        Operation update = createTransfer();
        update.type = Operation.UPDATE_ACCOUNT;
        update.ledger = ledger;
        update.account = account;
        update.overdraftLimit = overdraftLimit;
        update.state = state;
        return update;
    }

    private Operation createTransfer() {
        return new Operation().resetTransfer(1, nextId++);
    }

    private Operation createPayment(int ledger, long payer, long payee, long amount) {
        return createTransfer().addLeg(ledger, payer, -amount).addLeg(ledger, payee, amount);
    }

    private static Operation withId(long id, Operation operation) {
        operation.idHigh = 0;
        operation.idLow = id;
        return operation;
    }
}
