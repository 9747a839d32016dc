package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.config.Settings;
import com.hexmoor.server.config.Topology;
import com.hexmoor.server.gateway.TokenSecrets;
import com.hexmoor.server.simulation.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A replica at max_undecided_operations takes no slices, but must still take the results that are queued behind them. */
class UndecidedLimitTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR");

    @Test
    void replicaAtLimitDoesNotWaitForRepair() {
        var cluster = new SimulatedCluster(
                1,
                new Topology(LEDGERS, 2, 1, 0)
                        .createCluster(
                                new UUID(0, 1),
                                TokenSecrets.hashSecret(ClusterGenerator.ADMIN_TOKEN),
                                new Settings(Map.of("max_undecided_operations", "4"))));
        var context = new SimulationContext(cluster, Scenario.NO_FAULTS, new RandomChoices(new SplittableRandom(1)));
        var workload = new Workload(context);
        new Supervisor(context).restoreAll();
        workload.startSetup();
        context.requireProgress(
                "a new cluster starts", 60 * SECOND, workload::isFinished, workload::describeUnfinished);
        context.getScheduler().runFor(3 * SECOND);

        for (int index = 0; index < 500; index++) {
            workload.submitOperations(
                    workload.getAdmin(),
                    List.of(workload.getGenerator().createPairTransfer(LEDGERS, AccountUniverse.FUNDED_ACCOUNTS)));
            context.getScheduler().runFor(MILLISECOND / 10);
        }

        // A single direct repair starts only after 300 ms.
        assertThat(context.getScheduler().runUntil(workload::isFinished, 250 * MILLISECOND))
                .as(workload.describeUnfinished())
                .isTrue();
    }
}
