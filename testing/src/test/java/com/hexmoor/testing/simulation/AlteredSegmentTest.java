package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.storage.ChecksummedBlock;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A transfer's reference in the first sealed segment of one USD replica is altered, and its block gets a valid checksum. */
class AlteredSegmentTest {
    private static final String PROMISE = "the correct record replaces the altered one";
    private static final String FILE_NAME = "0000000000000000.segment";
    private static final String REFERENCE = "invoice 4711";
    private static final Transfer TRANSFER = Transfer.of(
                    TransferId.of(9_000_001),
                    "USD",
                    AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                    AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                    1)
            .withReference(REFERENCE);
    private static final Map<String, String> SCRUB_SETTINGS = Map.of("history_scrub_pause_millis", "10000");
    private static final Map<String, String> ARCHIVE_SETTINGS = Map.of(
            "history_scrub_pause_millis", "10000", "archive_url", "file:/archive", "archive_interval_millis", "1000");

    @Test
    void unalteredSegmentGivesTheCorrectRecord() {
        DamageCluster cluster = startCluster(0, SCRUB_SETTINGS);
        cluster.runFor(30);
        assertThat(cluster.replicas)
                .allMatch(machine ->
                        cluster.findEvents(machine, "segment_repaired").isEmpty());
        requireCorrectRecord(cluster, cluster.replicas.getFirst());
    }

    @Test
    void scrubRepairsAnAlteredSegment() {
        DamageCluster cluster = startCluster(0, SCRUB_SETTINGS);
        SimulatedMachine altered = cluster.replicas.getFirst();
        cluster.restartMachine(altered, AlteredSegmentTest::alterSegment);
        cluster.runFor(30);
        requireCorrectRecord(cluster, altered);
    }

    @Test
    void receiptOutvotesAnAlteredSegmentWhileAReplicaIsDown() {
        DamageCluster cluster = startCluster(0, ARCHIVE_SETTINGS);
        SimulatedMachine altered = cluster.replicas.getFirst();
        cluster.replicas.getLast().crash();
        cluster.restartMachine(altered, AlteredSegmentTest::alterSegment);
        cluster.runFor(30);
        assertThat(cluster.findEvents(altered, "archive_object_damaged")).isEmpty();
        requireCorrectRecord(cluster, altered);
    }

    @Test
    void copyOfAnAlteredSegmentIsRepairedBeforeItIsReady() {
        DamageCluster cluster = startCluster(1, Map.of());
        SimulatedMachine altered = cluster.replicas.getFirst();
        SimulatedMachine copy = cluster.replicas.get(1);
        List<SimulatedMachine> correct = cluster.replicas.subList(2, 4);
        byte[] expected = readSegment(altered);
        copyAlteredSegment(cluster, altered, copy, correct);
        correct.forEach(machine -> machine.start(NodeFactory::createNode));
        correct.forEach(cluster::waitUntilReady);
        cluster.restartMachine(copy, SimulatedDisk::losePower);
        cluster.waitUntilReady(copy);
        assertThat(readSegment(copy)).as(PROMISE).isEqualTo(expected);
        cluster.runFor(5);
        requireCorrectRecord(cluster, altered);
    }

    @Test
    void snapshotOfAnAlteredSegmentDoesNotOutvoteTheCorrectOne() {
        checkTie(Map.of("history_fetch_bytes", "1000"), 1);
    }

    @Test
    void fetchedRecordsOfAnAlteredSegmentDoNotOutvoteTheCorrectOne() {
        checkTie(Map.of("snapshot_min_lag_bytes", "1000000000"), 0);
    }

    /** The alteration changes no balance, so the state hashes are equal. */
    private static void checkTie(Map<String, String> settings, int expectedSnapshotCount) {
        DamageCluster cluster = startCluster(0, settings);
        SimulatedMachine altered = cluster.replicas.getFirst();
        SimulatedMachine copy = cluster.replicas.get(1);
        SimulatedMachine correct = cluster.replicas.getLast();
        byte[] expected = readSegment(correct);
        copyAlteredSegment(cluster, altered, copy, List.of(correct));
        assertThat(cluster.findEvents(copy, "snapshot_installed")).hasSize(expectedSnapshotCount);
        correct.start(NodeFactory::createNode);
        cluster.runFor(30);
        cluster.restartMachine(copy, SimulatedDisk::losePower);
        cluster.runFor(30);
        assertThat(readSegment(correct)).isEqualTo(expected);
        assertThat(copy.getStatus().ready()).as("no other disk may be replaced").isFalse();
        assertThat(correct.getStatus().problems()).anyMatch(problem -> problem.contains(FILE_NAME));

        // An operator ends the tie.
        List<SimulatedMachine> wrong = List.of(altered, copy);
        wrong.forEach(SimulatedMachine::crash);
        wrong.forEach(machine -> machine.getDisk().loseFile(findSegmentPath(machine.getDisk())));
        wrong.forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.runFor(40);
        for (SimulatedMachine machine : cluster.replicas) {
            assertThat(readSegment(machine)).as(PROMISE).isEqualTo(expected);
            assertThat(machine.getStatus().problems()).isEmpty();
        }
        cluster.auditCluster();
    }

    private static void copyAlteredSegment(
            DamageCluster cluster, SimulatedMachine altered, SimulatedMachine copy, List<SimulatedMachine> stopped) {
        cluster.restartMachine(altered, AlteredSegmentTest::alterSegment);
        cluster.waitUntilReady(altered);
        stopped.forEach(SimulatedMachine::crash);
        cluster.restartWithEmptyDisk(copy);
        cluster.waitUntilReady(copy);
        cluster.runFor(5);
        assertThat(readSegment(copy)).isEqualTo(readSegment(altered));
    }

    private static byte[] readSegment(SimulatedMachine machine) {
        return machine.getDisk().readFile(findSegmentPath(machine.getDisk()));
    }

    private static DamageCluster startCluster(int standbyNodeCount, Map<String, String> settings) {
        var cluster = new DamageCluster(standbyNodeCount, settings);
        cluster.started.workload.submitOperations(cluster.started.workload.getAdmin(), List.of(TRANSFER));
        cluster.commitTransfers("USD", 4000);
        return cluster;
    }

    /** Stops the siblings of machine, so that it answers. */
    private static void requireCorrectRecord(DamageCluster cluster, SimulatedMachine machine) {
        cluster.replicas.stream()
                .filter(sibling -> !sibling.equals(machine) && sibling.isActive())
                .forEach(SimulatedMachine::crash);
        List<LogEntry> log = new FinalAudit(cluster.context, cluster.started.workload.getAdmin()).readLog();
        assertThat(log.stream().map(LogEntry::operation).anyMatch(TRANSFER::equals))
                .as(PROMISE)
                .isTrue();
    }

    private static void alterSegment(SimulatedDisk disk) {
        String path = findSegmentPath(disk);
        byte[] bytes = disk.readFile(path);
        int alteredOffset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(REFERENCE);
        bytes[alteredOffset] ^= 2;
        var output = new ByteWriter();
        while (output.getLength() < bytes.length) {
            int offset = ChecksummedBlock.begin(output);
            output.writeBytes(bytes, offset + ChecksummedBlock.HEADER_BYTES, Bytes.getInt(bytes, offset));
            ChecksummedBlock.seal(output, offset, offset);
        }
        disk.replaceFile(path, output.toByteArray());
    }

    private static String findSegmentPath(SimulatedDisk disk) {
        return disk.listPaths().stream()
                .filter(path -> path.contains("ledgers/USD/") && path.endsWith(FILE_NAME))
                .findFirst()
                .orElseThrow();
    }
}
