package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After an upgrade, USD loses every disk while the log still has the end of its last archived segment. */
class UpgradedLedgerRebuildTest {
    @Test
    void ledgerRebuildsFromSegmentsWithMarks() throws IOException {
        assertLedgerRebuilds("format-v4");
    }

    @Test
    @ExpectedFailure("the log contradicts what it has executed")
    void ledgerRebuildsFromMigratedSegments() throws IOException {
        assertLedgerRebuilds("format-v3-release");
    }

    private static void assertLedgerRebuilds(String fixtureName) throws IOException {
        FormatFixture fixture = FormatFixture.open(fixtureName);
        SimulationContext context = fixture.loadCluster();
        // EUR's replicas start later, so that the log keeps its segments.
        context.findMachines(node -> !node.ledgers().equals(List.of(1)))
                .forEach(machine -> machine.start(NodeFactory::createNode));
        context.getScheduler().runFor(10 * SECOND);

        List<SimulatedMachine> copies =
                context.findMachines(node -> node.ledgers().contains(0));
        copies.forEach(SimulatedMachine::crash);
        for (SimulatedMachine copy : copies) {
            copy.setDisk(new SimulatedDisk(context.getRandom().source()));
        }

        assertThat(FormatFixture.startAndReadOrder(context)).isEqualTo(fixture.recoverOrder());
    }
}
