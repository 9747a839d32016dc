package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes restart while the ledgers' archived objects are ahead of the last manifest. */
class LedgerObjectsRollbackTest {
    private final DamageCluster cluster = new DamageCluster(RestoredBackupTest.SETTINGS);
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();
    private final List<SimulatedMachine> machines =
            List.copyOf(cluster.context.getCluster().getMachines());

    /** Only the objects whose keys match keyPattern were uploaded after the copy of the disks. */
    @ParameterizedTest
    @ValueSource(strings = {"ledgers/.*", ".*/tails/.*", ".*/roots/.*", ".*/checkpoints/.*", ".*/snapshots/.*"})
    void clusterBehindTheLedgersObjectsAdmitsNothing(String keyPattern) {
        List<SimulatedDisk> oldDisks =
                machines.stream().map(machine -> machine.getDisk().copy()).toList();
        stopWithOldObjects(keyPattern);
        for (int index = 0; index < machines.size(); index++) {
            machines.get(index).setDisk(oldDisks.get(index));
        }

        machines.forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.started.submitTransfers(5);
        cluster.runFor(20);

        assertThat(cluster.started.workload.isFinished())
                .as("whether the rolled-back cluster has admitted transfers")
                .isFalse();
        assertThat(machines)
                .flatMap(machine -> machine.getStatus().problems())
                .anyMatch(problem -> problem.startsWith("The archive reaches position"));
    }

    @Test
    void currentDisksContinueDespiteADamagedListing() {
        stopWithOldObjects("ledgers/.*");
        cluster.context
                .findMachines(node -> node.ledgers().isEmpty())
                .forEach(machine -> machine.start(NodeFactory::createNode));
        var damagedCount = new AtomicInteger();
        archive.setListingDamage(name ->
                name.endsWith(".accounts") && damagedCount.getAndIncrement() == 0 ? "1" + name.substring(1) : name);
        cluster.runFor(5);
        assertThat(damagedCount).hasPositiveValue();

        cluster.context
                .findMachines(node -> !node.ledgers().isEmpty())
                .forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.started.submitTransfers(5);

        cluster.started.requireFinished(20 * SECOND);
    }

    /** Commits transfers, stops all nodes, and undoes the changes of the objects that do not match keyPattern. */
    private void stopWithOldObjects(String keyPattern) {
        Map<String, byte[]> oldObjects = Map.copyOf(archive.getObjects());
        cluster.commitTransfers("USD", 1100);
        cluster.runFor(10);
        machines.forEach(SimulatedMachine::crash);
        archive.getObjects().keySet().removeIf(key -> !key.matches(keyPattern));
        assertThat(archive.getObjects().keySet()).anyMatch(key -> !oldObjects.containsKey(key));
        oldObjects.forEach(archive.getObjects()::putIfAbsent);
    }
}
