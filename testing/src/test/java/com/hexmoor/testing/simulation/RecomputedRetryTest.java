package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.shadow.HostingNode;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A correct replica recomputes a history in which a retry follows its original, an FX transfer in a sealed segment. */
class RecomputedRetryTest {
    private final DamageCluster cluster = new DamageCluster(Map.of("checkpoint_interval_millis", "3600000"));
    private final Workload workload = cluster.started.workload;
    private final SimulatedMachine replica = cluster.replicas.getFirst();

    @Test
    void retryWaitsForTheRecomputedOutcomeOfItsSealedOriginal() {
        List<LedgerOperation> exchange = List.of(
                workload.getGenerator().createPairTransfer(List.of("USD", "EUR"), AccountUniverse.FUNDED_ACCOUNTS));
        workload.submitOperations(workload.getAdmin(), exchange);
        cluster.commitTransfers("USD", 2000);
        workload.submitOperations(workload.getAdmin(), exchange);
        cluster.commitTransfers("USD", 100);
        // No other computation can confirm or supply the original's outcome.
        List<SimulatedMachine> others = cluster.context.findMachines(node ->
                !node.ledgers().isEmpty() && node.index() != replica.getConfig().index());
        others.forEach(SimulatedMachine::pause);
        cluster.context
                .findMachines(node -> node.role() == Role.RELAY)
                .forEach(relay -> cluster.restartMachine(relay, _ -> {}));

        ((HostingNode) replica.getRunningProcess().getNode())
                .findHost(0)
                .orElseThrow()
                .recompute("a tie");
        cluster.runFor(5);
        others.forEach(SimulatedMachine::resume);
        cluster.runFor(10);

        assertThat(cluster.findEvents(replica, "replica_recomputing")).hasSize(1);
        assertThat(cluster.findEvents(replica, "replica_rebuilding")).isEmpty();
        cluster.auditCluster();
    }
}
