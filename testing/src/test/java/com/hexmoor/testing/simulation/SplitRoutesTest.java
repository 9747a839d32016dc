package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The USD replicas compute different relay routes, because the cluster.toml of ledger-usd-1 differs. */
class SplitRoutesTest {
    @Test
    void twoReplicasWithDifferentSettingsAreAMajority() {
        var cluster = new StartedCluster(1, Map.of("relay_direct_nodes", "0"));
        SimulatedMachine changed = cluster.getMachine("ledger-usd-1");
        restartMachine(
                cluster,
                changed,
                changed.getFileConfig().withSettings(new Settings(Map.of("relay_direct_nodes", "2"))));
        requireCommitWithoutFirstReplica(cluster);
    }

    @Test
    void replicaWithAFullDiskDoesNotHideTheMajority() {
        var cluster = new StartedCluster(1, Map.of("relay_direct_nodes", "0"));
        SimulatedMachine changed = cluster.getMachine("ledger-usd-1");
        restartMachine(
                cluster,
                changed,
                changed.getFileConfig().withSettings(new Settings(Map.of("relay_direct_nodes", "2"))));
        SimulatedMachine full = cluster.getMachine("ledger-usd-0");
        full.getDisk().setCapacityBytes(full.getDisk().getUsedBytes() + (1 << 20));
        cluster.context.getScheduler().runFor(3 * SECOND);
        assertThat(full.getStatus().ready()).isFalse();

        cluster.submitTransfers(20);
        cluster.requireFinished(SECOND);
    }

    /** In each zone, `replace` has moved the USD node to the host of a leaf. */
    @Test
    void twoReplicasWithDifferentHostsAreAMajority() {
        var cluster = new StartedCluster(1, Map.of());
        for (SimulatedMachine machine :
                cluster.context.findMachines(node -> !node.id().equals("ledger-usd-1"))) {
            ClusterConfig config = machine.getFileConfig();
            restartMachine(
                    cluster,
                    machine,
                    config.withNodes(config.nodes().stream()
                            .map(node -> node.id().matches("ledger-usd-.|relay-[345]")
                                    ? node.withAddress("host-" + node.zone(), node.port())
                                    : node)
                            .toList()));
        }
        requireCommitWithoutFirstReplica(cluster);
    }

    /** A stale address of a leaf is unreachable, so the node uses a substitute and its siblings do not. */
    @Test
    void twoReplicasOnDifferentLeavesAreAMajority() {
        var cluster = new StartedCluster(2, Map.of("relay_direct_nodes", "0"));
        int staleIndex = cluster.getMachine("ledger-usd-1").getConfig().index();
        for (String leaf : List.of("relay-3", "relay-4", "relay-5")) {
            int leafIndex = cluster.getMachine(leaf).getConfig().index();
            cluster.context.getCluster().getNetwork().block(staleIndex, leafIndex);
            cluster.context.getCluster().getNetwork().block(leafIndex, staleIndex);
        }
        requireCommitWithoutFirstReplica(cluster);
        assertThat(isRootSlicing(cluster)).isTrue();

        cluster.context.getCluster().getNetwork().heal();
        cluster.context.getScheduler().runFor(10 * SECOND);
        assertThat(isRootSlicing(cluster)).isFalse();
    }

    private static boolean isRootSlicing(StartedCluster cluster) {
        cluster.context.getScheduler().runFor(2 * SECOND);
        cluster.submitTransfers(20);
        cluster.requireFinished(SECOND);
        return cluster.getMachine("relay-0").getRunningProcess().sumMetric("hexmoor_relay_ledgers") > 0;
    }

    private static void restartMachine(StartedCluster cluster, SimulatedMachine machine, ClusterConfig config) {
        machine.crash();
        machine.setFileConfig(config);
        machine.start(NodeFactory::createNode);
        cluster.context.getScheduler().runFor(3 * SECOND);
    }

    private static void requireCommitWithoutFirstReplica(StartedCluster cluster) {
        cluster.getMachine("ledger-usd-0").crash();
        cluster.context.getScheduler().runFor(3 * SECOND);
        cluster.submitTransfers(20);
        cluster.requireFinished(SECOND);
    }
}
