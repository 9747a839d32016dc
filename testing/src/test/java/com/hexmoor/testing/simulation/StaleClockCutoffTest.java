package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StaleClockCutoffTest {
    /** The leader treats a jump like a pause, but waits for other clocks for the whole timeout of 500 ms. */
    @Test
    void cutoffIsAnsweredOnceTheLeaderHasNewSamples() {
        var cluster = new StartedCluster(Map.of());
        Scheduler scheduler = cluster.context.getScheduler();
        SimulatedMachine leader = cluster.context.getCluster().getMachines().stream()
                .filter(machine -> machine.getStatus().leader())
                .findFirst()
                .orElseThrow();
        var replies = new ArrayList<Reply>();

        leader.getRunningProcess().advanceClockSource(SECOND / 16);
        var request = new Request.FindPosition(SimulatedProcess.getTrueEpochMillis(scheduler) - 100);
        cluster.workload.getAdmin().sendRequest(request, replies::add);

        scheduler.runFor(SECOND / 4);
        assertThat(replies).isEmpty();
        scheduler.runFor(SECOND);
        assertThat(replies)
                .containsExactly(new Reply.Position(leader.getStatus().position()));
    }
}
