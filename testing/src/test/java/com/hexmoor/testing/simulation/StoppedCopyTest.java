package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StoppedCopyTest {
    private final StartedCluster cluster = new StartedCluster(Map.of());

    /** The stopped replica has the smallest heap of USD, and EUR's nodes each have room for about 8,200 accounts. */
    @Test
    void copyThatReportsButDoesNotExecuteStopsNoOpenings() {
        SimulatedMachine stopped = cluster.getMachine("ledger-usd-1");
        for (String nodeId : List.of("ledger-usd-0", "ledger-usd-2")) {
            SimulatedMachine sibling = cluster.getMachine(nodeId);
            sibling.crash();
            sibling.setMemoryBytes(256 << 20);
            sibling.start(NodeFactory::createNode);
        }
        cluster.context.getScheduler().runFor(10 * SECOND);
        stopped.getDisk().setCapacityBytes(stopped.getDisk().getUsedBytes() + (1 << 20));
        cluster.context.getScheduler().runFor(5 * SECOND);

        for (long firstAccount = 5_000_000; firstAccount < 5_007_000; firstAccount += 1000) {
            cluster.workload.submitOperations(
                    cluster.workload.getAdmin(),
                    LongStream.range(firstAccount, firstAccount + 1000)
                            .<LedgerOperation>mapToObj(account -> new AccountOpening("EUR", account, 0, 0))
                            .toList());
            cluster.requireFinished(10 * SECOND);
            cluster.context.getScheduler().runFor(200 * MILLISECOND);
        }

        assertThat(cluster.workload.getCalls().getLast().getLastResult().isCommitted())
                .isTrue();
    }
}
