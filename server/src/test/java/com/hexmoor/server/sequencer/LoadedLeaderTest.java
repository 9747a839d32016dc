package com.hexmoor.server.sequencer;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Handovers at 200,000 transfers/s. All durations are on the simulated clock. */
class LoadedLeaderTest {
    private final SequencerGroup group = new SequencerGroup(
            1, Map.of("log_segment_bytes", "4000000", "log_cache_bytes", "8000000", "election_timeout_millis", "200"));
    private final int leader = group.findLeader();

    @Test
    void queueingAtTheStartOfALoadCausesNoHandover() {
        warmUpLeader();
        setLeaderLatency(7);
        runLoad(300);

        assertThat(listHandovers()).isEmpty();
    }

    @Test
    void coldLeaderMayQueueLonger() {
        runLoad(50);
        setLeaderLatency(20);
        runLoad(200);

        assertThat(listHandovers()).isEmpty();
    }

    @Test
    void leaderThatIsSlowerThanTheLoadExplainsHandsOver() {
        warmUpLeader();
        setLeaderLatency(25);
        runLoad(200);

        assertThat(listHandovers()).hasSize(1);
    }

    @Test
    void coldLeaderWithAFifthOfItsCpuHandsOver() {
        runLoad(50);
        SimulatedMachine machine = group.getMachine(leader);
        for (int period = 0; period < 30; period++) {
            machine.pause();
            runLoad(8);
            machine.resume();
            runLoad(2);
        }

        assertThat(listHandovers()).hasSize(1);
    }

    private void warmUpLeader() {
        for (int step = 0; step < 1000; step++) {
            group.commitChunks(SequencerGroup.USD, 1);
            group.scheduler.runFor(20 * MILLISECOND);
        }
        runLoad(50);
    }

    private void setLeaderLatency(int latencyMillis) {
        group.cluster.getNetwork().setExtraLatencyNanos(leader, latencyMillis * MILLISECOND);
    }

    /** Appends 2,000 transfers in each of stepCount steps of 10 ms. */
    private void runLoad(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            group.runOnGateway(0, gateway -> gateway.appendTransfers(SequencerGroup.USD, 2000));
            group.scheduler.runFor(10 * MILLISECOND);
        }
    }

    private List<String> listHandovers() {
        return group.cluster.getLogEvents().stream()
                .filter(event -> event.name().equals("leader_slow"))
                .map(event -> event.fields().toString())
                .toList();
    }
}
