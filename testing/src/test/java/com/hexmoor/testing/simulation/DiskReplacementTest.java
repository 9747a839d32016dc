package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The runbook for lost disks, followed as fast as it allows: the next disk goes once the previous node is ready. */
class DiskReplacementTest {
    private final StartedCluster cluster = new StartedCluster(
            Map.of("log_segment_bytes", "4096", "log_lagging_bytes", "0", "history_fetch_bytes", "2000"));

    /** The relay still has every batch, so it feeds the empty replica from position 0 at once. */
    @Test
    void replicaFedByARelayIsDurableWhenItIsReady() {
        commitWithoutThirdReplica();
        replaceTwoDisks();
    }

    @Test
    void replicaFedByASiblingIsDurableWhenItIsReady() {
        commitWithoutThirdReplica();
        restartRelays();
        replaceTwoDisks();
    }

    @Test
    void emptyReplicaCountsTowardNoMajority() {
        commitWithoutThirdReplica();
        restartRelays();
        SimulatedMachine empty = cluster.getMachine("ledger-usd-0");
        cluster.context
                .getCluster()
                .getNetwork()
                .block(
                        empty.getConfig().index(),
                        cluster.getMachine("ledger-usd-1").getConfig().index());
        restartWithEmptyDisk(empty);
        cluster.context.getScheduler().runFor(20 * SECOND);
        long position = cluster.getDecidedPosition();

        cluster.submitTransfers(1);
        cluster.context.getScheduler().runFor(5 * SECOND);

        assertThat(cluster.getMachine("sequencer-0").getStatus().position()).isEqualTo(position);
        assertThat(cluster.getMachine("gateway-0")
                        .getRunningProcess()
                        .readMetrics()
                        .get("hexmoor_gateway_operation_errors_total[code, ledger_unavailable]"))
                .isPositive();
    }

    private void commitWithoutThirdReplica() {
        cluster.getMachine("ledger-usd-2").crash();
        for (int round = 0; round < 20; round++) {
            cluster.submitTransfers(50);
            cluster.requireFinished(10 * SECOND);
        }
        cluster.context.getScheduler().runFor(5 * SECOND);
        assertThat(cluster.getMachine("sequencer-0").getDisk().listPaths())
                .doesNotContain("log/segment-000000000000000001");
    }

    private void replaceTwoDisks() {
        SimulatedMachine first = cluster.getMachine("ledger-usd-0");
        restartWithEmptyDisk(first);
        cluster.context.getScheduler().runFor(MILLISECOND);
        cluster.context.requireProgress(
                "an empty replica recovers",
                60 * SECOND,
                () -> first.getStatus().ready(),
                () -> "");
        first.losePower();
        restartWithEmptyDisk(cluster.getMachine("ledger-usd-1"));
        restartRelays();
        first.start(NodeFactory::createNode);
        cluster.getMachine("ledger-usd-2").start(NodeFactory::createNode);

        new FinalAudit(cluster.context, cluster.workload.getAdmin()).auditCluster();
    }

    private void restartRelays() {
        for (SimulatedMachine relay : cluster.context.findMachines(node -> node.role() == Role.RELAY)) {
            relay.crash();
            relay.start(NodeFactory::createNode);
        }
        cluster.context.getScheduler().runFor(2 * SECOND);
    }

    private void restartWithEmptyDisk(SimulatedMachine machine) {
        machine.losePower();
        machine.setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
        machine.start(NodeFactory::createNode);
    }
}
