package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One replica's archive_url names the store of an abandoned log, which has the continued log's id and segment boundaries. */
class AbandonedStoreTest {
    private static final String ABANDONED_URL = "file:/abandoned";
    private static final String SEGMENT_NAME = "0000000000000003.segment";
    private static final long READ_POSITION = 100;
    private static final String PROMISE = "past accounts follow the continued log";

    @Test
    void backfillInstallsNoSegmentOfTheAbandonedLog() {
        DamageCluster cluster = createCluster("1000000");
        SimulatedMachine replica = cluster.replicas.getFirst();

        cluster.restartWithEmptyDisk(replica);
        cluster.waitUntilReady(replica);
        cluster.runFor(20);

        assertThat(cluster.findEvents(replica, "backfill_completed")).isNotEmpty();
        requireCorrectAccounts(cluster);
    }

    @Test
    void repairInstallsNoSegmentOfTheAbandonedLog() {
        DamageCluster cluster = createCluster("1000000");
        SimulatedMachine replica = cluster.replicas.getFirst();

        cluster.restartMachine(
                replica,
                disk -> disk.listPaths().stream()
                        .filter(path -> path.endsWith(SEGMENT_NAME))
                        .forEach(path -> disk.truncateFile(path, 100)));
        cluster.waitUntilReady(replica);

        requireCorrectAccounts(cluster);
        assertThat(cluster.findEvents(replica, "segment_repaired")).isNotEmpty();
    }

    /** A sibling that has deleted its file votes for the hash in the committed tree. */
    @Test
    void outvotedSegmentIsNotReplacedByTheAbandonedLogs() {
        DamageCluster cluster = createIdleCluster("1");
        SimulatedMachine replica = cluster.replicas.getFirst();
        cluster.restartMachine(replica, _ -> {});
        cluster.waitUntilReady(replica);
        commitTransfers(cluster, 1);
        cluster.runFor(90);

        requireNoWrongAccounts(cluster);
        assertThat(replica.getStatus().problems()).anyMatch(problem -> problem.contains("different stores"));

        ArchivedConfigurationTest.editSettings(replica, Map.of("archive_url", "file:/archive"));
        cluster.restartMachine(replica, _ -> {});
        cluster.waitUntilReady(replica);
        requireCorrectAccounts(cluster);
    }

    @Test
    void deletedSegmentIsNotReadFromTheAbandonedLog() {
        DamageCluster cluster = createCluster("1");
        cluster.restartWithEmptyDisk(cluster.replicas.getFirst());
        cluster.waitUntilReady(cluster.replicas.getFirst());

        requireNoWrongAccounts(cluster);
    }

    @Test
    void deletedSegmentIsNotReadFromTheAbandonedLogWithoutACatalog() {
        DamageCluster cluster = createCluster("1");
        cluster.restartMachine(
                cluster.replicas.getFirst(),
                disk -> disk.listPaths().stream()
                        .filter(path -> path.endsWith("/catalog"))
                        .forEach(path -> disk.truncateFile(path, 0)));
        cluster.waitUntilReady(cluster.replicas.getFirst());

        requireNoWrongAccounts(cluster);
    }

    /** The first replica uses the abandoned store from its next start. */
    private static DamageCluster createCluster(String localBytes) {
        DamageCluster cluster = createIdleCluster(localBytes);
        commitTransfers(cluster, 1);
        return cluster;
    }

    /** Like {@link #createCluster}, but the continued log has no transfer yet. */
    private static DamageCluster createIdleCluster(String localBytes) {
        Map<String, String> settings = Map.of(
                "archive_url", "file:/archive", "archive_interval_millis", "200", "history_local_bytes", localBytes);
        DamageCluster abandoned = new DamageCluster(settings);
        commitTransfers(abandoned, 2);
        DamageCluster cluster = new DamageCluster(settings);
        cluster.runFor(60);
        SimulatedArchive abandonedStore = abandoned.context.getCluster().getArchive();
        cluster.context.getCluster().addStore(ABANDONED_URL, abandonedStore);
        ArchivedConfigurationTest.editSettings(cluster.replicas.getFirst(), Map.of("archive_url", ABANDONED_URL));
        return cluster;
    }

    private static void commitTransfers(DamageCluster cluster, long amount) {
        List<LedgerOperation> transfers = LongStream.range(1_000_000, 1_001_500)
                .<LedgerOperation>mapToObj(id -> Transfer.of(
                        TransferId.of(id),
                        "USD",
                        AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                        AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                        amount))
                .toList();
        RestoredBackupTest.commitOperations(cluster.context, cluster.started.workload, transfers);
    }

    private static void requireCorrectAccounts(DamageCluster cluster) {
        assertThat(requireNoWrongAccounts(cluster)).isPositive();
    }

    /** Returns how many of the first replica's replies have accounts. Each read can start a repair. */
    private static int requireNoWrongAccounts(DamageCluster cluster) {
        Reply expected = readAccounts(cluster, cluster.replicas.getLast());
        assertThat(expected).isInstanceOf(Reply.Accounts.class);
        int answerCount = 0;
        for (int attempt = 0; attempt < 40; attempt++) {
            if (readAccounts(cluster, cluster.replicas.getFirst()) instanceof Reply.Accounts actual) {
                assertThat(actual).as(PROMISE).isEqualTo(expected);
                answerCount++;
            }
        }
        return answerCount;
    }

    private static Reply readAccounts(DamageCluster cluster, SimulatedMachine replica) {
        List<Reply> replies = new ArrayList<>();
        cluster.started
                .workload
                .getAdmin()
                .sendRequest(
                        new Request.ListAccounts(
                                READ_POSITION, 0, 0, 100, replica.getConfig().id()),
                        replies::add);
        cluster.waitUntil("the accounts are read", () -> !replies.isEmpty());
        cluster.context.getScheduler().runFor(SECOND / 100);
        return replies.getFirst();
    }
}
