package com.hexmoor.server.ledger.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.files.DiskReserve;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.StatementCursor;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares every kind of answer with a naive replay of the log. */
class QueryAnswersTest {
    private static final int LEDGER_COUNT = 3;
    private static final int ITEM_COUNT = 3000;
    private static final Map<String, String> ARCHIVE_SETTINGS =
            Map.of("archive_url", "file:/archive", "common_checkpoint_positions", "256");

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("hexmoor.seedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void logPagesFormThePublishedOrder(long seed) {
        QueryCluster cluster = startCluster(seed);
        checkLog(cluster, 1 + new Random(seed).nextInt(700));
    }

    @Test
    void aLogPageResolvesManyRepeatsOnATinyHeap() {
        int itemCount = 32_000;
        var cluster = new QueryCluster(3, 1, itemCount);
        // The first scan reads 2,048 originals, and leaves the others to the rounds.
        assertThat(cluster.log.items.stream()
                        .map(ModelLog.Item::originalPosition)
                        .distinct())
                .hasSizeBetween(2100, 2300);
        cluster.replicas.forEach(zone -> zone.getFirst().storesRepeats = true);
        cluster.advanceAll(itemCount, itemCount);
        cluster.zones.forEach(zone -> zone.setMemoryBytes(64 << 10));
        checkLog(cluster, itemCount);
    }

    @Test
    void logMergesThreeHundredLedgers() {
        var cluster = new QueryCluster(1, 300, 1500);
        cluster.advanceAll(1500, 1500);
        checkLog(cluster, 1000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void accountPagesAndTotalsReflectAnyPastPosition(long seed) {
        QueryCluster cluster = startCluster(seed);
        var random = new Random(seed);
        for (long position : new long[] {0, random.nextInt(ITEM_COUNT), random.nextInt(ITEM_COUNT), ITEM_COUNT}) {
            int ledger = random.nextInt(LEDGER_COUNT);
            assertThat(listAccounts(cluster, ledger, position, List.of(), 1 + random.nextInt(40)))
                    .containsExactlyElementsOf(
                            cluster.log.computeAccounts(ledger, position).values());
            var request = new Request.ReadTotals(position, Request.ALL_LEDGERS, "");
            Reply.Totals totals = cluster.call(
                    Reply.Totals.class,
                    (caller, onReply) -> cluster.service.readTotals(position, request, caller, onReply));
            assertThat(totals.ledgers())
                    .isEqualTo(IntStream.range(0, LEDGER_COUNT)
                            .mapToObj(index -> cluster.log.computeTotal(index, position))
                            .toList());
        }
    }

    @Test
    void scopedPagesHoldOnlyScopedAccountsAndShareOneCapture() {
        QueryCluster cluster = startCluster(1);
        List<ScopeRange> scope = List.of(
                new ScopeRange(0, 1L << 62, Long.MAX_VALUE),
                new ScopeRange(0, 500, 1500),
                new ScopeRange(1, 0, 5000),
                new ScopeRange(0, 100, 900));
        List<AccountRecord> expected = cluster.log.computeAccounts(0, 2000).values().stream()
                .filter(account ->
                        (account.number() >= 100 && account.number() <= 1500) || account.number() >= 1L << 62)
                .toList();
        assertThat(listAccounts(cluster, 0, 2000, scope, 3)).isNotEmpty().isEqualTo(expected);
        assertThat(cluster.replicas.get(0).get(0).captureCount).isEqualTo(1);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void statementsMatchReplayInAnyTimeRange(long seed) {
        QueryCluster cluster = startCluster(seed);
        var random = new Random(seed);
        for (int round = 0; round < 12; round++) {
            int ledger = random.nextInt(LEDGER_COUNT);
            long account = cluster.log.chooseAccount(ledger);
            long fromMillis = random.nextBoolean() ? 0 : 1000 + random.nextInt(ITEM_COUNT / 5);
            long toMillis = random.nextBoolean() ? Long.MAX_VALUE : fromMillis + random.nextInt(1300);
            List<Reply.Entry> expected = cluster.log.computeStatement(ledger, account).stream()
                    .filter(entry -> entry.timeMillis() >= fromMillis && entry.timeMillis() < toMillis)
                    .toList();
            assertThat(readStatement(cluster, ledger, account, fromMillis, toMillis, 1 << random.nextInt(10)))
                    .isEqualTo(expected);
        }
    }

    /** The last operations are executed, and only some of them are decided. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void recentStatementNeedsNoEarlierSegment(long seed) {
        var cluster = new QueryCluster(seed, 1, ITEM_COUNT, Map.of());
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT - 60);
        cluster.replicas.forEach(zone -> zone.getFirst().decideOperationsAfter(ITEM_COUNT - 30));
        cluster.cluster.getScheduler().runFor(5 * Scheduler.SECOND);
        long fromMillis = cluster.log.items.get(ITEM_COUNT * 9 / 10).timeMillis();
        long toMillis = cluster.log.items.get(ITEM_COUNT - 61).timeMillis();
        int entryCount = 0;
        for (long account : cluster.log.computeAccounts(0, ITEM_COUNT - 60).keySet()) {
            List<Reply.Entry> expected = cluster.log.computeStatement(0, account).stream()
                    .filter(entry -> entry.timeMillis() >= fromMillis && entry.timeMillis() < toMillis)
                    .toList();
            if (expected.isEmpty()
                    || expected.getFirst().balanceAfter() == expected.getFirst().amount()) {
                continue;
            }
            assertThat(readStatement(cluster, 0, account, fromMillis, toMillis, 3))
                    .isEqualTo(expected);
            entryCount += expected.size();
        }
        assertThat(entryCount).isGreaterThan(20);
        assertThat(cluster.zones.stream().flatMap(zone -> listSummaries(zone.getDisk()).stream()))
                .noneMatch(path -> path.endsWith("/0000000000000000.summary"));
    }

    @Test
    void damagedSummariesAreRebuilt() {
        QueryCluster cluster = startCluster(0);
        cluster.cluster.getScheduler().runFor(5 * Scheduler.SECOND);
        long account = cluster.log.chooseAccount(0);
        List<Reply.Entry> expected = cluster.log.computeStatement(0, account);
        assertThat(readStatement(cluster, 0, account, 0, Long.MAX_VALUE, 50)).isEqualTo(expected);
        SimulatedDisk disk = cluster.zones.getFirst().getDisk();
        List<String> summaries = disk.listPaths().stream()
                .filter(path -> path.endsWith(".summary"))
                .toList();
        var random = new Random(0);
        summaries.forEach(path -> disk.flipBit(path, random.nextInt(disk.getSize(path)), random.nextInt(8)));
        assertThat(summaries).hasSizeGreaterThan(10);
        assertThat(readStatement(cluster, 0, account, 0, Long.MAX_VALUE, 50)).isEqualTo(expected);
    }

    @Test
    void statementRefusesForeignCursorsAndMissingAccounts() {
        QueryCluster cluster = startCluster(3);
        String otherCursor = new StatementCursor(5, true, 100).formatText(0, 8);
        for (String cursor : List.of(otherCursor, "not base64!", "AA", "")) {
            var request = new Request.ReadStatement(0, 0, ITEM_COUNT + 1, 0, 1001, cursor, 10);
            Reply.Failure failure = cluster.call(
                    Reply.Failure.class,
                    (caller, onReply) -> cluster.service.readStatement(0, request, caller, onReply));
            assertThat(failure.code()).isEqualTo(cursor.isEmpty() ? ErrorCode.NOT_FOUND : ErrorCode.INVALID_REQUEST);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aLedgerThatExceedsTheCaptureMemoryIsReadInPasses(long seed) {
        // With an archive, old positions are computed forward from the empty ledger.
        var cluster = new QueryCluster(seed, 1, ITEM_COUNT, seed % 2 == 0 ? Map.of() : ARCHIVE_SETTINGS);
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        cluster.replicas.forEach(zone -> zone.getFirst().captureBytes = 20 * CaptureCache.BYTES_PER_ROW);
        var random = new Random(seed);
        List<ScopeRange> scope = List.of(new ScopeRange(0, 100, 1500), new ScopeRange(0, 2000, 1L << 62));
        for (long position : new long[] {0, 40, random.nextInt(ITEM_COUNT), ITEM_COUNT}) {
            var expected = List.copyOf(cluster.log.computeAccounts(0, position).values());
            assertThat(listAccounts(cluster, 0, position, scope, 1 + random.nextInt(40)))
                    .isEqualTo(expected.stream()
                            .filter(account -> scope.stream()
                                    .anyMatch(range -> account.number() >= range.firstAccount()
                                            && account.number() <= range.lastAccount()))
                            .toList());
            assertThat(listAccounts(cluster, 0, position, List.of(), 1 + random.nextInt(40)))
                    .isEqualTo(expected);
        }
        assertThat(cluster.replicas.stream()
                        .mapToInt(zone -> zone.getFirst().captureCount)
                        .sum())
                .isGreaterThan(cluster.log.computeAccounts(0, ITEM_COUNT).size() / 20);
    }

    @Test
    void aNamedNodeAnswersFromItsOwnAccountsAtAnOldPosition() {
        checkNamedNodeCaptures(2000, ARCHIVE_SETTINGS);
    }

    @Test
    void aNamedNodeAnswersFromItsOwnAccountsAfterManyCheckpoints() {
        checkNamedNodeCaptures(1000, Map.of("archive_url", "file:/archive", "common_checkpoint_positions", "64"));
    }

    private static void checkNamedNodeCaptures(long position, Map<String, String> settings) {
        var cluster = new QueryCluster(1, 1, ITEM_COUNT, settings);
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        ModelReplica replica = cluster.replicas.getFirst().getFirst();
        List<AccountRecord> expected = listAccounts(cluster, 0, position, List.of(), 1000);
        assertThat(replica.captureCount).isZero();

        var request = new Request.ListAccounts(
                position, 0, 0, 1000, cluster.zones.getFirst().getConfig().id());
        Reply.Accounts page = cluster.call(
                Reply.Accounts.class,
                (caller, onReply) -> cluster.service.listAccounts(position, request, List.of(), caller, onReply));
        assertThat(page.accounts()).isEqualTo(expected);
        assertThat(replica.captureCount).as("captures of the named node").isEqualTo(1);
    }

    @Test
    void summariesOfOtherSegmentsAreRebuilt() {
        QueryCluster cluster = startSealedCluster();
        checkStatement(cluster);
        SimulatedDisk disk = cluster.zones.getFirst().getDisk();
        List<String> summaries = listSummaries(disk);
        assertThat(summaries).hasSizeGreaterThan(10);
        for (int index = 1; index < summaries.size(); index++) {
            disk.rename(summaries.get(index), summaries.get(index - 1));
        }
        checkStatement(cluster);
    }

    @Test
    void summariesAreDeletedAndNotWrittenNearTheDiskReserve() {
        QueryCluster cluster = startSealedCluster();
        checkStatement(cluster);
        assertThat(listSummaries(cluster.zones.getFirst().getDisk())).isNotEmpty();
        long reserveBytes = DiskReserve.getBytes(cluster.zones.getFirst().getRunningProcess());
        cluster.zones.forEach(
                zone -> zone.getDisk().setCapacityBytes(zone.getDisk().getUsedBytes() + reserveBytes));
        for (int second = 0; second < 3; second++) {
            cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
            cluster.cluster.getScheduler().runFor(Scheduler.SECOND);
        }
        assertThat(cluster.zones).allMatch(zone -> listSummaries(zone.getDisk()).isEmpty());
        checkStatement(cluster);
        assertThat(cluster.zones).allMatch(zone -> listSummaries(zone.getDisk()).isEmpty());
    }

    @Test
    void oneCaptureAnswersEveryPage() {
        checkCapturePages(200_000, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {30_000, 200_000})
    void capturesKeepTheLowestNumbersThatFit(int maxRowCount) {
        checkCapturePages(maxRowCount, false);
    }

    private static void checkCapturePages(int maxRowCount, boolean reusesCapture) {
        CapturedAccounts captured = null;
        long[] numbers = new Random(1).longs(200_000, 0, Long.MAX_VALUE).toArray();
        var actual = new ArrayList<AccountRecord>();
        for (long next = 0; next >= 0; ) {
            var query = new Query.Accounts(0, List.of(new ScopeRange(0, next, Long.MAX_VALUE)), 9999, false);
            if (captured == null || !reusesCapture) {
                var collector = new AccountCollector(query.ranges(), 0, maxRowCount);
                LongStream.of(numbers)
                        .forEach(number -> collector.visitAccount(new AccountRecord(number, -number, number / 2, 1)));
                assertThat(collector.finishRows()).isLessThanOrEqualTo(maxRowCount);
                captured = new CapturedAccounts(0, collector, null);
            }
            assertThat(captured.canAnswer(query)).isTrue();
            Reply.Accounts page = captured.readPage(query.ranges(), query.limit());
            actual.addAll(page.accounts());
            next = page.nextAccount();
        }
        assertThat(actual)
                .isEqualTo(LongStream.of(numbers)
                        .sorted()
                        .mapToObj(number -> new AccountRecord(number, -number, number / 2, 1))
                        .toList());
    }

    /** Executes the log with outcomes that arrive after their records have left memory. */
    private static QueryCluster startCluster(long seed) {
        var cluster = new QueryCluster(seed, LEDGER_COUNT, ITEM_COUNT);
        cluster.advanceAll(ITEM_COUNT / 2, ITEM_COUNT / 4);
        cluster.cluster.getScheduler().runFor(QueryCluster.TIMEOUT_NANOS);
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        return cluster;
    }

    private static QueryCluster startSealedCluster() {
        QueryCluster cluster = startCluster(0);
        cluster.cluster.getScheduler().runFor(5 * Scheduler.SECOND);
        return cluster;
    }

    private static void checkStatement(QueryCluster cluster) {
        long account = cluster.log.chooseAccount(0);
        assertThat(readStatement(cluster, 0, account, 0, Long.MAX_VALUE, 50))
                .isNotEmpty()
                .isEqualTo(cluster.log.computeStatement(0, account));
    }

    private static List<String> listSummaries(SimulatedDisk disk) {
        return disk.listPaths().stream()
                .filter(path -> path.endsWith(".summary"))
                .toList();
    }

    private static void checkLog(QueryCluster cluster, int limit) {
        int endPosition = cluster.log.items.size();
        int readCount = 0;
        var operation = new Operation();
        for (int pageSize = -1; pageSize != 0; ) {
            var request = new Request.ReadLog(readCount + 1, limit);
            RecordPage page = cluster.call(
                            Reply.Records.class,
                            (caller, onReply) -> cluster.service.readLog(endPosition, request, caller, onReply))
                    .page();
            pageSize = page.getRecordCount();
            assertThat(pageSize).isEqualTo(Math.min(limit, endPosition - readCount));
            for (RecordPage.Cursor cursor = page.openCursor(); cursor.readNext(); ) {
                ModelLog.Item expected = cluster.log.items.get(readCount++);
                cursor.decodeOperation(operation);
                var actual = new ModelLog.Item(
                        cursor.getPosition(),
                        cursor.getTimeMillis(),
                        expected.operation(),
                        cursor.getOutcome(),
                        cursor.getOriginalPosition(),
                        expected.previousTerms());
                assertThat(actual).isEqualTo(expected);
                assertThat(new long[] {operation.type.getTag(), operation.idLow, operation.legCount})
                        .containsExactly(
                                expected.operation().type.getTag(),
                                expected.operation().idLow,
                                expected.operation().legCount);
            }
        }
    }

    private static List<AccountRecord> listAccounts(
            QueryCluster cluster, int ledger, long position, List<ScopeRange> scope, int limit) {
        var accounts = new ArrayList<AccountRecord>();
        for (long next = 0; next >= 0; ) {
            var request = new Request.ListAccounts(position, ledger, next, limit, "");
            Reply.Accounts page = cluster.call(
                    Reply.Accounts.class,
                    (caller, onReply) -> cluster.service.listAccounts(position, request, scope, caller, onReply));
            assertThat(page.accounts()).hasSizeBetween(page.nextAccount() < 0 ? 0 : limit, limit);
            accounts.addAll(page.accounts());
            next = page.nextAccount();
        }
        return accounts;
    }

    private static List<Reply.Entry> readStatement(
            QueryCluster cluster, int ledger, long account, long fromMillis, long toMillis, int limit) {
        var entries = new ArrayList<Reply.Entry>();
        String cursor = "";
        do {
            var request = new Request.ReadStatement(0, ledger, account, fromMillis, toMillis, cursor, limit);
            Reply.Statement page = cluster.call(
                    Reply.Statement.class,
                    (caller, onReply) -> cluster.service.readStatement(ITEM_COUNT, request, caller, onReply));
            assertThat(page.entries()).hasSizeLessThanOrEqualTo(limit);
            assertThat(page.nextCursor().isEmpty() || !page.nextCursor().equals(cursor))
                    .isTrue();
            entries.addAll(page.entries());
            cursor = page.nextCursor();
        } while (!cursor.isEmpty());
        return entries;
    }

    @Test
    void pageKeepsTheHoldsOfItsAccounts() {
        List<ScopeRange> ranges = List.of(new ScopeRange(0, 0, Long.MAX_VALUE));
        var collector = new AccountCollector(ranges, 0, 100);
        var plain = new AccountRecord(1, 5, 0, Operation.STATE_OPEN);
        var withHolds = new AccountRecord(2, 5, 3, Operation.STATE_BLOCKED, 7, 9);
        collector.visitAccount(withHolds);
        collector.visitAccount(plain);
        assertThat(new CapturedAccounts(1, collector, null).readPage(ranges, 10).accounts())
                .containsExactly(plain, withHolds);
    }
}
