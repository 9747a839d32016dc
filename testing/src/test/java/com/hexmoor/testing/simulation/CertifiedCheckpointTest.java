package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.testing.simulation.DivergencePropagationTest.alterBalance;
import static com.hexmoor.testing.simulation.DivergencePropagationTest.getBalance;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** USD, EUR and GBP each have three replicas on nodes of their own. */
class CertifiedCheckpointTest {
    private final DamageCluster cluster =
            new DamageCluster(new Topology(List.of("USD", "EUR", "GBP"), 3, 1, 0, 0), Map.of());
    private final Workload workload = cluster.started.workload;
    private final SimulatedMachine first = cluster.replicas.getFirst();
    private final List<SimulatedMachine> siblings = cluster.replicas.subList(1, 3);

    @BeforeEach
    void openAccount() {
        workload.submitOperations(
                workload.getAdmin(),
                List.of(new AccountOpening("USD", Divergence.ACCOUNT, Divergence.OPENING_BALANCE, 0)));
        cluster.commitTransfers("USD", 100);
    }

    @Test
    void divergedReplicaRestartsAloneWithTheCertifiedState() {
        siblings.getLast().crash();
        cluster.commitTransfers("EUR", 1);
        double checkpointCount = getCheckpointCount(first);
        alterBalance(first, 1);
        cluster.submitTransfers("USD", 10);
        cluster.runFor(3);
        assertThat(getBalance(first)).isEqualTo(Divergence.OPENING_BALANCE + 1);
        assertThat(getCheckpointCount(first)).isEqualTo(checkpointCount);

        cluster.context.findMachines(_ -> true).forEach(SimulatedMachine::losePower);
        first.start(NodeFactory::createNode);
        cluster.runFor(2);

        assertThat(getBalance(first)).isEqualTo(Divergence.OPENING_BALANCE);
    }

    @Test
    void tieOfTwoReplicasEndsWithoutAnOperatorOrARebuild() {
        siblings.getLast().crash();
        cluster.commitTransfers("EUR", 1);
        alterBalance(first, 1);
        cluster.runFor(20);

        for (SimulatedMachine machine : List.of(first, siblings.getFirst())) {
            assertThat(cluster.findEvents(machine, "replica_recomputing")).hasSize(1);
            assertThat(cluster.findEvents(machine, "replica_rebuilding")).isEmpty();
            assertThat(getBalance(machine)).isEqualTo(Divergence.OPENING_BALANCE);
        }
    }

    @Test
    void busyLedgerCertifiesWhileTransfersWaitForALostLedger() {
        cluster.context.findMachines(node -> node.ledgers().contains(2)).forEach(SimulatedMachine::pause);
        submitExchanges("GBP");
        cluster.runFor(3);
        assertThat(first.getStatus().replicas().getFirst().waitingCount()).isPositive();
        double checkpointCount = getCheckpointCount(first);

        for (int step = 0; step < 2000; step++) {
            submitExchanges("EUR");
            cluster.context.getScheduler().runFor(3 * MILLISECOND);
        }

        assertThat(first.getStatus().replicas().getFirst().waitingCount()).isPositive();
        assertThat(getCheckpointCount(first)).isGreaterThanOrEqualTo(checkpointCount + 3);
    }

    private void submitExchanges(String otherCode) {
        workload.submitOperations(
                workload.getAdmin(),
                Stream.<LedgerOperation>generate(() -> workload.getGenerator()
                                .createPairTransfer(List.of("USD", otherCode), AccountUniverse.FUNDED_ACCOUNTS))
                        .limit(3)
                        .toList());
    }

    static double getCheckpointCount(SimulatedMachine machine) {
        return machine.getRunningProcess().sumMetric("hexmoor_replica_checkpoints_total");
    }
}
