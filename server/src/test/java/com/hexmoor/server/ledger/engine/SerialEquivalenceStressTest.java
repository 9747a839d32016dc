package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.process.ThreadedWorkerPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs short plans on real threads, and compares every outcome and balance with a serial model. The hot accounts are nearly empty and
 * wait for other ledgers, and scans of the accounts overlap the slices.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SerialEquivalenceStressTest {
    private static final int OPERATION_COUNT = 100_000;
    private static final int INITIAL_ACCOUNT_COUNT = 3000;
    private static final int HOT_ACCOUNT_COUNT = 6;

    private final Random random = new Random(1);

    // The serial model. An operation's index in expectedOutcomes is its position less 1.
    private final Map<Long, Long> balances = new HashMap<>();
    private final IntArrayList expectedOutcomes = new IntArrayList();

    private final List<Integer> unansweredPositions = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, 512", "4, 4", "5, 16", "8, 2", "8, 64"})
    void outcomesAndBalancesEqualSerialExecution(int workerCount, String parallelThreshold) {
        var harness =
                new EngineHarness(Map.of("parallel_threshold", parallelThreshold), new ThreadedWorkerPool(workerCount));
        LedgerEngine engine = harness.engine;
        harness.executeSlice(
                Stream.generate(this::openAccount).limit(INITIAL_ACCOUNT_COUNT).toList());
        var captures = new ArrayList<Capture>();
        for (int round = 0; expectedOutcomes.size() < OPERATION_COUNT; round++) {
            engine.executeSlices(
                    IntStream.range(0, random.nextInt(1, 3))
                            .mapToObj(_ -> createSlice())
                            .toList(),
                    true);
            engine.collectPublication(round % 2 == 0).clear();
            if (round % 20 == 0) {
                captures.add(startCapture(engine));
            } else if (round % 20 > 3) {
                engine.doWork(round * 1_000_000L);
            }
        }
        engine.applyResults(takeAnswers(1));
        captures.add(startCapture(engine));
        for (int step = 1; step <= 10; step++) {
            engine.doWork(step * 1_000_000_000L);
        }

        assertThat(engine.getUndecidedCount()).isZero();
        assertThat(harness.accounts.getImbalance()).isZero();
        captures.forEach(capture -> assertThat(capture.actual).isEqualTo(capture.expected));
        var record = new HistoryRecord();
        for (int position = 1; position <= expectedOutcomes.size(); position++) {
            harness.history.read(position, record);
            assertThat(record.outcome).as("position=%d", position).isEqualTo(expectedOutcomes.getInt(position - 1));
        }
        assertThat(expectedOutcomes.stream()
                        .filter(outcome -> outcome != Outcome.COMMITTED)
                        .count())
                .isBetween(OPERATION_COUNT / 20L, OPERATION_COUNT / 2L);
    }

    private record Capture(Map<Long, Long> expected, Map<Long, Long> actual) {}

    private Capture startCapture(LedgerEngine engine) {
        var capture = new Capture(Map.copyOf(balances), new HashMap<>());
        engine.getReads()
                .captureAccounts(
                        account -> assertThat(capture.actual.put(account.number(), account.balance()))
                                .isNull(),
                        _ -> {});
        return capture;
    }

    private SliceInput createSlice() {
        int startPosition = expectedOutcomes.size();
        ByteReader answers = takeAnswers(2);
        List<Operation> operations = Stream.generate(() -> random.nextInt(400) == 0 ? openAccount() : createTransfer())
                .limit(random.nextInt(1000))
                .toList();
        SliceInput slice = EngineHarness.createSlice(startPosition, operations, new long[0], () -> {});
        return new SliceInput(slice.items(), slice.end(), answers, 0, slice.onExecuted());
    }

    /** Returns the outcomes of about one in divisor of the transfers that wait for other ledgers. */
    private ByteReader takeAnswers(int divisor) {
        var answers = new ResultStream();
        unansweredPositions.removeIf(position -> {
            boolean isAnswered = random.nextInt(divisor) == 0;
            if (isAnswered) {
                answers.addOutcome(position, expectedOutcomes.getInt(position - 1), 0, 0);
            }
            return isAnswered;
        });
        var bytes = new ByteWriter();
        answers.drainTo(bytes);
        return new ByteReader(bytes.toByteArray());
    }

    private Operation openAccount() {
        long account = balances.size() + 1L;
        balances.put(account, account % 2 == 0 ? 100_000L : 300L);
        expectedOutcomes.addInt(Outcome.COMMITTED);
        return createOpening(account, account % 2 == 0 ? 100_000L : 300L);
    }

    private Operation createTransfer() {
        int position = expectedOutcomes.size() + 1;
        Operation transfer = new Operation().resetTransfer(0, position);
        for (int remaining = random.nextInt(4) == 0 ? random.nextInt(2, 5) : 1; remaining > 0; remaining--) {
            long amount = random.nextInt(1, 200);
            transfer.addLeg(0, drawAccount(), -amount).addLeg(0, drawAccount(), amount);
        }
        if (random.nextInt(10) == 0) {
            transfer.addCondition(0, random.nextBoolean() ? transfer.legAccounts[0] : drawAccount(), 200, 100_100);
        }
        int outcome = checkLegs(transfer);
        if (random.nextInt(3) == 0) {
            if (outcome == Outcome.COMMITTED && random.nextInt(8) == 0) {
                outcome = Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, transfer.legCount);
            }
            for (int ledger = random.nextInt(5) == 0 ? random.nextInt(5, 13) : 1; ledger > 0; ledger--) {
                transfer.addLeg(ledger, 1, -1).addLeg(ledger, 2, 1);
            }
            unansweredPositions.add(position);
        }
        outcome = outcome == Outcome.COMMITTED ? checkCondition(transfer) : outcome;
        if (outcome == Outcome.COMMITTED) {
            sumNetAmounts(transfer).forEach((account, amount) -> balances.merge(account, amount, Long::sum));
        }
        expectedOutcomes.addInt(outcome);
        return transfer;
    }

    /** The highest number is not yet open. */
    private long drawAccount() {
        return 1L + random.nextInt(random.nextInt(8) == 0 ? HOT_ACCOUNT_COUNT : balances.size() + 1);
    }

    private int checkLegs(Operation transfer) {
        Map<Long, Long> netAmounts = sumNetAmounts(transfer);
        for (int leg = 0; leg < transfer.legCount; leg++) {
            Long balance = balances.get(transfer.legAccounts[leg]);
            if (balance == null || balance + netAmounts.getOrDefault(transfer.legAccounts[leg], 0L) < 0) {
                return Outcome.encodeLegFailure(
                        balance == null ? Outcome.ACCOUNT_NOT_FOUND : Outcome.INSUFFICIENT_FUNDS, leg);
            }
        }
        return Outcome.COMMITTED;
    }

    private int checkCondition(Operation transfer) {
        if (transfer.conditionCount == 0) {
            return Outcome.COMMITTED;
        }
        Long balance = balances.get(transfer.conditionAccounts[0]);
        if (balance == null) {
            return Outcome.encodeConditionFailure(Outcome.ACCOUNT_NOT_FOUND, 0);
        }
        return balance >= transfer.conditionMinimums[0] && balance <= transfer.conditionMaximums[0]
                ? Outcome.COMMITTED
                : Outcome.encodeConditionFailure(Outcome.CONDITION_FAILED, 0);
    }

    private static Map<Long, Long> sumNetAmounts(Operation transfer) {
        var netAmounts = new LinkedHashMap<Long, Long>();
        for (int leg = 0; leg < transfer.legCount && transfer.legLedgers[leg] == 0; leg++) {
            netAmounts.merge(transfer.legAccounts[leg], transfer.legAmounts[leg], Long::sum);
        }
        return netAmounts;
    }
}
