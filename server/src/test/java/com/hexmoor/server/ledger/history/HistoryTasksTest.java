package com.hexmoor.server.ledger.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.simulation.Scheduler;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryTasksTest {
    @Test
    void corruptionThatACallbackFindsIsThrownByTheNextCycle() {
        var harness = new ComponentHarness(1, Map.of());
        var tasks = new HistoryTasks();
        var corruption = new CorruptDataException("the history has no record at position=24");

        tasks.compute(harness.getRuntime().createBackgroundQueue("test"), () -> 0, _ -> {
            throw corruption;
        });
        harness.runFor(Scheduler.SECOND);

        assertThatThrownBy(tasks::throwIfCorrupt).isSameAs(corruption);
    }
}
