package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Accounts 1 to 6 have 100 each. A transfer of 50 from account 1 to account 2 has waited for another ledger for 2 s. */
class WaitProbeTest {
    private final EngineHarness harness = new EngineHarness(Map.of());
    private long nowNanos;
    private long nextId = 1;

    WaitProbeTest() {
        harness.executeSlice(LongStream.rangeClosed(1, 6)
                .mapToObj(account -> createOpening(account, 100))
                .toList());
        startExchange(1, 2);
        advanceMillis(2000);
    }

    @Test
    void debitIsReservedOnlyUntilItIsExecuted() {
        for (int round = 0; round < 5; round++) {
            Operation debit = createPayment(2, 3, 60);
            assertThat(predictWait(debit)).isFalse();
            assertThat(predictWait(createPayment(2, 3, 60))).isTrue();
            harness.executeSlice(List.of(debit, createPayment(3, 2, 60)));
        }
    }

    @Test
    void repeatedProbeReservesItsDebitOnce() {
        Operation debit = createPayment(2, 3, 60);

        assertThat(predictWait(debit)).isFalse();
        assertThat(predictWait(debit)).isFalse();
        assertThat(predictWait(createPayment(2, 3, 41))).isTrue();
        assertThat(predictWait(createPayment(2, 3, 40))).isFalse();
    }

    @Test
    void operationInFlightCausesNoWaitUntilItStalls() {
        startExchange(3, 4);
        Operation debit = createPayment(4, 5, 120);
        Operation conditional = createPayment(5, 6, 1).addCondition(0, 4, 0, 1000);

        assertThat(List.of(debit, conditional)).noneMatch(this::predictWait);
        for (int round = 0; round < 10; round++) {
            advanceMillis(300);
            assertThat(List.of(debit, conditional)).allMatch(this::predictWait);
        }
    }

    @Test
    void conditionWithoutLegsIsPredictedToWait() {
        assertThat(predictWait(new Operation().resetTransfer(0, 99).addCondition(0, 2, 0, 1000)))
                .isTrue();
    }

    @Test
    void operationThatWaitsForAStalledOneCountsAtOnce() {
        assertThat(predictWait(createPayment(4, 5, 120))).isFalse();

        harness.executeSlice(List.of(createPayment(2, 3, 120), createPayment(3, 4, 120)));

        assertThat(predictWait(createPayment(4, 5, 120))).isTrue();
    }

    @Test
    void operationInFlightCausesNoWaitJustAfterAnotherStalls() {
        startExchange(1, 2);
        advanceMillis(500);
        startExchange(3, 4);

        assertThat(predictWait(createPayment(4, 5, 120)))
                .as("a wait is predicted for an account without a stalled operation")
                .isFalse();
    }

    @Test
    void probeClearsOnlyWhatTheDecidedFundsOfAStalledAccountCover() {
        Operation debit = createPayment(2, 6, 60);
        Predicate<Operation> mayWait = this::predictWait;
        assertThat(mayWait).accepts(createPayment(2, 6, 101));
        assertThat(mayWait).rejects(debit, createPayment(6, 2, 100)).accepts(createPayment(2, 6, 41));
        harness.executeSlice(List.of(debit));
        assertThat(mayWait).rejects(createPayment(2, 6, 40));
    }

    @Test
    void reusedIdDoesNotReplaceTheReservationOfAnotherAmount() {
        Predicate<Operation> mayWait = this::predictWait;
        Operation original = createPayment(2, 6, 90);
        Operation conflicting = createPayment(2, 6, 1);
        conflicting.idLow = original.idLow;

        assertThat(List.of(original, original, conflicting)).noneMatch(mayWait);

        assertThat(mayWait).accepts(createPayment(2, 6, 11));
        harness.executeSlice(List.of(original, conflicting));
        assertThat(mayWait).rejects(createPayment(2, 6, 10));
    }

    @Test
    void probeClearsAFrameOfDistinctStalledPayers() {
        List<Long> payers = LongStream.range(100, 10_000).boxed().toList();
        harness.executeSlice(
                payers.stream().map(payer -> createOpening(payer, 100)).toList());

        payers.forEach(payer -> startExchange(payer, 6));
        advanceMillis(2000);
        List<Boolean> predictions = payers.stream()
                .map(payer -> predictWait(createPayment(payer, 6, 1)))
                .toList();

        assertThat(predictions.subList(0, 8192)).containsOnly(false);
        assertThat(Collections.frequency(predictions, true))
                .as("funded debits that are not cleared")
                .isZero();
    }

    private boolean predictWait(Operation operation) {
        return harness.engine.getWaitProbes().startWaitProbe(nowNanos).test(operation);
    }

    private void startExchange(long payer, long payee) {
        harness.executeSlice(
                List.of(createPayment(payer, payee, 50).addLeg(1, 1, -1).addLeg(1, 2, 1)));
    }

    private Operation createPayment(long payer, long payee, long amount) {
        return new Operation()
                .resetTransfer(0, nextId++)
                .addLeg(0, payer, -amount)
                .addLeg(0, payee, amount);
    }

    private void advanceMillis(int durationMillis) {
        for (int millis = 0; millis < durationMillis; millis += 10) {
            nowNanos += 10_000_000;
            harness.engine.doWork(nowNanos);
        }
    }
}
