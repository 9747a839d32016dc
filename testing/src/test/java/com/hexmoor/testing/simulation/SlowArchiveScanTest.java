package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan of the whole archived history takes much longer than a request's timeout, and so needs several pages. */
class SlowArchiveScanTest {
    private static final long ACCOUNT = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final int MAX_PAGE_COUNT = 400;

    private final HoldCluster cluster = new HoldCluster(HoldCluster.ARCHIVE_SETTINGS);
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();
    private final long firstPosition = cluster.started.getDecidedPosition() + 1;
    private final long holdPosition;

    SlowArchiveScanTest() {
        for (int round = 0; round < 120; round++) {
            cluster.commitPayments(100);
        }
        holdPosition = cluster.commitHolds(ACCOUNT, 1, 3600 * SECOND).getFirst().holdPosition();
        cluster.waitUntilArchived();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 300})
    void eachPageOfEventsAdvancesTheCursor(int callMillis) {
        BlockingClient reader = createReader();
        archive.setCallNanos(callMillis * MILLISECOND);

        var page = (Reply.Events) reader.sendRequest(new Request.ReadEvents("", firstPosition, List.of(0), 10, 0));
        for (int index = 0; index < MAX_PAGE_COUNT && page.page().getRecordCount() == 0; index++) {
            String cursor = page.nextCursor();
            page = (Reply.Events) reader.sendRequest(new Request.ReadEvents(cursor, 0, List.of(0), 10, 0));
            assertThat(page.nextCursor()).isNotEqualTo(cursor);
        }

        assertThat(listPositions(page.page())).containsExactly(holdPosition);
    }

    @Test
    void pageWithoutProgressNamesItsLedger() {
        BlockingClient reader = createReader();
        archive.setCallNanos(4 * SECOND);

        var page = (Reply.Events) reader.sendRequest(new Request.ReadEvents("", firstPosition, List.of(0), 10, 0));

        assertThat(page.unavailableLedgers()).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 300})
    void logPagesEndInTime(int callMillis) {
        archive.setCallNanos(callMillis * MILLISECOND);

        var positions = new ArrayList<Long>();
        for (int index = 0; index < MAX_PAGE_COUNT && positions.size() < holdPosition; index++) {
            Reply page = cluster.admin.sendRequest(new Request.ReadLog(positions.size() + 1, 100_000));
            positions.addAll(listPositions(((Reply.Records) page).page()));
        }

        assertThat(positions)
                .startsWith(LongStream.rangeClosed(1, holdPosition).boxed().toArray(Long[]::new));
    }

    @Test
    void logPageEndsBeforeALostSegment() {
        List<String> segments = archive.getObjects().keySet().stream()
                .filter(key -> key.startsWith("ledgers/USD/history/") && key.endsWith(".segment"))
                .toList();
        archive.getObjects().remove(segments.get(segments.size() / 2));

        var page = (Reply.Records) cluster.admin.sendRequest(new Request.ReadLog(1, 100_000));

        assertThat(cluster.admin.sendRequest(new Request.ReadLog(page.page().getRecordCount() + 1, 1)))
                .isInstanceOf(Reply.Failure.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 300})
    void statementPagesEndInTime(int callMillis) {
        List<Reply.Entry> expectedEntries = readStatement();
        archive.setCallNanos(callMillis * MILLISECOND);

        assertThat(readStatement()).hasSizeGreaterThan(12_000).isEqualTo(expectedEntries);
    }

    private List<Reply.Entry> readStatement() {
        var entries = new ArrayList<Reply.Entry>();
        String cursor = "";
        do {
            var page = (Reply.Statement) cluster.admin.sendRequest(
                    new Request.ReadStatement(Request.LATEST, 0, HoldCluster.PAYEE, 0, Long.MAX_VALUE, cursor, 10_000));
            assertThat(page.nextCursor()).isNotEqualTo(cursor);
            entries.addAll(page.entries());
            cursor = page.nextCursor();
        } while (!cursor.isEmpty());
        return entries;
    }

    private BlockingClient createReader() {
        var token = (Reply.CreatedToken) cluster.admin.sendRequest(
                new Request.CreateToken("reader", TokenRole.READ, List.of(new ScopeRange(0, ACCOUNT, ACCOUNT))));
        return new BlockingClient(cluster.context, token.secret());
    }

    private static List<Long> listPositions(RecordPage page) {
        var positions = new ArrayList<Long>();
        for (RecordPage.Cursor record = page.openCursor(); record.readNext(); ) {
            positions.add(record.getPosition());
        }
        return positions;
    }
}
