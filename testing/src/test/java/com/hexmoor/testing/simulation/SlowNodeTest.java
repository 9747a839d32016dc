package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are on the simulated clock. */
class SlowNodeTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void leaderThatNoGatewayReachesHandsOverOnce(int sequencerCount) {
        var cluster = new SequencerCluster(sequencerCount);
        int leader = cluster.getLeader().getConfig().index();
        for (NodeConfig gateway : cluster.context.getCluster().getConfig().findNodes(Role.GATEWAY)) {
            cluster.network.block(gateway.index(), leader);
            cluster.network.block(leader, gateway.index());
        }

        cluster.requireCommit(3 * SECOND);
        cluster.runTraffic(5 * SECOND);
        assertThat(cluster.countEvents("leader_slow")).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void leaderWithAFifthOfItsCpuHandsOverAndIsNamed(int sequencerCount) {
        var cluster = new SequencerCluster(sequencerCount, Map.of("election_timeout_millis", "200"));
        SimulatedMachine leader = cluster.getLeader();

        runThrottled(cluster, leader, 2 * SECOND);
        assertThat(cluster.getLeader()).isNotEqualTo(leader);
        runThrottled(cluster, leader, 12 * SECOND);

        assertThat(cluster.countEvents("leader_slow")).isOne();
        assertThat(listSlowNodes(cluster)).containsOnly(leader.getConfig().id());
    }

    @ParameterizedTest
    @ValueSource(strings = {"ledger-0-1", "relay-1", "gateway-1"})
    void otherSlowNodeIsNamedUntilItRecovers(String nodeId) {
        var cluster = new SequencerCluster(3);

        runThrottled(cluster, cluster.started.getMachine(nodeId), 12 * SECOND);
        assertThat(listSlowNodes(cluster)).containsOnly(nodeId);
        cluster.scheduler.runFor(12 * SECOND);

        assertThat(listSlowNodes(cluster)).isEmpty();
        assertThat(cluster.countEvents("leader_slow")).isZero();
    }

    @Test
    void gatewayThatStaysSlowCausesNoHandover() {
        var cluster = new SequencerCluster(5);
        cluster.started.getMachine("gateway-2").crash();

        runThrottled(cluster, cluster.started.getMachine("gateway-1"), 30 * SECOND);

        assertThat(cluster.countEvents("leader_slow")).isZero();
    }

    @Test
    void leaderWithSlowLinksToTheGatewaysHandsOver() {
        var cluster = new SequencerCluster(3);
        SimulatedMachine leader = cluster.getLeader();
        for (NodeConfig gateway : cluster.context.getCluster().getConfig().findNodes(Role.GATEWAY)) {
            cluster.network.setRouteDelayNanos(
                    gateway.index(), leader.getConfig().index(), 50 * MILLISECOND);
        }

        cluster.runTraffic(3 * SECOND);

        assertThat(cluster.getLeader()).isNotEqualTo(leader);
    }

    @Test
    void failedGatewayCausesNoHandover() {
        var cluster = new SequencerCluster(3);
        SimulatedMachine gateway = cluster.started.getMachine("gateway-1");
        for (int cycle = 0; cycle < 5; cycle++) {
            gateway.pause();
            cluster.runTraffic(1300 * MILLISECOND);
            cluster.restartMachine(gateway);
            cluster.runTraffic(700 * MILLISECOND);
        }

        assertThat(cluster.countEvents("leader_slow")).isZero();
    }

    @Test
    void loadThatSlowsAnyLeaderCausesOneHandoverOfEach() {
        var cluster = new SequencerCluster(3);
        for (int step = 0; step < 200; step++) {
            for (SimulatedMachine machine : cluster.listVoters()) {
                cluster.network.setExtraLatencyNanos(
                        machine.getConfig().index(), machine.getStatus().leader() ? 10 * MILLISECOND : 0);
            }
            cluster.runTraffic(100 * MILLISECOND);
        }

        assertThat(cluster.countEvents("leader_slow")).isBetween(1L, 3L);
    }

    /** Runs traffic for durationNanos, while machine runs for 20 ms of each 100 ms. */
    private static void runThrottled(SequencerCluster cluster, SimulatedMachine machine, long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += 100 * MILLISECOND) {
            machine.pause();
            cluster.runTraffic(80 * MILLISECOND);
            machine.resume();
            cluster.runTraffic(20 * MILLISECOND);
        }
    }

    private static List<String> listSlowNodes(SequencerCluster cluster) {
        return cluster.listVoters().stream()
                .flatMap(machine -> machine.getStatus().warnings().stream())
                .filter(warning -> warning.contains(" is slow: "))
                .map(warning -> warning.substring(0, warning.indexOf(' ')))
                .toList();
    }
}
