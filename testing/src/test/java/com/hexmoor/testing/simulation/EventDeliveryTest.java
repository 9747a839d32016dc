package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.client.ReplyMapper;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.Event;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When events arrive, and what stops them. The member has the payee's account on USD and EUR. */
class EventDeliveryTest {
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final int USD = 0;
    private static final int EUR = 1;
    private static final int TIMEOUT_MILLIS = 10_000;
    private static final int MAX_WAIT_MILLIS = FrameLimits.MAX_EVENT_WAIT_MILLIS;
    private static final String HISTORY_QUERIES = "hexmoor_gateway_event_history_queries_total";

    private final StartedCluster cluster =
            new StartedCluster(Map.of("gateway_event_reader_bytes", "200000", "gateway_event_ring_bytes", "20000"));
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final SimulatedMachine gateway =
            cluster.context.findMachines(node -> node.role() == Role.GATEWAY).getFirst();
    private final Reply.CreatedToken token = createToken("payee");
    private final Connection member = connect(token);
    private final String firstCursor = readEvents("", 0).nextCursor();
    private long nextId = 1L << 40;

    @Test
    void waitingReadGetsItsEventFromTheRingWithin30Milliseconds() {
        List<Reply> replies = startRead(member, firstCursor, MAX_WAIT_MILLIS);
        scheduler.runFor(5 * SECOND);
        long historyQueryCount = readMetric(HISTORY_QUERIES);
        // These pass through the whole ring.
        for (int index = 0; index < 100; index++) {
            submitOperation(
                    Transfer.of(TransferId.of(nextId++), "USD", PAYER, AccountUniverse.PROBE_ACCOUNTS.getFirst(), 1));
            scheduler.runFor(20 * MILLISECOND);
        }
        assertThat(replies).isEmpty();
        long position = submitPayment("USD", "EUR");

        assertThat(scheduler.runUntil(() -> !replies.isEmpty(), 30 * MILLISECOND))
                .isTrue();
        assertThat(listPositions(toPage(replies.getFirst()))).containsExactly(position);
        assertThat(readMetric(HISTORY_QUERIES)).isEqualTo(historyQueryCount);
        assertThat(readMetric("hexmoor_gateway_event_ring_bytes")).isBetween(10_000L, 20_000L);
    }

    @Test
    void readerBehindTheRingGetsHistory() {
        var expectedPositions = new ArrayList<Long>();
        for (int index = 0; index < 150; index++) {
            expectedPositions.add(index % 3 == 0 ? submitPayment("EUR", "USD") : submitPayment("USD"));
            scheduler.runFor(20 * MILLISECOND);
        }
        long historyQueryCount = readMetric(HISTORY_QUERIES);
        var positions = new ArrayList<Long>();
        EventPage page = new EventPage(List.of(), firstCursor, false, List.of());
        while (!page.caughtUp()) {
            page = readEvents(page.nextCursor(), 0);
            positions.addAll(listPositions(page));
        }

        assertThat(positions).isEqualTo(expectedPositions);
        assertThat(readMetric(HISTORY_QUERIES)).isGreaterThan(historyQueryCount);
    }

    @Test
    void lostLedgerStopsOnlyTheLedgersThatWaitForIt() {
        List<SimulatedMachine> hosts =
                cluster.context.findMachines(node -> node.ledgers().contains(EUR));
        hosts.forEach(SimulatedMachine::pause);
        long position = submitPayment("USD");
        List<Reply> replies = startRead(member, firstCursor, MAX_WAIT_MILLIS);
        assertThat(scheduler.runUntil(() -> !replies.isEmpty(), 30 * MILLISECOND))
                .isTrue();
        assertThat(listPositions(toPage(replies.getFirst()))).containsExactly(position);

        SimulatedClient.Call exchange = startSubmission(createPayment("USD", "EUR"));
        scheduler.runFor(20 * MILLISECOND);
        long laterPosition = submitPayment("USD");
        scheduler.runFor(5 * SECOND);
        EventPage stalled = readEvents(toPage(replies.getFirst()).nextCursor(), 0);
        assertThat(stalled.events()).isEmpty();
        assertThat(stalled.caughtUp()).isFalse();
        assertThat(stalled.unavailableLedgers()).containsExactly("USD", "EUR");

        hosts.forEach(SimulatedMachine::resume);
        assertThat(scheduler.runUntil(exchange::isFinished, 30 * SECOND)).isTrue();
        scheduler.runFor(3 * SECOND);
        assertThat(listPositions(readEvents(stalled.nextCursor(), 0)))
                .containsExactly(exchange.getLastResult().position(), laterPosition);
    }

    @Test
    void exchangeIsOneEventWhenItsLedgersAreReadSeparately() {
        long euroPosition = submitPayment("EUR");
        long exchangePosition = submitPayment("EUR", "USD");
        EventPage dollars = readEvents(firstCursor, 0, USD);

        assertThat(listPositions(dollars)).containsExactly(exchangePosition);
        assertThat(listPositions(readEvents(dollars.nextCursor(), 0, EUR))).containsExactly(euroPosition);
    }

    /** The names Aa and BB have one resolver key. The later transfers put the reader behind the ring. */
    @ParameterizedTest
    @ValueSource(ints = {0, 150})
    void resolverSeesAHoldOutsideItsScopeWithoutItsLegs(int laterTransferCount) {
        var scope = List.of(new ScopeRange(USD, 1L << 50, 1L << 50));
        Connection resolver =
                connect((Reply.CreatedToken) sendAsAdmin(new Request.CreateToken("Aa", TokenRole.READ, scope)));
        String resolverCursor = toPage(awaitReply(startRead(resolver, "", 0))).nextCursor();
        Instant until = Instant.parse("2200-01-01T00:00:00Z");
        long otherPosition = submitOperation(createPayment("EUR").withHold(until, "BB"));
        Hold hold = createPayment("EUR").withHold(until, "Aa");
        long position = submitOperation(hold);
        for (int index = 0; index < laterTransferCount; index++) {
            submitOperation(
                    Transfer.of(TransferId.of(nextId++), "USD", PAYER, AccountUniverse.PROBE_ACCOUNTS.getFirst(), 1));
            scheduler.runFor(20 * MILLISECOND);
        }

        assertThat(toPage(awaitReply(startRead(resolver, resolverCursor, 0))).events())
                .singleElement()
                .extracting(Event::position, Event::operation, Event::entry)
                .containsExactly(position, Transfer.of(hold.id()).withHold(until, "Aa"), null);
        assertThat(listPositions(readEvents(firstCursor, 0))).containsExactly(otherPosition, position);
    }

    @Test
    void principalAtItsShareOfMemoryLeavesRoomForAnother() {
        List<List<Reply>> reads = Stream.generate(() -> startRead(member, firstCursor, MAX_WAIT_MILLIS))
                .limit(200)
                .toList();
        scheduler.runFor(SECOND);
        assertThat(reads.getLast())
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.message()).contains("gateway_event_reader_bytes"));
        Connection other = connect(createToken("other"));
        String otherCursor = toPage(awaitReply(startRead(other, "", 0))).nextCursor();
        List<Reply> otherReplies = startRead(other, otherCursor, MAX_WAIT_MILLIS);
        scheduler.runFor(SECOND);
        long position = submitPayment("USD");
        scheduler.runFor(SECOND);

        assertThat(listPositions(toPage(otherReplies.getFirst()))).containsExactly(position);
        assertThat(listPositions(toPage(reads.getFirst().getFirst()))).containsExactly(position);
    }

    @Test
    void revokedTokenGetsNoFurtherEventAndItsMemoryIsReleased() {
        List<Reply> replies = startRead(member, firstCursor, MAX_WAIT_MILLIS);
        sendAsAdmin(new Request.RevokeToken(token.token().id()));
        submitPayment("USD");
        scheduler.runFor(45 * SECOND);

        assertThat(replies).isNotEmpty().noneMatch(Reply.Events.class::isInstance);
        assertThat(readMetric("hexmoor_gateway_event_reader_bytes")).isZero();
        assertThat(readMetric("hexmoor_gateway_event_ring_bytes")).isZero();
    }

    @Test
    void gatewayWithoutASequencerEndsAWaitingReadWithItsLease() {
        cluster.context.findMachines(node -> node.role() == Role.SEQUENCER).forEach(SimulatedMachine::pause);
        scheduler.runFor(30 * SECOND);
        List<Reply> replies = startRead(member, firstCursor, MAX_WAIT_MILLIS);
        scheduler.runFor(32 * SECOND);

        assertThat(replies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.SEQUENCER_UNAVAILABLE));
    }

    @Test
    void cursorContinuesOnlyWithTheSamePrincipalAndScope() {
        var unscoped = (Reply.CreatedToken) sendAsAdmin(new Request.CreateToken("payee", TokenRole.READ, List.of()));

        assertThat(List.of(unscoped, createToken("other")))
                .allSatisfy(other -> assertThat(awaitReply(startRead(connect(other), firstCursor, 0)))
                        .isInstanceOfSatisfying(
                                Reply.Failure.class,
                                failure -> assertThat(failure.message()).contains("another principal or scope")));
        assertThat(awaitReply(startRead(connect(createToken("payee")), firstCursor, 0)))
                .isInstanceOf(Reply.Events.class);
    }

    @Test
    void gatewayThatIsCutOffDoesNotClaimToHaveCaughtUp() {
        assertThat(readEvents(firstCursor, 100).caughtUp()).isTrue();
        int gatewayIndex = gateway.getConfig().index();
        cluster.context
                .getCluster()
                .getMachines()
                .forEach(machine -> cluster.context
                        .getCluster()
                        .getNetwork()
                        .block(machine.getConfig().index(), gatewayIndex));

        assertThat(readEvents(firstCursor, 3000).caughtUp()).isFalse();
    }

    private Reply.CreatedToken createToken(String principal) {
        var scope = List.of(new ScopeRange(ScopeRange.EVERY_LEDGER, PAYEE, PAYEE));
        return (Reply.CreatedToken) sendAsAdmin(new Request.CreateToken(principal, TokenRole.READ, scope));
    }

    private Connection connect(Reply.CreatedToken createdToken) {
        return new FrameConnection(cluster.context, gateway.getConfig().index(), createdToken.secret());
    }

    private Reply sendAsAdmin(Request request) {
        var replies = new ArrayList<Reply>();
        cluster.workload.getAdmin().sendRequestWithRetries(request, replies::add);
        return awaitReply(replies);
    }

    private static List<Reply> startRead(Connection connection, String cursor, int waitMillis, Integer... ledgers) {
        var replies = new ArrayList<Reply>();
        connection.sendRequest(
                new Request.ReadEvents(cursor, 0, List.of(ledgers), 100, waitMillis),
                TIMEOUT_MILLIS + waitMillis,
                replies::add);
        return replies;
    }

    private EventPage readEvents(String cursor, int waitMillis, Integer... ledgers) {
        return toPage(awaitReply(startRead(member, cursor, waitMillis, ledgers)));
    }

    private Reply awaitReply(List<Reply> replies) {
        assertThat(scheduler.runUntil(() -> !replies.isEmpty(), 30 * SECOND)).isTrue();
        return replies.getFirst();
    }

    private EventPage toPage(Reply reply) {
        assertThat(reply).isInstanceOf(Reply.Events.class);
        return ReplyMapper.createEventPage((Reply.Events) reply, cluster.context.getLedgers());
    }

    private static List<Long> listPositions(EventPage page) {
        return page.events().stream().map(Event::position).toList();
    }

    private Transfer createPayment(String... ledgers) {
        return Transfer.of(
                TransferId.of(nextId++),
                Stream.of(ledgers)
                        .flatMap(ledger -> Stream.of(new Leg(ledger, PAYER, -1), new Leg(ledger, PAYEE, 1)))
                        .toArray(Leg[]::new));
    }

    private long submitPayment(String... ledgers) {
        return submitOperation(createPayment(ledgers));
    }

    private long submitOperation(LedgerOperation operation) {
        SimulatedClient.Call call = startSubmission(operation);
        assertThat(scheduler.runUntil(call::isFinished, 5 * SECOND)).isTrue();
        return call.getLastResult().position();
    }

    private SimulatedClient.Call startSubmission(LedgerOperation operation) {
        return cluster.workload
                .submitOperations(cluster.workload.getAdmin(), List.of(operation))
                .getFirst();
    }

    private long readMetric(String name) {
        return gateway.getRunningProcess().readMetrics().get(name + "[]").longValue();
    }
}
