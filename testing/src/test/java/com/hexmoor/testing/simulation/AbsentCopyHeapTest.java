package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node has heap for about 8,200 accounts. The standby hosts both ledgers, and every other node one. */
class AbsentCopyHeapTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR");
    private static final String ACCOUNT_RATIO = "hexmoor_account_heap_ratio";
    private static final long SMALL_HEAP_BYTES = 4 << 20;
    private static final long LARGE_HEAP_BYTES = 256 << 20;
    private static final long FIRST_ACCOUNT = 4_000_000;
    private static final int BATCH_SIZE = 250;
    private static final Map<String, String> SNAPSHOT_SETTINGS = Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "200",
            "checkpoint_interval_millis", "1000",
            "history_segment_bytes", "65536",
            "relay_window_positions", "256",
            "snapshot_min_lag_bytes", "10000");

    private StartedCluster cluster;
    private SimulatedMachine standby;
    private long nextAccount = FIRST_ACCOUNT;

    AbsentCopyHeapTest() {
        startCluster(Map.of());
    }

    @Test
    void standbyThatIsDownLimitsTheOpeningsOfAllItsLedgers() {
        standby.crash();
        checkOpeningsFitTheStandby();
    }

    @Test
    void standbyThatIsDownLimitsOpeningsAfterAllRelaysRestart() {
        standby.crash();
        cluster.context
                .findMachines(node -> node.role() == Role.RELAY)
                .forEach(relay -> restartMachine(relay, relay.getMemoryBytes()));
        checkOpeningsFitTheStandby();
    }

    @Test
    void standbyThatIsDownLimitsOpeningsAfterEveryOtherNodeRestarts() {
        cluster.context.getScheduler().runFor(5 * SECOND);
        standby.crash();
        List<SimulatedMachine> others = cluster.context.findMachines(
                node -> node.index() != standby.getConfig().index());
        others.forEach(SimulatedMachine::crash);
        others.forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.context.getScheduler().runFor(20 * SECOND);
        checkOpeningsFitTheStandby();
    }

    @Test
    void inputStopsAtTheHeapsLimitAndResumesWithALargerHeap() {
        enlargeReplicaHeaps();
        standby.crash();
        assertThat(openAccounts(20_000)).allMatch(Result::isCommitted);

        startMachine(standby, SMALL_HEAP_BYTES);

        checkRefusalAndRecovery();
    }

    @Test
    void checkpointThatExceedsTheHeapIsNotLoaded() {
        enlargeReplicaHeaps();
        assertThat(openAccounts(20_000)).allMatch(Result::isCommitted);
        cluster.context.getScheduler().runFor(120 * SECOND);

        restartMachine(standby, SMALL_HEAP_BYTES);

        checkRefusalAndRecovery();
    }

    /** Version 1.0.0 has no account limit, so an upgraded node can hold more accounts than their share. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeServesAccountsAboveTheirShareOfTheHeap(boolean hasCheckpoint) {
        enlargeReplicaHeaps();
        if (!hasCheckpoint) {
            standby.crash();
        }
        assertThat(openAccounts(8000)).allMatch(Result::isCommitted);
        if (hasCheckpoint) {
            cluster.context.getScheduler().runFor(120 * SECOND);
            standby.crash();
        }

        startMachine(standby, SMALL_HEAP_BYTES);

        assertThat(standby.getStatus().ready()).isTrue();
        assertThat(standby.getRunningProcess().sumMetric(ACCOUNT_RATIO)).isBetween(1.9, 2.1);
    }

    @Test
    void openingsCommitWhileAnEmptiedNodeLoadsSnapshots() {
        startCluster(SNAPSHOT_SETTINGS);
        assertThat(openAccounts(3500)).allMatch(Result::isCommitted);
        // Only USD gets a history long enough for a snapshot, so EUR reports while it loads.
        for (int round = 0; round < 30; round++) {
            cluster.workload.submitOperations(
                    cluster.workload.getAdmin(),
                    Stream.<LedgerOperation>generate(() -> cluster.workload
                                    .getGenerator()
                                    .createPairTransfer(List.of("USD"), AccountUniverse.FUNDED_ACCOUNTS))
                            .limit(500)
                            .toList());
            cluster.requireFinished(10 * SECOND);
        }
        cluster.context.getScheduler().runFor(30 * SECOND);
        for (int rebuild = 0; rebuild < 3; rebuild++) {
            checkOpeningsDuringRebuild();
        }
    }

    private void checkOpeningsDuringRebuild() {
        standby.crash();
        standby.setDisk(new SimulatedDisk(new SplittableRandom(1)));
        standby.setTaskDelayNanos(2 * SECOND);
        standby.start(NodeFactory::createNode);

        for (int round = 0; round < 160; round++) {
            assertThat(openAccounts(1)).allMatch(Result::isCommitted);
        }

        assertThat(standby.getRunningProcess().sumMetric(ACCOUNT_RATIO)).isGreaterThan(0.8);
        assertThat(cluster.context.getCluster().getLogEvents())
                .anyMatch(event -> event.name().equals("snapshot_installed"));
    }

    @Test
    void ledgerThatLeavesAStoppedNodeFreesItsAccountHeap() {
        restartMachine(standby, LARGE_HEAP_BYTES);
        moveEurReplica("ledger-eur-0", "ledger-usd-0");
        assertThat(openAccounts(3500)).allMatch(Result::isCommitted);
        cluster.getMachine("ledger-usd-0").crash();

        moveEurReplica("ledger-usd-0", "ledger-eur-0");

        assertThat(openAccounts(3500)).allMatch(Result::isCommitted);
    }

    private void moveEurReplica(String sourceId, String targetId) {
        var operator = new Reconfiguration(cluster.context, cluster.workload, 1);
        operator.changeLayout(layout -> LayoutChanges.moveReplica(layout, "EUR", sourceId, targetId), () -> {});
        operator.requireFinished();
        cluster.context.getScheduler().runFor(5 * SECOND);
    }

    private void checkOpeningsFitTheStandby() {
        assertThat(openAccounts(6000).getLast().code())
                .as("the excess openings are forbidden")
                .isEqualTo(ResultCode.FORBIDDEN);

        startMachine(standby, SMALL_HEAP_BYTES);

        assertThat(standby.getStatus().ready()).isTrue();
        assertThat(standby.getRunningProcess().sumMetric(ACCOUNT_RATIO)).isBetween(1.0, 1.05);
    }

    private void checkRefusalAndRecovery() {
        double smallHeapRatio = standby.getRunningProcess().sumMetric(ACCOUNT_RATIO);
        NodeStatus smallHeapStatus = standby.getStatus();

        restartMachine(standby, LARGE_HEAP_BYTES);

        assertThat(standby.getStatus().ready()).isTrue();
        assertThat(cluster.context.getCluster().getLogEvents())
                .noneMatch(event -> event.name().equals("replica_rebuilding"));
        // All accounts would give 4.9, and 2.5 is the whole usable heap.
        assertThat(smallHeapRatio).as("the accounts fit in the heap").isLessThan(2.5);
        assertThat(smallHeapStatus.ready()).isFalse();
        assertThat(smallHeapStatus.problems()).anyMatch(problem -> problem.contains("heap_mebibytes"));
    }

    private void startCluster(Map<String, String> settings) {
        cluster = new StartedCluster(new Topology(LEDGERS, 2, 1, 1), settings, Link.MAX_MESSAGE_BYTES);
        standby = cluster.getMachine("standby-0");
    }

    private void enlargeReplicaHeaps() {
        cluster.context
                .findMachines(node -> !node.ledgers().isEmpty())
                .forEach(machine -> restartMachine(machine, LARGE_HEAP_BYTES));
    }

    private void restartMachine(SimulatedMachine machine, long heapBytes) {
        machine.crash();
        startMachine(machine, heapBytes);
    }

    private void startMachine(SimulatedMachine machine, long heapBytes) {
        machine.setMemoryBytes(heapBytes);
        machine.start(NodeFactory::createNode);
        cluster.context.getScheduler().runFor(20 * SECOND);
    }

    private List<Result> openAccounts(int countPerLedger) {
        var connection = new FrameConnection(
                cluster.context, cluster.getMachine("gateway-0").getConfig().index(), ClusterGenerator.ADMIN_TOKEN);
        var results = new ArrayList<Result>();
        long endAccount = nextAccount + countPerLedger;
        for (long first = nextAccount; first < endAccount; first += BATCH_SIZE) {
            for (String ledger : LEDGERS) {
                connection.submitItems(
                        LongStream.range(first, Math.min(endAccount, first + BATCH_SIZE))
                                .mapToObj(account ->
                                        new Connection.Item(new AccountOpening(ledger, account, 0, 0), results::add))
                                .toList(),
                        3000);
                cluster.context.getScheduler().runFor(SECOND / 2);
            }
        }
        nextAccount = endAccount;
        assertThat(results).hasSize(LEDGERS.size() * countPerLedger);
        return results;
    }
}
