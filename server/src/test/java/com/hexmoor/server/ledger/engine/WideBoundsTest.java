package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.simulation.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Checks on an account whose amounts that wait for another ledger are near 2^63. */
class WideBoundsTest {
    private static final String PROMISE = "only the credits are undecided";

    private final EngineHarness harness = new EngineHarness(Map.of());

    @Test
    void fundedDebitPassesCreditsWhoseSumOverflows() {
        checkDebitBehindCredits(1L << 62);
    }

    @Test
    void fundedDebitPassesCreditsWhoseSumFits() {
        checkDebitBehindCredits(1L << 61);
    }

    /** A replica on which the void is still undecided at a rescan does settle the debit. */
    @Test
    @ExpectedFailure(PROMISE)
    void fundedDebitPassesAVoidBehindCreditsWhoseSumOverflows() {
        harness.executeSlice(List.of(
                createOpening(1, 1L << 62), createOpening(2, 1L << 62), createOpening(3, 2), createOpening(4, 0)));
        Operation hold = createPayment(9, 1).convertToHold(Long.MAX_VALUE - 1, "payee");
        harness.executeSlice(List.of(hold));
        long holdPosition = harness.engine.getCursor().position();
        submitExchanges(1L << 62);

        harness.executeSlice(List.of(hold.convertToResolution(HoldState.VOIDED, holdPosition, 0), createPayment(3, 1)));
        runEngine(harness, 0, 100);

        assertThat(harness.engine.getUndecidedCount()).as(PROMISE).isEqualTo(2);
    }

    @Test
    void probeClearsOnlyTheFundedDebitBehindCreditsWhoseSumOverflows() {
        submitCredits(1L << 62);
        runEngine(harness, 0, 200);

        assertThat(harness.engine.getWaitProbes().startWaitProbe(2_000_000_000).test(createPayment(3, 2)))
                .isTrue();
        assertThat(harness.engine.getWaitProbes().startWaitProbe(2_000_000_000).test(createPayment(4, 1)))
                .isFalse();
    }

    /** The two committed debits sum to 2 - 2^64, which the queue stores as 2. Serial execution rejects the last debit. */
    @Test
    void committedSumThatWrapsAroundFundsNoDebit() {
        Operation opening = createOpening(3, 0);
        opening.overdraftLimit = Long.MAX_VALUE;
        harness.executeSlice(List.of(opening, createOpening(4, 0)));
        long[] amounts = {5, 1L << 62, (1L << 62) - 1, -Long.MAX_VALUE, -Long.MAX_VALUE};
        for (int index = 0; index < amounts.length; index++) {
            long counterparty = 10L + index;
            Operation exchange = new Operation()
                    .resetTransfer(0, counterparty)
                    .addLeg(0, counterparty, -amounts[index])
                    .addLeg(0, 3, amounts[index])
                    .addLeg(1, 1, -1)
                    .addLeg(1, 2, 1);
            long position = harness.engine.getCursor().position() + 2;
            harness.executeSlice(
                    List.of(createOpening(counterparty, Math.max(0, amounts[index])), exchange),
                    amounts[index] < 0 ? new long[] {position} : new long[0]);
        }

        harness.executeSlice(List.of(createPayment(1, 1)));
        runEngine(harness, 0, 100);

        assertThat(harness.readStoredOutcome(1)).isEqualTo(Outcome.UNDECIDED);
        assertThat(harness.engine.getUndecidedCount()).isEqualTo(4);
    }

    /** Outcomes of other ledgers arrive in any order. */
    @Test
    void randomExtremeAmountsGetTheirSerialOutcomes() {
        for (int seed = 0; seed < 1000; seed++) {
            checkRandomAmounts(seed);
        }
    }

    private static void checkRandomAmounts(int seed) {
        var random = new Random(seed);
        var subject = new EngineHarness(Map.of());
        Operation opening = createOpening(0, random.nextInt(3));
        opening.overdraftLimit = random.nextBoolean() ? 0 : Long.MAX_VALUE >> random.nextInt(3);
        subject.executeSlice(List.of(opening));
        long balance = opening.openingBalance;
        var expectedCommits = new TreeMap<Long, Boolean>();
        var remoteOutcomes = new ArrayList<ResultStream>();
        for (int id = 1; id <= 24; id++) {
            long magnitude = random.nextBoolean()
                    ? 1 + random.nextInt(3)
                    : (Long.MAX_VALUE >> random.nextInt(3)) - random.nextInt(2);
            long amount = random.nextBoolean() ? magnitude : -magnitude;
            boolean isExchange = random.nextBoolean();
            boolean failsRemotely = isExchange && random.nextBoolean();
            boolean commits = !failsRemotely
                    && (amount > 0 ? balance <= Long.MAX_VALUE - amount : balance >= -opening.overdraftLimit - amount);
            balance += commits ? amount : 0;
            Operation transfer = new Operation().resetTransfer(0, id);
            if (isExchange) {
                transfer.addLeg(1, 1, -1).addLeg(1, 2, 1);
            }
            subject.executeSlice(List.of(
                    createOpening(id, Math.max(0, amount)),
                    transfer.addLeg(0, id, -amount).addLeg(0, 0, amount)));
            long position = subject.engine.getCursor().position();
            expectedCommits.put(position, commits);
            if (isExchange && (commits || failsRemotely)) {
                remoteOutcomes.add(new ResultStream());
                remoteOutcomes
                        .getLast()
                        .addOutcome(
                                position,
                                commits ? Outcome.COMMITTED : Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 0),
                                0,
                                0);
            }
            if (!remoteOutcomes.isEmpty() && random.nextInt(4) == 0) {
                var bytes = new ByteWriter();
                remoteOutcomes.remove(random.nextInt(remoteOutcomes.size())).drainTo(bytes);
                subject.engine.applyResults(new ByteReader(bytes.toByteArray()));
            }
            runEngine(subject, 3 * id, 3);
        }
        var record = new HistoryRecord();
        expectedCommits.forEach((position, commits) -> {
            subject.history.read(position, record);
            if (record.outcome != Outcome.UNDECIDED) {
                assertThat(record.outcome == Outcome.COMMITTED)
                        .as("seed=%d position=%d", seed, position)
                        .isEqualTo(commits);
            }
        });
    }

    private void checkDebitBehindCredits(long amount) {
        submitCredits(amount);
        harness.executeSlice(List.of(createPayment(3, 1)));
        runEngine(harness, 0, 100);

        assertThat(harness.engine.getUndecidedCount()).as(PROMISE).isEqualTo(2);
    }

    /** Gives account 3 a balance of 1, and two credits of amount that wait for another ledger. */
    private void submitCredits(long amount) {
        harness.executeSlice(
                List.of(createOpening(1, amount), createOpening(2, amount), createOpening(3, 1), createOpening(4, 0)));
        submitExchanges(amount);
    }

    private void submitExchanges(long amount) {
        for (long payer = 1; payer <= 2; payer++) {
            harness.executeSlice(List.of(new Operation()
                    .resetTransfer(0, payer)
                    .addLeg(0, payer, -amount)
                    .addLeg(0, 3, amount)
                    .addLeg(1, 1, -1)
                    .addLeg(1, 2, 1)));
        }
    }

    private static Operation createPayment(long id, long amount) {
        return new Operation().resetTransfer(0, id).addLeg(0, 3, -amount).addLeg(0, 4, amount);
    }

    /** Each step is the 10 ms between two rescans. */
    private static void runEngine(EngineHarness subject, int firstStep, int stepCount) {
        for (long step = firstStep; step < firstStep + stepCount; step++) {
            subject.engine.doWork(step * 10_000_000);
        }
    }
}
