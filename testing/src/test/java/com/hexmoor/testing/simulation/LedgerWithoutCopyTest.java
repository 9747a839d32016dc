package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A ledger that has lost every disk is rebuilt from its archive and the log, with nothing lost. */
class LedgerWithoutCopyTest {
    private static final String NO_SNAPSHOTS = "1000000";

    @ParameterizedTest
    @CsvSource({"256, 0", "256, 1", NO_SNAPSHOTS + ", 0"})
    void emptiedLedgerKeepsEveryAcknowledgedOperation(String checkpointPositions, int standbyCount) {
        var settings = new HashMap<>(RestoredBackupTest.SETTINGS);
        settings.put("common_checkpoint_positions", checkpointPositions);
        settings.put("log_lagging_bytes", "1000000");
        var cluster = new DamageCluster(standbyCount, settings);
        SimulatedArchive archive = cluster.context.getCluster().getArchive();
        cluster.started.submitTransfers(100);
        cluster.commitTransfers("USD", 2200);
        archive.setFailureProbability(1);
        cluster.started.submitTransfers(100);
        cluster.commitTransfers("USD", 500);
        Workload workload = cluster.started.workload;
        List<LogEntry> expected = new FinalAudit(cluster.context, workload.getAdmin()).readLog();

        cluster.replicas.forEach(SimulatedMachine::crash);
        for (SimulatedMachine machine : cluster.replicas) {
            machine.setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
            machine.start(NodeFactory::createNode);
        }
        cluster.runFor(5);
        assertThat(cluster.replicas.getFirst().getStatus().problems())
                .anyMatch(problem -> problem.contains("USD cannot load its state from the archive"));
        archive.setFailureProbability(0);
        cluster.replicas.forEach(cluster::waitUntilReady);

        assertThat(new FinalAudit(cluster.context, workload.getAdmin()).readLog())
                .isEqualTo(expected);
        workload.submitOperations(
                workload.getAdmin(),
                expected.stream()
                        .filter(entry -> entry.operation() instanceof Transfer
                                && entry.result().position() % 20 == 0)
                        .map(LogEntry::submittedOperation)
                        .toList());
        cluster.started.requireFinished(30 * SECOND);
        cluster.commitTransfers("USD", 100);
        cluster.auditCluster();
        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(cluster.started.getDecidedPosition());
    }
}
