package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.config.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each node has heap for about 8,200 accounts. The standby hosts both ledgers, and every other node one. */
class AbsentCopyHeapTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR");
    private static final String ACCOUNT_RATIO = "hexmoor_account_heap_ratio";
    private static final long SMALL_HEAP_BYTES = 4 << 20;
    private static final long LARGE_HEAP_BYTES = 256 << 20;
    private static final long FIRST_ACCOUNT = 4_000_000;
    private static final int BATCH_SIZE = 250;

    private final StartedCluster cluster =
            new StartedCluster(new Topology(LEDGERS, 2, 1, 1), Map.of(), Link.MAX_MESSAGE_BYTES);
    private final SimulatedMachine standby = cluster.getMachine("standby-0");

    @Test
    void standbyThatIsDownLimitsTheOpeningsOfAllItsLedgers() {
        standby.crash();
        checkOpeningsFitTheStandby();
    }

    @Test
    @ExpectedFailure("the excess openings are forbidden")
    void standbyThatIsDownLimitsOpeningsAfterAllRelaysRestart() {
        standby.crash();
        cluster.context
                .findMachines(node -> node.role() == Role.RELAY)
                .forEach(relay -> restartMachine(relay, relay.getMemoryBytes()));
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

        assertThat(standby.getStatus().problems()).anyMatch(problem -> problem.contains("cannot load its checkpoint"));
        checkRefusalAndRecovery();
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
        // All accounts would give 4.9. The limit of 1.25 is checked between slices.
        assertThat(standby.getRunningProcess().sumMetric(ACCOUNT_RATIO)).isLessThan(2.5);
        assertThat(standby.getStatus().ready()).isFalse();
        assertThat(standby.getStatus().problems()).anyMatch(problem -> problem.contains("heap_mebibytes"));

        restartMachine(standby, LARGE_HEAP_BYTES);

        assertThat(standby.getStatus().ready()).isTrue();
        assertThat(cluster.context.getCluster().getLogEvents())
                .noneMatch(event -> event.name().equals("replica_rebuilding"));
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
        for (long first = FIRST_ACCOUNT; first < FIRST_ACCOUNT + countPerLedger; first += BATCH_SIZE) {
            for (String ledger : LEDGERS) {
                connection.submitItems(
                        LongStream.range(first, first + BATCH_SIZE)
                                .mapToObj(account ->
                                        new Connection.Item(new AccountOpening(ledger, account, 0, 0), results::add))
                                .toList(),
                        3000);
                cluster.context.getScheduler().runFor(SECOND / 2);
            }
        }
        assertThat(results).hasSize(LEDGERS.size() * countPerLedger);
        return results;
    }
}
