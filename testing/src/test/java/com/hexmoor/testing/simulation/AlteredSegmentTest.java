package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void committedHashCorrectsAnAlteredSegmentWhileAReplicaIsDown() {
        DamageCluster cluster = startCluster(0, ARCHIVE_SETTINGS);
        SimulatedMachine altered = cluster.replicas.getFirst();
        cluster.replicas.getLast().crash();
        cluster.restartMachine(altered, AlteredSegmentTest::alterSegment);
        cluster.runFor(30);
        assertThat(cluster.findEvents(altered, "archive_object_damaged")).isEmpty();
        requireCorrectRecord(cluster, altered);
    }

    /** The altered segment opens another account, so its summary lacks the one that the statement names. */
    @Test
    void summaryOfAnAlteredSegmentIsNotArchived() {
        var cluster = new DamageCluster(
                Map.of("archive_url", "file:/archive", "archive_interval_millis", "1000", "history_local_bytes", "1"));
        SimulatedArchive archive = cluster.context.getCluster().getArchive();
        Workload workload = cluster.started.workload;
        archive.setFull(true);
        workload.submitOperations(workload.getAdmin(), List.of(new AccountOpening("USD", Divergence.ACCOUNT, 5, 0)));
        cluster.commitTransfers("USD", 4000);
        cluster.replicas.forEach(SimulatedMachine::crash);
        SimulatedMachine altered = cluster.replicas.getFirst();
        SimulatedMachine uploader = cluster.replicas.get(1);
        alterSegment(
                altered.getDisk(),
                new ByteWriter().writeVarint(Divergence.ACCOUNT).toByteArray());
        archive.setFull(false);
        uploader.start(NodeFactory::createNode);
        cluster.runFor(10);
        uploader.crash();

        // The altered replica's upload is interrupted before it proposes a root.
        archive.setWriteListener(key -> {
            if (key.contains("USD/history/") && key.contains(FILE_NAME.replace(".segment", "."))) {
                archive.setFull(true);
            }
        });
        altered.start(NodeFactory::createNode);
        cluster.runFor(10);
        altered.crash();
        archive.setWriteListener(_ -> {});
        archive.setFull(false);
        cluster.replicas.getLast().start(NodeFactory::createNode);
        uploader.start(NodeFactory::createNode);
        cluster.runFor(60);
        assertThat(uploader.getDisk().listPaths())
                .noneMatch(path -> path.contains("ledgers/USD/") && path.endsWith(FILE_NAME));

        var replies = new ArrayList<Reply>();
        workload.getAdmin()
                .sendRequest(
                        new Request.ReadStatement(Request.LATEST, 0, Divergence.ACCOUNT, 0, Long.MAX_VALUE, "", 100),
                        replies::add);
        cluster.runFor(1);
        assertThat(replies.getFirst())
                .as("a statement finds an existing account")
                .isInstanceOf(Reply.Statement.class);
    }

    /** Only the second replica has summaries, so the altered one ends its first page earlier, before the time range. */
    @Test
    void cursorFromAnAlteredSegmentIsOutvoted() {
        var cluster = new DamageCluster(Map.of());
        Workload workload = cluster.started.workload;
        workload.submitOperations(
                workload.getAdmin(),
                List.of(new AccountOpening("USD", Divergence.ACCOUNT, Divergence.OPENING_BALANCE, 0)));
        cluster.commitTransfers("USD", 4000);
        Transfer debit =
                Transfer.of(TRANSFER.id(), "USD", Divergence.ACCOUNT, AccountUniverse.FUNDED_ACCOUNTS.getLast(), 1);
        SimulatedClient.Call call =
                workload.submitOperations(workload.getAdmin(), List.of(debit)).getFirst();
        cluster.runFor(5);
        long fromTimeMillis = call.getLastResult().time().toEpochMilli();
        List<SimulatedMachine> withoutSummaries = List.of(cluster.replicas.getFirst(), cluster.replicas.getLast());
        withoutSummaries.forEach(SimulatedMachine::crash);
        cluster.runFor(5);
        List<Reply.Entry> expected = readStatement(cluster, fromTimeMillis);
        assertThat(expected).extracting(Reply.Entry::balanceAfter).containsExactly(Divergence.OPENING_BALANCE - 1);

        alterSegment(
                cluster.replicas.getFirst().getDisk(),
                new ByteWriter().writeSignedVarint(Divergence.OPENING_BALANCE).toByteArray());
        withoutSummaries.forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.runFor(5);
        assertThat(readStatement(cluster, fromTimeMillis)).isEqualTo(expected);
    }

    private static List<Reply.Entry> readStatement(DamageCluster cluster, long fromTimeMillis) {
        var entries = new ArrayList<Reply.Entry>();
        String cursor = "";
        do {
            var replies = new ArrayList<Reply>();
            var request = new Request.ReadStatement(
                    Request.LATEST, 0, Divergence.ACCOUNT, fromTimeMillis, Long.MAX_VALUE, cursor, 100);
            cluster.started.workload.getAdmin().sendRequest(request, replies::add);
            cluster.waitUntil("the page has arrived", () -> !replies.isEmpty());
            var page = (Reply.Statement) replies.getFirst();
            entries.addAll(page.entries());
            cursor = page.nextCursor();
        } while (!cursor.isEmpty());
        return entries;
    }

    @Test
    void recordsOfAnAlteredSegmentAreFetchedFromAnotherSibling() {
        DamageCluster cluster = startCluster(0, Map.of("snapshot_min_lag_bytes", "1000000000"));
        SimulatedMachine copy = cluster.replicas.get(1);
        SimulatedMachine correct = cluster.replicas.getLast();
        byte[] expected = readSegment(correct);
        cluster.restartMachine(cluster.replicas.getFirst(), AlteredSegmentTest::alterSegment);
        correct.crash();
        cluster.restartWithEmptyDisk(copy);
        cluster.runFor(30);
        assertThat(copy.getStatus().ready()).isFalse();
        assertThat(cluster.findEvents(copy, "input_hash_mismatch")).hasSize(1);

        correct.start(NodeFactory::createNode);
        cluster.waitUntilReady(copy);
        cluster.runFor(30);

        assertThat(readSegment(copy)).as(PROMISE).isEqualTo(expected);
        assertThat(readSegment(correct)).isEqualTo(expected);
    }

    /** The alteration changes no balance, so the state hashes are equal. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void snapshotOfAnAlteredSegmentIsRefused(int standbyNodeCount) {
        DamageCluster cluster = startCluster(standbyNodeCount, Map.of("history_fetch_bytes", "1000"));
        SimulatedMachine altered = cluster.replicas.getFirst();
        SimulatedMachine copy = cluster.replicas.get(1);
        List<SimulatedMachine> correct = cluster.replicas.subList(2, cluster.replicas.size());
        byte[] expected = readSegment(altered);
        cluster.restartMachine(altered, AlteredSegmentTest::alterSegment);
        cluster.waitUntilReady(altered);
        correct.forEach(SimulatedMachine::crash);
        cluster.restartWithEmptyDisk(copy);
        cluster.runFor(20);

        assertThat(cluster.findEvents(copy, "snapshot_abandoned")).isNotEmpty();
        assertThat(cluster.findEvents(copy, "snapshot_installed")).isEmpty();
        assertThat(copy.getStatus().ready()).as("no other disk may be replaced").isFalse();

        correct.forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.waitUntilReady(copy);

        assertThat(readSegment(copy)).as(PROMISE).isEqualTo(expected);
        assertThat(correct)
                .allSatisfy(machine -> assertThat(readSegment(machine)).isEqualTo(expected));
        cluster.auditCluster();
    }

    @Test
    void lostSegmentIsNotRepairedFromAnAlteredOne() {
        DamageCluster cluster = startCluster(0, Map.of());
        SimulatedMachine repaired = cluster.replicas.get(1);
        SimulatedMachine correct = cluster.replicas.getLast();
        byte[] expected = readSegment(correct);
        cluster.restartMachine(cluster.replicas.getFirst(), AlteredSegmentTest::alterSegment);
        correct.crash();
        cluster.restartMachine(repaired, disk -> disk.loseFile(findSegmentPath(disk)));
        cluster.runFor(5);
        cluster.started
                .workload
                .getAdmin()
                .sendRequest(
                        new Request.LookupTransfer(
                                Request.LATEST,
                                0,
                                TRANSFER.id().high(),
                                TRANSFER.id().low(),
                                ""),
                        _ -> {});
        cluster.runFor(10);

        assertThat(repaired.getRunningProcess().sumMetric("hexmoor_replica_damaged_segments"))
                .isEqualTo(1);
        assertThat(cluster.findEvents(repaired, "segment_repaired")).isEmpty();

        correct.start(NodeFactory::createNode);
        cluster.runFor(10);

        assertThat(readSegment(repaired)).as(PROMISE).isEqualTo(expected);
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
        alterSegment(disk, REFERENCE.getBytes(StandardCharsets.ISO_8859_1));
    }

    /** Flips a bit in the first occurrence of pattern. */
    private static void alterSegment(SimulatedDisk disk, byte[] pattern) {
        String path = findSegmentPath(disk);
        byte[] bytes = disk.readFile(path);
        int alteredOffset = new String(bytes, StandardCharsets.ISO_8859_1)
                .indexOf(new String(pattern, StandardCharsets.ISO_8859_1));
        bytes[alteredOffset] ^= 2;
        var output = new ByteWriter();
        while (output.getLength() < bytes.length) {
            int offset = ChecksummedBlock.begin(output);
            output.writeBytes(bytes, offset + ChecksummedBlock.HEADER_BYTES, Bytes.getInt(bytes, offset));
            ChecksummedBlock.seal(output, offset, offset);
        }
        disk.replaceFile(path, output.toByteArray());
    }

    /** A replaced generation stays for a while, so this is the newest one's. */
    private static String findSegmentPath(SimulatedDisk disk) {
        return disk.listPaths().stream()
                .filter(path -> path.contains("ledgers/USD/") && path.endsWith(FILE_NAME))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }
}
