package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries and retries on a cluster whose nodes delete every segment that the archive has. */
class OldHistoryTest {
    private static final long ACCOUNT = AccountUniverse.FUNDED_ACCOUNTS.getFirst();

    private final StartedCluster cluster = new StartedCluster(Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "500",
            "history_segment_bytes", "4096",
            "history_local_bytes", "0",
            "history_page_bytes", "4096",
            "gateway_lookup_retries", "4096",
            "checkpoint_interval_millis", "500",
            "common_checkpoint_positions", "256"));
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();
    private final FinalAudit audit = new FinalAudit(cluster.context, cluster.workload.getAdmin());
    private final List<LogEntry> log;

    OldHistoryTest() {
        for (int round = 0; round < 30; round++) {
            cluster.submitTransfers(100);
            cluster.context.getScheduler().runFor(SECOND);
        }
        cluster.context.getScheduler().runFor(5 * SECOND);
        log = audit.readLog();
        assertThat(cluster.getMachine("ledger-usd-0").getDisk().listPaths())
                .filteredOn(path -> path.endsWith(".segment"))
                .hasSizeLessThan(3);
    }

    @Test
    void findsTheLastPositionAtATime() {
        for (int index = 0; index < log.size(); index += 97) {
            for (long timeMillis : List.of(getTimeMillis(log.get(index)) - 1, getTimeMillis(log.get(index)))) {
                long expected = log.stream()
                        .filter(entry -> getTimeMillis(entry) <= timeMillis)
                        .count();
                assertThat(send(new Request.FindPosition(timeMillis))).isEqualTo(new Reply.Position(expected));
            }
        }
    }

    /** The audit compares the accounts and totals with a serial execution. */
    @Test
    void cutoffNeedsNeitherEarlierNorLaterSegments() {
        Map<String, byte[]> intact = new TreeMap<>(archive.getObjects());
        List<String> segments = listSegmentKeys();
        segments.subList(segments.size() / 3, 2 * segments.size() / 3).clear();
        segments.forEach(archive.getObjects()::remove);
        restartReplicas();

        long position = log.size() / 2;
        assertThat(send(new Request.ListAccounts(position, 0, 0, 1000, ""))).isInstanceOf(Reply.Accounts.class);
        assertThat(send(new Request.ReadTotals(position, 0, ""))).isInstanceOf(Reply.Totals.class);

        archive.getObjects().putAll(intact);
        audit.auditCluster();
    }

    @Test
    void cutoffSkipsAndReportsADamagedCheckpoint() {
        List<Request> requests =
                List.of(new Request.ListAccounts(1100, 0, 0, 1000, ""), new Request.ReadTotals(1100, 0, ""));
        List<Reply> expected = audit.sendRequests(requests);
        byte[] checkpoint = archive.getObjects()
                .get(SimulatedRestores.loadTree(archive, 0)
                        .findEntry(EntryKind.CHECKPOINT, 1024)
                        .objects()
                        .getFirst()
                        .key());
        checkpoint[checkpoint.length / 2] ^= 1;
        restartReplicas();

        assertThat(audit.sendRequests(requests)).isEqualTo(expected);
        assertThat(cluster.context.getCluster().getLogEvents())
                .anyMatch(event -> event.name().equals("archive_object_damaged"));
        assertThat(cluster.context.getCluster().getMachines())
                .flatMap(machine -> machine.getStatus().warnings())
                .anyMatch(warning -> warning.contains("missing or damaged objects"));
    }

    @Test
    void firstReadOfEventsWaitsForASlowArchive() {
        restartReplicas();
        archive.setCallNanos(3 * SECOND / 10);

        var page = (Reply.Events) send(new Request.ReadEvents("", 1100, List.of(), 1, 0));

        assertThat(page.page().getRecordCount()).isOne();
    }

    @Test
    void cutoffIgnoresForeignNames() {
        var request = new Request.ReadTotals(1100, 0, "");
        Reply expected = send(request);
        archive.getObjects().put("ledgers/USD/checkpoints/00000000/copy.accounts", new byte[1]);

        assertThat(send(request)).isEqualTo(expected);
    }

    @Test
    void statementFromATimeNeedsNoEarlierSummaries() {
        long fromTimeMillis = getTimeMillis(log.get(log.size() * 3 / 4));
        List<Reply.Entry> expected = readStatement(0).stream()
                .filter(entry -> entry.timeMillis() >= fromTimeMillis)
                .toList();
        String secondSegment = listSegmentKeys().get(1).replace(".segment", "");
        archive.getObjects().keySet().removeIf(key -> key.startsWith(secondSegment));
        restartReplicas();
        assertThat(readStatement(fromTimeMillis)).isNotEmpty().isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statementUploadsALostSummaryOnlyToAStoreWithTheCommittedManifest(boolean hasManifest) {
        restartReplicas();
        String firstSegment = listSegmentKeys().getFirst().replaceFirst("-[0-9a-f]+\\.segment$", "");
        Predicate<String> isSummary = key -> key.startsWith(firstSegment) && key.endsWith(".summary");
        assertThat(archive.getObjects().keySet().removeIf(isSummary)).isTrue();
        Runnable removeManifests =
                () -> archive.getObjects().keySet().removeIf(key -> !hasManifest && key.startsWith("manifests/"));
        removeManifests.run();
        // The leader publishes a lost manifest again, after which the upload would be right.
        archive.setWriteListener(_ -> removeManifests.run());

        assertThat(readStatement(0)).isNotEmpty();

        assertThat(archive.getObjects().keySet().stream().anyMatch(isSummary)).isEqualTo(hasManifest);
    }

    @Test
    void lostArchiveDelaysNoFreshTransferAndNoRetryOfAnUnorderedId() {
        restartReplicas();
        Map<String, byte[]> intact = new TreeMap<>(archive.getObjects());
        archive.getObjects().keySet().removeIf(key -> key.endsWith(".segment"));
        cluster.submitTransfers(100);
        cluster.requireFinished(SECOND);

        cluster.workload.submitOperations(
                cluster.workload.getAdmin(), List.of(log.get(500).operation()));
        cluster.requireFinished(SECOND);

        intact.forEach(archive.getObjects()::putIfAbsent);
        audit.auditCluster();
    }

    @Test
    void missingSegmentIsNeverAnAbsentAccount() {
        listSegmentKeys().forEach(archive.getObjects()::remove);
        restartReplicas();
        var replies = new ArrayList<Reply>();

        cluster.workload
                .getAdmin()
                .sendRequest(
                        new Request.ReadStatement(Request.LATEST, 0, ACCOUNT, 0, Long.MAX_VALUE, "", 500),
                        replies::add);
        cluster.context.getScheduler().runUntil(() -> !replies.isEmpty(), 30 * SECOND);

        assertThat(replies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.LEDGER_UNAVAILABLE));
    }

    @Test
    void logPagesWithThousandsOfArchivedOriginalsAreAnsweredInBoundedTime() {
        cluster.getMachine("gateway-0").crash();
        cluster.getMachine("gateway-0").start(NodeFactory::createNode);
        EmptyIdCovers.installInterceptor(cluster);
        cluster.context.getScheduler().runFor(SECOND);
        var shuffled = new ArrayList<>(log.subList(500, 2500));
        Collections.shuffle(shuffled, new Random(1));
        shuffled.stream()
                .map(LogEntry::operation)
                .gather(Gatherers.windowFixed(100))
                .forEach(batch -> {
                    cluster.workload.submitOperations(cluster.workload.getAdmin(), batch);
                    cluster.requireFinished(10 * SECOND);
                });
        List<LogEntry> expected = audit.auditCluster();
        assertThat(expected).hasSizeGreaterThanOrEqualTo(log.size() + shuffled.size());
        restartReplicas();
        archive.setCallNanos(20 * MILLISECOND);
        long startNanos = cluster.context.getScheduler().getNowNanos();

        assertThat(send(new Request.ReadLog(log.size() + 1L, shuffled.size()))).isInstanceOf(Reply.Records.class);

        assertThat(cluster.context.getScheduler().getNowNanos() - startNanos).isLessThan(10 * SECOND);
        archive.setCallNanos(5 * MILLISECOND);
        assertThat(audit.readLog().subList(0, expected.size())).isEqualTo(expected);
    }

    /** Empties the caches. */
    private void restartReplicas() {
        for (SimulatedMachine machine :
                cluster.context.findMachines(node -> !node.ledgers().isEmpty())) {
            machine.crash();
            machine.start(NodeFactory::createNode);
        }
        cluster.context.getScheduler().runFor(5 * SECOND);
    }

    private List<String> listSegmentKeys() {
        return archive.getObjects().keySet().stream()
                .filter(key -> key.startsWith("ledgers/USD/history/") && key.endsWith(".segment"))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private List<Reply.Entry> readStatement(long fromTimeMillis) {
        var entries = new ArrayList<Reply.Entry>();
        String cursor = "";
        do {
            var page = (Reply.Statement) send(
                    new Request.ReadStatement(Request.LATEST, 0, ACCOUNT, fromTimeMillis, Long.MAX_VALUE, cursor, 500));
            entries.addAll(page.entries());
            cursor = page.nextCursor();
        } while (!cursor.isEmpty());
        return entries;
    }

    private Reply send(Request request) {
        return audit.sendRequests(List.of(request)).getFirst();
    }

    private static long getTimeMillis(LogEntry entry) {
        return Objects.requireNonNull(entry.result().time()).toEpochMilli();
    }
}
