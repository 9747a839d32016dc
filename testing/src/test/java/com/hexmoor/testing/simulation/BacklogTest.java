package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.Transfer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A healthy cluster finishes a backlog of transfers between two ledgers that exceeds one of its limits. */
class BacklogTest {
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

        requireSteadyProgress(cluster, 50);
        cluster.requireFinished(5 * SECOND);
    }

    /** Only one zone's relay drops the reads, so the siblings answer each of its replicas' repairs in the first round. */
    @Test
    void replicaRepublishesAfterItsFirstRepairOutsideTheWindow() {
        var cluster = new StartedCluster(Map.of("scheduling", "locks", "relay_window_positions", "256"));
        setZoneLatency(cluster, 20 * MILLISECOND);
        for (int index = 0; index < 200; index++) {
            cluster.submitTransfers(10);
            if (index % 20 == 0) {
                // EUR passes at once and publishes the short form, which names no participant.
                Transfer transfer = cluster.workload
                        .getGenerator()
                        .createPairTransfer(List.of("USD"), AccountUniverse.FUNDED_ACCOUNTS)
                        .withConditions(
                                Condition.requireMinBalance("EUR", AccountUniverse.PROBE_ACCOUNTS.getFirst(), 0));
                cluster.workload.submitOperations(cluster.workload.getAdmin(), List.of(transfer));
            }
            cluster.context.getScheduler().runFor(MILLISECOND);
        }
        setZoneLatency(cluster, 0);
        cluster.context.getScheduler().runFor(400 * MILLISECOND);

        requireSteadyProgress(cluster, 15);
        cluster.requireFinished(5 * SECOND);
    }

    private static void setZoneLatency(StartedCluster cluster, long latencyNanos) {
        for (String nodeId : List.of("ledger-usd-2", "ledger-eur-2")) {
            int nodeIndex = cluster.getMachine(nodeId).getConfig().index();
            cluster.context.getCluster().getNetwork().setExtraLatencyNanos(nodeIndex, latencyNanos);
        }
    }

    /** A repair takes at least 150 ms, so a chain that advances in every step does not depend on repairs. */
    private static void requireSteadyProgress(StartedCluster cluster, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            long decidedPosition = cluster.getDecidedPosition();
            cluster.context.getScheduler().runFor(50 * MILLISECOND);
            assertThat(cluster.getDecidedPosition()).as("step=%d", step).isGreaterThan(decidedPosition + 10);
        }
    }
}
