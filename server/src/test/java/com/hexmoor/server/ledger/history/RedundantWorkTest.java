package com.hexmoor.server.ledger.history;

import static com.hexmoor.server.ledger.history.ArchivingReplicas.RECORDS_PER_SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A busy ledger's background work must not be repeated; see journal/cost-of-the-invariants.md. */
class RedundantWorkTest {
    private static final Map<String, String> DEFAULT_INTERVAL = Map.of("archive_interval_millis", "15000");

    @Test
    void uploadOfSeveralSecondsIsNeitherRepeatedNorGivenATail() {
        var replicas = new ArchivingReplicas(1, DEFAULT_INTERVAL);
        replicas.runFor(1);
        var writtenKeys = new ArrayList<String>();
        replicas.cluster.getArchive().setWriteListener(writtenKeys::add);
        replicas.cluster.getArchive().setCallNanos(TimeUnit.MILLISECONDS.toNanos(250));

        replicas.appendToAll(RECORDS_PER_SEGMENT + 1);
        replicas.cluster
                .getScheduler()
                .runUntil(() -> replicas.leader.getRoots(0).root() != null, TimeUnit.SECONDS.toNanos(30));

        assertThat(writtenKeys)
                .filteredOn(key -> key.endsWith(HistoryFormat.MARKS_SUFFIX))
                .hasSize(1);
        assertThat(writtenKeys).noneMatch(key -> key.contains("/tails/"));
        replicas.cluster.getArchive().setCallNanos(0);
        replicas.runFor(15);
        assertThat(replicas.findNewestTree().getEnd().position()).isEqualTo(RECORDS_PER_SEGMENT + 1);
    }

    @Test
    void continuedDigestScanEqualsAFullOne() {
        var replicas = new ArchivingReplicas(1, DEFAULT_INTERVAL);
        History history = replicas.histories[0];
        BackgroundQueue queue = replicas.machines.getFirst().getRunningProcess().createBackgroundQueue("test");
        var scans = new ArrayList<>(List.of(DigestScan.EMPTY));
        for (long position = 25; position < 4 * RECORDS_PER_SEGMENT; position += 25) {
            replicas.append(0, position, Outcome.COMMITTED);
            history.sync(() -> {});
            replicas.runFor(2);
            long decidedPosition = Math.max(position - 3, history.getSealedPosition());
            for (DigestScan start : List.of(scans.getLast(), DigestScan.EMPTY)) {
                history.scan(
                        queue,
                        scanner -> start.continueScan(scanner, decidedPosition, other -> other > decidedPosition),
                        scans::add,
                        _ -> scans.add(DigestScan.EMPTY));
            }
            replicas.runFor(1);

            assertThat(scans.removeLast()).isEqualTo(scans.getLast()).isNotEqualTo(DigestScan.EMPTY);
        }
        assertThat(scans).anyMatch(scan -> scan.prefixPosition() % RECORDS_PER_SEGMENT != 0);
    }
}
