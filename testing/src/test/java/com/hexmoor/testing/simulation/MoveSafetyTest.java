package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move ends with one complete, serving replica in its zone. */
class MoveSafetyTest {
    private static final long RESERVE_BYTES = 8 << 20;

    private final StartedCluster cluster = new StartedCluster(Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "200",
            "checkpoint_interval_millis", "1000",
            "history_fetch_bytes", "4000",
            "history_segment_bytes", "4096",
            "relay_window_positions", "256",
            "replica_disk_reserve_bytes", Long.toString(RESERVE_BYTES),
            "snapshot_min_lag_bytes", "10000"));
    private final Reconfiguration operator = new Reconfiguration(cluster.context, cluster.workload, 1);
    private final SimulatedMachine source = cluster.getMachine("ledger-usd-0");
    private final SimulatedMachine target = cluster.getMachine("ledger-eur-0");

    @Test
    void sourceStaysWhileTheTargetIsBelowItsDiskReserve() {
        target.getDisk().setCapacityBytes(RESERVE_BYTES);
        startMove();
        cluster.context.getScheduler().runFor(20 * SECOND);
        assertThat(source.getStatus().replicas()).hasSize(1);

        target.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        operator.requireFinished();
    }

    @Test
    void targetWithoutAnArchiveGetsTheWholeHistory() {
        for (int round = 0; round < 30; round++) {
            cluster.submitTransfers(100);
            cluster.requireFinished(10 * SECOND);
        }
        cluster.context.getScheduler().runFor(30 * SECOND);
        List<String> expectedNames = listSegmentNames(source);
        ClusterConfig file = target.getFileConfig();
        target.crash();
        target.setFileConfig(file.withSettings(file.settings().withOverrides(Map.of("archive_url", ""))));
        target.start(NodeFactory::createNode);

        startMove();
        operator.requireFinished();
        cluster.context.getScheduler().runFor(5 * SECOND);
        assertThat(listSegmentNames(target)).hasSizeGreaterThan(10).containsAll(expectedNames);
    }

    /** Without the current file, the source opens its replica, and then learns of the move. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppedSourceDeletesItsReplicaOnceAllVotersAreReady(boolean hasCurrentLayout) {
        cluster.submitTransfers(500);
        cluster.requireFinished(10 * SECOND);
        cluster.context.getScheduler().runFor(5 * SECOND);
        source.crash();
        startMove();
        operator.requireFinished();

        cluster.getMachine("ledger-usd-1").crash();
        if (hasCurrentLayout) {
            source.getDisk().listPaths().stream()
                    .filter(path -> path.startsWith("layout/"))
                    .forEach(source.getDisk()::loseFile);
            source.setFileConfig(cluster.context.getCluster().getConfig());
        }
        source.start(NodeFactory::createNode);
        cluster.context.getScheduler().runFor(10 * SECOND);
        assertThat(listSegmentNames(source)).isNotEmpty();

        cluster.getMachine("ledger-usd-1").start(NodeFactory::createNode);
        cluster.context.getScheduler().runFor(10 * SECOND);
        assertThat(source.getDisk().listPaths())
                .noneMatch(path -> path.contains("USD") && source.getDisk().getSize(path) > 0);
    }

    @Test
    void newLeaderKeepsTheSourceOfAStoppedTarget() {
        SimulatedMachine leader = cluster.context.getCluster().getMachines().stream()
                .filter(machine -> machine.getStatus().leader())
                .findFirst()
                .orElseThrow();
        // Only the followers receive the target's reports.
        cluster.context
                .getCluster()
                .getNetwork()
                .block(target.getConfig().index(), leader.getConfig().index());
        startMove();
        cluster.context.getScheduler().runFor(15 * SECOND);
        target.crash();
        cluster.context.getScheduler().runFor(20 * SECOND);
        assertThat(source.getStatus().replicas()).as("before the election").hasSize(1);

        leader.crash();
        cluster.context.getScheduler().runFor(20 * SECOND);
        assertThat(source.getStatus().replicas()).as("after the election").hasSize(1);

        cluster.context.getCluster().getNetwork().heal();
        target.start(NodeFactory::createNode);
        operator.requireFinished();
    }

    private void startMove() {
        operator.changeLayout(
                layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "ledger-eur-0"), () -> {});
    }

    private static List<String> listSegmentNames(SimulatedMachine machine) {
        return machine.getDisk().listPaths().stream()
                .filter(path -> path.contains("USD/history") && path.endsWith(".segment"))
                .map(path -> path.substring(path.lastIndexOf('/')))
                .toList();
    }
}
