package com.hexmoor.server.sequencer;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.relay.RelayNode;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which sequencer feeds the relay of the leader's zone. All durations are on the simulated clock. */
class BusyLeaderTest {
    private static final int FIRST_RELAY = 3;
    private static final String SEQUENCER_ZONE = "hexmoor_relay_sequencer_zone";

    private final SequencerGroup group = new SequencerGroup(1, Map.of("leader_busy_bytes_per_second", "1000"));

    @Test
    void aFollowerFeedsTheRelayOnlyWhileTheLeaderIsBusy() {
        for (int zone = 0; zone < 3; zone++) {
            group.getMachine(FIRST_RELAY + zone).crash();
            group.getMachine(FIRST_RELAY + zone).start(RelayNode::new);
        }
        int leader = group.findLeader();
        SimulatedProcess relay = group.getMachine(FIRST_RELAY + leader).getRunningProcess();
        group.scheduler.runFor(3 * SECOND);
        assertThat(relay.sumMetric(SEQUENCER_ZONE)).isEqualTo(leader);

        for (int step = 0; step < 500; step++) {
            group.commitChunks(SequencerGroup.USD, 1);
            group.scheduler.runFor(20 * MILLISECOND);
            assertThat(relay.getNode().getStatus().position())
                    .isEqualTo(group.getStatus(leader).position());
            if (step > 150) {
                assertThat(relay.sumMetric(SEQUENCER_ZONE)).isNotEqualTo(leader);
            }
        }

        group.scheduler.runFor(5 * SECOND);
        assertThat(relay.sumMetric(SEQUENCER_ZONE)).isEqualTo(leader);
    }
}
