package com.hexmoor.server.engine.plan;

import static com.hexmoor.server.engine.plan.WorkerSelector.CYCLE_INPUTS;
import static com.hexmoor.server.engine.plan.WorkerSelector.SAMPLE_INPUTS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WorkerSelectorTest {
    private final WorkerSelector selector = new WorkerSelector();

    @Test
    void choiceFollowsTheFasterModeInEachCycle() {
        assertThat(countWorkerInputs(500, 1000)).isEqualTo(CYCLE_INPUTS - SAMPLE_INPUTS);
        assertThat(countWorkerInputs(1500, 1000)).isEqualTo(SAMPLE_INPUTS);
        assertThat(countWorkerInputs(500, 1000)).isEqualTo(CYCLE_INPUTS - SAMPLE_INPUTS);
    }

    @Test
    void marginalGainSelectsInlineExecution() {
        assertThat(countWorkerInputs(950, 1000)).isEqualTo(SAMPLE_INPUTS);
    }

    @Test
    void stoppedClockOfASimulationSelectsWorkers() {
        assertThat(countWorkerInputs(0, 0)).isEqualTo(CYCLE_INPUTS - SAMPLE_INPUTS);
    }

    private int countWorkerInputs(long workerNanos, long inlineNanos) {
        int workerInputCount = 0;
        for (int input = 0; input < CYCLE_INPUTS; input++) {
            workerInputCount += selector.prefersWorkers() ? 1 : 0;
            selector.recordInput(10, selector.prefersWorkers() ? workerNanos : inlineNanos);
        }
        return workerInputCount;
    }
}
