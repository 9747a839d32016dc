package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ReconfigurationTest {
    private final StartedCluster cluster = new StartedCluster(Map.of("log_segment_bytes", "1000"));
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final Reconfiguration operator = new Reconfiguration(cluster.context, cluster.workload, 1);

    @Test
    void clusterGrowsUnderLoadWithoutDelayingTransfers() {
        int firstCall = cluster.workload.getCalls().size();
        for (long delayMillis = 0; delayMillis < 40_000; delayMillis += 20) {
            scheduler.schedule(delayMillis * MILLISECOND, () -> cluster.submitTransfers(1));
        }
        addNode("new-relay", Role.RELAY, 1);
        addNode("new-gateway", Role.GATEWAY, 1);
        for (int zone = 0; zone < ClusterConfig.ZONE_COUNT; zone++) {
            String sourceId = "ledger-usd-" + zone;
            String targetId = "new-" + zone;
            addNode(targetId, Role.LEDGER, zone);
            changeLayout(layout -> LayoutChanges.moveReplica(layout, "USD", sourceId, targetId));
            changeLayout(layout -> LayoutChanges.removeNode(layout, sourceId));
        }
        changeLayout(layout -> LayoutChanges.addLedger(layout, "CHF", List.of()));
        changeLayout(layout -> LayoutChanges.removeNode(layout, "new-relay"));
        scheduler.runFor(40 * SECOND);
        operator.useLedger("CHF");
        cluster.requireFinished(SECOND);

        assertThat(getLayout().version()).isEqualTo(16);
        assertThat(cluster.workload.getCalls().stream().skip(firstCall)).allSatisfy(call -> {
            assertThat(call.getLastResult().isCommitted()).isTrue();
            assertThat(call.getFinishNanos() - call.getStartNanos()).isLessThan(50 * MILLISECOND);
        });
        new FinalAudit(cluster.context, cluster.workload.getAdmin()).auditCluster();
    }

    @Test
    void sourceKeepsItsFilesUntilTheTargetIsDurable() {
        cluster.submitTransfers(100);
        SimulatedMachine source = cluster.getMachine("ledger-usd-0");
        cluster.getMachine("ledger-eur-0").pause();
        operator.changeLayout(
                layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "ledger-eur-0"), () -> {});
        scheduler.runFor(20 * SECOND);

        assertThat(source.getStatus().replicas()).hasSize(1);
        assertThat(source.getDisk().listPaths()).anyMatch(path -> path.contains("USD/history"));
        assertThat(cluster.getMachine("sequencer-0").getStatus().problems())
                .anyMatch(problem -> problem.startsWith("USD is moving from ledger-usd-0 to ledger-eur-0"));

        cluster.getMachine("ledger-eur-0").resume();
        operator.requireFinished();
        scheduler.runFor(5 * SECOND);
        assertThat(source.getStatus().replicas()).isEmpty();
        assertThat(source.getDisk().listPaths())
                .noneMatch(path -> path.contains("USD") && source.getDisk().getSize(path) > 0);
    }

    @Test
    void wipedNodeIsNotReadyBeforeItKnowsItsLedgers() {
        addNode("new", Role.LEDGER, 0);
        SimulatedMachine machine = cluster.getMachine("new");
        assertThat(machine.getStatus().ready()).isTrue();
        changeLayout(layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "new"));

        // Its cluster.toml still lists it without ledgers.
        machine.crash();
        machine.setDisk(new SimulatedDisk(scheduler.getRandom()));
        machine.start(NodeFactory::createNode);

        assertThat(scheduler.runUntil(() -> machine.getStatus().ready(), 30 * SECOND))
                .isTrue();
        assertThat(machine.getStatus().replicas()).hasSize(1);
    }

    private void addNode(String id, Role role, int zone) {
        changeLayout(layout -> LayoutChanges.addNode(layout, id, role, zone, id, 7400));
        scheduler.runFor(3 * SECOND);
    }

    private void changeLayout(UnaryOperator<Layout> change) {
        operator.changeLayout(change, () -> {});
        operator.requireFinished();
    }

    private Layout getLayout() {
        return cluster.context.getCluster().getConfig().layout();
    }
}
