package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.LogEvent;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A migrated cluster, whose records have no input hash. One USD replica starts with an empty disk. */
class UnhashedInputTest {
    private static final String FIXTURE = "format-v3-release";

    private SimulationContext context;
    private List<LogEntry> order;
    private SimulatedMachine source;
    private SimulatedMachine copy;
    private List<SimulatedMachine> others;

    @BeforeEach
    void loadCluster() throws IOException {
        FormatFixture fixture = FormatFixture.open(FIXTURE);
        order = fixture.recoverOrder();
        context = fixture.loadCluster();
        List<SimulatedMachine> replicas =
                context.findMachines(node -> node.ledgers().contains(0));
        source = replicas.getFirst();
        copy = replicas.get(1);
        others = replicas.subList(2, replicas.size());
        emptyDisk(copy);
        ArchivedConfigurationTest.editSettings(copy, Map.of("snapshot_min_lag_bytes", "1"));
        // The log has dropped its first segments.
        for (SimulatedMachine sequencer : context.findMachines(node -> node.role() == Role.SEQUENCER)) {
            List<String> segments = sequencer.getDisk().listPaths().stream()
                    .filter(path -> path.startsWith("log/segment-"))
                    .sorted()
                    .toList();
            segments.subList(0, Math.max(0, segments.size() - 3)).forEach(sequencer.getDisk()::loseFile);
        }
    }

    @Test
    void copyTakesNeitherHistoryNorASnapshotUntilTwoReplicasHaveCertifiedThem() {
        context.findMachines(_ -> true).stream()
                .filter(machine -> !others.contains(machine))
                .forEach(machine -> machine.start(NodeFactory::createNode));
        context.getScheduler().runFor(30 * SECOND);

        assertThat(source.getStatus().replicas().getFirst().position()).isPositive();
        assertThat(copy.getStatus().replicas().getFirst().position()).isZero();

        assertThat(FormatFixture.startAndReadOrder(context)).isEqualTo(order);
        assertThat(listEvents()).contains("snapshot_installed").doesNotContain("unhashed_history_accepted");
    }

    @Test
    void onlyCopyOfUnhashedRecordsIsUsedOnceEveryOtherHasReportedThatItLacksThem() {
        others.forEach(this::emptyDisk);

        assertThat(FormatFixture.startAndReadOrder(context)).isEqualTo(order);
        assertThat(listEvents()).contains("unhashed_history_accepted");
    }

    private void emptyDisk(SimulatedMachine machine) {
        machine.setDisk(new SimulatedDisk(context.getScheduler().getRandom()));
    }

    private List<String> listEvents() {
        return context.getCluster().getLogEvents().stream().map(LogEvent::name).toList();
    }
}
