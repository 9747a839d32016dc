package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RepairChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerChange;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Automatic repair in a cluster of two ledgers with one standby each, and a delay of 20 s. */
class RepairTest {
    private static final int DELAY_SECONDS = 20;
    private static final Topology TOPOLOGY = new Topology(List.of("USD", "EUR"), 2, 3, 1, 0);

    private DamageCluster cluster;

    @ParameterizedTest
    @ValueSource(strings = {"ledger-usd-1", "standby-0", "relay-1", "gateway-1", "sequencer-0", "sequencer-1"})
    void deadMachineIsReplacedAfterTheDelayAndFencedOnItsReturn(String id) {
        startCluster(TOPOLOGY.withSparesPerZone(1));
        SimulatedMachine dead = cluster.started.getMachine(id);
        NodeConfig original = dead.getConfig();
        dead.losePower();
        runWithTraffic(DELAY_SECONDS - 2);
        assertThat(getLayout().version()).isZero();

        waitForLayout(2 + 15, layout -> layout.isIdle(original.index()) && isRedundant(layout));
        NodeConfig substitute =
                cluster.started.getMachine("spare-" + original.zone()).getConfig();
        assertThat(substitute.role()).isEqualTo(original.role());
        assertThat(substitute.ledgers()).isEqualTo(original.ledgers());

        Layout repaired = getLayout();
        dead.start(NodeFactory::createNode);
        runWithTraffic(DELAY_SECONDS - 2);
        assertThat(getLayout()).isEqualTo(repaired);
        assertThat(!dead.isActive() || dead.getStatus().position() == 0)
                .as("it follows no log")
                .isTrue();
        runWithTraffic(10);
        assertThat(getLayout().isIdle(original.index()))
                .as("only a gateway gets its work back")
                .isEqualTo(original.role() != Role.GATEWAY);
        cluster.auditCluster();
    }

    @Test
    void replicaMovesToFreeCapacityWithoutASpare() {
        startCluster(TOPOLOGY);
        SimulatedMachine dead = cluster.started.getMachine("ledger-usd-1");
        dead.losePower();
        waitForLayout(
                DELAY_SECONDS + 15, layout -> layout.isIdle(dead.getConfig().index()));
        assertThat(getLayout().getNode("ledger-eur-1").ledgers()).containsExactly(0, 1);
        dead.start(NodeFactory::createNode);
        cluster.auditCluster();
    }

    @Test
    void leafBecomesTheRootWithoutASpare() {
        startCluster(new Topology(List.of("USD", "EUR"), 2, 3, 0, 2));
        cluster.started.getMachine("relay-1").losePower();
        waitForLayout(
                DELAY_SECONDS + 15, layout -> layout.getRootRelay(1).id().equals("relay-4") && isRedundant(layout));
        cluster.started.getMachine("relay-0").losePower();
        runWithTraffic(3);
        assertThat(cluster.findEvents(cluster.started.getMachine("relay-2"), "root_isolated"))
                .isEmpty();
        restartMachines();
        cluster.auditCluster();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sequencer-0", "relay-1", "gateway-0", "ledger-usd-0"})
    void lostSiteIsRebuiltElsewhereSurvivesAnotherFailureAndGetsItsSlotsBack(String secondId) {
        startCluster(TOPOLOGY.withSparesPerZone(3));
        findMachines(node -> node.site() == 2).forEach(SimulatedMachine::losePower);
        waitForLayout(DELAY_SECONDS + 15, this::isRedundant);
        assertThat(findWorkingNodes().stream().filter(node -> node.zone() == 2)).hasSize(5);
        assertThat(findLeader().getStatus().warnings())
                .anyMatch(warning -> warning.contains("has a majority of the sequencers"));

        SimulatedMachine second = cluster.started.getMachine(secondId);
        second.crash();
        cluster.started.submitTransfers(1);
        cluster.started.requireFinished(SECOND);
        runWithTraffic(2);

        restartMachines();
        runWithTraffic(DELAY_SECONDS - 2);
        assertThat(findWorkingNodes()).noneMatch(node -> node.site() == 2);
        waitForLayout(
                2 + 20,
                layout -> isRedundant(layout)
                        && findWorkingNodes().stream().allMatch(node -> node.site() == node.zone()));
        assertThat(getLayout().getNode("ledger-usd-2").ledgers()).containsExactly(0);
        assertThat(getLayout().getRootRelay(2).id()).isEqualTo("relay-2");
        cluster.auditCluster();
    }

    @Test
    void siteWithAMajorityOfTheSequencersAcknowledgesNothingAloneAndItsLossLosesNothing() {
        startCluster(TOPOLOGY.withSparesPerZone(1));
        findMachines(node -> node.site() == 1 || node.id().equals("spare-2")).forEach(SimulatedMachine::losePower);
        waitForLayout(
                DELAY_SECONDS + 15,
                layout -> layout.findVoters().contains(layout.getNode("spare-0"))
                        && layout.sequencerChange().equals(SequencerChange.NONE));
        changeLayout(layout -> RepairChanges.setPaused(layout, true));
        findMachines(node -> node.site() == 1).forEach(machine -> machine.start(NodeFactory::createNode));
        runWithTraffic(5);
        assertThat(findLeader().getRunningProcess().sumMetric("hexmoor_raft_tolerated_failures"))
                .isZero();

        SimulatedMachine survivor = cluster.started.getMachine("sequencer-2");
        survivor.crash();
        int callCount = cluster.started.workload.getCalls().size();
        cluster.started.submitTransfers(10);
        cluster.runFor(3);
        assertThat(cluster.started.workload.getCalls().stream().skip(callCount))
                .noneMatch(SimulatedClient.Call::isFinished);

        findMachines(node -> node.site() == 0).forEach(cluster::restartWithEmptyDisk);
        restartMachines();
        cluster.runFor(5);
        LostMajorityTest.acceptDataLoss(survivor);
        cluster.started.requireFinished(30 * SECOND);
        cluster.auditCluster();
    }

    @Test
    void standbyKeepsALedgerAvailableWithAZoneAndAnotherReplicaDown() {
        startCluster(TOPOLOGY);
        findMachines(node -> node.site() == 2 || node.id().equals("ledger-usd-0"))
                .forEach(SimulatedMachine::losePower);
        cluster.runFor(5);
        runWithTraffic(5);
        restartMachines();
        cluster.auditCluster();
    }

    @Test
    void ledgerThatHasLostEveryDiskIsRebuiltAtOnceFromTheArchiveAndTheLog() {
        cluster = new DamageCluster(
                TOPOLOGY.withSparesPerZone(1),
                Map.of(
                        "archive_url",
                        "file:archive",
                        "archive_interval_millis",
                        "500",
                        "log_lagging_bytes",
                        "1000000"));
        cluster.commitTransfers("USD", 2000);
        cluster.commitTransfers("EUR", 2000);
        cluster.started.submitTransfers(50);
        cluster.started.requireFinished(SECOND);
        List<SimulatedMachine> lost = findMachines(node -> node.ledgers().contains(0));
        for (SimulatedMachine machine : lost) {
            machine.losePower();
            machine.setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
        }
        cluster.runFor(2);
        cluster.started.submitTransfers(50);
        cluster.started.requireFinished(30 * SECOND);
        restartMachines();
        cluster.auditCluster();
    }

    @Test
    void flappingNodeIsNotReplaced() {
        startCluster(TOPOLOGY.withSparesPerZone(1));
        SimulatedMachine flapping = cluster.started.getMachine("ledger-usd-1");
        for (int round = 0; round < 4; round++) {
            flapping.crash();
            cluster.runFor(DELAY_SECONDS - 4);
            flapping.start(NodeFactory::createNode);
            cluster.runFor(2);
        }
        assertThat(getLayout().version()).isZero();
    }

    @Test
    void nodeThatOnlyTheLeaderCannotReachIsNotReplaced() {
        startCluster(TOPOLOGY.withSparesPerZone(1));
        int leader = findLeader().getConfig().index();
        int node = getLayout().getNode("ledger-usd-1").index();
        cluster.context.getCluster().getNetwork().block(node, leader);
        cluster.context.getCluster().getNetwork().block(leader, node);
        runWithTraffic(2 * DELAY_SECONDS);
        assertThat(getLayout().version()).isZero();
    }

    @Test
    void sequencersWithoutAMajorityCountNoSilence() {
        startCluster(TOPOLOGY.withSparesPerZone(1));
        int leaderSite = findLeader().getConfig().site();
        findMachines(node -> node.site() != leaderSite).forEach(SimulatedMachine::losePower);
        cluster.runFor(3 * DELAY_SECONDS);
        findMachines(node -> node.site() != leaderSite && node.role() == Role.SEQUENCER)
                .forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.runFor(3);
        restartMachines();
        runWithTraffic(5);
        assertThat(getLayout().version()).isZero();
    }

    @Test
    void pausedRepairWaitsForItsResumption() {
        startCluster(TOPOLOGY.withSparesPerZone(1));
        changeLayout(layout -> RepairChanges.setPaused(layout, true));
        SimulatedMachine dead = cluster.started.getMachine("ledger-usd-1");
        dead.losePower();
        cluster.runFor(2 * DELAY_SECONDS);
        assertThat(getLayout().version()).isOne();
        assertThat(findLeader().getStatus().warnings()).anyMatch(warning -> warning.startsWith("Repair is paused"));

        changeLayout(layout -> RepairChanges.setPaused(layout, false));
        waitForLayout(15, layout -> layout.isIdle(dead.getConfig().index()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ledger-usd-1", "standby-0", "relay-1", "gateway-1", "sequencer-0", "sequencer-1"})
    void drainedNodeLosesItsWork(String id) {
        startCluster(TOPOLOGY.withSparesPerZone(1));
        int index = getLayout().getNode(id).index();
        changeLayout(layout -> RepairChanges.drainNode(layout, id));
        waitForLayout(15, layout -> layout.isIdle(index) && isRedundant(layout));
        cluster.auditCluster();
    }

    @Test
    void substituteThatDiesIsReplacedToo() {
        startCluster(TOPOLOGY.withSparesPerZone(2));
        SimulatedMachine dead = cluster.started.getMachine("ledger-usd-1");
        dead.losePower();
        cluster.waitUntil("a move starts", () -> !getLayout().moves().isEmpty());
        cluster.started.getMachine("spare-1").losePower();
        waitForLayout(
                DELAY_SECONDS + 15, layout -> layout.isIdle(dead.getConfig().index()));
        assertThat(getLayout().getNode("spare-4").ledgers()).containsExactly(0);
        restartMachines();
        cluster.auditCluster();
    }

    @Test
    void substituteOnAnEmptyDiskIsNotReadyAsASpare() {
        startCluster(TOPOLOGY.withSparesPerZone(1));
        changeLayout(layout -> RepairChanges.drainNode(layout, "ledger-usd-1"));
        waitForLayout(15, layout -> layout.getNode("ledger-usd-1").ledgers().isEmpty());
        SimulatedMachine substitute = cluster.started.getMachine("spare-1");
        cluster.restartWithEmptyDisk(substitute);
        cluster.waitUntil(
                "it is ready",
                () -> substitute.isActive() && substitute.getStatus().ready());
        assertThat(substitute.getStatus().replicas()).hasSize(1);
    }

    @Test
    void leaderNamesANodeThatNothingCanReplace() {
        startCluster(TOPOLOGY);
        cluster.started.getMachine("relay-1").losePower();
        cluster.runFor(DELAY_SECONDS + 5);
        assertThat(findLeader().getStatus().warnings())
                .anyMatch(warning -> warning.startsWith("No node can take the work of relay-1"));
        assertThat(findLeader().getRunningProcess().sumMetric("hexmoor_repair_blocked_nodes"))
                .isOne();
    }

    @Test
    void drainOfAllRootsRestartsOneAtATime() {
        startCluster(new Topology(List.of("USD", "EUR"), 2, 3, 0, 1));
        List<SimulatedMachine> leaves = findMachines(node -> node.id().matches("relay-[345]"));
        leaves.forEach(leaf -> leaf.setRestartHandler(
                () -> cluster.context.getScheduler().schedule(SECOND, () -> leaf.start(NodeFactory::createNode))));
        changeLayout(layout -> {
            Layout drained = layout;
            for (int zone = 0; zone < 3; zone++) {
                drained = RepairChanges.drainNode(drained, "relay-" + zone);
            }
            return drained.withVersion(Math.min(drained.version(), layout.version() + 1));
        });

        boolean hasFewerThanTwoRoots = cluster.context
                .getScheduler()
                .runUntil(
                        () -> Stream.of(0, 1, 2)
                                        .map(getLayout()::getRootRelay)
                                        .filter(root -> cluster.started
                                                .getMachine(root.id())
                                                .isActive())
                                        .count()
                                < 2,
                        15 * SECOND);

        assertThat(hasFewerThanTwoRoots).isFalse();
        assertThat(getLayout().findNodes(Role.RELAY))
                .extracting(NodeConfig::id)
                .containsExactly("relay-3", "relay-4", "relay-5");
        cluster.auditCluster();
    }

    private void startCluster(Topology topology) {
        cluster = new DamageCluster(topology, Map.of("repair_delay_millis", DELAY_SECONDS + "000"));
        cluster.commitTransfers("USD", 200);
    }

    private Layout getLayout() {
        return cluster.context.getCluster().getConfig().layout();
    }

    private void changeLayout(UnaryOperator<Layout> change) {
        var operator = new Reconfiguration(cluster.context, cluster.started.workload, 1);
        operator.changeLayout(change, () -> {});
        operator.requireFinished();
    }

    private List<SimulatedMachine> findMachines(Predicate<NodeConfig> filter) {
        return cluster.context.findMachines(filter);
    }

    private SimulatedMachine findLeader() {
        return findMachines(_ -> true).stream()
                .filter(machine -> machine.isActive() && machine.getStatus().leader())
                .findFirst()
                .orElseThrow();
    }

    private List<NodeConfig> findWorkingNodes() {
        return getLayout().nodes().stream()
                .filter(node -> !getLayout().isIdle(node.index()))
                .toList();
    }

    /** Returns whether no change is pending, and every node with work is ready in its role. */
    private boolean isRedundant(Layout layout) {
        return layout.moves().isEmpty()
                && layout.sequencerChange().equals(SequencerChange.NONE)
                && findWorkingNodes().stream()
                        .map(node -> cluster.context.getCluster().getMachine(node.index()))
                        .allMatch(machine -> machine.isActive()
                                && machine.getStatus().ready()
                                && machine.getStatus().position() > 0);
    }

    private void restartMachines() {
        findMachines(_ -> true).stream()
                .filter(machine -> machine.getProcess() == null)
                .forEach(machine -> machine.start(NodeFactory::createNode));
    }

    private void waitForLayout(int timeoutSeconds, Predicate<Layout> condition) {
        long deadlineNanos = cluster.context.getScheduler().getNowNanos() + timeoutSeconds * SECOND;
        while (!condition.test(getLayout())) {
            if (cluster.context.getScheduler().getNowNanos() >= deadlineNanos) {
                throw cluster.context.createViolation(
                        "the repair ends in time", getLayout().toString());
            }
            runWithTraffic(1);
        }
    }

    /** Submits an FX transfer every 250 ms, and requires all of them to finish. */
    private void runWithTraffic(int seconds) {
        Scheduler scheduler = cluster.context.getScheduler();
        for (int count = 0; count < 4 * seconds; count++) {
            cluster.started.submitTransfers(1);
            scheduler.runFor(250 * MILLISECOND);
        }
        cluster.started.requireFinished(5 * SECOND);
    }
}
