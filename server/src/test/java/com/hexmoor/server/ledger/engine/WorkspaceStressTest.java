package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createExchange;
import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.process.ThreadedWorkerPool;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Ledgers share a thread's buffers, and move between real threads as they do on a node. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkspaceStressTest {
    private static final int ENGINE_COUNT = 6;
    private static final int ROUND_COUNT = 300;

    @Test
    void enginesThatChangeThreadsReachTheStatesOfEnginesThatRunAlone() {
        var workers = new ThreadedWorkerPool(4);
        List<EngineHarness> harnesses = Stream.generate(
                        () -> new EngineHarness(Map.of("parallel_threshold", "8"), workers))
                .limit(ENGINE_COUNT)
                .toList();
        for (int round = 0; round < ROUND_COUNT; round++) {
            int currentRound = round;
            if (round % 3 == 0) {
                IntStream.range(0, ENGINE_COUNT)
                        .forEach(index -> executeRound(harnesses.get(index), index, currentRound, true));
            } else {
                workers.runAll(ENGINE_COUNT, task -> {
                    int index = (task + currentRound) % ENGINE_COUNT;
                    executeRound(harnesses.get(index), index, currentRound, false);
                });
            }
        }

        for (int index = 0; index < ENGINE_COUNT; index++) {
            var alone = new EngineHarness(Map.of());
            for (int round = 0; round < ROUND_COUNT; round++) {
                executeRound(alone, index, round, false);
            }
            assertThat(harnesses.get(index).engine.getHashes().computeDecidedHash())
                    .isEqualTo(alone.engine.getHashes().computeDecidedHash());
            assertThat(alone.engine.getDecidedCount()).isGreaterThan(10L * ROUND_COUNT);
        }
    }

    /** Executes a slice that depends only on index and round. Its FX transfers commit at its end. */
    private static void executeRound(EngineHarness harness, int index, int round, boolean mayUseWorkers) {
        var random = new Random(index * 1000L + round);
        long startPosition = harness.engine.getCursor().position();
        long[] positions = LongStream.rangeClosed(startPosition + 1, startPosition + random.nextInt(1, 300))
                .toArray();
        List<Operation> operations = round == 0
                ? List.of(createOpening(1, Integer.MAX_VALUE), createOpening(2, 0))
                : LongStream.of(positions)
                        .mapToObj(id -> id % 4 == 0
                                ? createExchange(id, random.nextInt(1, 100))
                                : new Operation()
                                        .resetTransfer(0, id)
                                        .addLeg(0, 2, -20)
                                        .addLeg(0, 1, 20))
                        .toList();
        long[] committedPositions = LongStream.of(positions)
                .filter(position -> round > 0 && position % 4 == 0)
                .toArray();
        harness.engine.executeSlices(
                List.of(EngineHarness.createSlice(startPosition, operations, committedPositions, () -> {})),
                mayUseWorkers);
    }
}
