package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** GBP reaches neither a relay nor EUR, so EUR can learn the outcome of a three-ledger transfer only from USD. */
class PartitionedParticipantTest {
    private static final int STALLED_COUNT = 200;
    private static final int THREE_LEDGER_COUNT = 50;

    private final DamageCluster cluster =
            new DamageCluster(new Topology(List.of("USD", "EUR", "GBP"), 3, 1, 0, 0), Map.of());

    @Test
    void outcomesBehindStalledTransfersAreFetchedFromAThirdLedger() {
        List<SimulatedMachine> partitioned =
                cluster.context.findMachines(node -> node.ledgers().contains(2));
        partitioned.forEach(SimulatedMachine::pause);
        submitTransfers(List.of("EUR", "GBP"), STALLED_COUNT);
        submitTransfers(List.of("USD", "EUR", "GBP"), THREE_LEDGER_COUNT);
        cluster.runFor(8);
        assertThat(countUndecided(1)).containsOnly(STALLED_COUNT + THREE_LEDGER_COUNT);

        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        for (SimulatedMachine peer : cluster.context.findMachines(
                node -> node.role() == Role.RELAY || node.ledgers().contains(1))) {
            for (SimulatedMachine machine : partitioned) {
                network.block(machine.getConfig().index(), peer.getConfig().index());
                network.block(peer.getConfig().index(), machine.getConfig().index());
            }
        }
        partitioned.forEach(SimulatedMachine::resume);
        cluster.waitUntil("USD has decided", () -> countUndecided(0).stream().allMatch(count -> count == 0));
        cluster.runFor(10);

        assertThat(countUndecided(1)).containsOnly(STALLED_COUNT);
    }

    private void submitTransfers(List<String> ledgerCodes, int transferCount) {
        Workload workload = cluster.started.workload;
        workload.submitOperations(
                workload.getAdmin(),
                Stream.<LedgerOperation>generate(() -> workload.getGenerator()
                                .createPairTransfer(ledgerCodes, AccountUniverse.FUNDED_ACCOUNTS))
                        .limit(transferCount)
                        .toList());
    }

    private List<Integer> countUndecided(int ledger) {
        return cluster.context.findMachines(node -> node.ledgers().contains(ledger)).stream()
                .map(machine -> AdoptedOutcomeTest.getEngine(machine).getUndecidedCount())
                .toList();
    }
}
