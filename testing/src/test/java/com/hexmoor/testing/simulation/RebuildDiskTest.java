package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The disk space of a replica that finds its history damaged at start. */
class RebuildDiskTest {
    private static final int DISK_RESERVE_BYTES = 8 << 20;

    private final StartedCluster cluster = new StartedCluster(Map.of(
            "checkpoint_interval_millis", "1000", "replica_disk_reserve_bytes", String.valueOf(DISK_RESERVE_BYTES)));
    private final SimulatedMachine machine = cluster.getMachine("ledger-usd-0");

    @Test
    void rebuildClosesTheFilesOfTheEarlierGeneration() {
        crashAndDamageHistory();
        restartAndRequireReady();
        assertThat(machine.getDisk().countOpenDeletedFiles()).isZero();
    }

    @Test
    void rebuildDeletesEarlierGenerationToMakeRoom() {
        crashAndDamageHistory();
        fillDiskWithEarlierGeneration();
        restartAndRequireReady();
    }

    @Test
    void rebuildKeepsEarlierGenerationUntilTwoSiblingsAreReady() {
        crashAndDamageHistory();
        fillDiskWithEarlierGeneration();
        cluster.getMachine("ledger-usd-1").crash();
        cluster.getMachine("ledger-usd-2").crash();
        machine.start(NodeFactory::createNode);
        cluster.context.getScheduler().runFor(60 * SECOND);
        assertThat(machine.getDisk().listPaths()).contains("ledgers/USD/generation-1");

        cluster.getMachine("ledger-usd-1").start(NodeFactory::createNode);
        cluster.getMachine("ledger-usd-2").start(NodeFactory::createNode);
        requireReady();
    }

    /** Padding stands for a long history, and leaves less free space than a replica needs to execute. */
    private void fillDiskWithEarlierGeneration() {
        SimulatedDisk disk = machine.getDisk();
        var padding = new byte[2 * DISK_RESERVE_BYTES];
        try (var file = disk.open("ledgers/USD/history-1/padding")) {
            file.write(0, padding, 0, padding.length);
        }
        disk.setCapacityBytes(disk.getUsedBytes() + DISK_RESERVE_BYTES / 8);
    }

    private void crashAndDamageHistory() {
        for (int round = 0; round < 10; round++) {
            cluster.submitTransfers(1000);
            cluster.requireFinished(10 * SECOND);
        }
        cluster.context.getScheduler().runFor(5 * SECOND);
        machine.crash();
        // A copy has none of the crashed process's open files.
        SimulatedDisk disk = machine.getDisk().copy();
        machine.setDisk(disk);
        String segment = disk.listPaths().stream()
                .filter(path -> path.endsWith(".segment"))
                .toList()
                .getLast();
        disk.truncateFile(segment, disk.getSize(segment) - 1000);
    }

    private void restartAndRequireReady() {
        machine.start(NodeFactory::createNode);
        requireReady();
    }

    private void requireReady() {
        cluster.context.getScheduler().runFor(60 * SECOND);
        assertThat(machine.isActive()).as("the node runs").isTrue();
        assertThat(machine.getStatus().problems()).isEmpty();
        assertThat(machine.getDisk().listPaths()).contains("ledgers/USD/generation-2");
        assertThat(machine.getDisk().listPaths()).doesNotContain("ledgers/USD/generation-1");
    }
}
