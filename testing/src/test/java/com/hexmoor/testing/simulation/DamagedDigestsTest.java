package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bit flips in the file with the digests of a replica's sealed segments. */
class DamagedDigestsTest {
    private static final int ENTRY_BYTES = 16;
    private static final Map<String, String> ARCHIVE_SETTINGS =
            Map.of("archive_url", "file:/archive", "archive_interval_millis", "1000", "history_local_bytes", "1");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scrubFindsAnOldEntry(boolean isSegmentDeleted) {
        var settings = new HashMap<>(isSegmentDeleted ? ARCHIVE_SETTINGS : Map.of());
        settings.put("history_scrub_pause_millis", "10000");
        DamageCluster cluster = startCluster(settings);
        SimulatedMachine damaged = cluster.replicas.getFirst();
        byte[] expectedBytes = flipBit(damaged, 1);
        cluster.runFor(40);

        assertThat(cluster.findEvents(damaged, "replica_rebuilding")).hasSize(1);
        assertThat(readDigests(damaged)).startsWith(expectedBytes);
    }

    @Test
    void checkpointFindsTheLastEntry() {
        DamageCluster cluster = startCluster(Map.of());
        SimulatedMachine damaged = cluster.replicas.getFirst();
        int byteCount = readDigests(damaged).length;
        flipBit(damaged, byteCount / ENTRY_BYTES - 1);
        cluster.commitTransfers("USD", 1);

        assertThat(readDigests(cluster.replicas.getLast()))
                .as("no further segment is sealed")
                .hasSize(byteCount);
        assertThat(cluster.findEvents(damaged, "replica_rebuilding")).hasSize(1);
    }

    @Test
    void snapshotDoesNotPassOnTheEntryOfAnArchivedSegment() {
        DamageCluster cluster = startCluster(ARCHIVE_SETTINGS);
        SimulatedMachine emptied = cluster.replicas.getFirst();
        byte[] expectedBytes = flipBit(cluster.replicas.get(1), 1);
        cluster.replicas.getLast().pause();
        cluster.restartWithEmptyDisk(emptied);
        cluster.runFor(5);
        cluster.replicas.getLast().resume();
        cluster.waitUntilReady(emptied);

        assertThat(readDigests(emptied)).startsWith(expectedBytes);
    }

    private static DamageCluster startCluster(Map<String, String> settings) {
        var cluster = new DamageCluster(settings);
        cluster.commitTransfers("USD", 4000);
        cluster.runFor(20);
        return cluster;
    }

    /** Returns the file's earlier content through the entry at entryIndex. */
    private static byte[] flipBit(SimulatedMachine machine, int entryIndex) {
        byte[] bytes = Arrays.copyOf(readDigests(machine), (entryIndex + 1) * ENTRY_BYTES);
        try (DiskFile file = machine.getDisk().open(findDigestsPath(machine))) {
            file.write(bytes.length - 1, new byte[] {(byte) (bytes[bytes.length - 1] ^ 1)}, 0, 1);
            file.sync();
        }
        return bytes;
    }

    private static byte[] readDigests(SimulatedMachine machine) {
        try (DiskFile file = machine.getDisk().open(findDigestsPath(machine))) {
            var bytes = new byte[Math.toIntExact(file.getSize())];
            file.read(0, bytes, 0, bytes.length);
            return bytes;
        }
    }

    private static String findDigestsPath(SimulatedMachine machine) {
        return machine.getDisk().listPaths().stream()
                .filter(path -> path.startsWith("ledgers/USD/history-") && path.endsWith("/digests"))
                .max(String::compareTo)
                .orElseThrow();
    }
}
