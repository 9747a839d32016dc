package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The check allows a chain under locks the time of its round trips, and nothing else. */
class DeadlineCheckTest {
    private static final long LATENCY_NANOS = 4 * MILLISECOND;
    private static final int CHAIN_LENGTH = 800;

    @Test
    void chainUnderLocksGetsOneRoundTripAndOneVoteForEachTransfer() {
        StartedCluster cluster = startCluster("locks");
        long startNanos = cluster.context.getScheduler().getNowNanos();
        cluster.submitTransfers(CHAIN_LENGTH);
        runCheck(cluster);

        var model = new LockModel(Map.of("USD", LATENCY_NANOS, "EUR", LATENCY_NANOS), LATENCY_NANOS);
        long modelEndNanos = model.computeEndNanosByCall(cluster.workload.getCalls())
                .lastEntry()
                .getValue();
        assertThat(modelEndNanos - startNanos)
                .isEqualTo(CHAIN_LENGTH * 3 * LATENCY_NANOS)
                .isGreaterThan(5 * SECOND);
        assertThat(cluster.context.getScheduler().getNowNanos()).isGreaterThan(modelEndNanos);
    }

    @Test
    void chainFailsIfItsRoundTripsTake50PercentLonger() {
        StartedCluster cluster = startCluster("locks");
        for (SimulatedMachine host : findHosts(cluster)) {
            cluster.context
                    .getCluster()
                    .getNetwork()
                    .setExtraLatencyNanos(host.getConfig().index(), LATENCY_NANOS / 2);
        }
        cluster.submitTransfers(CHAIN_LENGTH);
        assertThatThrownBy(() -> runCheck(cluster)).hasMessageStartingWith(DeadlineCheck.PROMISE);
    }

    @Test
    void lateAnswerAtTheStartOfAChainFailsEvenIfTheChainEndsInTime() {
        StartedCluster cluster = startCluster("locks");
        cluster.submitTransfers(CHAIN_LENGTH);
        cluster.context.getScheduler().runFor(200 * MILLISECOND);
        isolateNodes(cluster, node -> node.role() == Role.GATEWAY, 5100 * MILLISECOND);
        assertThatThrownBy(() -> runCheck(cluster)).hasMessageStartingWith(DeadlineCheck.PROMISE);

        long modelEndNanos = new LockModel(Map.of("USD", LATENCY_NANOS, "EUR", LATENCY_NANOS), LATENCY_NANOS)
                .computeEndNanosByCall(cluster.workload.getCalls())
                .lastEntry()
                .getValue();
        assertThat(cluster.context.getScheduler().getNowNanos()).isLessThan(modelEndNanos + 3 * SECOND);
    }

    @Test
    void idleLedgersKeepTheFixedDeadline() {
        StartedCluster cluster = startCluster("locks");
        long startNanos = cluster.context.getScheduler().getNowNanos();
        isolateNodes(cluster, node -> node.role() == Role.GATEWAY, 10 * SECOND);
        cluster.submitTransfers(1);
        assertThatThrownBy(() -> runCheck(cluster)).hasMessageStartingWith(DeadlineCheck.PROMISE);
        assertThat(cluster.context.getScheduler().getNowNanos() - startNanos).isLessThan(5100 * MILLISECOND);
    }

    @Test
    void stallFailsEvenBeforeTheFixedDeadline() {
        StartedCluster cluster = startCluster("locks");
        isolateEurReplicas(cluster, 2 * SECOND);
        assertThatThrownBy(() -> runCheck(cluster)).hasMessageStartingWith(DeadlineCheck.STALL_PROMISE);
    }

    @Test
    void defaultRuleKeepsTheFixedDeadline() {
        StartedCluster cluster = startCluster("deferred");
        isolateEurReplicas(cluster, 5 * SECOND);
        assertThatThrownBy(() -> runCheck(cluster)).hasMessageStartingWith(DeadlineCheck.PROMISE);
    }

    private static StartedCluster startCluster(String scheduling) {
        var cluster = new StartedCluster(Map.of("scheduling", scheduling, "relay_window_positions", "65536"));
        cluster.context.getCluster().getNetwork().setMeanLatencyNanos(LATENCY_NANOS);
        return cluster;
    }

    /** Submits a transfer that waits for the EUR replicas for durationNanos. */
    private static void isolateEurReplicas(StartedCluster cluster, long durationNanos) {
        isolateNodes(cluster, node -> node.ledgers().contains(1), durationNanos);
        cluster.submitTransfers(1);
    }

    private static void isolateNodes(StartedCluster cluster, Predicate<NodeConfig> filter, long durationNanos) {
        var network = cluster.context.getCluster().getNetwork();
        cluster.context
                .findMachines(filter)
                .forEach(machine -> network.isolate(machine.getConfig().index()));
        cluster.context.getScheduler().schedule(durationNanos, network::heal);
    }

    private static List<SimulatedMachine> findHosts(StartedCluster cluster) {
        return cluster.context.findMachines(node -> node.role().hostsReplicas());
    }

    private static void runCheck(StartedCluster cluster) {
        new DeadlineCheck(cluster.context, cluster.workload).requireFinished(0);
    }
}
