package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every ledger node hosts USD and an empty replica of EUR, which the log can no longer rebuild. */
class LostLedgerOnSharedNodesTest {
    private final StartedCluster cluster = new StartedCluster(
            new Topology(List.of("USD", "EUR"), 1, 1, 0), Map.of("log_segment_bytes", "4096"), Link.MAX_MESSAGE_BYTES);

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void otherLedgerCommitsAfterEverySequencerHasRestarted(int intervalSeconds) {
        for (int count = 0; count < 200; count++) {
            commitTransfer("EUR");
        }
        cluster.context.getScheduler().runFor(5 * SECOND);
        List<SimulatedMachine> hosts = cluster.context.findMachines(node -> node.role() == Role.LEDGER);
        for (SimulatedMachine host : hosts) {
            host.crash();
            host.getDisk().listPaths().stream()
                    .filter(path -> path.startsWith("ledgers/EUR/"))
                    .toList()
                    .forEach(host.getDisk()::delete);
        }
        for (SimulatedMachine machine : cluster.context.findMachines(node -> node.role() != Role.SEQUENCER)) {
            machine.crash();
            machine.start(NodeFactory::createNode);
        }
        cluster.context.getScheduler().runFor(5 * SECOND);

        for (SimulatedMachine sequencer : cluster.context.findMachines(node -> node.role() == Role.SEQUENCER)) {
            sequencer.crash();
            sequencer.start(NodeFactory::createNode);
            cluster.context.getScheduler().runFor(intervalSeconds * SECOND);
        }

        commitTransfer("USD");
        assertThat(hosts).allMatch(host -> host.getStatus().replicas().getLast().position() == 0);
    }

    private void commitTransfer(String ledgerCode) {
        Workload workload = cluster.workload;
        workload.submitOperations(
                workload.getAdmin(),
                List.of(workload.getGenerator()
                        .createPairTransfer(List.of(ledgerCode), AccountUniverse.FUNDED_ACCOUNTS)));
        cluster.requireFinished(10 * SECOND);
    }
}
