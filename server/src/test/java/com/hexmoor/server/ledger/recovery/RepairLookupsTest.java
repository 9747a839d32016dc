package com.hexmoor.server.ledger.recovery;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two replicas of one node, where each position costs a block. */
class RepairLookupsTest {
    private static final int PIECE_POSITIONS = 100;

    private final ComponentHarness harness = new ComponentHarness(1, Map.of());
    private final LookupBudget budget = new LookupBudget(harness.getRuntime());
    private final RepairLookups first = new RepairLookups(harness.getRuntime(), PIECE_POSITIONS, 1 << 20);
    private final RepairLookups second = new RepairLookups(harness.getRuntime(), PIECE_POSITIONS, 1 << 20);
    private final BackgroundQueue queue = harness.getRuntime().createBackgroundQueue("lookups");
    private final Link link = harness.getRuntime().connect(0);
    private final List<Long> readPositions = new ArrayList<>();

    @BeforeEach
    void setWork() {
        harness.setWork(nowNanos -> Math.min(first.doWork(budget, nowNanos), second.doWork(budget, nowNanos)));
    }

    @Test
    void replicasShareTheBudgetEqually() {
        addLookup(first, 0, 1, 0, 100_000);
        addLookup(second, 0, 1, 100_000, 200_000);
        harness.runFor(SECOND);

        long budgetCount = (SECOND + LookupBudget.BURST_NANOS) / LookupBudget.NANOS_PER_BLOCK;
        assertThat((long) readPositions.size()).isBetween(budgetCount * 9 / 10, budgetCount + 2 * PIECE_POSITIONS);
        assertThat(readPositions.stream().filter(position -> position < 100_000).count())
                .isBetween(budgetCount * 4 / 10, budgetCount * 6 / 10);
    }

    @Test
    void laterRoundReplacesTheWaitingOneAndFollowsTheStartedOne() {
        addLookup(first, 0, 1, 0, 10_000);
        harness.runUntil(() -> !readPositions.isEmpty());
        addLookup(first, 0, 2, 50_000, 60_000);
        addLookup(first, 0, 3, 10_000, 11_000);
        harness.runFor(3 * SECOND);

        assertThat(readPositions).isEqualTo(LongStream.range(0, 11_000).boxed().toList());
    }

    @Test
    void smallLookupDoesNotWaitForALargeOne() {
        addLookup(first, 0, 1, 0, 100_000);
        addLookup(first, 1, 1, 100_000, 100_001);
        harness.runFor(SECOND);

        assertThat(readPositions.indexOf(100_000L)).isEqualTo(PIECE_POSITIONS);
    }

    private void addLookup(RepairLookups lookups, int replyLedger, long sendNanos, long start, long end) {
        harness.getRuntime()
                .execute(() -> lookups.addLookup(
                        new RepairLookups.Requester(link, replyLedger),
                        sendNanos,
                        LongStream.range(start, end).toArray(),
                        (positions, onDone) -> queue.execute(
                                () -> LongStream.of(positions).forEach(readPositions::add),
                                () -> onDone.accept(positions.length))));
    }
}
