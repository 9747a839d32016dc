package com.hexmoor.server.ledger.engine.plan;

import static com.hexmoor.server.ledger.engine.plan.WorkerSelector.CYCLE_INPUTS;
import static com.hexmoor.server.ledger.engine.plan.WorkerSelector.SAMPLE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WorkerSelectorTest {
    private final WorkerSelector selector = new WorkerSelector();

    @Test
    void choiceFollowsTheFasterMode() {
        assertThat(countWorkerInputs(500, 1000)).isEqualTo(CYCLE_INPUTS - 1);
        assertThat(countWorkerInputs(1500, 1000)).isEqualTo(1);
        assertThat(countWorkerInputs(500, 1000)).isEqualTo(CYCLE_INPUTS - 1);
    }

    @Test
    void marginalGainSelectsInlineExecution() {
        assertThat(countWorkerInputs(950, 1000)).isEqualTo(1);
    }

    @Test
    void stoppedClockOfASimulationSelectsWorkers() {
        assertThat(countWorkerInputs(0, 0)).isEqualTo(CYCLE_INPUTS - 1);
    }

    @Test
    void oneSlowCycleDoesNotChangeTheChoice() {
        countWorkerInputs(500, 1000);
        runCycle(50_000, 1000);
        assertThat(runCycle(500, 1000)).isEqualTo(CYCLE_INPUTS - 1);
    }

    /** Returns the inputs that run on workers in one cycle, once the choice has settled. */
    private int countWorkerInputs(long workerNanos, long inlineNanos) {
        for (int cycle = 0; cycle < SAMPLE_COUNT; cycle++) {
            runCycle(workerNanos, inlineNanos);
        }
        return runCycle(workerNanos, inlineNanos);
    }

    private int runCycle(long workerNanos, long inlineNanos) {
        int workerInputCount = 0;
        for (int input = 0; input < CYCLE_INPUTS; input++) {
            workerInputCount += selector.prefersWorkers() ? 1 : 0;
            selector.recordInput(10, selector.prefersWorkers() ? workerNanos : inlineNanos);
        }
        return workerInputCount;
    }
}
