package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StoppedCopyTest {
    private final StartedCluster cluster = new StartedCluster(Map.of());
    private final SimulatedMachine stopped = cluster.getMachine("ledger-usd-1");

    /** The stopped replica has the smallest heap of USD, and EUR's nodes each have room for about 8,200 accounts. */
    @Test
    void copyThatReportsButDoesNotExecuteStopsNoOpenings() {
        enlargeSiblings();
        fillDisk();
        requireOpenings("EUR", 5_000_000, 7, 1000);
    }

    /** The stopped replica has room for fewer accounts than one batch, and must hold all of them when it continues. */
    @Test
    void nearlyFullCopyThatHasStoppedAdmitsOpeningsUpToItsQuota() {
        enlargeSiblings();
        for (long firstAccount = 6_000_000;
                stopped.getRunningProcess().sumMetric("hexmoor_account_heap_ratio") < 0.98;
                firstAccount += 50) {
            requireOpenings("USD", firstAccount, 1, 50);
        }
        fillDisk();
        var results = new ArrayList<Result>();
        new FrameConnection(
                        cluster.context,
                        cluster.getMachine("gateway-0").getConfig().index(),
                        ClusterGenerator.ADMIN_TOKEN)
                .submitItems(
                        LongStream.range(5_000_000, 5_000_900)
                                .mapToObj(account ->
                                        new Connection.Item(new AccountOpening("USD", account, 0, 0), results::add))
                                .toList(),
                        3000);
        cluster.context.getScheduler().runFor(5 * SECOND);
        stopped.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        cluster.context.getScheduler().runFor(20 * SECOND);

        assertThat(results)
                .hasSize(900)
                .anyMatch(Result::isCommitted)
                .allMatch(result -> result.isCommitted() || result.code() == ResultCode.FORBIDDEN);
        assertThat(stopped.getStatus().ready()).isTrue();
        assertThat(stopped.getRunningProcess().sumMetric("hexmoor_account_heap_ratio"))
                .isBetween(1.0, 1.05);
    }

    private void enlargeSiblings() {
        for (String nodeId : List.of("ledger-usd-0", "ledger-usd-2")) {
            SimulatedMachine sibling = cluster.getMachine(nodeId);
            sibling.crash();
            sibling.setMemoryBytes(256 << 20);
            sibling.start(NodeFactory::createNode);
        }
        cluster.context.getScheduler().runFor(10 * SECOND);
    }

    private void fillDisk() {
        stopped.getDisk().setCapacityBytes(stopped.getDisk().getUsedBytes() + (1 << 20));
        cluster.context.getScheduler().runFor(5 * SECOND);
    }

    private void requireOpenings(String ledger, long startAccount, long batchCount, int batchSize) {
        for (long firstAccount = startAccount;
                firstAccount < startAccount + batchCount * batchSize;
                firstAccount += batchSize) {
            cluster.workload.submitOperations(
                    cluster.workload.getAdmin(),
                    LongStream.range(firstAccount, firstAccount + batchSize)
                            .<LedgerOperation>mapToObj(account -> new AccountOpening(ledger, account, 0, 0))
                            .toList());
            cluster.requireFinished(10 * SECOND);
            cluster.context.getScheduler().runFor(200 * MILLISECOND);
        }

        assertThat(cluster.workload.getCalls().getLast().getLastResult().isCommitted())
                .isTrue();
    }
}
