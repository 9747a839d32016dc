package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.simulation.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StaleRelayTest {
    @Test
    void relayThatLostTheSequencersDelaysNoTransfer() {
        var cluster = new DamageCluster(Map.of());
        cluster.replicas.getLast().crash();
        int relay = cluster.started.getMachine("relay-1").getConfig().index();
        for (int zone = 0; zone < 3; zone++) {
            int sequencer =
                    cluster.started.getMachine("sequencer-" + zone).getConfig().index();
            cluster.context.getCluster().getNetwork().block(sequencer, relay);
            cluster.context.getCluster().getNetwork().block(relay, sequencer);
        }
        cluster.commitTransfers("USD", 10);
        cluster.runFor(5);

        Scheduler scheduler = cluster.context.getScheduler();
        var call = new SimulatedClient.Call(
                cluster.started
                        .workload
                        .getGenerator()
                        .createPairTransfer(List.of("USD"), AccountUniverse.FUNDED_ACCOUNTS),
                false,
                scheduler.getNowNanos());
        cluster.started.workload.getAdmin().submitCalls(List.of(call));
        cluster.started.requireFinished(5 * SECOND);
        scheduler.runUntil(call::isFinished, 5 * SECOND);

        assertThat(call.getLastResult().isCommitted()).isTrue();
        assertThat(call.getFinishNanos() - call.getStartNanos()).isLessThan(100 * MILLISECOND);
    }
}
