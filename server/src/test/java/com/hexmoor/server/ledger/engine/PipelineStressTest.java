package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.process.ThreadedWorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs short plans on real threads, so that most of the time is spent in handoffs. The simulator cannot interleave those. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PipelineStressTest {
    private static final int OPERATION_COUNT = 150_000;
    private static final long FUNDED_BALANCE = 1_000_000_000;

    @ParameterizedTest
    @CsvSource({"2, 4", "3, 16", "4, 4", "4, 64"})
    void workersObserveTheInlineStates(int workerCount, String planOperationCount) {
        Map<String, Long> expected = executeWorkload(createHarness(1, planOperationCount));
        assertThat(expected).hasSizeGreaterThan(500);
        assertThat(executeWorkload(createHarness(workerCount, planOperationCount)))
                .isEqualTo(expected);
    }

    @Test
    void failureOfOneThreadEndsTheOthers() {
        var workers = new ThreadedWorkerPool(4);
        for (int failingIndex = 0; failingIndex < 1000; failingIndex += 37) {
            var harness = new EngineHarness(Map.of("parallel_threshold", "4"), workers);
            List<Operation> operations = LongStream.rangeClosed(1, 1000)
                    .mapToObj(account -> createOpening(account, 0))
                    .toList();
            operations.get(failingIndex).type = Operation.CREATE_LEDGER;
            operations.get(failingIndex).textLength = 0;
            assertThatThrownBy(() -> harness.executeSlice(operations)).hasMessageContaining("the log created ledger");
        }
    }

    private static EngineHarness createHarness(int workerCount, String planOperationCount) {
        return new EngineHarness(
                Map.of("parallel_threshold", planOperationCount, "adaptive_workers", "off", "hash_range_bits", "12"),
                new ThreadedWorkerPool(workerCount));
    }

    /** Returns a balance after each slice, the account count at each boundary, and the final state hash. */
    private static Map<String, Long> executeWorkload(EngineHarness harness) {
        LedgerEngine engine = harness.engine;
        var observations = new TreeMap<String, Long>();
        long nodeThreadId = Thread.currentThread().threadId();
        harness.executeSlice(List.of(createOpening(1, FUNDED_BALANCE), createOpening(2, 0)));
        engine.addBoundaryListener(5000, position -> {
            assertThat(Thread.currentThread().threadId()).isEqualTo(nodeThreadId);
            observations.put("accounts at " + position, engine.getAccountCount());
        });
        var workload = new Workload();
        var joined = new ArrayList<SliceInput>();
        while (workload.position < OPERATION_COUNT) {
            long startPosition = workload.position;
            long[] committedPositions = workload.takeExchangePositions();
            SliceInput slice = EngineHarness.createSlice(
                    startPosition,
                    workload.createOperations(),
                    committedPositions,
                    () -> engine.getReads()
                            .observeAccount(
                                    2,
                                    (_, account) ->
                                            observations.put("balance after " + startPosition, account.balance()),
                                    0));
            boolean comesAlone = engine.crossesBoundary(slice.end());
            if (comesAlone) {
                executeAndClear(engine, joined);
            }
            joined.add(slice);
            if (comesAlone || workload.random.nextInt(3) == 0) {
                executeAndClear(engine, joined);
            }
        }
        executeAndClear(engine, joined);
        harness.executeSlice(List.of(), workload.takeExchangePositions());
        assertThat(engine.getUndecidedCount()).isZero();
        observations.put("state hash", engine.getHashes().getStateHash());
        return observations;
    }

    private static void executeAndClear(LedgerEngine engine, List<SliceInput> slices) {
        if (!slices.isEmpty()) {
            engine.executeSlices(slices, true);
            slices.clear();
        }
    }

    /** Transfers, of which many overdraw or repeat an id, among openings that make the table move its accounts. */
    private static final class Workload {
        final Random random = new Random(1);
        long position = 2;
        private final LongArrayList exchangePositions = new LongArrayList();
        private int accountCount = 2;

        long[] takeExchangePositions() {
            long[] positions = exchangePositions.toLongArray();
            exchangePositions.clear();
            return positions;
        }

        List<Operation> createOperations() {
            return LongStream.range(0, random.nextInt(500))
                    .mapToObj(_ -> createOperation())
                    .toList();
        }

        private Operation createOperation() {
            position++;
            if (random.nextInt(300) == 0) {
                return createOpening(++accountCount, 100);
            }
            if (random.nextInt(3) == 0) {
                exchangePositions.addLong(position);
                return EngineHarness.createExchange(position, random.nextInt(1, 10));
            }
            long id = random.nextInt(20) == 0 ? position - random.nextInt(1, 1000) : position;
            var content = new Random(id * 0x9E3779B97F4A7C15L);
            long amount = content.nextInt(1, 200);
            long payer = content.nextInt(2, accountCount + 2);
            return new Operation()
                    .resetTransfer(0, id)
                    .addLeg(0, payer, -amount)
                    .addLeg(0, payer == 2 ? content.nextInt(3, accountCount + 2) : payer - 1, amount);
        }
    }
}
