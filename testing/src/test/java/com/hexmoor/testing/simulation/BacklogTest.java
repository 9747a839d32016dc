package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.config.Settings;
import com.hexmoor.server.config.Topology;
import com.hexmoor.server.gateway.TokenSecrets;
import com.hexmoor.server.simulation.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A healthy cluster finishes a backlog of transfers between two ledgers that exceeds one of its limits. */
class BacklogTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR");

    /** A replica at max_undecided_operations takes no slices, but must take the results that are queued behind them. */
    @Test
    void replicaAtLimitDoesNotWaitForRepair() {
        var cluster = new StartedCluster(Map.of("max_undecided_operations", "4"));

        for (int index = 0; index < 500; index++) {
            cluster.submitTransfers(1);
            cluster.context.getScheduler().runFor(MILLISECOND / 10);
        }

        // A single direct repair starts only after 300 ms.
        cluster.requireFinished(250 * MILLISECOND);
    }

    /** Under locks each transfer waits for the previous one, so the chain outlasts several of the relay's expiry sweeps. */
    @Test
    void relayKeepsDecidingChainOutsideItsWindow() {
        var cluster = new StartedCluster(Map.of("scheduling", "locks", "relay_window_positions", "32"));
        cluster.submitTransfers(4000);
        // The first repair makes the replicas publish the reads that the relay dropped.
        cluster.context.getScheduler().runFor(SECOND);

        for (int step = 0; step < 50; step++) {
            long decidedPosition = cluster.getDecidedPosition();
            cluster.context.getScheduler().runFor(50 * MILLISECOND);
            assertThat(cluster.getDecidedPosition()).as("step=%d", step).isGreaterThan(decidedPosition + 10);
        }
        cluster.requireFinished(5 * SECOND);
    }

    private static final class StartedCluster {
        final SimulationContext context;
        private final Workload workload;

        StartedCluster(Map<String, String> settings) {
            var cluster = new SimulatedCluster(
                    1,
                    new Topology(LEDGERS, 2, 1, 0)
                            .createCluster(
                                    new UUID(0, 1),
                                    TokenSecrets.hashSecret(ClusterGenerator.ADMIN_TOKEN),
                                    new Settings(settings)));
            context = new SimulationContext(cluster, Scenario.NO_FAULTS, new RandomChoices(new SplittableRandom(1)));
            workload = new Workload(context);
            new Supervisor(context).restoreAll();
            workload.startSetup();
            context.requireProgress(
                    "a new cluster starts", 60 * SECOND, workload::isFinished, workload::describeUnfinished);
            context.getScheduler().runFor(3 * SECOND);
        }

        void submitTransfers(int transferCount) {
            workload.submitOperations(
                    workload.getAdmin(),
                    Stream.<LedgerOperation>generate(() -> workload.getGenerator()
                                    .createPairTransfer(LEDGERS, AccountUniverse.FUNDED_ACCOUNTS))
                            .limit(transferCount)
                            .toList());
        }

        long getDecidedPosition() {
            return context.getCluster()
                    .getMachines()
                    .getLast()
                    .getStatus()
                    .replicas()
                    .getFirst()
                    .position();
        }

        void requireFinished(long timeoutNanos) {
            assertThat(context.getScheduler().runUntil(workload::isFinished, timeoutNanos))
                    .as(workload.describeUnfinished())
                    .isTrue();
        }
    }
}
