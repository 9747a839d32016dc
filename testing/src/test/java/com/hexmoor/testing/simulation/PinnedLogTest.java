package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The refusal of ledgers that pin log segments. One gateway serves both ledgers. */
class PinnedLogTest {
    /** USD keeps committing while the reports of two of its replicas reach no sequencer. */
    @ParameterizedTest
    @CsvSource({"log_index_bytes, 8000", "log_minimum_free_bytes, 200000"})
    void onlyTheLedgerThatFillsTheLogIsRefused(String setting, String value) {
        var cluster = new DamageCluster(Map.of(setting, value));
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        List<SimulatedMachine> sequencers = cluster.context.findMachines(node -> node.role() == Role.SEQUENCER);
        for (SimulatedMachine sequencer : sequencers) {
            if (setting.equals("log_minimum_free_bytes")) {
                sequencer.getDisk().setCapacityBytes(sequencer.getDisk().getUsedBytes() + 380_000);
            }
            cluster.replicas
                    .subList(0, 2)
                    .forEach(replica -> network.block(
                            replica.getConfig().index(), sequencer.getConfig().index()));
        }
        for (int count = 0; count < 250; count++) {
            cluster.submitTransfers("USD", 30);
        }
        cluster.runFor(5);
        requireEurCommit(cluster);
        assertThat(sequencers)
                .flatMap(machine -> machine.getStatus().problems())
                .anyMatch(problem -> problem.contains(setting) && problem.contains("refuses USD until"));

        for (SimulatedMachine sequencer : sequencers) {
            cluster.restartMachine(sequencer, _ -> {});
            cluster.runFor(5);
        }
        requireEurCommit(cluster);

        network.heal();
        cluster.started.requireFinished(60 * SECOND);
        cluster.auditCluster();
    }

    @Test
    void healthyLedgerIsAdmittedWhileOnlyTheLeaderIsNearItsDiskReserve() {
        var cluster = new DamageCluster(Map.of("log_minimum_free_bytes", "10000000"));
        SimulatedMachine leader = cluster.context.getCluster().getMachines().stream()
                .filter(machine -> machine.getStatus().leader())
                .findFirst()
                .orElseThrow();
        leader.getDisk().setCapacityBytes(leader.getDisk().getUsedBytes() + 14_000_000);
        cluster.runFor(5);
        cluster.submitTransfers("USD", 4000);
        assertThat(cluster.context.getScheduler().runUntil(cluster.started.workload::isFinished, SECOND / 10))
                .as("USD is admitted")
                .isTrue();
    }

    @Test
    void ledgerWithTwoServingReplicasIsAdmittedDuringAStuckMove() {
        var cluster = new DamageCluster(Map.of("log_index_bytes", "8000"));
        cluster.started.getMachine("ledger-eur-0").crash();
        new Reconfiguration(cluster.context, cluster.started.workload, 1)
                .changeLayout(
                        layout -> LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "ledger-eur-0"), () -> {});
        cluster.runFor(5);
        cluster.started.getMachine("ledger-usd-1").crash();
        for (int count = 0; count < 250; count++) {
            cluster.submitTransfers("USD", 30);
        }
        assertThat(cluster.context.getScheduler().runUntil(cluster.started.workload::isFinished, 10 * SECOND))
                .as("USD is admitted")
                .isTrue();
    }

    private static void requireEurCommit(DamageCluster cluster) {
        cluster.submitTransfers("EUR", 1);
        SimulatedClient.Call call = cluster.started.workload.getCalls().getLast();
        assertThat(cluster.context.getScheduler().runUntil(call::isFinished, 2 * SECOND))
                .as("EUR is admitted")
                .isTrue();
    }
}
